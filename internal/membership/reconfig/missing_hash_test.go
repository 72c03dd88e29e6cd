package reconfig

import (
	"fmt"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// A server of 427732d sends no MapHash.
func TestConfirmationWithoutMapHashCounts(t *testing.T) {
	process := Process{Server: "s1"}
	census := ProcessStates{process: {ConfirmedVersion: 2}}
	clearForkedConfirmations(&placement.Map{Version: 2}, map[placement.MemberID]ProcessStates{1: census})
	var failure error
	if version := census[process].ConfirmedVersion; version != 2 {
		failure = fmt.Errorf("the confirmed version is %d, expected 2", version)
	}
	testenv.ExpectFailure(t, 408, failure)
}
