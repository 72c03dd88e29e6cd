package checker_test

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/checker"
	"github.com/jinhae-cloud/volease/bench/history"
)

func toInstant(seconds float64) history.Instant {
	return history.Instant{Reference: toTime(seconds), Local: int64(toTime(seconds))}
}

// addMonitoredTerm records a term of serverA from -1 s with its deadline at deadline. Its liveness lease
// lasts until the first of edges, again from the second to the third, and so on.
func (f *fixture) addMonitoredTerm(deadline float64, edges ...float64) history.TermRecord {
	f.manifest.FailoverTimeout = 450 * time.Millisecond
	f.firstTokens[serverA] = 1
	liveness := f.BeginLiveness(serverA)
	liveness.SetDeadline(toInstant(-2), int64(toTime(edges[0])))
	term, validity := liveness.BeginTerm(toTime(-1), 0, 1, int64(toTime(deadline)))
	validity.SetValidity(toInstant(-1), history.Validity{Limit: int64(toTime(deadline))})
	for edges = edges[1:]; len(edges) > 0; edges = edges[2:] {
		liveness.SetDeadline(toInstant(edges[0]), int64(toTime(edges[1])))
	}
	return term
}

func (f *fixture) addPause(start, end float64) {
	f.addFault(start, end, history.Fault{Kind: history.FaultPause, Hosts: []history.HostID{serverA}})
}

// addMonitoredCrash records that serverA crashes at 12 s, is valid until 12.4 s, and has its deadline at 20 s.
func (f *fixture) addMonitoredCrash() {
	f.RecordStop(toTime(12), serverA, history.RoleServer)
	f.addMonitoredTerm(20, 12.4)
}

// addResumedTerm records a term of serverA that is suspended from 12 to 14 s, and lasts beyond the run.
func (f *fixture) addResumedTerm() history.TermRecord { return f.addMonitoredTerm(70, 12, 14, 61) }

func TestSafetyAcrossSuspensions(t *testing.T) {
	stale := listChecks(checker.LookupNotStale)
	runVerdictCases(t, []verdictCase{
		{"grant at the last valid instant", nil, func(f *fixture) { f.addMonitoredCrash(); f.addTerm(serverB, 12.4, 70) }},
		{"grant before the last valid instant", listChecks(checker.NoOverlap), func(f *fixture) { f.addMonitoredCrash(); f.addTerm(serverB, 12.39, 70) }},
		{"resumption", nil, func(f *fixture) { f.addResumedTerm().RecordPassedCheck(toTime(14)) }},
		{"resumption after another term", listChecks(checker.NoOverlap), func(f *fixture) {
			f.addResumedTerm()
			f.addTerm(serverB, 12.5, 22).EndByRelease(toTime(13))
			f.addPartition(11, 14, serverA)
		}},
		{"write check passes during a suspension", listChecks(checker.StopsFirst), func(f *fixture) { f.addResumedTerm().RecordPassedCheck(toTime(13)) }},
		{"write check passes after the last valid instant", listChecks(checker.StopsFirst), func(f *fixture) {
			f.addPause(12, 13)
			f.addMonitoredTerm(20, 12.4).RecordPassedCheck(toTime(13))
			f.addTerm(serverB, 14, 70)
		}},
		{"lookups touch a valid instant", nil, func(f *fixture) {
			f.addResumedTerm()
			f.addLookup(serverA, 12, 13)
			f.addLookup(serverA, 13, 14)
			f.addWatch(serverA, 11, 15)
		}},
		{"lookup during a suspension", stale, func(f *fixture) { f.addResumedTerm(); f.addLookup(serverA, 12.1, 13.9) }},
		{"first observation during a suspension", stale, func(f *fixture) { f.addResumedTerm(); f.addWatch(serverA, 13, 15) }},
		{"last observation during a suspension", stale, func(f *fixture) { f.addResumedTerm(); f.addWatch(serverA, 11, 13) }},
		{"lookup after the last valid instant", stale, func(f *fixture) {
			f.addMonitoredCrash()
			f.addLookup(serverA, 12.5, 12.6)
			f.addTerm(serverB, 13, 70)
		}},
		{"validity moves backwards", listChecks(checker.SurvivesMinority), func(f *fixture) {
			_, validity := f.BeginLiveness(serverA).BeginTerm(toTime(-1), 0, 1, int64(toTime(70)))
			validity.SetValidity(toInstant(-1), history.Validity{FixedUntil: int64(toTime(62))})
			validity.SetValidity(toInstant(5), history.Validity{FixedUntil: int64(toTime(61))})
		}},
		{"a stale copy resumes", listChecks(checker.NoStaleGrant), func(f *fixture) {
			f.setCopy(-2, serverA, 1, false)
			f.setCopy(13, serverB, 2, true)
			f.addResumedTerm()
		}},
	})
}

func TestProgressAcrossSuspensions(t *testing.T) {
	lost := listChecks(checker.HealthyLeasesLost)
	replace := func(disturb func(*fixture, history.TermRecord)) func(*fixture) {
		return func(f *fixture) {
			disturb(f, f.addMonitoredTerm(20, 12.4))
			f.addTerm(serverB, 12.5, 70)
		}
	}
	runVerdictCases(t, []verdictCase{
		{"responsive holder is replaced", lost, replace(func(*fixture, history.TermRecord) {})},
		{"holder is replaced after a pause of 290 ms", lost, replace(func(f *fixture, _ history.TermRecord) { f.addPause(12, 12.29) })},
		{"holder is replaced after a pause of 310 ms", nil, replace(func(f *fixture, _ history.TermRecord) { f.addPause(12, 12.31) })},
		{"holder is replaced while one acceptor is cut off", lost, replace(func(f *fixture, _ history.TermRecord) { f.addPartition(11.9, 30, acceptor0) })},
		{"holder is replaced after a pause of 290 ms without its monitor", nil, replace(func(f *fixture, _ history.TermRecord) {
			f.addPartition(11.9, 30, acceptor0)
			f.addPause(12, 12.29)
		})},
		{"holder is replaced after a pause of 290 ms, long after an acceptor failed", lost, replace(func(f *fixture, _ history.TermRecord) {
			f.addPartition(5, 30, acceptor0)
			f.addPause(12, 12.29)
		})},
		{"holder is replaced after a pause of 290 ms, just after an acceptor has returned", lost, replace(func(f *fixture, _ history.TermRecord) {
			f.addPartition(5, 11.8, acceptor0)
			f.addPause(12, 12.29)
		})},
		{"holder is replaced in a partition", nil, replace(func(f *fixture, _ history.TermRecord) { f.addPartition(12.2, 30, serverA) })},
		{"holder is replaced before its pause", lost, replace(func(f *fixture, _ history.TermRecord) { f.addPause(13, 30) })},
		{"holder is replaced before its release", lost, replace(func(_ *fixture, term history.TermRecord) { term.EndByRelease(toTime(13)) })},
		{"holder is replaced before its crash", lost, replace(func(f *fixture, _ history.TermRecord) { f.RecordStop(toTime(13), serverA, history.RoleServer) })},
		{"responsive holder ends its suspended term", lost, func(f *fixture) {
			f.addMonitoredTerm(20, 12.4).EndByExpiry(toTime(13))
			f.addTerm(serverB, 17, 70)
		}},
		{"term ends while it is valid", listChecks(checker.SurvivesMinority, checker.HealthyLeasesLost), func(f *fixture) {
			f.addMonitoredTerm(20, 12.4).EndByExpiry(toTime(12.2))
			f.addTerm(serverB, 17, 70)
		}},
		{"holder is replaced after a pause of 290 ms, and an acceptor fails after its suspension", lost, replace(func(f *fixture, _ history.TermRecord) {
			f.addPartition(12.45, 30, acceptor0)
			f.addPause(12, 12.29)
		})},
		{"resumption 1 s after a pause", nil, func(f *fixture) { f.addResumedTerm(); f.addPause(11.6, 13) }},
		{"later resumption", lost, func(f *fixture) { f.addResumedTerm(); f.addPause(11.6, 12.9) }},
		{"suspension of 5 s without an outage", nil, func(f *fixture) { f.addMonitoredTerm(70, 12, 17, 61) }},
		{"longer suspension", listChecks(checker.GrantIn5s), func(f *fixture) { f.addMonitoredTerm(70, 12, 17.1, 61) }},
		{"holder ends its term after a pause, and nobody wins for 5 s", listChecks(checker.GrantIn5s), func(f *fixture) {
			f.addPause(12, 13)
			f.addMonitoredTerm(20, 12.4).EndByExpiry(toTime(13))
			f.addTerm(serverB, 18.1, 70)
		}},
		{"run ends during a suspension", nil, func(f *fixture) { f.addMonitoredTerm(70, 59.9) }},
		{"grant within 5 s of the deadline", nil, func(f *fixture) { f.addMonitoredCrash(); f.addTerm(serverB, 24.9, 70) }},
		{"grant 7 s after the suspension, before the deadline", nil, func(f *fixture) { f.addMonitoredCrash(); f.addTerm(serverB, 19.5, 70) }},
		{"later grant", listChecks(checker.GrantIn5s), func(f *fixture) { f.addMonitoredCrash(); f.addTerm(serverB, 25.1, 70) }},
		{"a replaced term's deadline excuses no later gap", listChecks(checker.GrantIn5s, checker.HealthyLeasesLost), func(f *fixture) {
			f.addMonitoredCrash()
			f.addTerm(serverB, 12.5, 13.5)
			f.addTerm(serverB, 19, 70)
		}},
	})
}

func TestLostMonitorIsCounted(t *testing.T) {
	f := newFixture()
	f.addMonitoredTerm(20, 12.4)
	f.addTerm(serverB, 12.5, 70)
	f.addPartition(11.9, 30, acceptor0)
	f.addPause(12, 12.29)
	if count := f.judge(t).Report.ExcusedByLostMonitor; count != 1 {
		t.Errorf("excused_by_lost_monitor is %d, expected 1", count)
	}
}

// The fault of serverA stops excusing findings at about 17 s.
func TestEarlierOutOfModelFaultExcusesOnlyWhatItExplains(t *testing.T) {
	addClockFault := func(f *fixture) {
		f.addFault(1, 2, history.Fault{Kind: history.FaultPause, OutOfModel: true, Hosts: []history.HostID{serverA}})
	}
	runVerdictCases(t, []verdictCase{
		{"a liveness lease shrinks", nil, func(f *fixture) {
			addClockFault(f)
			f.manifest.FailoverTimeout = 450 * time.Millisecond
			f.addTerm(serverA, -1, 80).SetDeadline(int64(toTime(70)))
		}},
		{"a plain deadline moves backwards", listChecks(checker.SurvivesMinority), func(f *fixture) {
			addClockFault(f)
			f.addTerm(serverA, -1, 80).SetDeadline(int64(toTime(70)))
		}},
		{"a term outlives its successor", nil, func(f *fixture) {
			addClockFault(f)
			f.addTerm(serverA, -1, 70).RecordPassedCheck(toTime(50))
			f.addTerm(serverB, 1.5, 11).EndByRelease(toTime(1.9))
		}},
		{"a write check passes long after its term", listChecks(checker.StopsFirst), func(f *fixture) {
			addClockFault(f)
			f.addTerm(serverA, -1, 1.4).RecordPassedCheck(toTime(50))
			f.addTerm(serverB, 1.5, 11).EndByRelease(toTime(1.9))
			f.addTerm(serverB, 2, 70)
		}},
	})
}

func TestExpiryInWarmUpIsCounted(t *testing.T) {
	f := newFixture()
	f.addTerm(serverA, -9, -5)
	f.addTerm(serverA, -4, 70)
	if report := f.judge(t).Report; report.ExpiredInWarmUp != 1 || report.HealthyLeasesLost != 0 {
		t.Errorf("%d terms expired in the warm-up and %d were lost, expected 1 and 0", report.ExpiredInWarmUp, report.HealthyLeasesLost)
	}
}

func TestResumptionIsDescribed(t *testing.T) {
	f := newFixture()
	f.addResumedTerm()
	f.addTerm(serverB, 12.5, 70)
	detail := f.judge(t).Violations[0].Detail
	for _, expected := range []string{"host-0 (token 1) resumed at 14.000000s", "suspended from 12.000000s to 14.000000s"} {
		if !strings.Contains(detail, expected) {
			t.Errorf("the violation lacks %q:\n%s", expected, detail)
		}
	}
}

func TestSuspensionsAreMeasured(t *testing.T) {
	f := newFixture()
	f.addPause(11, 11.2)
	f.addPause(12, 70)
	f.addMonitoredTerm(20, 5, 7, 12.4)
	f.addTerm(serverB, 12.5, 70)
	f.addLookup(serverB, 12.2, 12.6)
	f.addWatch(serverB, 13)
	report := f.judge(t).Report
	vacancies := report.VolumesWithoutPrimary
	for name, values := range map[string][2]float64{
		"suspended_volume_seconds":       {report.SuspendedVolumeSeconds, 2.1},
		"suspension_ms.count":            {float64(report.SuspensionMs.Count), 1},
		"suspension_ms.max":              {report.SuspensionMs.Max, 2000},
		"takeover_lag_ms.max":            {report.TakeoverLagMs.Max, 100},
		"freeze_ms.max":                  {report.FreezeMs.Max, 600},
		"volumes_without_primary at 6 s": {float64(vacancies.Counts[int(6000/vacancies.StepMs)]), 1},
		"volumes_without_primary at 8 s": {float64(vacancies.Counts[int(8000/vacancies.StepMs)]), 0},
	} {
		if math.Abs(values[0]-values[1]) > 1e-3 {
			t.Errorf("%s is %v, expected %v", name, values[0], values[1])
		}
	}
}
