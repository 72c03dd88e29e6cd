package acceptor

import (
	"errors"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/testenv"
)

func TestWithdrawnAttemptKeepsVacancy(t *testing.T) {
	s := store{expiryLog: expiryLog{retention: time.Hour}}
	c := &cursor{key: makeLoggedKey(1), slot: &slot{state: stateGrouped}}
	s.expiryLog.add(0, &group{session: &session{name: "holder"}}, c.key)
	s.logAcceptance(1, s.groups.add(&session{name: "standby"}, 1, 3), 0, c.key)
	s.logRelease(2, c, c.Accepted, 0) // The release of an attempt without a grant has no flags.
	var err error
	if s.expiryLog.findBatch(c.key) == nil {
		err = errors.New("the volume is not counted as vacant, although the standby was never granted its lease")
	}
	testenv.ExpectFailure(t, 202, err)
}
