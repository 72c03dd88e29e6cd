package agent

import (
	"fmt"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const testHandoverTimeLeft = 2 * time.Second

// endConfirmedAcquisition ends an acquisition that has confirmed a handover.
func (f *fixture) endConfirmedAcquisition() {
	f.recordOutcomes([]outcome{{volume: f.volume, reason: reasonReleased, handoverTimeLeft: testHandoverTimeLeft}})
}

func TestDrainSuspendsNoStandby(t *testing.T) {
	for _, isGranted := range []bool{false, true} {
		f := newFixture()
		claims := f.addStandby()
		if isGranted {
			f.recordGrant(f.volume, f)
		}
		f.startDrain(false)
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
					f.startDrain(false)
				case end:
					f.endConfirmedAcquisition()
				case resume:
					f.sendKeepAlive(claims)
				case suspend: // The second acquisition has confirmed nothing.
					f.cancelWait(claims)
					f.recordEnd(f.volume, reasonReleased)
				}
			}
			f.advanceClock(testHandoverTimeLeft - 2*reconnectTimeout)
			expectState(t, f.sendKeepAlive(claims), stateStandby, noReason)
			if f.byVolume[f.volume] == nil || f.isWithdrawn {
				t.Fatalf("isWithdrawn = %t during the handover, expected a running acquisition", f.isWithdrawn)
			}
			if f.advanceClock(2 * reconnectTimeout); !f.isWithdrawn {
				t.Error("isWithdrawn = false after the handover, expected true")
			}
		})
	}
}

func TestDrainEndsSuspendedStandby(t *testing.T) {
	for _, handoverTimeLeft := range []time.Duration{0, testHandoverTimeLeft} {
		f := newFixture()
		claims := f.suspendStandby()
		_, withdrawn := f.beginDrain()
		f.recordOutcomes([]outcome{{volume: f.volume, reason: reasonReleased, handoverTimeLeft: handoverTimeLeft}})
		f.advanceClock(handoverTimeLeft)
		expectState(t, f.sendKeepAlive(claims), stateEnded, reasonDrain)
		for _, c := range withdrawn {
			select {
			case <-c.decided:
			default:
				t.Errorf("the drain still waits after handoverTimeLeft = %v", handoverTimeLeft)
			}
		}
	}
}

func TestDrainWaitsForHandoverConfirmedUnderAnotherLeaseID(t *testing.T) {
	f := newFixture()
	f.releaseClaims(f.addStandby())
	f.endConfirmedAcquisition()
	f.addClaim(2 * testHandoverTimeLeft)
	if f.startDrain(false); f.isWithdrawn {
		t.Fatal("isWithdrawn = true during the handover, expected false")
	}
	if f.advanceClock(testHandoverTimeLeft); !f.isWithdrawn {
		t.Error("isWithdrawn = false after the handover, expected true")
	}
}

func TestDrainStopsConfirmationsBeforePendingWithdrawal(t *testing.T) {
	for _, isResumedBeforeDrain := range []bool{false, true} {
		f := newFixture()
		claims := f.suspendStandby()
		f.endConfirmedAcquisition()
		if isResumedBeforeDrain {
			f.sendKeepAlive(claims)
		}
		f.startDrain(false)
		expectState(t, f.sendKeepAlive(claims), stateStandby, noReason)
		if f.isConfirming || f.isWithdrawn {
			t.Errorf("isConfirming = %t and isWithdrawn = %t with isResumedBeforeDrain = %t, expected neither", f.isConfirming, f.isWithdrawn, isResumedBeforeDrain)
		}
	}
}

func TestDrainAcceptsRestartedClientDuringHandover(t *testing.T) {
	f := newFixture()
	claims := f.addStandby()
	f.startDrain(false)
	f.releaseClaims(claims)
	f.endConfirmedAcquisition()
	var err error
	if restarted := f.addStandby()[0]; restarted.hasEnded() {
		err = fmt.Errorf("endReason = %v during the handover, expected a standby", restarted.endReason)
	}
	testenv.ExpectFailure(t, 398, err)
}

// If the holder's release is not delivered, the grant follows its client's last deadline by up to a lease duration.
func TestDrainKeepsStandbyUntilHolderLeaseExpires(t *testing.T) {
	const grantDelay = maxKeepAliveTimeout + 10*time.Second
	f := newFixture()
	claims := f.suspendStandby()
	f.recordOutcomes([]outcome{{volume: f.volume, reason: reasonReleased, handoverTimeLeft: maxHandoverDuration}})
	f.startDrain(false)
	expectState(t, f.sendKeepAlive(claims), stateStandby, noReason)
	for range grantDelay / time.Second {
		f.advanceClock(time.Second)
		f.sendKeepAlive(claims)
	}
	var err error
	if f.isWithdrawn {
		err = fmt.Errorf("isWithdrawn = true within %v of the confirmation, expected false until the grant", grantDelay)
	}
	testenv.ExpectFailure(t, 412, err)
}

func TestResumeCancelsPendingWithdrawal(t *testing.T) {
	f := newFixture()
	f.releaseClaims(f.addStandby())
	f.endConfirmedAcquisition()
	f.addClaim(2 * testHandoverTimeLeft)
	f.startDrain(false)
	f.endDrain()
	f.advanceClock(testHandoverTimeLeft)
	var err error
	if !f.isConfirming || f.isWithdrawn {
		err = fmt.Errorf("isConfirming = %t and isWithdrawn = %t after endDrain, expected true and false", f.isConfirming, f.isWithdrawn)
	}
	testenv.ExpectFailure(t, 413, err)
}
