package checker_test

import (
	"strings"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/checker"
	"github.com/jinhae-cloud/volease/bench/history"
)

func TestNoOverlap(t *testing.T) {
	overlap := listChecks(checker.NoOverlap)
	runVerdictCases(t, []verdictCase{
		{"grant at the deadline", nil, func(f *fixture) { f.addCrash(); f.addTerm(serverB, 20, 70) }},
		{"grant 1 ns before a crashed holder's deadline", overlap, func(f *fixture) {
			f.addCrash()
			f.BeginTerm(toTime(20)-1, serverB, 0, 1e6, int64(toTime(70)))
		}},
		{"grant after a release, before the deadline", nil, func(f *fixture) { f.addRelease(); f.addTerm(serverB, 20, 70) }},
		{"two incarnations of one server", overlap, func(f *fixture) {
			f.addCrash()
			f.RecordStart(toTime(13), serverA, history.RoleServer)
			f.addTerm(serverA, 14, 70)
		}},
		{"overlap with a term that is not adjacent", listChecks(checker.NoOverlap, checker.NoOverlap), func(f *fixture) {
			f.addTerm(serverA, -1, 70)
			f.addTerm(serverB, 5, 70).EndByRelease(toTime(6))
			f.addTerm(serverB, 8, 70)
			f.addPartition(5, 8, serverB)
		}},
		{"a slow clock moves the deadline past the grant", overlap, func(f *fixture) {
			f.RecordClock(history.ClockChange{Host: serverA, At: toTime(-20), Local: int64(toTime(-20)), Rate: 0.99})
			f.addCrash()
			f.addTerm(serverB, 20.3, 70)
		}},
		{"a stopped clock moves the deadline past the grant", overlap, func(f *fixture) {
			f.RecordClock(history.ClockChange{Host: serverA, At: toTime(-20), Local: int64(toTime(-20)), Rate: 1})
			f.RecordClock(history.ClockChange{Host: serverA, At: toTime(12), Local: int64(toTime(12))})
			f.RecordClock(history.ClockChange{Host: serverA, At: toTime(17), Local: int64(toTime(12)), Rate: 1})
			f.addPartition(12, 30, serverA)
			f.addTerm(serverA, -1, 20)
			f.addTerm(serverB, 24.9, 70)
		}},
		{"a reboot does not move a crashed holder's deadline", nil, func(f *fixture) {
			f.RecordClock(history.ClockChange{Host: serverA, At: toTime(-20), Local: int64(toTime(-20)), Rate: 1})
			f.RecordClock(history.ClockChange{Host: serverA, At: toTime(13), Local: 1, Rate: 1})
			f.addCrash()
			f.addTerm(serverB, 20, 70)
		}},
	})
}

func TestStopsFirst(t *testing.T) {
	runVerdictCases(t, []verdictCase{
		{"check before the other grant", nil, func(f *fixture) {
			f.addCrash().RecordPassedCheck(toTime(11))
			f.addTerm(serverB, 21, 70).RecordPassedCheck(toTime(59))
		}},
		{"check passes after a pause and the other grant", listChecks(checker.StopsFirst), func(f *fixture) {
			f.addFault(12, 30, history.Fault{Kind: history.FaultPause, Hosts: []history.HostID{serverA}})
			f.addTerm(serverA, -1, 20).RecordPassedCheck(toTime(30))
			f.addTerm(serverB, 21, 70)
		}},
	})
}

func TestTokenOrder(t *testing.T) {
	restart := func(f *fixture) { f.restartAcceptor(5, acceptor0) }
	changeCell := func(f *fixture) {
		f.RecordCell(history.CellChange{At: toTime(5), Members: []history.HostID{acceptor0, acceptor1, spareAcceptor}})
	}
	for _, current := range []struct {
		name                            string
		token                           uint64
		disturb                         func(*fixture)
		offset, step                    time.Duration
		violationCount, outOfModelCount int64
	}{
		{"higher token", 99001, restart, 0, 0, 0, 0},
		{"equal token", 99000, restart, 0, 0, 1, 0},
		{"clock leads by a restart wait", 1, restart, 10 * time.Second, 0, 1, 0},
		{"clock leads by more", 1, restart, 11 * time.Second, 0, 0, 1},
		{"clock steps back", 1, restart, 0, -time.Hour, 0, 1},
		{"clock steps forward after the earlier grant", 1, restart, 0, time.Hour, 1, 0},
		{"wrong clock without a restart", 1, func(*fixture) {}, time.Hour, 0, 1, 0},
		{"cell changes", 1, changeCell, 0, 0, 1, 0},
		{"cell changes with a wrong clock", 1, changeCell, time.Hour, 0, 0, 1},
	} {
		f := newFixture()
		f.manifest.Always = nil
		f.manifest.Hosts[acceptor1].WallOffset = current.offset
		f.RecordWallStep(history.WallStep{At: toTime(4), Host: acceptor1, Step: current.step})
		f.addCrash()
		current.disturb(f)
		f.BeginTerm(toTime(21), serverB, 0, current.token, int64(toTime(70)))
		report := f.judge(t).Report
		if report.Violations["token_order"] != current.violationCount || report.OutOfModel["token_order"] != current.outOfModelCount {
			t.Errorf("%s: violations %v, out of the model %v", current.name, report.Violations, report.OutOfModel)
		}
	}
}

func TestRestartWait(t *testing.T) {
	voteAfterRestart := func(at float64) func(*fixture) {
		return func(f *fixture) {
			f.addTerm(serverA, -1, 70)
			f.RecordFirstVote(toTime(-1), acceptor0)
			f.restartAcceptor(5, acceptor0)
			f.RecordFirstVote(toTime(at), acceptor0)
		}
	}
	runVerdictCases(t, []verdictCase{
		{"vote after exactly one lease period", nil, voteAfterRestart(15)},
		{"vote 1 ms earlier", listChecks(checker.RestartWait), voteAfterRestart(14.999)},
		{"vote without a start", listChecks(checker.RestartWait), func(f *fixture) {
			f.addTerm(serverA, -1, 70)
			f.RecordFirstVote(toTime(30), serverB)
		}},
	})
}

func TestLookupNotStale(t *testing.T) {
	stale := listChecks(checker.LookupNotStale)
	afterCrash := func(record func(*fixture)) func(*fixture) {
		return func(f *fixture) { f.addCrash(); f.addTerm(serverB, 21, 70); record(f) }
	}
	runVerdictCases(t, []verdictCase{
		{"crashed holder before its deadline", nil, afterCrash(func(f *fixture) { f.addLookup(serverA, 19.9, 25) })},
		{"crashed holder after its deadline", stale, afterCrash(func(f *fixture) { f.addLookup(serverA, 20.001, 20.002) })},
		{"holder that wins during the call", nil, afterCrash(func(f *fixture) { f.addLookup(serverB, 20.5, 21) })},
		{"holder that wins after the return", stale, afterCrash(func(f *fixture) { f.addLookup(serverB, 20.5, 20.999) })},
		{"unknown", nil, afterCrash(func(f *fixture) { f.addLookup(history.NoHost, 5, 6) })},
		{"holder of a volume that does not exist", stale, afterCrash(func(f *fixture) {
			answer := f.newAnswer(serverA, 1, 2)
			answer.Volume = history.NoVolume
			f.RecordLookup(answer)
		})},
		{"watch within the term", nil, afterCrash(func(f *fixture) { f.addWatch(serverA, 1, 4, 7, 19) })},
		{"last watch observation is stale", stale, afterCrash(func(f *fixture) { f.addWatch(serverA, 1, 4, 7, 20.5) })},
		{"first watch observation is early", stale, afterCrash(func(f *fixture) { f.addWatch(serverB, 20.5, 24, 27) })},
		{"watch reports one token across two terms", stale, func(f *fixture) {
			f.addRelease()
			f.addTerm(serverB, 20.1, 40).EndByRelease(toTime(30))
			f.addTerm(serverA, 30.1, 70)
			f.addWatch(serverA, 19, 25, 31)
		}},
		{"right server with the token of its earlier term", stale, func(f *fixture) {
			f.addRelease()
			f.addTerm(serverB, 20.1, 40).EndByRelease(toTime(30))
			f.addTerm(serverA, 30.1, 70)
			f.addLookup(serverA, 31, 32)
		}},
		{"holder after its release", stale, func(f *fixture) {
			f.addRelease()
			f.addTerm(serverB, 20.1, 70)
			f.addLookup(serverA, 20.01, 20.02)
		}},
	})
}

func TestViolationNamesTheTermsAndTheCell(t *testing.T) {
	f := newFixture()
	f.addCrash()
	f.addTerm(serverB, 19, 70)
	text := f.judge(t).Violations[0].String()
	for _, expected := range []string{"no_overlap at 19.000000s", "volume vol", "host-0 (token 99000)", "to 20.000000s, crashed", "for 1s", "cell 0: host-2"} {
		if !strings.Contains(text, expected) {
			t.Errorf("violation lacks %q:\n%s", expected, text)
		}
	}
}

func TestOutOfModelViolationsAreOnlyReported(t *testing.T) {
	for host, expectedCount := range map[history.HostID]int64{serverB: 1, acceptor1: 1, spareAcceptor: 0} {
		f := newFixture()
		f.addCrash()
		f.addTerm(serverB, 19, 70)
		f.addFault(11, 12, history.Fault{Kind: "clock_rate", OutOfModel: true, Hosts: []history.HostID{host}})
		result := f.judge(t)
		if count := result.Report.OutOfModel["no_overlap"]; count != expectedCount || result.HasViolation() != (expectedCount == 0) {
			t.Errorf("host %d: out-of-model count %d, violations %v; expected count %d", host, count, result.Violations, expectedCount)
		}
	}
}

func TestClockErrorBound(t *testing.T) {
	settled := []history.CausalEdge{{From: serverA, To: serverB, SentAfter: 20e9, ReceivedAt: 19.9e9}}
	tooEarly := []history.CausalEdge{{From: serverA, To: serverB, SentAfter: 20e9 - 1, ReceivedAt: 19.9e9}}
	for _, current := range []struct {
		name                        string
		grant                       float64
		machineOfB                  int32
		edges                       []history.CausalEdge
		overlaps, inside, isSettled int64
	}{
		{"definite overlap", 19.997, 1, settled, 1, 0, 0},
		{"apparent overlap with a causal chain", 19.999, 1, settled, 0, 1, 1},
		{"apparent overlap with a chain from before the release", 19.999, 1, tooEarly, 0, 1, 0},
		{"apparent gap without a chain", 20.001, 1, nil, 0, 1, 0},
		{"definite gap", 20.003, 1, nil, 0, 0, 0},
		{"one machine has no error", 19.999, 0, settled, 1, 0, 0},
	} {
		f := newFixture()
		f.addRelease()
		f.addTerm(serverB, current.grant, 70)
		f.edit = func(h *history.History) {
			h.Machines = []history.Machine{{ClockError: 1e6}, {ClockError: 1e6}}
			h.HostMachines = make([]int32, hostCount)
			h.HostMachines[serverB], h.CausalEdges = current.machineOfB, current.edges
		}
		report := f.judge(t).Report
		if report.Violations["no_overlap"] != current.overlaps || report.Machines.PairsInsideErrorBound != current.inside ||
			report.Machines.PairsSettled != current.isSettled {
			t.Errorf("%s: violations %v, machines %+v", current.name, report.Violations, report.Machines)
		}
	}
}
