package protocol

import (
	"fmt"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
)

// checkHandoverWithSupersededPropose lets the members refuse the standby's propose of the former epoch, and drops the
// first transmission of the propose that SetMap repeats. The refusals arrive after SetMap if isRefusalLate is set,
// and otherwise before it. It returns an error unless the standby holds within handoverTimeout.
func checkHandoverWithSupersededPropose(t *testing.T, isRefusalLate bool) error {
	t.Helper()
	c := newCellOfFive(t)
	holder := c.holdSteadily()
	standby := c.addStandby(c.b, 0)
	members := c.Map.Cells[0].Members
	c.changeMembers(members, members[:3])
	releasedAt := c.Now()
	holder.Release()
	releaser := c.a.Acquire(volume)
	proposes := c.Capture(from(c.b), withKind(wire.KindPropose))
	c.RunFor(3 * testbed.Delay) // The release, the promise and the propose take one delay each.
	if len(proposes.Packets) == 0 {
		t.Fatal("the standby has sent no propose before SetMap")
	}
	if !isRefusalLate {
		c.RunFor(time.Millisecond)
	}
	loss := c.Block(from(c.b), withKind(wire.KindPropose))
	c.adoptMap(c.b)
	c.RunFor(testbed.Delay / 10)
	loss.Remove()
	if len(loss.Packets) == 0 {
		t.Fatal("SetMap has not repeated the propose")
	}
	c.RunUntilTrue("a server holds", leaseDuration, func() bool { return standby.IsHeld() || releaser.IsHeld() })
	if elapsed := c.Now() - releasedAt; !standby.IsHeld() || elapsed > handoverTimeout {
		return fmt.Errorf("grant after %s with standby.IsHeld() = %t, expected true within %s", elapsed, standby.IsHeld(), handoverTimeout)
	}
	return nil
}

func TestStandbyRetransmitsProposeIfRefusalPrecedesMap(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		if err := checkHandoverWithSupersededPropose(t, false); err != nil {
			t.Error(err)
		}
	})
}

// Bug 438: a refusal of the former epoch is no answer to the propose of the new one (S5).
func TestStandbyRetransmitsProposeIfRefusalFollowsMap(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		if err := checkHandoverWithSupersededPropose(t, true); err != nil {
			t.Error(err)
		}
	})
}
