package session

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/liveness"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// The record at member 2 can expire before the deadline, and member 3 renews only the group's other terms.
func TestSuspendedTermAttachesOnlyAtFormerSupporters(t *testing.T) {
	const sentAt = clock.Instant(time.Minute)
	cell := &Cell{Members: make([]*Session, 4), Quorum: paxoslease.Quorum{Members: 0b0111}}
	g := &Group{cell: cell, renewer: &Renewer{liveness: liveness.NewTracker(liveness.Config{})}}
	for member, memberSentAt := range []clock.Instant{sentAt, sentAt, sentAt - 1, sentAt} {
		g.support.SetInstance(member, 1)
		g.support.Add(member, 1, memberSentAt, 10*time.Second)
	}
	b := &Ballot{deadline: &Deadline{}}
	g.add(b)
	g.setAttached(b, 0b0111)
	b.formerSupport, b.isSuspended = new(b.captureSupport()), true
	for member, expected := range []bool{true, true, false, false} {
		if actual := b.mayAttach(b.deadline.Get()-1, member, wire.FlagUninterrupted); actual != expected {
			t.Errorf("mayAttach is %t for member %d, expected %t", actual, member, expected)
		}
	}
	if b.mayAttach(b.deadline.Get(), 0, wire.FlagUninterrupted) {
		t.Error("mayAttach is true after the end of the former support")
	}
}
