package agent

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/testenv"
)

func TestUnusedGrantOfFailedClientIsMarkedAsFailed(t *testing.T) {
	for name, endClaim := range map[string]func(*fixture, []*claim){
		"suspension": (*fixture).cancelWait,
		"timeout":    func(f *fixture, _ []*claim) { f.advanceClock(maxKeepAliveTimeout) },
		"exit":       func(f *fixture, claims []*claim) { f.recordExit(claims[0].writer) },
		"Release":    func(f *fixture, claims []*claim) { f.releaseClaims(claims) },
	} {
		for _, isGrantLate := range []bool{false, true} {
			f := newFixture()
			claims := f.addStandby()
			claims[0].writer = &process{}
			if isGrantLate {
				endClaim(f, claims)
				f.recordGrant(f.volume, f)
			} else {
				f.recordGrant(f.volume, f)
				endClaim(f, claims)
			}
			if expected := name != "Release"; !f.isReleased || f.hasFailed != expected {
				t.Errorf("%s with isGrantLate = %t: isReleased = %t and hasFailed = %t, expected true and %t",
					name, isGrantLate, f.isReleased, f.hasFailed, expected)
			}
		}
	}
}

func TestClientThatFailsWhileStoppingIsMarkedAsFailed(t *testing.T) {
	exit := func(f *fixture, claims []*claim) { f.recordExit(claims[0].writer) }
	timeOut := func(f *fixture, _ []*claim) { f.advanceClock(maxKeepAliveTimeout) }
	for name, test := range map[string]struct {
		successor        string
		stopReason       voleasev1.Reason
		endClaim         func(*fixture, []*claim)
		isFailedExpected bool
	}{
		"exit in a transfer":    {"b", voleasev1.Reason_REASON_RELEASED, exit, true},
		"timeout in a transfer": {"b", voleasev1.Reason_REASON_RELEASED, timeOut, false},
		"exit in a drain":       {"", reasonDrain, exit, true},
		"timeout in a drain":    {"", reasonDrain, timeOut, true},
		"Release in a drain":    {"", reasonDrain, (*fixture).releaseClaims, false},
	} {
		f := newFixture()
		claims := f.addHeldClaim(time.Second)
		f.sendKeepAlive(claims)
		claims[0].writer, claims[0].successor = &process{}, test.successor
		f.stopClaim(claims[0], test.stopReason)
		test.endClaim(f, claims)
		if !f.isReleased || f.hasFailed != test.isFailedExpected {
			t.Errorf("%s: isReleased = %t and hasFailed = %t, expected true and %t", name, f.isReleased, f.hasFailed, test.isFailedExpected)
		}
	}
}

func TestHandoverWithoutSuccessorIsMarkedAsFailed(t *testing.T) {
	f := newFixture() // Its Transfer fails.
	if finishHandover(f, "b"); !f.isReleased || !f.hasFailed {
		t.Errorf("isReleased = %t and hasFailed = %t, expected both to be true", f.isReleased, f.hasFailed)
	}
}

func TestTransferToAnyStandbyFailsIfNoneRemains(t *testing.T) {
	for _, hasStandby := range []bool{false, true} {
		f := newFixture()
		claims := f.addHeldClaim(time.Second)
		f.sendKeepAlive(claims)
		f.stopForTransfer(claims[0], "")
		f.hasStandby = hasStandby
		if f.releaseClaims(claims); !f.isReleased || claims[0].isHandingOver || f.hasFailed == hasStandby {
			t.Errorf("with hasStandby = %t: isReleased = %t, isHandingOver = %t and hasFailed = %t",
				hasStandby, f.isReleased, claims[0].isHandingOver, f.hasFailed)
		}
	}
}

// leaseWithCrashedStandby has a standby that the cell still reports.
type leaseWithCrashedStandby struct{ *fixture }

func (leaseWithCrashedStandby) HasStandby() bool { return true }

func (leaseWithCrashedStandby) ConfirmTransfer(context.Context, string) error {
	return volease.ErrNoStandby
}

func TestTransferToStandbyThatHasJustCrashedIsMarkedAsFailed(t *testing.T) {
	f := newFixture()
	claims := f.addClaim(time.Second)
	f.renewLease()
	f.recordGrant(f.volume, leaseWithCrashedStandby{f})
	f.sendKeepAlive(claims)
	f.stopForTransfer(claims[0], "")
	if f.releaseClaims(claims); !f.isReleased {
		t.Fatal("the lease was not released")
	}
	var failure error
	if !f.hasFailed {
		failure = errors.New("the release counts as deliberate, although no standby takes the lease")
	}
	testenv.ExpectFailure(t, 239, failure)
}
