package proposer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

const seedCount = 8

var testVolume = testbed.MakeVolume(0)

// startPair returns a cell in which server a has held testVolume for 10 s, with b as its standby.
func startPair(t *testing.T) (bed *testbed.Testbed, a, b *testbed.Server, holder, standby *testbed.Claim) {
	t.Helper()
	bed = testbed.New(t, 5, placement.Timing{})
	a, b = bed.AddServer("a"), bed.AddServer("b")
	holder = a.Acquire(testVolume)
	bed.RunUntilTrue("a holds", 2*time.Millisecond, holder.IsHeld)
	standby = b.Acquire(testVolume)
	bed.RunFor(10 * time.Second)
	return bed, a, b, holder, standby
}

func TestHolderKeepsLeaseAndStandbyLeavesCellAlone(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		bed, _, b, holder, standby := startPair(t)
		bed.RunFor(time.Minute)
		if !holder.IsHeld() || standby.Token() != 0 {
			t.Fatalf("holder.IsHeld() = %t, standby token = %d", holder.IsHeld(), standby.Token())
		}
		if attempts := b.GetStatus().Counters.Attempts; attempts != 0 {
			t.Errorf("the standby made %d attempts, expected 0", attempts)
		}
	})
}

func TestTakeoverLagIsNearTheDriftMargin(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		for deadAcceptorCount := range 3 {
			bed, a, _, holder, standby := startPair(t)
			a.Stop()
			for _, acceptor := range bed.Acceptors[:deadAcceptorCount] {
				acceptor.Stop()
			}
			bed.RunUntilTrue("b holds", 11*time.Second, standby.IsHeld)
			if lag := standby.GrantedAt - holder.GetReferenceDeadline(); lag > 200*time.Millisecond+timing.ExpiryDelay {
				t.Errorf("takeover lag with %d dead acceptors = %s, expected at most 200ms plus ExpiryDelay", deadAcceptorCount, lag)
			}
			if standby.Token() <= holder.Token() {
				t.Errorf("token %d follows token %d", standby.Token(), holder.Token())
			}
		}
	})
}

func TestHandoverTakesFourMessageDelaysEveryTime(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		bed, a, b, holder, standby := startPair(t)
		servers := []*testbed.Server{a, b}
		bed.RunFor(time.Second)
		for index := range 20 {
			holder.Release()
			next := servers[index%2].Acquire(testVolume)
			bed.RunFor(20 * time.Millisecond)
			if !standby.IsHeld() || !holder.IsReleaseComplete || standby.GrantedAt-holder.EndedAt > 4*testbed.Delay {
				t.Fatalf("handover %d: released at %s, granted at %s", index, holder.EndedAt, standby.GrantedAt)
			}
			holder, standby = standby, next
		}
	})
}

func TestUncontendedLeaseCanBeReacquiredAtOnce(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		bed := testbed.New(t, 3, placement.Timing{})
		a := bed.AddServer("a")
		first, second := a.Acquire(testVolume), a.Acquire(testVolume)
		bed.RunUntilTrue("the first claim holds", 2*time.Millisecond, first.IsHeld)
		first.Release()
		bed.RunUntilTrue("the second claim holds", 2*time.Millisecond, second.IsHeld)
	})
}

func TestTryReportsWhyItFailed(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		bed, _, _, _, _ := startPair(t)
		c, setTry := bed.AddServer("c"), func(claim *proposer.Claim) { claim.Try = true }
		held := c.Acquire(testVolume, setTry)
		bed.RunFor(2 * time.Millisecond)
		for _, acceptor := range bed.Acceptors[:3] {
			acceptor.Stop()
		}
		unavailable := c.Acquire(testbed.MakeVolume(1), setTry)
		bed.RunFor(3 * time.Second)
		if held.EndReason != proposer.EndHeldElsewhere || unavailable.EndReason != proposer.EndUnavailable {
			t.Errorf("end reasons = %d and %d", held.EndReason, unavailable.EndReason)
		}
	})
}

func TestMinTokenIsExceededAndBounded(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		bed := testbed.New(t, 3, placement.Timing{})
		a := bed.AddServer("a")
		tooHigh := a.Acquire(testbed.MakeVolume(1), func(claim *proposer.Claim) { claim.MinToken = 1 << 60 })
		claim := a.Acquire(testVolume, func(claim *proposer.Claim) { claim.MinToken = 1000 })
		bed.RunFor(time.Second)
		if claim.Token() <= 1000 || tooHigh.EndReason != proposer.EndRefused {
			t.Errorf("token = %d, end reason for MinToken 2^60 = %d", claim.Token(), tooHigh.EndReason)
		}
	})
}

func TestEightCandidatesResolveEveryVolume(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		const volumeCount = 500
		bed := testbed.New(t, 5, placement.Timing{})
		var servers []*testbed.Server
		for index := range 8 {
			server := bed.AddServer(fmt.Sprint("server-", index))
			for volume := range volumeCount {
				server.Acquire(testbed.MakeVolume(volume))
			}
			servers = append(servers, server)
		}
		for len(servers) > 0 {
			bed.RunUntilTrue("every volume has a holder", 11*time.Second, func() bool {
				heldCount := 0
				for _, server := range servers {
					heldCount += server.GetStatus().HeldCount
				}
				return heldCount == volumeCount
			})
			servers[0].Stop()
			servers = servers[1:]
		}
	})
}

func TestLapsedKeepAliveMovesOnlyThatVolume(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		bed := testbed.New(t, 5, placement.Timing{})
		a, b := bed.AddServer("a"), bed.AddServer("b")
		setTimeout := func(claim *proposer.Claim) { claim.KeepAliveTimeout = 4 * time.Second }
		hung, healthy := a.Acquire(testVolume, setTimeout), a.Acquire(testbed.MakeVolume(1), setTimeout)
		bed.RunFor(time.Millisecond)
		standby := b.Acquire(testVolume)
		for second := range 25 {
			if second <= 10 {
				hung.KeepAlive(a.Host().Now())
			}
			healthy.KeepAlive(a.Host().Now())
			bed.RunFor(time.Second)
		}
		if hung.EndReason != proposer.EndExpired || !standby.IsHeld() || !healthy.IsHeld() {
			t.Errorf("hung ended with %d, standby.IsHeld() = %t, healthy.IsHeld() = %t", hung.EndReason, standby.IsHeld(), healthy.IsHeld())
		}
	})
}

func TestLookupAndWatchFollowTheHolder(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		bed, _, b, holder, standby := startPair(t)
		vm := bed.AddServer("vm")
		answers := vm.Watch(testVolume)
		if first, missing := vm.Lookup(testVolume), vm.Lookup(testbed.MakeVolume(1)); first != "a" || missing != "" {
			t.Fatalf("lookups returned %q and %q", first, missing)
		}
		bed.RunFor(30 * time.Second)
		if count := len(answers.All); count < 10 || count > 13 || answers.GetLastHolder() != "a" {
			t.Fatalf("the watch has %d answers after 30 s, the last is %q", count, answers.GetLastHolder())
		}
		holder.Release()
		bed.RunUntilTrue("the watch names b", 10*time.Millisecond, func() bool { return answers.GetLastHolder() == "b" })
		if name := vm.Lookup(testVolume); name != "b" || !standby.IsHeld() {
			t.Fatalf("the lookup after the handover returned %q", name)
		}
		bed.RunFor(10 * time.Second)
		b.Stop()
		bed.RunUntilTrue("the watch reports unknown", 4*time.Second, func() bool { return answers.GetLastHolder() == "" })
	})
}

func TestAcceptorsFreeIdleRecords(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		bed, _, _, holder, standby := startPair(t)
		standby.Release()
		bed.RunFor(time.Second)
		holder.Release()
		bed.RunFor(timing.SessionTimeout + 2*bed.GetRestartWait() + time.Second)
		for index, acceptor := range bed.Acceptors {
			status, record := acceptor.Engine.GetStatus(acceptor.Host().Now()), acceptor.Inspect(testVolume)
			if status.RecordCount != 0 || status.OwnerCount != 0 || record.PromisedCounter < holder.Token() {
				t.Errorf("acceptor %d: %d records, %d owners, floor %d", index, status.RecordCount, status.OwnerCount, record.PromisedCounter)
			}
		}
	})
}

func TestPausedProposerDoesNotReportAGrantThatItCannotRenew(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		bed := testbed.New(t, 3, placement.Timing{})
		a := bed.AddServer("a")
		claim := a.Acquire(testVolume)
		bed.RunFor(5 * testbed.Delay) // The propose is on its way.
		for range 2 {
			a.Host().Pause(false)
			bed.RunFor(1400 * time.Millisecond)
			a.Host().Resume()
			bed.RunFor(testbed.Delay / 2)
		}
		bed.RunFor(time.Second)
		if !claim.IsHeld() {
			t.Errorf("granted at %s, ended at %s", claim.GrantedAt, claim.EndedAt)
		}
	})
}

func TestAgedAcceptanceDoesNotCompleteAGrant(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		bed := testbed.New(t, 3, placement.Timing{})
		a := bed.AddServer("a")
		bed.Block(testbed.MatchTo(bed.Acceptors[2]))
		delayed := bed.Block(testbed.MatchTo(bed.Acceptors[1]), testbed.MatchKind(wire.KindPropose))
		claim := a.Acquire(testVolume)
		bed.RunFor(250 * time.Millisecond)
		// Member 0 accepted at once. Member 1 accepts the latest retransmission, and a reads that late.
		a.Host().Pause(false)
		delayed.Packets = delayed.Packets[len(delayed.Packets)-1:]
		delayed.Deliver()
		delayed.Remove()
		bed.RunFor(1540 * time.Millisecond)
		a.Host().Resume()
		bed.RunFor(testbed.Delay / 2)
		if claim.IsHeld() {
			t.Errorf("granted at %s with the deadline %s", claim.GrantedAt, claim.GetReferenceDeadline())
		}
		if bed.RunFor(time.Second); !claim.IsHeld() {
			t.Errorf("granted at %s, ended at %s", claim.GrantedAt, claim.EndedAt)
		}
	})
}
