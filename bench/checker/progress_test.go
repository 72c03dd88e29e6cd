package checker_test

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/checker"
	"github.com/jinhae-cloud/volease/bench/history"
)

// recordTakeover returns a history in which serverB takes over at grant from a holder whose
// deadline is 20 s.
func recordTakeover(grant float64, addFaults func(*fixture)) func(*fixture) {
	return func(f *fixture) {
		f.addCrash()
		f.addTerm(serverB, grant, 70)
		if addFaults != nil {
			addFaults(f)
		}
	}
}

func TestGrantIn5s(t *testing.T) {
	late := listChecks(checker.GrantIn5s)
	restartMajority := func(f *fixture) { f.restartAcceptor(18, acceptor0, acceptor1) }
	runVerdictCases(t, []verdictCase{
		{"after exactly 5 s", nil, recordTakeover(25, nil)},
		{"after 5.001 s", late, recordTakeover(25.001, nil)},
		{"never", late, func(f *fixture) { f.addCrash() }},
		{"never granted at all", late, func(*fixture) {}},
		{"a restarted minority excuses nothing", late, recordTakeover(26, func(f *fixture) { f.restartAcceptor(18, acceptor0) })},
		{"within 5 s of the restart wait", nil, recordTakeover(33.2, restartMajority)},
		{"later than 5 s after the restart wait", late, recordTakeover(33.3, restartMajority)},
		{"within 5 s of a partition's end", nil, recordTakeover(35, func(f *fixture) { f.addPartition(10, 30, serverB, acceptor0) })},
		{"later than 5 s after a partition's end", late, recordTakeover(35.1, func(f *fixture) { f.addPartition(10, 30, serverB) })},
		{"partition with the majority", late, recordTakeover(26, func(f *fixture) { f.addPartition(10, 30, serverB, acceptor0, acceptor1) })},
		{"no candidate", nil, func(f *fixture) { f.addCrash(); f.RecordWithdrawal(toTime(24), serverB, 0) }},
		{"a restarted server is no candidate until it asks", nil, func(f *fixture) {
			f.addCrash()
			f.RecordStop(toTime(12), serverB, history.RoleServer)
			f.RecordStart(toTime(13), serverB, history.RoleServer)
		}},
		{"a joint cell needs both majorities", nil, recordTakeover(40, func(f *fixture) {
			members := []history.HostID{acceptor0, acceptor1, acceptor2}
			f.RecordCell(history.CellChange{At: toTime(15), Members: members, NextMembers: []history.HostID{acceptor0, acceptor1, spareAcceptor}})
			f.addPartition(10, 36, acceptor0, spareAcceptor)
		})},
		{"later than 5 s after a catch-up", late, recordTakeover(35.1, addCatchUp)},
		{"within 5 s of an undelivered release's deadline", nil, releaseBehindPartition(61, 33)},
		{"later than 5 s after an undelivered release's deadline", late, releaseBehindPartition(61, 33.1)},
		{"within 5 s of the releaser's return", nil, releaseBehindPartition(22, 27)},
		{"later than 5 s after the releaser's return", late, releaseBehindPartition(22, 27.1)},
		{"a restarted releaser cannot deliver the release", nil, func(f *fixture) {
			releaseBehindPartition(22, 33)(f)
			f.RecordStop(toTime(21), serverA, history.RoleServer)
			f.RecordStart(toTime(21), serverA, history.RoleServer)
		}},
	})
}

func TestCanTalkLimits(t *testing.T) {
	late := listChecks(checker.GrantIn5s)
	impair := func(impairments ...history.Impairment) func(*fixture) {
		return recordTakeover(26, func(f *fixture) {
			for _, impairment := range impairments {
				f.impairInbound(serverB, impairment)
			}
		})
	}
	suspend := func(kind history.FaultKind, hosts ...history.HostID) func(*fixture) {
		return recordTakeover(26, func(f *fixture) { f.addFault(10, 22, history.Fault{Kind: kind, Hosts: hosts}) })
	}
	atLimits := history.Impairment{Loss: 0.1, MaxDelay: 50 * time.Millisecond, KbitPerSecond: 1000, MaxPacketBytes: 1280}
	runVerdictCases(t, []verdictCase{
		{"every limit exactly", late, impair(atLimits)},
		{"loss", nil, impair(history.Impairment{Loss: 0.11})},
		{"losses add up", nil, impair(history.Impairment{Loss: 0.06}, history.Impairment{Corrupt: 0.06})},
		{"delay", nil, impair(history.Impairment{MaxDelay: 51 * time.Millisecond})},
		{"bandwidth", nil, impair(history.Impairment{KbitPerSecond: 999})},
		{"packet size", nil, impair(history.Impairment{MaxPacketBytes: 1279})},
		{"paused candidate", nil, suspend(history.FaultPause, serverB)},
		{"CPU limit on a majority", nil, suspend(history.FaultCPULimit, acceptor0, acceptor1)},
		{"CPU limit on a minority", late, suspend(history.FaultCPULimit, acceptor0)},
		{"250 ms must still give a grant", late, func(f *fixture) {
			f.addCrash()
			f.impairInbound(serverB, history.Impairment{MaxDelay: 250 * time.Millisecond})
		}},
		{"251 ms need not", nil, func(f *fixture) {
			f.addCrash()
			f.impairInbound(serverB, history.Impairment{MaxDelay: 251 * time.Millisecond})
		}},
	})
}

// Cell 1 consists of acceptor2. The other members of cell 0 are paused.
func TestMovedVolumeIsJudgedInItsNewCell(t *testing.T) {
	recordMove := func(movedVolumes ...history.VolumeIndex) func(*fixture) {
		return recordTakeover(26, func(f *fixture) {
			f.RecordCell(history.CellChange{At: toTime(5), Cell: 1, Members: []history.HostID{acceptor2}, MovedVolumes: movedVolumes})
			f.addFault(10, 22, history.Fault{Kind: history.FaultPause, Hosts: []history.HostID{acceptor0, acceptor1}})
		})
	}
	runVerdictCases(t, []verdictCase{{"moved", listChecks(checker.GrantIn5s), recordMove(0)}, {"not moved", nil, recordMove()}})
}

func TestLateGrantOnSlowLinkIsCountedApart(t *testing.T) {
	f := newFixture()
	recordTakeover(26, nil)(f)
	f.impairInbound(serverB, history.Impairment{MaxDelay: 200 * time.Millisecond})
	if result := f.judge(t); result.HasViolation() || result.Report.SlowLinkLateGrants != 1 {
		t.Errorf("violations %v, slow_link_late_grants %d; expected none and 1", result.Violations, result.Report.SlowLinkLateGrants)
	}
}

func TestExcusedLateGrantsAreCounted(t *testing.T) {
	for name, current := range map[string]struct {
		record func(*fixture)
		// expected holds the counts for a faulty rival, an undelivered release and a catch-up.
		expected [3]int64
	}{
		"faulty rival":        {releaseWithThirdCandidate(20.5, 21.6), [3]int64{1, 0, 0}},
		"undelivered release": {releaseBehindPartition(61, 33), [3]int64{0, 1, 0}},
		"catch-up":            {recordTakeover(35, addCatchUp), [3]int64{0, 0, 1}},
		"none":                {recordTakeover(25, nil), [3]int64{}},
	} {
		f := newFixture()
		current.record(f)
		result := f.judge(t)
		report := result.Report
		if counts := [3]int64{report.ExcusedByRival, report.ExcusedByLostRelease, report.ExcusedByCatchUp}; result.HasViolation() || counts != current.expected {
			t.Errorf("%s: violations %v and counts %v, expected none and %v", name, result.Violations, counts, current.expected)
		}
	}
}

// addCatchUp keeps a majority from voting until 30 s.
func addCatchUp(f *fixture) {
	f.addFault(10, 30, history.Fault{Kind: history.FaultCatchUp, Hosts: []history.HostID{acceptor0, acceptor1}})
}

func releaseBehindPartition(healAt, grant float64) func(*fixture) {
	return func(f *fixture) {
		f.addRelease()
		f.addPartition(19, healAt, serverA)
		f.addTerm(serverB, grant, 70)
	}
}

func releaseWithThirdCandidate(crashAt, grant float64) func(*fixture) {
	return func(f *fixture) {
		f.RecordStart(toTime(-20), spareAcceptor, history.RoleServer)
		f.RecordCandidate(toTime(-1), spareAcceptor, 0)
		f.RecordStop(toTime(crashAt), spareAcceptor, history.RoleServer)
		f.addRelease()
		f.addTerm(serverB, grant, 70)
	}
}

func releaseWithRivalInMinority(grant float64) func(*fixture) {
	return func(f *fixture) {
		releaseWithThirdCandidate(50, grant)(f)
		f.addFault(10, 30, history.Fault{Kind: history.FaultPartition, Sides: [][]history.HostID{{spareAcceptor}, {acceptor0, acceptor1}}})
	}
}

// loseFirstGrant returns a history in which serverA loses a term from 2 s to 3 s, after serverB
// crashed at 1.5 s.
func loseFirstGrant(lease time.Duration, wasHolding bool) func(*fixture) {
	return func(f *fixture) {
		f.manifest.LeaseDuration = lease
		if wasHolding {
			f.addTerm(serverB, -1, 1.9)
		}
		f.RecordStop(toTime(1.5), serverB, history.RoleServer)
		f.addTerm(serverA, 2, 3).EndByExpiry(toTime(3))
		f.addTerm(serverA, 3.1, 70)
	}
}

func TestReleaseAtOnce(t *testing.T) {
	late := listChecks(checker.ReleaseAtOnce)
	runVerdictCases(t, []verdictCase{
		{"after exactly 1 s", nil, func(f *fixture) { f.addRelease(); f.addTerm(serverB, 21, 70) }},
		{"after 1.001 s", late, func(f *fixture) { f.addRelease(); f.addTerm(serverB, 21.001, 70) }},
		{"counted from the call", late, func(f *fixture) {
			term := f.addTerm(serverA, -1, 28)
			term.RecordReleaseCall(toTime(19.5))
			term.EndByRelease(toTime(20))
			f.addTerm(serverB, 20.6, 70)
		}},
		{"the releaser wins again", late, func(f *fixture) { f.addRelease(); f.addTerm(serverA, 20.1, 70) }},
		{"the standby is cut off", nil, func(f *fixture) { f.addRelease(); f.addPartition(20.5, 22, serverB); f.addTerm(serverB, 23, 70) }},
		{"the releaser is cut off", nil, func(f *fixture) { f.addRelease(); f.addPartition(19, 22, serverA); f.addTerm(serverB, 23, 70) }},
		{"the replicas cannot reach each other", late, func(f *fixture) {
			f.addRelease()
			f.addFault(0, 61, history.Fault{Kind: history.FaultPartition, Sides: [][]history.HostID{{serverA}, {serverB}}})
			f.addTerm(serverB, 23, 70)
		}},
		{"a third candidate crashes within the second", nil, releaseWithThirdCandidate(20.5, 21.6)},
		{"1 s after the first grant of a crashed third candidate", nil, releaseWithThirdCandidate(20.5, 22.8)},
		{"later than that", late, releaseWithThirdCandidate(20.5, 22.81)},
		{"later than that, after a third candidate was cut off", late, func(f *fixture) {
			releaseWithThirdCandidate(50, 22.81)(f)
			f.addPartition(20.5, 30, spareAcceptor)
		}},
		{"a third candidate is paused", late, func(f *fixture) {
			releaseWithThirdCandidate(50, 21.6)(f)
			f.addFault(10, 30, history.Fault{Kind: history.FaultPause, Hosts: []history.HostID{spareAcceptor}})
		}},
		{"a third candidate crashed earlier", late, releaseWithThirdCandidate(19.9, 21.6)},
		{"a third candidate crashes later", late, releaseWithThirdCandidate(21.1, 21.6)},
		{"a third candidate cannot hear", nil, func(f *fixture) {
			releaseWithThirdCandidate(50, 21.6)(f)
			f.impairInbound(spareAcceptor, history.Impairment{Loss: 0.5})
		}},
		{"a third candidate receives nothing", late, func(f *fixture) {
			releaseWithThirdCandidate(50, 21.6)(f)
			f.impairInbound(spareAcceptor, history.Impairment{Loss: 1})
		}},
		{"a third candidate has dead flows", nil, func(f *fixture) {
			releaseWithThirdCandidate(50, 24)(f)
			f.impairInbound(spareAcceptor, history.Impairment{Loss: 1, SparesFlows: true})
		}},
		{"a third candidate reaches only a minority", late, releaseWithRivalInMinority(21.01)},
		{"earlier loss does not lengthen a first grant", late, func(f *fixture) {
			releaseWithThirdCandidate(20.5, 22.81)(f)
			f.impairInbound(serverA, history.Impairment{Loss: 0.05})
		}},
		{"a third candidate is cut off", late, func(f *fixture) {
			releaseWithThirdCandidate(50, 21.6)(f)
			f.addPartition(10, 30, spareAcceptor)
		}},
		{"no standby", nil, func(f *fixture) {
			f.RecordWithdrawal(toTime(19), serverA, 0)
			f.RecordWithdrawal(toTime(19), serverB, 0)
			f.addRelease()
		}},
	})
}

func TestLostLeases(t *testing.T) {
	lost := listChecks(checker.HealthyLeasesLost)
	expire := func(addFaults func(*fixture)) func(*fixture) {
		return func(f *fixture) {
			f.addTerm(serverA, -1, 20).EndByExpiry(toTime(20))
			f.addTerm(serverB, 24, 70)
			addFaults(f)
		}
	}
	runVerdictCases(t, []verdictCase{
		{"without a fault", lost, expire(func(*fixture) {})},
		{"with a restarted minority", lost, expire(func(f *fixture) { f.restartAcceptor(11, acceptor0) })},
		{"with a restarted majority", nil, expire(func(f *fixture) { f.restartAcceptor(11, acceptor0, acceptor1) })},
		{"with 250 ms of delay", lost, expire(func(f *fixture) { f.impairInbound(serverA, history.Impairment{MaxDelay: 250 * time.Millisecond}) })},
		{"after a partition that healed 1.0 s earlier", lost, expire(func(f *fixture) { f.addPartition(11, 19, serverA) })},
		{"after a partition that healed 0.9 s earlier", nil, expire(func(f *fixture) { f.addPartition(11, 19.1, serverA) })},
		{"abandoned", nil, expire(func(f *fixture) { f.RecordWithdrawal(toTime(12), serverA, 0) })},
		{"abandoned by a server that asks again", nil, expire(func(f *fixture) {
			f.RecordWithdrawal(toTime(12), serverA, 0)
			f.RecordCandidate(toTime(13), serverA, 0)
		})},
		{"a 1 s lease after the crash of a rival", lost, loseFirstGrant(time.Second, false)},
		{"a 1 s lease after the crash of the holder", lost, loseFirstGrant(time.Second, true)},
		{"the first grant of a 10 s lease after the crash of a rival", lost, loseFirstGrant(10*time.Second, false)},
		{"a renewed 0.5 s lease after the crash of a rival", lost, loseFirstGrant(time.Second/2, false)},
		{"a first grant with a lossy member outside a bare majority", lost, func(f *fixture) {
			loseFirstGrant(10*time.Second, true)(f)
			f.impairInbound(acceptor0, history.Impairment{Loss: 0.5})
		}},
		{"a first grant with a partitioned member outside a bare majority", lost, func(f *fixture) {
			loseFirstGrant(10*time.Second, true)(f)
			f.addPartition(0, 10, acceptor0)
		}},
		{"expiry before the deadline", listChecks(checker.SurvivesMinority, checker.HealthyLeasesLost), func(f *fixture) {
			f.restartAcceptor(11, acceptor0)
			f.addTerm(serverA, -1, 20).EndByExpiry(toTime(12))
			f.addTerm(serverB, 21, 70)
		}},
		{"deadline moves backwards", listChecks(checker.SurvivesMinority), func(f *fixture) { f.addTerm(serverA, -1, 70).SetDeadline(int64(toTime(69))) }},
		{"shutdown after the run", nil, func(f *fixture) { f.addTerm(serverA, -1, 70).EndByExpiry(toTime(61)) }},
	})
}

func TestCheckpointSelectsViolations(t *testing.T) {
	for at, expectedCount := range map[float64]int64{24.9: 0, 25.5: 1} {
		f := newFixture()
		f.manifest.Always = nil
		recordTakeover(26, nil)(f)
		f.RecordCheckpoint(history.Checkpoint{Check: "grant_in_5s", From: toTime(12), At: toTime(at), Volumes: []history.VolumeIndex{0}})
		f.RecordCheckpoint(history.Checkpoint{Check: "grant_in_5s", From: toTime(12), At: toTime(30)})
		report := f.judge(t).Report
		first := report.Checkpoints[0]
		if first.Violations != expectedCount || first.VolumeCount != 1 || first.HeldVolumeCount != 0 || report.Checkpoints[1].Violations != 0 ||
			report.Violations["grant_in_5s"] != expectedCount || report.Unchecked["grant_in_5s"] != 1-expectedCount {
			t.Errorf("at %g: checkpoints %+v, violations %v, unchecked %v", at, report.Checkpoints, report.Violations, report.Unchecked)
		}
	}
}

func TestExcuseByRivalIsNarrow(t *testing.T) {
	late := listChecks(checker.ReleaseAtOnce)
	runVerdictCases(t, []verdictCase{
		{"an earlier delay may have lengthened that first grant", nil, func(f *fixture) {
			releaseWithThirdCandidate(20.5, 24.3)(f)
			f.addFault(15, 16, history.Fault{Kind: history.FaultPause, Hosts: []history.HostID{acceptor0}})
		}},
		{"that delay ended over a lease duration earlier", late, func(f *fixture) {
			releaseWithThirdCandidate(20.5, 24.3)(f)
			f.addFault(5, 6, history.Fault{Kind: history.FaultPause, Hosts: []history.HostID{acceptor0}})
		}},
		{"that delay was on another candidate's path", late, func(f *fixture) {
			releaseWithThirdCandidate(20.5, 24.3)(f)
			f.impairInbound(serverB, history.Impairment{MaxDelay: time.Millisecond})
		}},
		{"only the releaser wins after a third candidate's crash", late, func(f *fixture) {
			releaseWithThirdCandidate(20.5, 40)(f)
			f.addTerm(serverA, 21.6, 70).EndByRelease(toTime(39.9))
		}},
	})
}
