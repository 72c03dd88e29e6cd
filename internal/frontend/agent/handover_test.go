package agent

import "testing"

// delayedHandover is an acquirer whose successor has not answered yet.
type delayedHandover struct {
	acquirer
	handoverCount int
}

func (d *delayedHandover) startHandover(heldLease, string) { d.handoverCount++ }

func TestClaimDoesNotEndBeforeItsHandover(t *testing.T) {
	l, claims := newTransferableLease()
	delayed := &delayedHandover{acquirer: l.acquirer}
	l.acquirer = delayed
	l.sendTransfer(claims, "absent")
	l.sendTransfer(claims, "standby")
	for range 2 {
		l.releaseClaims(claims)
		expectState(t, l.sendKeepAlive(claims), stateStopping, reasonReleased)
		l.advanceClock(maxKeepAliveTimeout)
	}
	if delayed.handoverCount != 1 || l.isReleased {
		t.Fatalf("handoverCount = %d and isReleased = %t, expected 1 and false", delayed.handoverCount, l.isReleased)
	}
	l.recordEnd(l.volume, reasonReleased)
	expectState(t, l.sendKeepAlive(claims), stateEnded, reasonReleased)
}
