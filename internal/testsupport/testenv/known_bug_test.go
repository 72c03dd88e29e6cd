package testenv

import (
	"errors"
	"testing"
)

// reportCounter counts what a mark reports.
type reportCounter struct {
	testing.TB
	errorCount, logCount int
}

func (c *reportCounter) Errorf(string, ...any) { c.errorCount++ }
func (c *reportCounter) Logf(string, ...any)   { c.logCount++ }

func TestMarkFailsOnlyWhenConstantBugStopsShowing(t *testing.T) {
	failure := errors.New("wrong result")
	for name, test := range map[string]struct {
		mark                 func(testing.TB, int, error)
		err                  error
		errorCount, logCount int
	}{
		"constant bug shows":             {ExpectFailure, failure, 0, 1},
		"constant bug does not show":     {ExpectFailure, nil, 1, 0},
		"intermittent bug shows":         {ExpectIntermittentFailure, failure, 0, 1},
		"intermittent bug does not show": {ExpectIntermittentFailure, nil, 0, 0},
	} {
		counter := &reportCounter{TB: t}
		test.mark(counter, 1, test.err)
		if counter.errorCount != test.errorCount || counter.logCount != test.logCount {
			t.Errorf("%s: %d errors and %d log lines, expected %d and %d", name, counter.errorCount, counter.logCount, test.errorCount, test.logCount)
		}
	}
}
