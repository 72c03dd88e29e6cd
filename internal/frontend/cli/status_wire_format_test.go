package cli

import (
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

func TestStatusReportsMajorityWithOtherWireFormat(t *testing.T) {
	const ready, other, waiting = control.StateReady, control.StateOtherWireFormat, control.StateRestartWait
	for _, test := range []struct {
		states         []control.State
		expectedHealth string
		isUsable       bool
	}{
		{[]control.State{ready, ready, ready}, "ok", true},
		{[]control.State{ready, ready, other}, "degraded", true},
		{[]control.State{ready, waiting, other}, "unavailable", false},
		{[]control.State{ready, other, other}, "other_wire_format", false},
		{[]control.State{other, other, other}, "other_wire_format", false},
	} {
		members := []placement.MemberID{1, 2, 3}
		survey := control.Survey{Map: &placement.Map{Cells: []placement.Cell{{Members: members}}}}
		for index, member := range members {
			survey.Map.Acceptors = append(survey.Map.Acceptors, placement.Acceptor{ID: member})
			survey.Statuses = append(survey.Statuses, control.Result[control.Status]{Value: control.Status{ID: member, State: test.states[index]}})
		}
		result := summarizeSurvey(survey)
		var summary strings.Builder
		result.writeSummary(&summary)
		hasAdvice := strings.Contains(summary.String(), "finish the upgrade")
		if result.Health != test.expectedHealth || result.hasUsableMajorities() != test.isUsable || hasAdvice != (test.expectedHealth == "other_wire_format") {
			t.Errorf("%+v: hasUsableMajorities = %t, and the summary is:\n%s", test, result.hasUsableMajorities(), &summary)
		}
	}
}
