package checker_test

import (
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/bench/checker"
	"github.com/jinhae-cloud/volease/bench/history"
)

func TestRunWithoutEvidenceIsNoPass(t *testing.T) {
	for expected, record := range map[string]func(*fixture){
		"no server held any lease": func(*fixture) {},
		"all 2 lookups": func(f *fixture) {
			f.addTerm(serverA, -1, 70)
			f.addLookup(history.NoHost, 1, 2)
			f.addLookup(history.NoHost, 3, 4)
			f.addWatch(serverA, 5)
		},
		"all 3 watch observations": func(f *fixture) {
			f.addTerm(serverA, -1, 70)
			f.addLookup(serverA, 1, 2)
			f.addWatch(history.NoHost, 3, 6, 9)
		},
		"the set is empty": func(f *fixture) {
			f.addTerm(serverA, -1, 70)
			f.addFault(1, 1, history.Fault{Kind: history.FaultEmptySet, Label: "the set is empty"})
		},
		"lookup_not_stale for 1 volumes": func(f *fixture) {
			f.addTerm(serverA, -1, 70)
			f.edit = func(h *history.History) { h.ForecastLookups.UnjudgedVolumes = []history.VolumeIndex{0} }
		},
	} {
		f := newFixture()
		record(f)
		if reasons := f.judge(t).Report.MissingEvidence; len(reasons) != 1 || !strings.Contains(reasons[0], expected) {
			t.Errorf("the missing evidence is %q, expected only %q", reasons, expected)
		}
	}
}

func TestUnknownAnswersAreNoCasesOfLookupNotStale(t *testing.T) {
	f := newFixture()
	f.addTerm(serverA, -1, 70)
	f.addLookup(serverA, 1, 2)
	f.addLookup(history.NoHost, 3, 4)
	report := f.judge(t).Report
	if cases := report.Checked.Cases; len(report.MissingEvidence) > 0 || cases["lookup_not_stale"] != 1 || cases["token_order"] != 0 {
		t.Errorf("the cases are %v and the missing evidence is %q, expected one answer, no succession and no reason", cases, report.MissingEvidence)
	}
}

func TestScenarioCannotDeselectSafetyChecks(t *testing.T) {
	f := newFixture()
	f.manifest.Always = []string{checker.GrantIn5s.String()}
	f.addCrash().RecordPassedCheck(toTime(19.5))
	f.addTerm(serverB, 19, 70)
	f.addLookup(serverA, 30, 31)
	violations := f.judge(t).Report.Violations
	for _, id := range []checker.CheckID{checker.NoOverlap, checker.StopsFirst, checker.LookupNotStale} {
		if count := violations[id.String()]; count != 1 {
			t.Errorf("%s has %d violations, expected 1", id, count)
		}
	}
}

func TestOutOfModelFaultExcusesOnlyItsOwnPeriod(t *testing.T) {
	// The overlap ends at 20 s. A fault's effects last for 10.2 s of timers and 5 s until the next grant.
	for _, fault := range []struct {
		start, end float64
		isExcuse   bool
	}{{1, 4.7, false}, {1, 4.9, true}, {19.9, 30, true}, {20.1, 30, false}} {
		f := newFixture()
		f.addCrash()
		f.addTerm(serverB, 19, 70)
		f.addFault(fault.start, fault.end, history.Fault{Kind: "clock_rate", OutOfModel: true, Hosts: []history.HostID{serverA}})
		if result := f.judge(t); result.HasViolation() == fault.isExcuse {
			t.Errorf("fault %+v: the violations are %v", fault, result.Violations)
		}
	}
}
