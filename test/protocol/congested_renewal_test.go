package protocol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
)

// R7, P7: behind a queue, one undecided attempt must not make the other terms of its group depend on requests of their own.
func TestCongestedGroupIsRenewedDespiteUndecidedAttempt(t *testing.T) {
	const firstGrant = 3500 * time.Millisecond
	runOnCells(t, func(c *cell) {
		c.holdSteadily()
		c.delayLinks(c.a, 100*time.Millisecond)
		undecided := testbed.MakeVolume(1)
		var handle uint32
		c.StripEntries(func(_ testbed.Packet, entry wire.Entry) bool {
			if entry.Kind == wire.KindPropose && entry.Key == undecided.Key {
				handle = entry.Handle
			}
			return entry.Kind == wire.KindRenew || entry.Kind == wire.KindRelease || entry.Kind == wire.KindAccept && entry.Handle == handle
		})
		others := acquireVolumes(c.a, 1, 20)[1:]
		for range 60 {
			c.RunFor(100 * time.Millisecond)
			for _, acceptor := range c.Acceptors {
				if timeLeft := acceptor.Inspect(undecided).TimeLeft; timeLeft > firstGrant {
					c.t.Fatalf("the attempt's record has %s left, expected at most %s", timeLeft, firstGrant)
				}
			}
		}
		c.requireHeld(others...)
	})
}
