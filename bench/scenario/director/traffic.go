package director

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/bench/scenario"
)

// trafficResolution is the granularity of the start times of an event that is spread over a time.
const trafficResolution = time.Millisecond

func (d *Director) runTraffic(event occurrence) {
	window := (event.Over + event.Spread).Duration()
	switch event.Do {
	case scenario.ActionLookupSurge:
		d.scheduleAfter(event.drawStartDelay(), func() { d.runSurge(event) })
		return
	case scenario.ActionDrain:
		d.runDrain(event)
	case scenario.ActionRebalance:
		d.runRebalance(event)
	case scenario.ActionMove:
		d.spreadVolumes(event, d.listVolumes(event.Volumes), window, func(_ occurrence, volumes []int32) {
			d.execute(Command{Kind: MoveVolumes, Host: NoHost, Volumes: volumes, Name: event.Pod})
		})
	case scenario.ActionCreate:
		count := scenario.RoundShare(event.Share, d.scenario.Volumes.Count)
		d.spreadVolumes(event, make([]int32, count), window, d.createVolumes)
	case scenario.ActionHandover:
		d.spreadVolumes(event, d.listVolumes(event.Volumes), window, d.handOverVolumes)
	case scenario.ActionRelease:
		d.spreadVolumes(event, d.listVolumes(event.Volumes), window, d.releaseVolumes)
	case scenario.ActionAcquire:
		d.spreadVolumes(event, d.listVolumes(event.Volumes), window, d.acquireVolumes)
	case scenario.ActionAbandon:
		volumes := d.listVolumes(event.Volumes)
		d.watchVolumes(volumes, d.markHosts(nil))
		d.spreadVolumes(event, volumes, window, d.abandonVolumes)
	case scenario.ActionRemirror:
		d.spreadVolumes(event, d.listVolumes(event.Volumes), window, d.remirrorVolumes)
	case scenario.ActionRecreate:
		d.spreadVolumes(event, d.listVolumes(event.Volumes), window, d.recreateVolumes)
	default:
		d.err = fmt.Errorf("events.%d: action %q is not implemented", event.index, event.Do)
	}
	d.recorder.BeginFault(d.describeFault(event, d.listHosts(event.Hosts), window))
}

// spreadVolumes gives each volume a uniform time within window, and calls apply with the volumes
// of each time.
func (d *Director) spreadVolumes(event occurrence, volumes []int32, window time.Duration, apply func(occurrence, []int32)) {
	stepCount := int64(window / trafficResolution)
	if stepCount == 0 {
		apply(event, volumes)
		return
	}
	batches := map[int64][]int32{}
	for _, volume := range volumes {
		step := event.random.Int64N(stepCount)
		batches[step] = append(batches[step], volume)
	}
	for _, step := range slices.Sorted(maps.Keys(batches)) {
		d.scheduleAfter(time.Duration(step)*trafficResolution, func() { apply(event, batches[step]) })
	}
}

func (d *Director) runSurge(event occurrence) {
	duration := event.drawDuration()
	d.recorder.BeginFault(d.describeFault(event, nil, duration))
	surge := Command{
		Kind: StartSurge, Host: NoHost, Until: min(d.now+duration, Never),
		LookupsPerSecond: event.Multiplier * d.scenario.Lookups.VMPerSecond,
	}
	if event.Volumes != scenario.SetAll {
		if surge.Volumes = d.listVolumes(event.Volumes); len(surge.Volumes) == 0 {
			return
		}
	}
	d.execute(surge)
}

// handoverOrder is a request to the server from to give up a volume if it holds it.
type handoverOrder struct{ from, target, volume int32 }

// executeHandovers sends one command for each pair of a server and a target.
func (d *Director) executeHandovers(handovers []handoverOrder) {
	d.flushReplicas()
	slices.SortStableFunc(handovers, func(a, b handoverOrder) int {
		return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(a.target, b.target))
	})
	for len(handovers) > 0 {
		command := Command{Kind: HandOver, Host: handovers[0].from, Target: handovers[0].target}
		for len(handovers) > 0 && handovers[0].from == command.Host && handovers[0].target == command.Target {
			command.Volumes, handovers = append(command.Volumes, handovers[0].volume), handovers[1:]
		}
		if d.hosts[command.Host].isStarted {
			d.execute(command)
		}
	}
}

// appendHandovers addresses every replica but the target, so that the director need not know the holder.
func (d *Director) appendHandovers(handovers []handoverOrder, volume, target int32) []handoverOrder {
	for _, host := range d.listReplicaServers(volume) {
		if host != target {
			handovers = append(handovers, handoverOrder{host, target, volume})
		}
	}
	return handovers
}

// scheduleHandBack returns each of volumes to its present holder when the event is undone, if
// isMoved accepts that holder.
func (d *Director) scheduleHandBack(event occurrence, volumes []int32, isMoved func(holder int32) bool) {
	duration := event.drawDuration()
	if duration == Never {
		return
	}
	holders := make([]int32, len(volumes))
	for index, volume := range volumes {
		holders[index] = d.fleet.FindHolder(volume)
	}
	d.scheduleAfter(duration, func() {
		var handovers []handoverOrder
		for index, volume := range volumes {
			if holders[index] != NoHost && isMoved(holders[index]) {
				handovers = d.appendHandovers(handovers, volume, holders[index])
			}
		}
		d.executeHandovers(handovers)
	})
}

func (d *Director) handOverVolumes(event occurrence, volumes []int32) {
	d.scheduleHandBack(event, volumes, func(int32) bool { return true })
	var handovers []handoverOrder
	for _, volume := range volumes {
		targets, target := d.volumes.entries[volume].Candidates, NoHost
		if event.To[0] == scenario.TargetFirstPrimary {
			targets, target = targets[:1], targets[0]
		}
		for _, host := range targets {
			d.setReplicaState(volume, host, ReplicaAsking)
		}
		handovers = d.appendHandovers(handovers, volume, target)
	}
	d.executeHandovers(handovers)
}

func (d *Director) runDrain(event occurrence) {
	for _, host := range d.listHosts(event.Hosts) {
		drain := func(event occurrence, volumes []int32) {
			d.scheduleHandBack(event, volumes, func(holder int32) bool { return holder == host })
			if d.hosts[host].isStarted && len(volumes) > 0 {
				d.execute(Command{Kind: HandOver, Host: host, Target: NoHost, Volumes: volumes, IsDrain: !event.Forced})
			}
		}
		d.scheduleAfter(event.drawStartDelay(), func() {
			var volumes []int32
			for _, replica := range d.ListReplicas(host) {
				volumes = append(volumes, replica.Volume)
			}
			d.spreadVolumes(event, volumes, event.Over.Duration(), drain)
		})
	}
}

// rememberHolder returns the holder of volume, and keeps it for a later acquire event.
func (d *Director) rememberHolder(volume int32) int32 {
	holder := d.fleet.FindHolder(volume)
	if holder != NoHost {
		d.volumes.releasedBy[volume] = holder
	}
	return holder
}

// releaseVolumes withdraws the standbys before the holders, so that no standby wins in between.
func (d *Director) releaseVolumes(event occurrence, volumes []int32) {
	var holders []replicaKey
	for _, volume := range volumes {
		holder := d.rememberHolder(volume)
		for _, host := range d.listReplicaServers(volume) {
			if host == holder {
				holders = append(holders, replicaKey{volume, host})
			} else {
				d.setReplicaState(volume, host, ReplicaIdle)
			}
		}
	}
	d.flushReplicas()
	for _, key := range holders {
		d.setReplicaState(key.volume, key.host, ReplicaIdle)
	}
	d.sendPendingReplicas(true)
	d.scheduleAfter(event.drawDuration(), func() { d.acquireVolumes(event, volumes) })
}

// acquireVolumes makes the candidates ask again: all of them, unless the event says by: other_replica.
func (d *Director) acquireVolumes(event occurrence, volumes []int32) {
	for _, volume := range volumes {
		candidates := d.volumes.entries[volume].Candidates
		lastHolder, isKnown := d.volumes.releasedBy[volume]
		if !isKnown {
			lastHolder = candidates[0]
		}
		for _, host := range candidates {
			if event.By != scenario.TargetOtherReplica || host != lastHolder {
				d.setReplicaState(volume, host, ReplicaAsking)
			}
		}
	}
}

func (d *Director) abandonVolumes(event occurrence, volumes []int32) {
	var abandoned []replicaKey
	for _, volume := range volumes {
		if holder := d.rememberHolder(volume); holder != NoHost {
			d.setReplicaState(volume, holder, ReplicaAbandoned)
			abandoned = append(abandoned, replicaKey{volume, holder})
		}
	}
	d.scheduleAfter(event.drawDuration(), func() {
		for _, key := range abandoned {
			if d.getReplicaState(key.volume, key.host) == ReplicaAbandoned {
				d.setReplicaState(key.volume, key.host, ReplicaAsking)
			}
		}
	})
}

func (d *Director) remirrorVolumes(event occurrence, volumes []int32) {
	for _, volume := range volumes {
		if d.volumes.entries[volume].isDeleted {
			continue
		}
		candidates, holder := d.volumes.entries[volume].Candidates, d.fleet.FindHolder(volume)
		old := candidates[min(1, len(candidates)-1)]
		if old == holder {
			old = candidates[0]
		}
		if old != holder && d.replaceCandidate(volume, old, event.random) {
			d.scheduleAfter(event.OldReplicaAsksFor.Draw(event.random).Duration(), func() {
				d.setReplicaState(volume, old, ReplicaRemoved)
			})
		}
	}
}

// createVolumes creates one volume for each element of placeholders.
func (d *Director) createVolumes(event occurrence, placeholders []int32) {
	var created []int32
	for range placeholders {
		if volume := d.createVolume(); volume != NoVolume {
			created = append(created, volume)
		}
	}
	d.scheduleAfter(event.drawDuration(), func() { d.deleteVolumes(created) })
}

func (d *Director) recreateVolumes(event occurrence, volumes []int32) {
	for _, volume := range d.deleteVolumes(volumes) {
		d.scheduleAfter(event.Gap.Draw(event.random).Duration(), func() { d.recreateVolume(volume) })
	}
}

func (d *Director) scheduleChurn() {
	churn := d.scenario.Churn
	d.schedulePoisson(churn.CreatePerSecond, d.newRandom("churn create", 0), func(*rand.Rand) { d.createVolume() })
	d.schedulePoisson(churn.DeletePerSecond, d.newRandom("churn delete", 0), func(random *rand.Rand) {
		if volume := d.drawChurnVolume(random); volume != NoVolume {
			d.deleteVolumes([]int32{volume})
		}
	})
	d.schedulePoisson(churn.HandoverPerSecond, d.newRandom("churn handover", 0), func(random *rand.Rand) {
		if volume := d.drawChurnVolume(random); volume != NoVolume {
			d.executeHandovers(d.appendHandovers(nil, volume, NoHost))
		}
	})
}

func (d *Director) schedulePoisson(perSecond float64, random *rand.Rand, run func(*rand.Rand)) {
	if perSecond <= 0 {
		return
	}
	gap := scenario.Seconds(random.ExpFloat64() / perSecond)
	if gap > d.scenario.Duration {
		return
	}
	d.schedule(d.now+gap.Duration(), func() {
		run(random)
		d.schedulePoisson(perSecond, random, run)
	})
}

// drawChurnVolume returns a random volume whose candidates are all running and asking, or NoVolume.
func (d *Director) drawChurnVolume(random *rand.Rand) int32 {
	for attempt := 0; attempt < maxDrawAttempts && len(d.volumes.entries) > 0; attempt++ {
		volume := int32(random.IntN(len(d.volumes.entries)))
		entry := &d.volumes.entries[volume]
		isUnavailable := func(host int32) bool { return !d.isRunning(host) || d.getReplicaState(volume, host) != ReplicaAsking }
		if !entry.isExemptFromChurn && !slices.ContainsFunc(entry.Candidates, isUnavailable) {
			return volume
		}
	}
	return NoVolume
}
