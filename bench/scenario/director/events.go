package director

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario"
)

// occurrence is one repetition of an event.
type occurrence struct {
	*scenario.Event
	index, repetition int
	random            *rand.Rand
}

func (d *Director) scheduleEvent(index int) {
	event := &d.scenario.Events[index]
	random := d.newRandom("event", index)
	for repetition := range event.Repeat.Times {
		at := event.At.Duration() + time.Duration(repetition)*event.Repeat.Every.Duration()
		if at > d.scenario.Duration.Duration() {
			return
		}
		// Each repetition has its own stream, because the number of draws can depend on the holders.
		own := rand.New(rand.NewPCG(random.Uint64(), random.Uint64()))
		d.schedule(at, func() { d.runEvent(occurrence{event, index, repetition, own}) })
	}
}

func (d *Director) runEvent(event occurrence) {
	switch event.Do {
	case scenario.ActionBoot:
		d.runHostFault(event, d.bootHost)
	case scenario.ActionKill, scenario.ActionPowerOff:
		d.watchAffectedVolumes(d.listHosts(event.Hosts))
		d.runHostFault(event, d.crashHost)
	case scenario.ActionPause:
		d.watchAffectedVolumes(d.listHosts(event.Hosts))
		d.runHostFault(event, d.pauseHost)
	case scenario.ActionCPULimit:
		d.watchAffectedVolumes(d.listHosts(event.Hosts))
		d.runHostFault(event, d.limitCPU)
	case scenario.ActionClockRate:
		d.runHostFault(event, d.setClockRate)
	case scenario.ActionWallStep:
		d.runHostFault(event, d.stepWallClock)
	case scenario.ActionRollingRestart:
		d.runRollingRestart(event)
	case scenario.ActionPartition:
		d.runPartition(event)
	case scenario.ActionLink, scenario.ActionHold:
		d.runLinkFault(event)
	case scenario.ActionReplay:
		d.runReplay(event)
	case scenario.ActionAddRack:
		d.runAddRack(event)
	case scenario.ActionRetire:
		d.scheduleAfter(event.drawStartDelay(), func() { d.runRetire(event) })
	default:
		d.runTraffic(event)
	}
}

// drawStartDelay returns a uniform time within the event's spread.
func (o occurrence) drawStartDelay() time.Duration {
	return scenario.Range[scenario.Seconds]{Max: o.Spread}.Draw(o.random).Duration()
}

// drawDuration returns the time until the event is undone, or Never.
func (o occurrence) drawDuration() time.Duration {
	if o.For.IsZero() {
		return Never
	}
	return max(o.For.Draw(o.random).Duration(), time.Nanosecond)
}

// isUniform reports whether the event has the same times and link impairments on all its hosts.
func (o occurrence) isUniform() bool {
	return o.Spread == 0 && o.For.IsConstant() &&
		o.Loss.IsConstant() && o.Duplicate.IsConstant() && o.Corrupt.IsConstant() && o.KbitPerSecond.IsConstant()
}

// splitHosts divides hosts into groups that share their draws. A uniform event has one group.
func (o occurrence) splitHosts(hosts []int32, maxGroupCount int) [][]int32 {
	groupCount := min(len(hosts), maxGroupCount)
	if o.isUniform() {
		groupCount = min(groupCount, 1)
	}
	groups := make([][]int32, groupCount)
	for position, index := range o.random.Perm(len(hosts)) {
		groups[position%groupCount] = append(groups[position%groupCount], hosts[index])
	}
	for _, group := range groups {
		slices.Sort(group)
	}
	return groups
}

// describeFault returns the timeline entry of the event for hosts, from now for duration.
func (d *Director) describeFault(event occurrence, hosts []int32, duration time.Duration) history.Fault {
	fault := history.Fault{
		Kind:  history.FaultKind(event.Do),
		Label: event.Describe(),
		Start: d.origin.Add(d.now), End: history.Never,
		OutOfModel: !event.IsInModel(), Hosts: convertIndexes[history.HostID](hosts),
	}
	if duration < Never {
		// The end is never 0, which the recorder reads as absent.
		fault.End = d.origin.Add(max(d.now+duration, time.Nanosecond))
	}
	return fault
}
