package handover_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/handover"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// holdVolumes makes a hold volumeCount volumes, with b as their standby. The volumes are spread evenly over the cells.
func (f *fixture) holdVolumes(volumeCount int) (volumes []placement.VolumeRef) {
	for index := range volumeCount {
		volumes = append(volumes, testbed.MakeVolume(index))
		volumes[index].Cell = placement.CellID(index % len(f.Map.Cells))
	}
	for rank, server := range []*testbed.Server{f.a, f.b} {
		for _, held := range volumes {
			server.Acquire(held, optIn(uint8(rank)))
		}
		f.RunFor(settleTime)
	}
	return volumes
}

func TestBatchesShrinkOnlyWhileLookupsQueue(t *testing.T) {
	const volumeCount, maxBatchSize = 4096, 1024
	for name, test := range map[string]struct {
		replyDelay            time.Duration
		expectedLastBatchSize int
	}{
		"idle":            {0, maxBatchSize},
		"delayed replies": {60 * time.Millisecond, volumeCount / 64},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			job := handover.NewDrain(f.holdVolumes(volumeCount), 0)
			movedCount, isDone := 0, false
			job.OnDone = func() { isDone = true }
			job.OnResult = func(result handover.Result) {
				f.expectResult(result, handover.OutcomeMoved, "b")
				movedCount++
			}
			var pendingCounts []int
			f.serve = func(now clock.Instant, holder *testbed.Server, call *handover.Call) {
				pendingCounts = append(pendingCounts, len(f.callTimes)-movedCount)
				releaseLease(now, holder, call)
			}
			replies := f.Block(testbed.MatchTo(f.a), func(testbed.Packet) bool { return test.replyDelay > 0 })
			f.a.Submit(func(clock.Instant) { f.a.Engine.Handovers.StartJob(job) })
			for deadline := f.Now() + handover.DefaultTimeout; !isDone && f.Now() < deadline; {
				f.RunFor(max(test.replyDelay, time.Millisecond))
				if len(replies.Packets) > 0 {
					replies.Deliver()
					replies.Packets = nil
				}
			}
			f.expectCallCount(volumeCount)
			if size := slices.Max(pendingCounts[volumeCount-100:]); size != test.expectedLastBatchSize || !isDone {
				t.Errorf("the last batches had up to %d handovers, and isDone = %t; expected %d and true", size, isDone, test.expectedLastBatchSize)
			}
		})
	}
}

func TestDeletedVolumesDoNotDelayEachPage(t *testing.T) {
	const pageCount, pageSize, locateTimeout = 4, 4096, 2500 * time.Millisecond
	f := newFixture(t)
	requests := handover.BuildRequests(f.holdVolumes(pageCount*pageSize), handover.GoalTransfer, "a")
	for page := range pageCount {
		requests[page*pageSize].Volume = testbed.MakeVolume(len(requests) + page)
	}
	// This volume gets its holder after its page has been passed.
	lateVolume := requests[0].Volume
	requests[0].Server = "b"
	startedAt := f.Now()
	waitForResults := f.startJob(f.admin, handover.Job{Requests: requests})
	f.RunFor(time.Second)
	f.a.Hold(lateVolume, optIn(0))
	f.b.Acquire(lateVolume, optIn(1))
	counts := map[handover.Outcome]int{}
	for _, result := range waitForResults() {
		counts[result.Outcome]++
	}
	if counts[handover.OutcomeMoved] != 1 || counts[handover.OutcomeNoPrimary] != pageCount-1 {
		t.Errorf("outcomes = %v, expected 1 moved and %d without a primary", counts, pageCount-1)
	}
	if duration := f.Now() - startedAt; duration > 2*locateTimeout {
		t.Errorf("the job took %s, expected at most %s", duration, 2*locateTimeout)
	}
}

func TestBatchTakesSeveralCellsOnlyIfTheyAreSmall(t *testing.T) {
	const cellCount, minBatchSize = 16, 8
	for volumesPerCell, expectedSize := range map[int]int{1: minBatchSize, 20: 20} {
		t.Run(fmt.Sprint(volumesPerCell), func(t *testing.T) {
			topology := placement.Topology{CellSize: 3, CellsPerPod: cellCount}
			for index := range topology.CellSize {
				topology.Acceptors = append(topology.Acceptors, testbed.DescribeAcceptor(index, fmt.Sprint("rack-", index)))
			}
			f := newFixtureIn(t, testbed.NewWithTopology(t, topology))
			f.serve = ignoreCall
			f.startJob(f.a, handover.NewDrain(f.holdVolumes(cellCount*volumesPerCell), 0))
			f.RunFor(50 * time.Millisecond) // A hung application delays the second batch by 100 ms.
			f.expectCallCount(expectedSize)
		})
	}
}
