package session

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/liveness"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// The suspension is 1 s old on the owner's clock, which can be up to 1.0202 s on the member's.
func TestAttachmentIsProvenOnlyAtEveryClockRate(t *testing.T) {
	const suspendedAt, acceptedAt, member = clock.Instant(10 * time.Second), clock.Instant(100 * time.Second), 0
	for age, expected := range map[time.Duration]bool{0: false, 1020 * time.Millisecond: false, 1021 * time.Millisecond: true} {
		renewer := &Renewer{liveness: liveness.NewTracker(liveness.Config{})}
		g := &Group{cell: &Cell{Quorum: paxoslease.Quorum{Members: 0b111}}, renewer: renewer}
		b := &Ballot{deadline: &Deadline{}}
		b.deadline.own.Store(int64(suspendedAt))
		g.add(b)
		renewer.setSuspended(b, true)
		g.observeAttachment(b, member, acceptedAt)
		g.observeAttachment(b, member, acceptedAt.Add(-time.Second)) // A reordered reply must not lower the bound.
		g.proveAttachments(suspendedAt.Add(time.Second), member, acceptedAt.Add(age))
		if actual := b.Attached().Has(member); actual != expected {
			t.Errorf("an acceptance that is %s old: isAttached = %t, expected %t", age, actual, expected)
		}
	}
}
