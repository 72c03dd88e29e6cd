package protocol

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

const (
	leaseDuration = placement.DefaultLeaseDuration
	renewInterval = placement.DefaultRenewInterval
	// grantTimeout is the bound of P4.
	grantTimeout = 5 * time.Second
	// The extreme clock rate errors, in parts per million.
	fastClock, slowClock = 10_000, -10_000
)

var (
	volume = testbed.MakeVolume(0)

	from, to, involving = testbed.MatchFrom, testbed.MatchTo, testbed.MatchNode
	withKind, withEntry = testbed.MatchKind, testbed.MatchEntry
)

// isPromise selects pushed promises, and those in the reply to a prepare.
var isPromise = withEntry(func(entry wire.Entry) bool {
	return entry.Kind == wire.KindPromise || (entry.Kind == wire.KindPrepared && entry.Flags.Has(wire.FlagPromised))
})

// cell is three acceptors and the servers a and b.
type cell struct {
	*testbed.Testbed
	t    *testing.T
	a, b *testbed.Server
}

func newCell(t *testing.T) *cell {
	t.Helper()
	bed := testbed.New(t, 3, placement.Timing{})
	bed.RunFor(renewInterval + timing.MaxRoundTrip) // The members then no longer report IsRecovering.
	return &cell{Testbed: bed, t: t, a: bed.AddServer("a"), b: bed.AddServer("b")}
}

// runOnCells runs test on a new cell for each seed.
func runOnCells(t *testing.T, test func(*cell)) {
	t.Helper()
	testbed.RunSeeds(t, seedCount, func(t *testing.T) { test(newCell(t)) })
}

// holdSteadily lets a acquire volume, and runs until the term has its full duration.
func (c *cell) holdSteadily() *testbed.Claim {
	c.t.Helper()
	holder := c.a.Hold(volume)
	c.RunFor(leaseDuration)
	return holder
}

// waitForRenewal runs until the holder's deadline has advanced.
func (c *cell) waitForRenewal(holder *testbed.Claim) {
	c.t.Helper()
	deadline := holder.Deadline()
	c.RunUntilTrue("the lease is renewed", leaseDuration/2, func() bool { return holder.Deadline() > deadline })
}

func (c *cell) requireHeld(claims ...*testbed.Claim) {
	c.t.Helper()
	for index, claim := range claims {
		if !claim.IsHeld() {
			c.t.Fatalf("lease lost: claim %d is not held at %s (token %d, ended at %s with reason %d)",
				index, c.Now(), claim.Token(), claim.EndedAt, claim.EndReason)
		}
	}
}

// requireProtected checks that the records alone, without a further renewal, keep b out.
func (c *cell) requireProtected(holder *testbed.Claim) {
	c.t.Helper()
	cut := c.Block(involving(c.a))
	if rival := c.b.Try(holder.Volume); rival.EndReason != proposer.EndHeldElsewhere {
		c.t.Fatalf("the try of b has token %d and end reason %d, expected EndHeldElsewhere", rival.Token(), rival.EndReason)
	}
	cut.Remove()
	c.requireHeld(holder)
}

// requireTakeover checks P4: standby wins within 5 s of the holder's final deadline.
func (c *cell) requireTakeover(holder, standby *testbed.Claim) {
	c.t.Helper()
	c.RunUntilTrue("the standby holds", 2*leaseDuration+grantTimeout, standby.IsHeld)
	if lag := standby.GrantedAt - holder.GetReferenceDeadline(); lag > grantTimeout {
		c.t.Fatalf("late takeover: %s after the deadline, expected at most %s", lag, grantTimeout)
	}
}

// askAll sends request to every acceptor, and requires an answer of kind expected from each.
func (c *cell) askAll(peer *testbed.Peer, request wire.Entry, expected wire.Kind) {
	c.t.Helper()
	for index, acceptor := range c.Acceptors {
		if answer := peer.Ask(acceptor, request); answer.Kind != expected {
			c.t.Fatalf("acceptor %d answered %q with %q, expected kind %d", index, &request, &answer, expected)
		}
	}
}

func getSendTime(packet testbed.Packet) clock.Instant {
	header, _ := packet.Decode()
	return header.SentAt
}

// matchTransmission selects the requests sent together with packet, or the replies to them.
func matchTransmission(packet testbed.Packet) testbed.Filter {
	return func(other testbed.Packet) bool { return getSendTime(other) == getSendTime(packet) }
}

func matchCounter(counter uint64) testbed.Filter {
	return withEntry(func(entry wire.Entry) bool { return entry.Counter == counter })
}

// matchAfterFirst selects the datagrams that follow the first transmission that matches trigger.
func matchAfterFirst(trigger testbed.Filter) testbed.Filter {
	var triggeredAt clock.Instant
	return func(packet testbed.Packet) bool {
		if triggeredAt == 0 && trigger(packet) {
			triggeredAt = getSendTime(packet)
		}
		return triggeredAt != 0 && getSendTime(packet) > triggeredAt
	}
}

// delayLinks delays every datagram from or to node by delay.
func (c *cell) delayLinks(node testbed.Addressable, delay time.Duration) {
	c.Block(func(packet testbed.Packet) bool {
		isDelayed := involving(node)(packet)
		if isDelayed {
			c.Deliver(packet.Message, delay)
		}
		return isDelayed
	})
}

func newCellOfFive(t *testing.T) *cell {
	t.Helper()
	bed := testbed.New(t, 5, placement.Timing{})
	return &cell{Testbed: bed, t: t, a: bed.AddServer("a"), b: bed.AddServer("b")}
}

func newCellWithTiming(t *testing.T, timing placement.Timing) *cell {
	t.Helper()
	bed := testbed.New(t, 3, timing)
	return &cell{Testbed: bed, t: t, a: bed.AddServer("a"), b: bed.AddServer("b")}
}

func countEntries(rule *testbed.Rule, kind wire.Kind) int {
	count := 0
	for _, packet := range rule.Packets {
		_, entries := packet.Decode()
		count += len(slices.DeleteFunc(entries, func(entry wire.Entry) bool { return entry.Kind != kind }))
	}
	return count
}
