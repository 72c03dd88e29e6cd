package lookup

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
)

func TestClientBesideAcceptorsFindsDistantHolder(t *testing.T) {
	const volumeCount, holderCount = 2000, 8
	c := newCell(t)
	var claims []*testbed.Claim
	for range holderCount {
		holder := c.AddServer("a")
		claims = append(claims, acquireRange(holder, len(claims), volumeCount/holderCount)...)
		c.delayPackets(involving(holder), 51*time.Millisecond, false)
	}
	c.RunFor(leaseDuration)
	reader := c.AddReader("reader")
	var lookups []*testbed.Answers
	for index := range 3 * volumeCount {
		lookups = append(lookups, reader.StartLookup(claims[index*251%volumeCount].Volume, 0))
		c.RunFor(3 * time.Millisecond)
	}
	c.waitForAllAnswers(lookups, "a", time.Second)
}

// The holder's window is full for a moment when each term ends.
func TestSingleReleaseIsNotifiedAfterShortBacklog(t *testing.T) {
	c := newCell(t)
	holder := c.holdSteadily()
	watch := c.AddReader("reader").Watch(volume)
	c.b.Acquire(volume)
	c.RunFor(leaseDuration)
	notifications := c.Capture(isPush)
	acquireRange(c.a, 1, 500)
	c.RunFor(testbed.Delay)
	holder.Release()
	notifications.WaitForMatch(100 * time.Millisecond)
	c.waitForAllAnswers([]*testbed.Answers{watch}, "b", time.Second)
}
