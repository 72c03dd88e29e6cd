package inventory

import (
	"testing"
	"time"
)

func TestOnlyVolumeThatStaysWithoutHolderIsFrozen(t *testing.T) {
	file := newFile(t)
	frozen, recovered := Finding{generateID(t, file, "frozen"), StateNoMajority}, Finding{generateID(t, file, "recovered"), StateFree}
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
