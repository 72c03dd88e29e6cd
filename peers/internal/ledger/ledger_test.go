package ledger

import (
	"context"
	"testing"
	"time"
)

type fixedTerm time.Duration

func (t fixedTerm) GetDeadline() time.Duration { return time.Duration(t) }

func TestLedgerCountsOverlapsAndLostLeases(t *testing.T) {
	live, expired := fixedTerm(Now()+time.Hour), fixedTerm(-time.Second)
	for name, test := range map[string]struct {
		first                          Term
		between                        func(*Ledger)
		expectedOverlaps, expectedLost int
	}{
		"release":                   {live, func(l *Ledger) { l.RecordRelease(0) }, 0, 0},
		"expiry on stopped server":  {expired, func(l *Ledger) { l.RecordStop(0) }, 0, 0},
		"expiry on running server":  {expired, func(*Ledger) {}, 0, 1},
		"grant before the deadline": {live, func(l *Ledger) { l.RecordStop(0) }, 1, 0},
	} {
		terms := New(1, 2)
		terms.RecordGrant(0, 0, test.first)
		test.between(terms)
		if lost := terms.CountLostLeases(); lost != test.expectedLost {
			t.Errorf("%s: %d lost leases before the second grant, expected %d", name, lost, test.expectedLost)
		}
		terms.RecordGrant(0, 1, live)
		if overlaps, lost := terms.GetOverlapCount(), terms.CountLostLeases(); overlaps != test.expectedOverlaps || lost != test.expectedLost {
			t.Errorf("%s: %d overlaps and %d lost leases, expected %d and %d", name, overlaps, lost, test.expectedOverlaps, test.expectedLost)
		}
	}
}

func TestWaiterNeedsEveryGrant(t *testing.T) {
	terms := New(2, 1)
	waiter := terms.ExpectGrants([]int{0, 1}, nil)
	terms.RecordGrant(0, 0, fixedTerm(0))
	terms.RecordGrant(0, 0, fixedTerm(0))
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	if waiter.Wait(cancelled) == nil {
		t.Fatal("Wait succeeded without a grant of volume 1")
	}
	terms.RecordGrant(1, 0, fixedTerm(0))
	if err := waiter.Wait(t.Context()); err != nil {
		t.Fatal(err)
	}
}

func TestRenewedTermStaysExpired(t *testing.T) {
	var term RenewedTerm
	term.Extend(Now()-2*time.Second, time.Second)
	term.Extend(Now(), time.Hour)
	if deadline := term.GetDeadline(); deadline > Now() {
		t.Fatalf("an expired term was extended to %v", deadline)
	}
}
