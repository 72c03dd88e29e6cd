package checker_test

import (
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/jinhae-cloud/volease/bench/checker"
	"github.com/jinhae-cloud/volease/bench/history"
)

func expectEqual(t *testing.T, name string, expected, actual any) {
	t.Helper()
	if difference := cmp.Diff(expected, actual, cmpopts.EquateApprox(1e-6, 0)); difference != "" {
		t.Errorf("%s differs (-expected +actual):\n%s", name, difference)
	}
}

func newSingleValue(milliseconds float64) checker.Distribution {
	return checker.Distribution{Count: 1, P50: milliseconds, P99: milliseconds, Max: milliseconds}
}

func TestTimings(t *testing.T) {
	f := newFixture()
	f.addPartition(12, 25, serverA)
	f.addTerm(serverA, -1, 20)
	f.addTerm(serverB, 20.25, 48).EndByRelease(toTime(40))
	f.addTerm(serverA, 40.004, 70)
	f.addLookup(serverB, 20.498, 20.5)
	f.addWatch(serverB, 21, 24)
	report := f.judge(t).Report
	expectEqual(t, "takeover lag", newSingleValue(250), report.TakeoverLagMs)
	expectEqual(t, "freeze", newSingleValue(8500), report.FreezeMs)
	expectEqual(t, "handover", newSingleValue(4), report.HandoverMs)
	expectEqual(t, "lookup", newSingleValue(2), report.LookupMs)
	expectEqual(t, "marks", []checker.FaultMark{{Kind: "partition", Label: "partition", StartMs: 12000, EndMs: 25000}}, report.FaultMarks)
	expectEqual(t, "series from 19.95 s", []int64{0, 1, 1, 1, 1, 1, 0}, report.VolumesWithoutPrimary.Counts[399:406])
}

func TestFreezeOmitsTakeoverThatOnlyLookupCallsName(t *testing.T) {
	f := newFixture()
	f.addPartition(12, 25, serverA)
	f.addTerm(serverA, -1, 20)
	f.addTerm(serverB, 20.25, 70)
	f.addLookup(serverB, 55, 55.002)
	report := f.judge(t).Report
	expectEqual(t, "takeover lag", newSingleValue(250), report.TakeoverLagMs)
	expectEqual(t, "freeze", checker.Distribution{}, report.FreezeMs)
	expectEqual(t, "unobserved freezes", int64(1), report.FreezesUnobserved)
}

func TestUnknownShareCountsOnlyHealthyReachableHolders(t *testing.T) {
	f := newFixture()
	f.addCrash()
	f.addTerm(serverB, 21, 70)
	f.addPartition(30, 40, vm)
	f.addWatch(serverA, -0.5, 1, 2.5, 4)
	for _, at := range []float64{5 /* healthy */, 15 /* crashed */, 20.5 /* no holder */, 35 /* unreachable */} {
		f.addLookup(history.NoHost, at, at+0.1)
	}
	report := f.judge(t).Report
	expectEqual(t, "shares", []float64{0.25, 1, 0}, []float64{report.UnknownLookupShare, report.UnknownCallShare, report.UnknownWatchShare})
}

func TestUnknownShareOutsideSurges(t *testing.T) {
	f := newFixture()
	f.addTerm(serverA, -1, 70)
	f.addWatch(serverA, 3, 8, 13, 18, 23)
	for _, at := range []float64{9.95 /* returns in the surge */, 15, 19.95 /* called in the surge */, 20, 25} {
		f.addLookup(history.NoHost, at, at+0.1)
	}
	f.addFault(10, 20, history.Fault{Kind: history.FaultLookupSurge})
	report := f.judge(t).Report
	expectEqual(t, "shares", []float64{0.5, 0.4}, []float64{report.UnknownLookupShare, *report.UnknownShareOutsideSurges})
}

func TestUnknownShareExcludesCrashedHolderWhoseHostRestarted(t *testing.T) {
	f := newFixture()
	f.addCrash()
	f.RecordStart(toTime(13), serverA, history.RoleServer)
	f.addTerm(serverA, 21, 70)
	f.addLookup(serverA, 5, 5.1)
	for _, at := range []float64{15 /* crashed process's term */, 25 /* new process's term */} {
		f.addLookup(history.NoHost, at, at+0.1)
	}
	expectEqual(t, "share", 0.5, f.judge(t).Report.UnknownLookupShare)
}

func TestVolumesThatNeverRecover(t *testing.T) {
	f := newFixture()
	f.addCrash()
	f.RecordStop(toTime(12), serverB, history.RoleServer)
	f.RecordVolume(1, 0, "deleted")
	f.RecordCandidate(toTime(1), serverA, 1)
	f.RecordWithdrawal(toTime(2), serverA, 1)
	result := f.judge(t)
	expectEqual(t, "violations", []checker.Violation{}, result.Violations)
	expectEqual(t, "volumes", []string{"vol"}, result.Report.NeverRecoveredExamples)
	expectEqual(t, "series at the crash", []int64{0, 1}, result.Report.VolumesWithoutPrimary.Counts[239:241])
}

func TestResources(t *testing.T) {
	f := newFixture()
	f.addTerm(serverA, -1, 70)
	f.RecordUsage(history.Usage{Host: serverA, CPU: 6 * time.Second, RSSBytes: 5})
	f.RecordUsage(history.Usage{Host: serverA, CPU: 6 * time.Second, RSSBytes: 7})
	f.RecordUsage(history.Usage{Host: serverB, CPU: 6 * time.Second, RSSBytes: 1})
	f.RecordUsage(history.Usage{Host: serverA, Role: history.RoleAcceptor, CPU: 15 * time.Second})
	report := f.judge(t).Report
	expectEqual(t, "CPU", checker.Resource{Acceptors: 0.25, Servers: 0.3, BusiestNode: 0.25}, report.CPUCores)
	expectEqual(t, "RSS", checker.Resource{Servers: 8, BusiestNode: 7}, report.RSSBytes)
}

// recordFleet records volumeCount volumes with a watch each. Every 1,000th has an overlap.
func recordFleet(volumeCount int) *fixture {
	f := newFixture()
	f.addTerm(serverA, -1, 70)
	for volume := history.VolumeIndex(1); int(volume) < volumeCount; volume++ {
		f.RecordVolume(volume, 0, "")
		f.RecordCandidate(toTime(-1), serverA, volume)
		f.RecordCandidate(toTime(-1), serverB, volume)
		f.BeginTerm(toTime(-1), serverA, volume, 1, int64(toTime(70)))
		if volume%1000 == 0 {
			f.BeginTerm(toTime(50)-history.Time(volume), serverB, volume, 2, int64(toTime(70)))
		}
		var watch history.WatchRecord
		for second := range history.Time(20) {
			at := origin + 3e9*second
			f.RecordObservation(&watch, history.Answer{Volume: volume, Observer: serverB, Holder: serverA, Token: 1, Call: at, Return: at + 1e6})
		}
		f.RecordLookup(history.Answer{Volume: volume, Observer: vm, Holder: serverA, Call: origin, Return: origin + 1e6})
	}
	return f
}

func TestWorkersMergeTheirResults(t *testing.T) {
	result := recordFleet(30_001).judge(t)
	expectEqual(t, "overlaps", int64(30), result.Report.Violations["no_overlap"])
	expectEqual(t, "observations", int64(600_000), result.Report.Checked.WatchObservations)
	expectEqual(t, "earliest violation", history.VolumeIndex(30_000), result.Violations[0].Volume)
}

func BenchmarkCheckTwoMillionVolumes(b *testing.B) {
	f := recordFleet(2_000_000)
	f.SetManifest(f.manifest)
	for b.Loop() {
		h, err := f.Snapshot()
		if err == nil {
			_, err = checker.Check(h)
		}
		if err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkCheckOneVolume(b *testing.B) {
	for b.Loop() {
		f := recordFleet(1)
		f.SetManifest(f.manifest)
		h, err := f.Snapshot()
		if err == nil {
			_, err = checker.Check(h)
		}
		if err != nil {
			b.Fatal(err)
		}
	}
}
