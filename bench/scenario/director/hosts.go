package director

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario"
)

// drainDuration is the time from the release of a host's leases until its planned stop. P5
// bounds a handover by the same time.
const drainDuration = time.Second

// hostState is the sum of the faults on one host.
type hostState struct {
	isPresent, isStarted  bool
	isRetiring, isRetired bool
	// downCount counts the faults that keep the host off. A boot cancels them by incrementing
	// bootCount.
	downCount, bootCount        int
	pauseCount, clockPauseCount int
	drainCount                  int
	// cpuLimits and clockRates hold the active settings, oldest first.
	cpuLimits, clockRates []*float64
	// These fields apply to the next start.
	wipesDisk, isPowerCycle bool
	provesExit              bool
	wallStep                time.Duration
	// volumes holds every volume that a server has ever had a replica of, or every volume that a
	// VM host watches.
	volumes []int32
}

func (d *Director) initializeHosts() {
	d.hosts = make([]hostState, len(d.layout.Hosts))
	for index, host := range d.layout.Hosts {
		state := &d.hosts[index]
		state.isPresent = !host.IsAdded
		if d.scenario.Start == scenario.StartCold && host.Role == scenario.RoleServer && !host.IsAdded {
			state.downCount = 1
		}
		state.isStarted = state.isPresent && state.downCount == 0
	}
}

// isRunning reports whether host can take part in new work.
func (d *Director) isRunning(host int32) bool {
	state := &d.hosts[host]
	return state.isStarted && state.pauseCount == 0 && state.drainCount == 0 && !state.isRetiring
}

// updateProcesses starts or stops host to match its faults. A paused host starts when it resumes.
func (d *Director) updateProcesses(host int32) {
	state := &d.hosts[host]
	shouldRun := state.isPresent && state.downCount == 0 && !state.isRetired
	if state.isStarted && !shouldRun {
		state.isStarted = false
		d.execute(Command{Kind: StopHost, Host: host, IsPowerCycle: state.isPowerCycle})
	}
	if state.isStarted || !shouldRun || state.pauseCount > 0 {
		return
	}
	if state.wallStep != 0 {
		d.addWallOffset(host, state.wallStep)
	}
	start := Command{Kind: StartHost, Host: host, WipesDisk: state.wipesDisk, IsPowerCycle: state.isPowerCycle}
	if d.layout.Hosts[host].Role == scenario.RoleServer {
		start.Replicas = d.ListReplicas(host)
		start.ProvesExit = state.provesExit && !state.isPowerCycle
		state.provesExit = false
	} else {
		start.Volumes = slices.Clip(state.volumes)
	}
	state.isStarted, state.wipesDisk, state.isPowerCycle, state.wallStep = true, false, false, 0
	d.execute(start)
}

// runHostFault calls apply for each host of the event, and the function that it returns when
// the event is undone.
func (d *Director) runHostFault(event occurrence, apply func(occurrence, int32) (undo func())) {
	hosts := d.listHosts(event.Hosts)
	for _, group := range event.splitHosts(hosts, len(hosts)) {
		duration := event.drawDuration()
		d.scheduleAfter(event.drawStartDelay(), func() {
			recordedDuration := duration
			if duration == Never && (event.Do == scenario.ActionBoot || event.Do == scenario.ActionWallStep) {
				recordedDuration = 0
			}
			faultID := d.recorder.BeginFault(d.describeFault(event, group, recordedDuration))
			switch event.Do {
			case scenario.ActionKill, scenario.ActionPowerOff:
				d.stallRequests(group, max(duration, minCrashStall))
			case scenario.ActionPause, scenario.ActionCPULimit:
				d.stallRequests(group, duration)
			default:
			}
			undoFunctions := make([]func(), len(group))
			for index, host := range group {
				undoFunctions[index] = apply(event, host)
			}
			d.scheduleAfter(duration, func() {
				for _, undo := range undoFunctions {
					undo()
				}
				d.recorder.EndFault(d.origin.Add(d.actualTime), faultID)
			})
		})
	}
}

func (d *Director) bootHost(_ occurrence, host int32) func() {
	state := &d.hosts[host]
	wasOff := state.downCount > 0
	state.downCount = 0
	state.bootCount++
	d.updateProcesses(host)
	return func() {
		if wasOff {
			d.stopHost(host)
		}
	}
}

func (d *Director) crashHost(event occurrence, host int32) func() {
	if event.ReleaseOnRestart {
		d.hosts[host].provesExit = true
	}
	if state := &d.hosts[host]; event.Do == scenario.ActionPowerOff {
		state.isPowerCycle = true
		state.wipesDisk = state.wipesDisk || event.WipeDisk
		state.wallStep += event.WallStep.Draw(event.random).Duration()
	}
	return d.stopHost(host)
}

// stopHost keeps host off until the returned function is called.
func (d *Director) stopHost(host int32) func() {
	state := &d.hosts[host]
	state.downCount++
	bootCount := state.bootCount
	d.updateProcesses(host)
	return func() {
		if state.bootCount == bootCount {
			state.downCount--
			d.updateProcesses(host)
		}
	}
}

func (d *Director) pauseHost(event occurrence, host int32) func() {
	state := &d.hosts[host]
	addPause := func(count int) {
		state.pauseCount += count
		if event.Clock == scenario.ClockStops {
			state.clockPauseCount += count
		}
		if state.pauseCount > 0 {
			d.execute(Command{Kind: PauseHost, Host: host, StopsClock: state.clockPauseCount > 0})
			return
		}
		d.execute(Command{Kind: ResumeHost, Host: host})
		d.updateProcesses(host)
	}
	addPause(1)
	return func() { addPause(-1) }
}

// limitCPU applies the lowest of the overlapping limits.
func (d *Director) limitCPU(event occurrence, host int32) func() {
	limits := &d.hosts[host].cpuLimits
	return pushSetting(limits, event.Cores.Draw(event.random), func() {
		command := Command{Kind: LimitCPU, Host: host}
		for _, cores := range *limits {
			if command.Cores == 0 || *cores < command.Cores {
				command.Cores = *cores
			}
		}
		d.execute(command)
	})
}

// setClockRate applies the latest of the overlapping rates.
func (d *Director) setClockRate(event occurrence, host int32) func() {
	rates := &d.hosts[host].clockRates
	return pushSetting(rates, event.PPM.Draw(event.random), func() {
		command := Command{Kind: SetClockRate, Host: host, PPM: d.layout.Hosts[host].ClockPPM}
		if len(*rates) > 0 {
			command.PPM = *(*rates)[len(*rates)-1]
		}
		d.execute(command)
	})
}

// pushSetting adds value to settings and returns the function that removes it. Both call onChange.
func pushSetting(settings *[]*float64, value float64, onChange func()) func() {
	*settings = append(*settings, &value)
	onChange()
	return func() {
		*settings = slices.DeleteFunc(*settings, func(entry *float64) bool { return entry == &value })
		onChange()
	}
}

func (d *Director) stepWallClock(event occurrence, host int32) func() {
	step := event.StepBy.Draw(event.random).Duration()
	d.addWallOffset(host, step)
	return func() { d.addWallOffset(host, -step) }
}

func (d *Director) addWallOffset(host int32, step time.Duration) {
	d.recorder.RecordWallStep(history.WallStep{At: d.origin.Add(d.now), Host: history.HostID(host), Step: step})
	d.execute(Command{Kind: StepWallClock, Host: host, Step: step})
}

func (d *Director) runRollingRestart(event occurrence) {
	hosts := d.listHosts(event.Hosts)
	if !event.Drain {
		d.watchAffectedVolumes(hosts)
	}
	rolloutDuration := event.drawDuration()
	for index, batch := range d.splitBatches(event, hosts) {
		delay := time.Duration(index) * event.Every.Duration()
		if delay >= rolloutDuration {
			return
		}
		d.scheduleAfter(delay, func() {
			duration := (event.Spread + event.Down.Max).Duration()
			if event.Drain {
				duration += drainDuration
			}
			d.recorder.BeginFault(d.describeFault(event, batch, duration))
			for _, host := range batch {
				d.scheduleAfter(event.drawStartDelay(), func() { d.restartHost(event, host) })
			}
		})
	}
}

// splitBatches returns racks in index order, or random batches of the event's share.
func (d *Director) splitBatches(event occurrence, hosts []int32) [][]int32 {
	if len(hosts) == 0 {
		return nil
	}
	if !event.Batch.IsRack {
		shuffled := selectRandomly(hosts, len(hosts), event.random)
		return slices.Collect(slices.Chunk(shuffled, scenario.RoundShare(event.Batch.Share, len(hosts))))
	}
	var batches [][]int32
	for index, host := range hosts {
		if index == 0 || d.layout.Hosts[host].Location != d.layout.Hosts[hosts[index-1]].Location {
			batches = append(batches, nil)
		}
		batches[len(batches)-1] = append(batches[len(batches)-1], host)
	}
	return batches
}

func (d *Director) restartHost(event occurrence, host int32) {
	downDuration := event.Down.Draw(event.random).Duration()
	state := &d.hosts[host]
	if !event.Drain || d.layout.Hosts[host].Role != scenario.RoleServer {
		d.stallRequests([]int32{host}, max(downDuration, minCrashStall))
		d.scheduleAfter(downDuration, d.stopHost(host))
		return
	}
	state.drainCount++
	for _, volume := range state.volumes {
		d.volumes.entries[volume].mayHaveMoved = true
	}
	if state.isStarted {
		d.execute(Command{Kind: SetReplicas, Host: host, Replicas: d.ListReplicas(host)})
	}
	d.scheduleAfter(drainDuration, func() {
		start := d.stopHost(host)
		state.drainCount--
		d.scheduleAfter(downDuration, start)
	})
}

func (d *Director) runAddRack(event occurrence) {
	hosts := d.layout.Racks[d.layout.AddedRacks[event.index][event.repetition]].Hosts
	d.recorder.BeginFault(d.describeFault(event, hosts, 0))
	d.execute(Command{Kind: AddHosts, Host: NoHost, Hosts: hosts})
	for _, host := range hosts {
		d.hosts[host].isPresent = true
		d.scheduleAfter(event.drawStartDelay(), func() { d.updateProcesses(host) })
	}
}

// runRetire gives each replica on the hosts a successor, lets the old replicas release once
// the successors are standbys, and then removes the acceptors.
func (d *Director) runRetire(event occurrence) {
	hosts := slices.DeleteFunc(d.listHosts(event.Hosts), func(host int32) bool { return d.hosts[host].isRetiring })
	d.recorder.BeginFault(d.describeFault(event, hosts, 0))
	for _, host := range hosts {
		d.hosts[host].isRetiring = true
	}
	var moved []replicaKey
	for _, host := range hosts {
		for _, replica := range d.ListReplicas(host) {
			if slices.Contains(d.volumes.entries[replica.Volume].Candidates, host) {
				d.replaceCandidate(replica.Volume, host, event.random)
			}
			moved = append(moved, replicaKey{replica.Volume, host})
		}
	}
	d.scheduleAfter(drainDuration, func() {
		for _, key := range moved {
			d.setReplicaState(key.volume, key.host, ReplicaRemoved)
		}
		d.flushReplicas()
		d.execute(Command{Kind: RetireHosts, Host: NoHost, Hosts: hosts})
	})
}
