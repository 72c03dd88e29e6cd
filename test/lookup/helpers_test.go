package lookup

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

const (
	leaseDuration = placement.DefaultLeaseDuration
	renewInterval = placement.DefaultRenewInterval
	// maxAnswerGap is the documented bound on the time between two answers of a watch.
	maxAnswerGap = renewInterval*3/2 + time.Second
	// The extreme clock rate errors, in parts per million.
	fastClock, slowClock = 10_000, -10_000
)

var (
	volume = testbed.MakeVolume(0)

	from, to, involving = testbed.MatchFrom, testbed.MatchTo, testbed.MatchNode
	withKind, withEntry = testbed.MatchKind, testbed.MatchEntry
	isPush              = withKind(wire.KindAccepted, wire.KindEnded)
)

// cell is three acceptors and the servers a and b.
type cell struct {
	*testbed.Testbed
	t    *testing.T
	a, b *testbed.Server
}

func newCell(t *testing.T) *cell {
	t.Helper()
	bed := testbed.New(t, 3, placement.Timing{})
	return &cell{Testbed: bed, t: t, a: bed.AddServer("a"), b: bed.AddServer("b")}
}

// holdSteadily lets a acquire volume, and runs until the term has its full duration.
func (c *cell) holdSteadily() *testbed.Claim {
	c.t.Helper()
	holder := c.a.Hold(volume)
	c.RunFor(leaseDuration)
	return holder
}

func acquireRange(server *testbed.Server, firstIndex, count int) []*testbed.Claim {
	claims := make([]*testbed.Claim, count)
	for index := range claims {
		claims[index] = server.Acquire(testbed.MakeVolume(firstIndex + index))
	}
	return claims
}

func watchAll(watcher *testbed.Server, claims []*testbed.Claim) []*testbed.Answers {
	watches := make([]*testbed.Answers, len(claims))
	for index, claim := range claims {
		watches[index] = watcher.Watch(claim.Volume)
	}
	return watches
}

func (c *cell) waitForAllAnswers(watches []*testbed.Answers, holder string, timeout time.Duration) {
	c.t.Helper()
	c.RunUntilTrue(fmt.Sprintf("all answers name %q", holder), timeout, func() bool {
		return !slices.ContainsFunc(watches, func(answers *testbed.Answers) bool { return answers.GetLastHolder() != holder })
	})
}

// delayPackets delivers the datagrams that match filter after delay. With keepsOriginal they arrive twice.
func (c *cell) delayPackets(filter testbed.Filter, delay time.Duration, keepsOriginal bool) {
	c.Block(filter, func(packet testbed.Packet) bool {
		packet.Payload = slices.Clone(packet.Payload)
		c.Deliver(packet.Message, delay)
		return !keepsOriginal
	})
}

func isLookupClass(packet testbed.Packet) bool { return packet.Class == transport.ClassLookup }

func isLookupLayer(packet testbed.Packet) bool {
	header, _ := packet.Decode()
	return header.Layer == wire.LayerLookup
}

func isLeaseLayer(packet testbed.Packet) bool { return !isLookupLayer(packet) }
