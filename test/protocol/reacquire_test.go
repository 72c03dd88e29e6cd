package protocol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/wire"
)

// The holder's answer to a claim that was withdrawn since must not count as the registration of the next claim.
func TestStandbyRegistersAgainAfterAnswerToWithdrawnClaim(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Millisecond, 10 * time.Millisecond} {
		c := newCell(t)
		holder := c.holdSteadily()
		answers := c.Block(from(c.a), to(c.b), withKind(wire.KindHeld, wire.KindHeldRelayed))
		first := c.b.Acquire(volume)
		answers.WaitForMatch(time.Second)
		first.Release()
		c.RunFor(time.Millisecond)
		c.b.Acquire(volume)
		c.RunFor(delay)
		answers.Remove()
		answers.Deliver()
		c.RunFor(6 * leaseDuration)
		c.requireConfirmation(holder, nil)
	}
}
