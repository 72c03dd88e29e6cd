package protocol

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
)

// Bug 401: a late reply to the previous round settles a group whose current round gets no answer. Its term
// then merges into the merged group of a resumed term with more time left.
func TestTermSettledByLateReplyDoesNotInheritLaterExpiry(t *testing.T) {
	for resumeDelay := time.Second; resumeDelay <= renewInterval-5*workerInterval; resumeDelay += workerInterval {
		t.Run(resumeDelay.String(), func(t *testing.T) {
			c := newCell(t)
			shortTerm := c.holdSteadily()
			standby := c.b.Acquire(volume)
			temporaryTerm := c.a.Hold(testbed.MakeVolume(8)) // It makes shortTerm merge into a merged group.
			c.RunFor(2 * leaseDuration)
			temporaryTerm.Release()
			c.waitForRenewal(shortTerm)
			c.RunFor(time.Second)
			longTerm := c.a.Hold(testbed.MakeVolume(7), setWorkerTimeout)
			c.runWithWorkerKeepAlives(renewInterval-time.Second-workerInterval, longTerm)

			lateReplies := c.Block(to(c.a), withKind(wire.KindGroupAccept))
			c.runWithWorkerKeepAlives(3*workerInterval, longTerm)
			lateReplies.Remove()
			_, entries := lateReplies.Packets[0].Decode()
			// A merged group has a higher ID than an initial group.
			shortGroup := slices.MaxFunc(entries, func(a, b wire.Entry) int { return cmp.Compare(a.Group, b.Group) }).Group
			lateReplies.Deliver(matchTransmission(lateReplies.Packets[0]))
			c.StripEntries(func(packet testbed.Packet, entry wire.Entry) bool {
				return to(c.a)(packet) && entry.Group == shortGroup
			})
			c.runWithWorkerKeepAlives(renewInterval-7*workerInterval, longTerm)
			c.RunFor(7*workerInterval + resumeDelay) // The next tick suspends longTerm.
			lateReplies.Deliver()

			c.runWithWorkerKeepAlives(renewInterval-resumeDelay-3*workerInterval, longTerm)
			c.Block(to(c.a))
			c.runWithWorkerKeepAlives(3*workerInterval, longTerm)
			c.requireHeld(shortTerm, longTerm)
			c.Block(from(c.a))
			c.requireTakeover(shortTerm, standby)
			const maxLag = renewInterval + timing.ExtensionSlack // R7
			if lag := standby.GrantedAt - shortTerm.GetReferenceDeadline(); lag > maxLag {
				t.Fatalf("takeover %s after the deadline, expected at most %s", lag, maxLag)
			}
		})
	}
}
