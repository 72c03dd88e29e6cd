package agent

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
)

func (f *fixture) getConfirmation() volease.Handover {
	return volease.Handover{ID: f.volume, ConfirmedAt: 1}
}

// endConfirmedAcquisition ends an acquisition that has confirmed a handover.
func (f *fixture) endConfirmedAcquisition() {
	f.isCancelled = false
	f.recordOutcomes([]outcome{{volume: f.volume, reason: reasonReleased, confirmedAt: f.getConfirmation().ConfirmedAt}})
}

// observeSuccessor lets a lookup end each pending handover, and returns the work that is left.
func (f *fixture) observeSuccessor() drainWork {
	handovers := f.startDrain().handovers
	f.updateHandovers(f.drain.ctx, handovers, nil)
	return f.startDrain()
}

// expectStandbyUntilSuccessor expects a drain to withdraw claims only after a lookup has ended their handover.
func (f *fixture) expectStandbyUntilSuccessor(t *testing.T, claims []*claim) {
	t.Helper()
	work := f.startDrain()
	expectState(t, f.sendKeepAlive(claims), stateStandby, noReason)
	if f.byVolume[f.volume] == nil || f.isCancelled || work.isComplete {
		t.Fatalf("isCancelled = %t and isComplete = %t during the handover, expected a running acquisition", f.isCancelled, work.isComplete)
	}
	if f.observeSuccessor(); !f.isCancelled {
		t.Error("isCancelled = false after the handover, expected true")
	}
	expectState(t, f.sendKeepAlive(claims), stateEnded, reasonDrain)
}

func TestDrainSuspendsNoStandby(t *testing.T) {
	for _, isGranted := range []bool{false, true} {
		f := newFixture()
		claims := f.addStandby()
		if isGranted {
			f.recordGrant(f.volume, f)
		}
		f.startDrain(f.getConfirmation())
		f.cancelWait(claims)
		if f.isCancelled || f.isReleased {
			t.Errorf("isCancelled = %t and isReleased = %t with isGranted = %t, expected neither", f.isCancelled, f.isReleased, isGranted)
		}
	}
}

func TestDrainWaitsForHandoverConfirmedBeforeSuspension(t *testing.T) {
	const drain, end, resume, suspend = 'd', 'e', 'r', 's'
	for _, order := range []string{"der", "dre", "edr", "erd", "rde", "red", "ersdr"} {
		t.Run(order, func(t *testing.T) {
			f := newFixture()
			claims := f.suspendStandby()
			for _, step := range order {
				switch step {
				case drain:
					f.startDrain()
				case end:
					f.endConfirmedAcquisition()
				case resume:
					f.sendKeepAlive(claims)
				case suspend: // The second acquisition has confirmed nothing.
					f.cancelWait(claims)
					f.isCancelled = false
					f.recordOutcomes([]outcome{{volume: f.volume, reason: reasonReleased}})
				}
			}
			f.expectStandbyUntilSuccessor(t, claims)
		})
	}
}

func TestDrainEndsSuspendedStandby(t *testing.T) {
	for _, confirmedAt := range []volease.Instant{0, 1} {
		f := newFixture()
		claims := f.suspendStandby()
		f.startDrain()
		f.recordOutcomes([]outcome{{volume: f.volume, reason: reasonReleased, confirmedAt: confirmedAt}})
		if isComplete := f.startDrain().isComplete; isComplete != (confirmedAt == 0) {
			t.Errorf("isComplete = %t before the lookup with confirmedAt = %d", isComplete, confirmedAt)
		}
		if !f.observeSuccessor().isComplete {
			t.Errorf("the drain still waits with confirmedAt = %d", confirmedAt)
		}
		expectState(t, f.sendKeepAlive(claims), stateEnded, reasonDrain)
	}
}

func TestDrainWaitsForHandoverConfirmedUnderAnotherLeaseID(t *testing.T) {
	f := newFixture()
	f.releaseClaims(f.addStandby())
	f.endConfirmedAcquisition()
	f.expectStandbyUntilSuccessor(t, f.addStandby())
}

func TestDrainStopsConfirmationsBeforePendingWithdrawal(t *testing.T) {
	for _, isResumedBeforeDrain := range []bool{false, true} {
		f := newFixture()
		claims := f.suspendStandby()
		f.endConfirmedAcquisition()
		if isResumedBeforeDrain {
			f.sendKeepAlive(claims)
		}
		f.startDrain()
		expectState(t, f.sendKeepAlive(claims), stateStandby, noReason)
		if f.isConfirming || f.isCancelled {
			t.Errorf("isConfirming = %t and isCancelled = %t with isResumedBeforeDrain = %t, expected neither", f.isConfirming, f.isCancelled, isResumedBeforeDrain)
		}
	}
}

// Bug 398.
func TestDrainAcceptsRestartedClientDuringHandover(t *testing.T) {
	f := newFixture()
	claims := f.addStandby()
	f.startDrain(f.getConfirmation())
	f.releaseClaims(claims)
	f.endConfirmedAcquisition()
	if f.advanceClock(time.Hour); f.startDrain().isComplete {
		t.Error("isComplete = true while the client restarts, expected false")
	}
	f.expectStandbyUntilSuccessor(t, f.addStandby())
}

// Bug 412: no timeout bounds the delay of a release or a grant.
func TestDrainKeepsStandbyUntilHolderLeaseExpires(t *testing.T) {
	f := newFixture()
	claims := f.suspendStandby()
	f.endConfirmedAcquisition()
	for range time.Hour / time.Second {
		f.startDrain()
		f.sendKeepAlive(claims)
		f.advanceClock(time.Second)
	}
	f.expectStandbyUntilSuccessor(t, claims)
}

// Bug 413.
func TestResumeCancelsPendingWithdrawal(t *testing.T) {
	f := newFixture()
	f.releaseClaims(f.addStandby())
	f.endConfirmedAcquisition()
	claims := f.addStandby()
	ctx, handovers := f.beginDrainCall(), f.startDrain().handovers
	f.endDrain()
	f.updateHandovers(ctx, handovers, nil)
	f.advanceDrain(ctx, nil)
	for range 2 * volease.ConfirmationLifetime / time.Second {
		f.advanceClock(time.Second)
		expectState(t, f.sendKeepAlive(claims), stateStandby, noReason)
	}
	if !f.isConfirming || f.isCancelled {
		t.Errorf("isConfirming = %t and isCancelled = %t after endDrain, expected true and false", f.isConfirming, f.isCancelled)
	}
}

func TestRepeatedDrainWaitsForSuccessor(t *testing.T) {
	for name, test := range map[string]struct{ hasStandby, isReleased, needsSuccessor bool }{
		"handover":                {true, true, true},
		"timeout of a kept lease": {false, false, true},
		"Release of a kept lease": {false, true, false},
	} {
		f := newFixture()
		f.hasStandby = test.hasStandby
		claims := f.addHeldClaim(time.Second)
		f.sendKeepAlive(claims)
		if f.startDrain(); test.isReleased {
			f.releaseClaims(claims)
		}
		f.advanceClock(time.Second)
		f.recordOutcomes([]outcome{{volume: f.volume, reason: reasonReleased}})
		if f.advanceClock(time.Hour); f.startDrain().isComplete == test.needsSuccessor {
			t.Errorf("%s: isComplete = %t before the lookup", name, test.needsSuccessor)
		}
		if !f.observeSuccessor().isComplete {
			t.Errorf("%s: isComplete = false after the lookup", name)
		}
	}
}
