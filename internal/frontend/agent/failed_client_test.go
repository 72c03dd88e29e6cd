package agent

import (
	"testing"
	"time"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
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

func TestOnlyConfirmedHandoverExpectsSuccessor(t *testing.T) {
	for name, test := range map[string]struct {
		stopClaim  func(*fixture, *claim)
		isHandover bool
	}{
		"transfer to any standby":     {func(f *fixture, c *claim) { f.stopForTransfer(c, "") }, true},
		"transfer to a named standby": {func(f *fixture, c *claim) { f.stopForTransfer(c, "b") }, true},
		"drain":                       {func(f *fixture, _ *claim) { f.hasStandby = true; f.startDrain(false) }, true},
		"drain without a standby":     {func(f *fixture, _ *claim) { f.startDrain(false) }, false},
		"shutdown":                    {func(f *fixture, _ *claim) { f.startDrain(true) }, false},
		"Release with a standby":      {func(f *fixture, _ *claim) { f.hasStandby = true }, false},
	} {
		f := newFixture()
		claims := f.addHeldClaim(time.Second)
		f.sendKeepAlive(claims)
		test.stopClaim(f, claims[0])
		if f.releaseClaims(claims); !f.isReleased || f.hasFailed || f.isHandover != test.isHandover {
			t.Errorf("%s: isReleased = %t, hasFailed = %t and isHandover = %t, expected true, false and %t",
				name, f.isReleased, f.hasFailed, f.isHandover, test.isHandover)
		}
		if claims[0].isHandingOver && claims[0].successor == "" {
			t.Errorf("%s: the release waits for a second standby check", name)
		}
	}
}
