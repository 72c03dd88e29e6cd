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

// Bug 1133. Each check takes 5 s, and is followed by a pause of at most 30 s.
func TestCheckStartsWhenFirstVolumeBecomesFrozen(t *testing.T) {
	file := newFile(t)
	var history FindingHistory
	var findings []Finding
	now := time.Unix(0, 0)
	for _, expected := range []int64{35, 45, 80, 115} {
		findings = append(findings, Finding{generateID(t, file, "disk"), StateFree})
		history.CountFrozen(now, findings)
		now = now.Add(5 * time.Second)
		if now = now.Add(history.LimitPause(now, 30*time.Second)); now.Unix() != expected {
			t.Fatalf("the next check starts at %d s, expected %d s", now.Unix(), expected)
		}
	}
}
