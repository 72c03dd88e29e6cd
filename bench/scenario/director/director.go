// Package director turns a scenario into primitive commands. It resolves host and volume
// sets, expands events and churn, tracks overlapping faults, and records the fault timeline
// and the checkpoints in the history. Process mode and the simulator share it.
//
// A Director reads no clock and starts no goroutine. Its commands depend only on the scenario
// and its seed, and on Fleet.FindHolder where the schema refers to the holder or VMs wait for one. In particular,
// they do not depend on when Advance is called.
//
// The caller brings the fleet to its state at time 0. With a warm start, every host that is
// not marked IsAdded runs, with the replicas from ListReplicas, and each rank 0 replica holds
// its lease. With a cold start, only the VM hosts run. The caller then calls SetOrigin, and
// Advance at each GetNextTime. A Director is not safe for concurrent use.
package director

import (
	"container/heap"
	"math/rand/v2"
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario"
	"github.com/jinhae-cloud/volease/bench/scenario/netfault"
)

// Never is the next time of a Director that has nothing left to do.
const Never = netfault.Forever

// Director runs one scenario.
type Director struct {
	scenario *scenario.Scenario
	layout   *scenario.Fleet
	recorder *history.Recorder
	origin   history.Time

	actions     actionQueue
	actionCount uint64
	// fleet and actualTime are the arguments of the current call. now is the scheduled time
	// of the current action.
	fleet           Fleet
	now, actualTime time.Duration
	err             error

	hosts      []hostState
	volumes    volumeTable
	hostSets   map[string][]int32
	volumeSets map[string][]int32
	ruleCount  uint32
}

// New returns the director of layout.Scenario. It draws new volumes from layout.Generator.
func New(layout *scenario.Fleet, recorder *history.Recorder) *Director {
	d := &Director{
		scenario: layout.Scenario, layout: layout, recorder: recorder,
		hostSets: map[string][]int32{}, volumeSets: map[string][]int32{},
	}
	d.initializeHosts()
	d.initializeVolumes()
	if d.scenario.Lookups.VMsWatch {
		d.schedule(0, func() { d.watchVolumes(d.listVolumes(scenario.SetAll), d.markHosts(nil)) })
	}
	// Sets are scheduled first, so that they are fixed before any event with the same time.
	for _, checkpoint := range d.scenario.Expect.Checkpoints {
		d.schedule(checkpoint.From.Duration(), func() { d.recordCheckpoint(checkpoint) })
	}
	for index := range d.scenario.Events {
		event := &d.scenario.Events[index]
		d.schedule(event.At.Duration(), func() { d.fixSets(event) })
	}
	for index := range d.scenario.Events {
		d.scheduleEvent(index)
	}
	d.scheduleChurn()
	return d
}

// SetOrigin gives the time 0 of the scenario on the recorder's reference clock.
func (d *Director) SetOrigin(origin history.Time) { d.origin = origin }

// GetNextTime returns the time of the next action, or Never.
func (d *Director) GetNextTime() time.Duration {
	if len(d.actions) == 0 {
		return Never
	}
	return d.actions[0].at
}

// Advance carries out all actions that are due at now, the time since time 0. An error means
// that the scenario cannot be continued.
func (d *Director) Advance(now time.Duration, fleet Fleet) error {
	d.fleet, d.actualTime = fleet, now
	for d.err == nil && d.GetNextTime() <= now {
		next := heap.Pop(&d.actions).(action)
		d.now = next.at
		next.run()
		d.flushReplicas()
	}
	return d.err
}

// FinishRetirement stops the hosts of a completed RetireHosts command for good. It must not be
// called from Fleet.Execute.
func (d *Director) FinishRetirement(now time.Duration, fleet Fleet, hosts []int32) {
	d.fleet, d.now, d.actualTime = fleet, now, now
	for _, host := range hosts {
		d.hosts[host].isRetired = true
		d.updateProcesses(host)
	}
}

func (d *Director) execute(command Command) {
	command.At = d.now
	if command.Kind == HandOver {
		for _, volume := range command.Volumes {
			d.volumes.entries[volume].mayHaveMoved = true
		}
	}
	d.fleet.Execute(command)
}

func (d *Director) schedule(at time.Duration, run func()) {
	if at < Never {
		d.actionCount++
		heap.Push(&d.actions, action{at: at, sequence: d.actionCount, run: run})
	}
}

// scheduleAfter runs the action now if delay is 0, and not at all if it is Never.
func (d *Director) scheduleAfter(delay time.Duration, run func()) {
	if delay == 0 {
		run()
		return
	}
	d.schedule(d.now+delay, run)
}

func (d *Director) newRandom(purpose string, index int) *rand.Rand {
	return scenario.NewRandom(d.scenario.Seed, purpose, uint64(index))
}

func (d *Director) recordCheckpoint(checkpoint scenario.Checkpoint) {
	record := history.Checkpoint{
		Check: checkpoint.Promise, Label: checkpoint.Volumes, AllVolumes: checkpoint.Volumes == scenario.SetAll,
		From: d.origin.Add(d.now), At: d.origin.Add(checkpoint.At.Duration()),
	}
	if !record.AllVolumes {
		record.Volumes = convertIndexes[history.VolumeIndex](d.listVolumes(checkpoint.Volumes))
		if len(record.Volumes) == 0 {
			d.recordEmptySet(checkpoint.Volumes, "checkpoint")
		}
	}
	d.recorder.RecordCheckpoint(record)
}

func convertIndexes[Index ~int32](indexes []int32) []Index {
	converted := make([]Index, len(indexes))
	for position, index := range indexes {
		converted[position] = Index(index)
	}
	return converted
}

type action struct {
	at       time.Duration
	sequence uint64
	run      func()
}

// actionQueue is a heap ordered by time, then by scheduling order.
type actionQueue []action

func (q actionQueue) Len() int      { return len(q) }
func (q actionQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *actionQueue) Push(x any)   { *q = append(*q, x.(action)) }

func (q actionQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].sequence < q[j].sequence
}

func (q *actionQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
