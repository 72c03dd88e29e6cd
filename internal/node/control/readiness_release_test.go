package control

import (
	"errors"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// isPeerStopRefused surveys a cell of three. Its restarted member reports memberEntries and readyFor, and both peers report peerEntry.
func isPeerStopRefused(peerEntry FailedHolder, memberEntries []FailedHolder, readyFor time.Duration) bool {
	buildResult := func(entries ...FailedHolder) Result[Census] {
		return Result[Census]{Value: Census{"a": {IsHeard: true, HolderSilences: HolderSilences{FailedHolders: entries}}}}
	}
	censuses := []Result[Census]{buildResult(memberEntries...), buildResult(peerEntry), buildResult(peerEntry)}
	survey := buildFleetSurvey(censuses...)
	survey.Map.Timing = placement.Timing{MaxLeaseDuration: 10 * time.Second, RenewInterval: 3 * time.Second}
	survey.Statuses[0].Value.ReadyFor = readyFor
	survey.extendRefills(censuses)
	return len(survey.ComputeHealth().ListCellsAtRisk([]placement.MemberID{2})) > 0
}

func TestRefillAwaitsSuccessorOfMissedReleaser(t *testing.T) {
	release, overdue := FailedHolder{SilentFor: 2 * time.Second, IsRelease: true}, FailedHolder{SilentFor: 4 * time.Second}
	for name, test := range map[string]struct {
		peerEntry      FailedHolder
		memberEntries  []FailedHolder
		expectsRefusal bool
	}{
		"member has missed the term":         {release, nil, true},
		"member has only another cell":       {release, []FailedHolder{{Cell: 1, IsRelease: true}}, true},
		"member has logged the release":      {release, []FailedHolder{release}, false},
		"member has missed only the release": {release, []FailedHolder{overdue}, false},
		"holder does not reach the peers":    {overdue, nil, false},
		"no successor within the timeout":    {FailedHolder{SilentFor: 18 * time.Second, IsRelease: true}, nil, false},
	} {
		if isRefused := isPeerStopRefused(test.peerEntry, test.memberEntries, 5*time.Second); isRefused != test.expectsRefusal {
			t.Errorf("%s: isRefused = %t, expected %t", name, isRefused, test.expectsRefusal)
		}
	}
}

func TestRefillAwaitsSuccessorOfReleaserAfterLongPartition(t *testing.T) {
	var failure error
	if !isPeerStopRefused(FailedHolder{SilentFor: 2 * time.Second, IsRelease: true}, nil, 20*time.Second) {
		failure = errors.New("the stop relies on a member with a ReadyFor of 20 s that has missed the released term")
	}
	testenv.ExpectFailure(t, 381, failure)
}
