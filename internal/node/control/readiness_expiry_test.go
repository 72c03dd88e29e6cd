package control

import (
	"errors"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func TestRefillAwaitsSuccessorOfMissedExpiry(t *testing.T) {
	expiry := FailedHolder{SilentFor: 11 * time.Second, IsExpiry: true}
	for name, test := range map[string]struct {
		peerEntry      FailedHolder
		memberEntries  []FailedHolder
		expectsRefusal bool
	}{
		"member has missed the term":      {expiry, nil, true},
		"member has logged the expiry":    {expiry, []FailedHolder{expiry}, false},
		"member has an overdue lease":     {expiry, []FailedHolder{{SilentFor: 9 * time.Second}}, false},
		"no successor within the timeout": {FailedHolder{SilentFor: 18 * time.Second, IsExpiry: true}, nil, false},
	} {
		if isRefused := isPeerStopRefused(test.peerEntry, test.memberEntries, 13*time.Second); isRefused != test.expectsRefusal {
			t.Errorf("%s: isRefused = %t, expected %t", name, isRefused, test.expectsRefusal)
		}
	}
}

func TestRefillAwaitsSuccessorOfExpiryAfterLongPartition(t *testing.T) {
	var failure error
	if !isPeerStopRefused(FailedHolder{SilentFor: 11 * time.Second, IsExpiry: true}, nil, 20*time.Second) {
		failure = errors.New("the stop relies on a member with a ReadyFor of 20 s that has missed the expired term")
	}
	testenv.ExpectFailure(t, 410, failure)
}
