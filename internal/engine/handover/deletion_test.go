package handover_test

import (
	"maps"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/handover"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

func (f *fixture) deleteVolume(deleted placement.VolumeRef, members []*testbed.Acceptor) {
	f.t.Helper()
	for _, member := range members {
		if err := member.Engine.DeleteVolumes(member.Host().Now(), []placement.VolumeKey{deleted.Key}); err != nil {
			f.t.Fatal(err)
		}
	}
}

func (f *fixture) releaseVolume(holder *testbed.Server, held *testbed.Claim) {
	holder.Submit(func(now clock.Instant) { holder.Engine.Release(now, &held.Claim) })
	f.RunFor(10 * time.Millisecond)
}

func TestOnlyMajorityAfterLatestTermProvesDeletion(t *testing.T) {
	f := newFixture(t)
	evict := buildJob(handover.GoalEvict, "a")
	held := f.holdVolume(f.a)
	f.deleteVolume(volume, f.Acceptors)
	f.releaseVolume(f.a, held)
	f.expectOutcome(evict, handover.OutcomeNoPrimary, "")

	f.deleteVolume(volume, f.Acceptors[:2])
	f.expectOutcome(evict, handover.OutcomeNoPrimary, "")
	f.deleteVolume(volume, f.Acceptors[2:3])
	f.expectOutcome(evict, handover.OutcomeDeleted, "")
	f.expectOutcome(buildJob(handover.GoalTransfer, "b"), handover.OutcomeNoPrimary, "")

	f.releaseVolume(f.a, f.holdVolume(f.a))
	f.expectOutcome(evict, handover.OutcomeNoPrimary, "")
}

// Bug 726.
func TestStoppedVolumesDelayNoBatch(t *testing.T) {
	const volumeCount, stoppedCount, rate = 40, 4, 100
	f := newFixture(t)
	var volumes []placement.VolumeRef
	stopped := map[placement.VolumeRef]*testbed.Claim{}
	for index := range volumeCount {
		volumes = append(volumes, testbed.MakeVolume(index))
		if held := f.a.Hold(volumes[index], optIn(0)); index >= volumeCount-stoppedCount {
			stopped[volumes[index]] = held
		} else {
			f.b.Acquire(volumes[index], optIn(1))
		}
	}
	// Each batch but the first gets volumes that stop after their lookup.
	volumes[15], volumes[36], volumes[25], volumes[37] = volumes[36], volumes[15], volumes[37], volumes[25]
	f.RunFor(settleTime)
	waitForResults := f.startJob(f.admin, handover.Job{Requests: handover.BuildRequests(volumes, handover.GoalEvict, "a"), Rate: rate})
	f.RunFor(20 * time.Millisecond)
	for _, ref := range volumes {
		if held := stopped[ref]; held != nil {
			f.releaseVolume(f.a, held)
		}
	}
	f.RunFor(time.Second)
	f.expectCallCount(volumeCount - stoppedCount)
	for _, ref := range volumes[:volumeCount-1] {
		if stopped[ref] != nil {
			f.deleteVolume(ref, f.Acceptors)
		}
	}
	counts := map[handover.Outcome]int{}
	for _, result := range waitForResults() {
		counts[result.Outcome]++
	}
	expected := map[handover.Outcome]int{handover.OutcomeMoved: volumeCount - stoppedCount, handover.OutcomeDeleted: stoppedCount - 1, handover.OutcomeNoSuccessor: 1}
	if !maps.Equal(counts, expected) {
		t.Errorf("outcomes = %v, expected %v", counts, expected)
	}
}
