package diagnosis

import (
	"errors"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func TestNewHolderWithoutCopiesAwaitsNoCopy(t *testing.T) {
	var member Member
	member.Status.ID = 1
	member.Record = control.Record{CanVote: true, Holder: "holder", TimeLeft: time.Second, IsUnrenewed: true}
	var err error
	diagnosis, explanation := DiagnoseVolume(placement.Cell{Members: []placement.MemberID{1}}, []Member{member}, control.Record{}, control.Record{})
	if diagnosis == AwaitingCopy {
		err = errors.New(explanation)
	}
	testenv.ExpectFailure(t, 928, err)
}
