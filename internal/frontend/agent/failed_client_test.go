package agent

import (
	"testing"
	"time"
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
		endClaim         func(*fixture, []*claim)
		isFailedExpected bool
	}{
		"exit in a drain":    {exit, true},
		"timeout in a drain": {timeOut, true},
		"Release in a drain": {(*fixture).releaseClaims, false},
	} {
		f := newFixture()
		claims := f.addHeldClaim(time.Second)
		f.sendKeepAlive(claims)
		claims[0].writer = &process{}
		f.stopClaim(claims[0])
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
		"drain":                   {func(f *fixture, _ *claim) { f.hasStandby = true; f.startDrain() }, true},
		"drain without a standby": {func(f *fixture, _ *claim) { f.startDrain() }, false},
		"shutdown":                {func(f *fixture, _ *claim) { f.beginShutdown() }, false},
		"Release with a standby":  {func(f *fixture, _ *claim) { f.hasStandby = true }, false},
	} {
		f := newFixture()
		claims := f.addHeldClaim(time.Second)
		f.sendKeepAlive(claims)
		test.stopClaim(f, claims[0])
		if f.releaseClaims(claims); !f.isReleased || f.hasFailed || f.isHandover != test.isHandover {
			t.Errorf("%s: isReleased = %t, hasFailed = %t and isHandover = %t, expected true, false and %t",
				name, f.isReleased, f.hasFailed, f.isHandover, test.isHandover)
		}
	}
}
