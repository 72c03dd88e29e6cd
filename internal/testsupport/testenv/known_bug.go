package testenv

import "testing"

// ExpectFailure marks one check as failing in every run because of an open bug. row is the number of the bug in
// docs/known-issues.md, and err is the result of the check. The test fails if err is nil, so that the mark is
// removed together with the bug. The test continues in both cases.
func ExpectFailure(t testing.TB, row int, err error) {
	t.Helper()
	if err == nil {
		t.Errorf("known bug %d no longer shows: make the check fatal, and remove the bug from docs/known-issues.md", row)
		return
	}
	ExpectIntermittentFailure(t, row, err)
}

// ExpectIntermittentFailure is ExpectFailure for a bug that shows only in some runs. A nil err does not fail the test.
func ExpectIntermittentFailure(t testing.TB, row int, err error) {
	t.Helper()
	if err != nil {
		t.Logf("expected failure (known bug %d): %v", row, err)
	}
}
