package moves

import (
	"fmt"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// rebindingStall exceeds failoverTimeout, so the holder has a lapse while its term moves.
const rebindingStall = 600 * time.Millisecond

// checkStallAtRebinding stalls all acceptors as they adopt the first rebinding, and fails if that ends the moved volume's term.
func checkStallAtRebinding(t *testing.T, timeout, stall time.Duration) error {
	t.Helper()
	c := newCluster(t)
	server, moved := c.addClient("holder", timeout), c.createVolume(0)
	movedHolder, otherHolder := server.Hold(moved), server.Hold(c.createVolume(0))
	c.RunFor(leaseDuration)
	c.declareMove(1, moved)
	server.Submit(func(now clock.Instant) { server.Engine.SetMap(now, c.Map) })
	c.RunFor(leaseDuration)
	c.commitSteps(1)
	for _, m := range c.members {
		m.Host().Pause(false)
	}
	server.Submit(func(now clock.Instant) { server.Engine.SetMap(now, c.Map) })
	c.RunFor(stall)
	for _, m := range c.members {
		m.Host().Resume()
	}
	c.RunFor(leaseDuration)
	if !otherHolder.IsHeld() {
		t.Fatalf("the term of the volume that does not move has ended with reason %d", otherHolder.EndReason)
	}
	if !movedHolder.IsHeld() {
		return fmt.Errorf("the term of the moved volume has ended with reason %d", movedHolder.EndReason)
	}
	return nil
}

func TestTermSurvivesStallOfLargeRebinding(t *testing.T) {
	t.Parallel()
	if err := checkStallAtRebinding(t, 0, rebindingStall); err != nil {
		t.Errorf("control with plain leases: %v", err)
	}
	if err := checkStallAtRebinding(t, failoverTimeout, 0); err != nil {
		t.Errorf("control without a stall: %v", err)
	}
	if err := checkStallAtRebinding(t, failoverTimeout, rebindingStall); err != nil {
		t.Error(err)
	}
}
