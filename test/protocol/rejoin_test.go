package protocol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// A change is aborted and repeated. The joining members have the record of a term that was released in between.
func TestRejoiningMembersGetMissedRelease(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		bed := testbed.New(t, 5, placement.Timing{LeaseDuration: leaseDuration, MaxLeaseDuration: leaseDuration, RenewInterval: 500 * time.Millisecond})
		a := bed.AddServer("a")
		b := bed.AddServer("b")
		members := bed.Map.Cells[0].Members
		setNextMembers := func(nextMembers []placement.MemberID) {
			next, err := bed.Map.DeriveNext(func(next *placement.Map) {
				next.Cells[0].Members = members[:3]
				next.Cells[0].NextMembers = nextMembers
			})
			if err != nil {
				t.Fatal(err)
			}
			bed.Map = next
			for _, member := range bed.Acceptors {
				member.Engine.Configure(next, func(placement.CellID) bool { return true })
			}
			a.Submit(func(now clock.Instant) { a.Engine.SetMap(now, next) })
			b.Submit(func(now clock.Instant) { b.Engine.SetMap(now, next) })
			bed.RunFor(10 * time.Millisecond)
		}
		setNextMembers(members[2:])
		holder := a.Hold(volume)
		standby := b.Acquire(volume)
		bed.RunFor(leaseDuration)
		setNextMembers(nil)
		holder.Release()
		bed.RunUntilTrue("b holds", time.Second, standby.IsHeld)
		bed.RunFor(600 * time.Millisecond) // Once all members have its term, b forgets the tombstone that it could forward.
		setNextMembers(members[2:])
		bed.RunFor(leaseDuration)
		if !standby.IsHeld() {
			t.Errorf("the term that was granted at %s ended at %s", standby.GrantedAt, standby.EndedAt)
		}
	})
}
