package agent

import (
	"errors"
	"slices"
	"testing"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
)

// Bug 729.
func TestClaimsOfFailedClientYieldToNewClaims(t *testing.T) {
	const claimCount = maxLeaseCount/2 + 1
	volumes := buildVolumeIDs(t, maxLeaseCount+1)
	for name, failClient := range map[string]func(*fixture, []*claim){
		"exit": func(f *fixture, claims []*claim) { f.recordExit(claims[0].writer) },
		"suspension": func(f *fixture, claims []*claim) {
			for _, c := range claims {
				f.suspendClaim(c)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			request := acquisition{isStandby: true, timeout: maxKeepAliveTimeout, writer: &process{}}
			failClient(f, f.addStandbys(t, request, volumes[:claimCount]))
			for _, volume := range volumes[:claimCount] {
				f.recordEnd(volume, reasonReleased)
			}
			request.writer = nil
			claims := f.addStandbys(t, request, volumes[:maxLeaseCount])
			if len(f.byID) != maxLeaseCount || len(f.endedByID)+len(f.suspendedByID) != 0 || slices.ContainsFunc(claims, (*claim).hasEnded) {
				t.Errorf("table has %d IDs, %d ended and %d suspended, expected only %d standbys", len(f.byID), len(f.endedByID), len(f.suspendedByID), maxLeaseCount)
			}
			request.volume = volumes[maxLeaseCount]
			if _, err := f.addClaims([]acquisition{request}, f.describeCaller()); !errors.Is(err, errTableFull) {
				t.Errorf("error above the limit = %v, expected %v", err, errTableFull)
			}
		})
	}
}

func TestEndedClaimKeepsReasonBelowLimit(t *testing.T) {
	f := newFixture()
	claims := f.addHeldClaim(maxKeepAliveTimeout)
	f.recordEnd(f.volume, voleasev1.Reason_REASON_EXPIRED)
	f.addClaim(maxKeepAliveTimeout)
	expectState(t, f.sendKeepAlive(claims), stateEnded, voleasev1.Reason_REASON_EXPIRED)
}
