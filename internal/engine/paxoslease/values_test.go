package paxoslease

import (
	"math/big"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/jinhae-cloud/volease/internal/node/clock"
)

func TestDriftArithmeticRoundsToTheSafeSide(t *testing.T) {
	drift := big.NewRat(101, 99)
	rapid.Check(t, func(t *rapid.T) {
		duration := time.Duration(rapid.Int64Range(0, int64(time.Hour)).Draw(t, "duration"))
		exact := big.NewRat(int64(duration), 1)
		divided, multiplied := big.NewRat(int64(DivideByDrift(duration)), 1), big.NewRat(int64(MultiplyByDrift(duration)), 1)
		if divided.Mul(divided, drift).Cmp(exact) > 0 || multiplied.Quo(multiplied, drift).Cmp(exact) < 0 {
			t.Fatalf("%d: DivideByDrift = %d, MultiplyByDrift = %d", duration, DivideByDrift(duration), MultiplyByDrift(duration))
		}
	})
}

// The search has one member set. This covers joint cells.
func TestDeadlineIsLatestInstantThatEachMemberSetSupports(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		quorum := Quorum{Members: 0b11111, NextMembers: rapid.SampledFrom([]MemberSet{0, 0b111, 0b1100111, 0b1111100000}).Draw(t, "next")}
		var support GroupSupport
		var until MemberInstants
		for range 40 {
			member := rapid.IntRange(0, MaxMembers-1).Draw(t, "member")
			sentAt := clock.Instant(rapid.IntRange(1, 20).Draw(t, "sentAt"))
			if rapid.Bool().Draw(t, "isNewInstance") {
				support.SetInstance(member, support.GetInstance(member)+1)
				until[member] = 0
			}
			support.Add(member, support.GetInstance(member), sentAt, 0)
			until[member] = max(until[member], sentAt)

			attached := ^MemberSet(0)
			counted := until
			for _, detached := range rapid.SliceOfN(rapid.IntRange(0, MaxMembers-1), 0, 3).Draw(t, "detached") {
				attached.Remove(detached)
				counted[detached] = 0
			}
			var expected clock.Instant
			for hasMajorityAt(&counted, quorum.Members, expected+1) && hasMajorityAt(&counted, quorum.NextMembers, expected+1) {
				expected++
			}
			if deadline := support.ComputeDeadline(quorum, attached); deadline != expected {
				t.Fatalf("deadline = %d with support %v, expected %d", deadline, counted, expected)
			}
		}
	})
}

func hasMajorityAt(until *MemberInstants, members MemberSet, instant clock.Instant) bool {
	balance := 0
	for member := range until {
		switch {
		case !members.Has(member):
		case until[member] >= instant:
			balance++
		default:
			balance--
		}
	}
	return members == 0 || balance > 0
}

func TestStampNeverExceedsAcceptorClock(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rates := rapid.SliceOfN(rapid.Int64Range(99, 101), 2, 2).Draw(t, "percent")
		readLocal := func(at int64) clock.Instant { return clock.Instant(at * 10_000 * rates[0]) }
		readAcceptor := func(at int64) clock.Instant { return clock.Instant(time.Hour) + clock.Instant(at*10_000*rates[1]) }
		var sample Sample
		for now := int64(20_000); now < 100_000; now += rapid.Int64Range(1, 10_000).Draw(t, "milliseconds") {
			readAt := now - rapid.Int64Range(0, 5000).Draw(t, "reply delay")
			sentAt := readAt - rapid.Int64Range(0, 5000).Draw(t, "request delay")
			sample.Observe(Stamp{1, readAcceptor(readAt)}, readLocal(sentAt), readLocal(now))
			later := now + rapid.Int64Range(0, 10_000).Draw(t, "sample age")
			if stamp := sample.Estimate(readLocal(later)); stamp.Clock > readAcceptor(later) || stamp.Clock < readAcceptor(readAt) {
				t.Fatalf("stamp %d is outside %d to %d", stamp.Clock, readAcceptor(readAt), readAcceptor(later))
			}
		}
	})
}

func TestTombstonesAreBoundedAndOnePerOwner(t *testing.T) {
	var record Record
	for owner := range byte(2 * MaxTombstones) {
		for counter := range uint64(3) {
			record.Release(Ballot{1 + counter, Owner{owner}}, time.Second, 1)
		}
	}
	if len(record.Tombstones) != MaxTombstones || record.Tombstones[0].Ballot != (Ballot{3, Owner{MaxTombstones}}) {
		t.Errorf("tombstones = %v", record.Tombstones)
	}
}
