package agent

import "testing"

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
