package protocol

import (
	"slices"
	"testing"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/acceptor"
)

func TestVolumeIsInUseWhileStaleCopyAsksForIt(t *testing.T) {
	t.Parallel()
	c := newCellOfFive(t)
	isInUse := func() bool {
		return slices.ContainsFunc(c.Acceptors, func(member *testbed.Acceptor) bool {
			return member.Engine.IsVolumeInUse(member.Host().Now(), volume.Key)
		})
	}
	c.advanceGeneration(c.holdNewVolume())
	c.a.Stop()
	c.RunFor(2 * leaseDuration)
	acquireAsReplica(c.b, newCopy)
	c.RunFor(leaseDuration + leaseDuration/4)
	c.waitForVolumeState(acceptor.VolumeIdle)
	if !isInUse() {
		t.Error("no member reports the volume as in use when the stale copy's next request is due")
	}
	c.RunUntilTrue("the refusal has expired", 10*leaseDuration, func() bool { return !isInUse() })
}
