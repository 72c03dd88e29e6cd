package inventory

import (
	"testing"
	"time"
)

func TestOnlyVolumeThatStaysWithoutHolderIsFrozen(t *testing.T) {
	file := newFile(t)
	frozen, recovered := Finding{generateID(t, file, "frozen"), StateOverdue}, Finding{generateID(t, file, "recovered"), StateFree}
	var history FindingHistory
	for index, expected := range []int{0, 0, 0, 1, 1, 1, 2} {
		findings := []Finding{frozen, {generateID(t, file, "new"), StateFree}}
		if index != 2 {
			findings = append(findings, recovered)
		}
		if count := history.CountFrozen(time.Unix(int64(15*index), 0), findings); count != expected {
			t.Errorf("CountFrozen = %d after %d s, expected %d", count, 15*index, expected)
		}
	}
}

func TestUncheckedVolumeIsNotFrozen(t *testing.T) {
	id := generateID(t, newFile(t), "disk")
	var history FindingHistory
	for index, check := range []struct {
		state         State
		expectedCount int
	}{{StateNoMajority, 0}, {StateNoMajority, 0}, {StateFree, 0}, {StateNoMajority, 0}, {StateFree, 1}} {
		if count := history.CountFrozen(time.Unix(int64(60*index), 0), []Finding{{id, check.state}}); count != check.expectedCount {
			t.Errorf("CountFrozen = %d in check %d, expected %d", count, index, check.expectedCount)
		}
	}
}
