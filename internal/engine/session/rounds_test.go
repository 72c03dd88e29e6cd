package session

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/channel"
	"github.com/jinhae-cloud/volease/internal/engine/liveness"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// Bug 1061.
func TestGroupDoesNotMoveWhileDeadlineDependsOnPendingRound(t *testing.T) {
	const now, roundTrip = clock.Instant(time.Minute), 500 * time.Millisecond
	for name, test := range map[string]struct {
		timeLeft, extension time.Duration
		expectedMoveCount   uint64
	}{
		"pending round, two round trips left":  {2 * roundTrip, 0, 0},
		"pending round, four round trips left": {4 * roundTrip, 0, 1},
		"answered round, two round trips left": {2 * roundTrip, roundTrip, 1},
	} {
		sender := channel.New(channel.Config{Layer: wire.LayerLease, SlotCount: 8})
		peer := sender.NewPeer(wire.Contact{Node: 1})
		peer.SetBaseRoundTrip(roundTrip)
		sender.ObserveReply(now, peer, &wire.Header{SentAt: now.Add(-roundTrip)})
		renewer := &Renewer{table: &Table{config: Config{Channel: sender}}, liveness: liveness.NewTracker(liveness.Config{})}
		cell := &Cell{Members: []*Session{{Peer: peer}}, Quorum: paxoslease.Quorum{Members: 1}}
		g := &Group{cell: cell, renewer: renewer, hasFailedAttempt: true, earliestDeadline: now.Add(test.timeLeft)}
		g.round.startDeadline = g.earliestDeadline.Add(-test.extension)
		if renewer.reorganize(now, g); renewer.Counters.GroupsMoved != test.expectedMoveCount {
			t.Errorf("%s: GroupsMoved = %d, expected %d", name, renewer.Counters.GroupsMoved, test.expectedMoveCount)
		}
	}
}
