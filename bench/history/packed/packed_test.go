package packed

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/klauspost/compress/zstd"
	"pgregory.net/rapid"

	"github.com/jinhae-cloud/volease/bench/checker"
	"github.com/jinhae-cloud/volease/bench/history"
)

const runDuration = 60 * time.Second

// testMachine is a machine whose clock has an offset and a rate error. Machine N runs host N.
type testMachine struct {
	*history.Recorder
	index  int
	offset time.Duration
	ppm    float64
	// keepsAllLookups is the argument of Pack.
	keepsAllLookups bool
}

// readClock returns the machine's reading at a reference time.
func (m *testMachine) readClock(at time.Duration) history.Time {
	return history.Time(m.offset + at + time.Duration(float64(at)*m.ppm/1e6))
}

// drawProbes returns probes until end with asymmetric, jittered delays, and no reply during outage.
func (m *testMachine) drawProbes(random *rand.Rand, end time.Duration, outage history.Outage) []history.ClockProbe {
	var probes []history.ClockProbe
	for at := -20 * time.Second; at <= end; at += 200 * time.Millisecond {
		outbound, inbound := 400*time.Microsecond+time.Duration(random.ExpFloat64()*1e6), 20*time.Microsecond
		if m.index == 0 {
			outbound, inbound = 0, 0
		}
		probe := history.ClockProbe{Sent: m.readClock(at), RoundTrip: outbound + inbound, Reference: history.Time(at + outbound), MachineCPU: at / 2}
		if history.Time(at) > outage.Start && history.Time(at) < outage.End {
			probe.Reference = history.Never
		}
		probes = append(probes, probe)
	}
	return probes
}

// newTestRun returns three machines that probe until end. The others' time 0 is off by 30 ms.
func newTestRun(ends ...time.Duration) []*testMachine {
	machines := []*testMachine{{offset: time.Hour}, {offset: 5 * time.Hour, ppm: 80}, {offset: time.Minute, ppm: -50}}
	for index, m := range machines {
		m.Recorder, m.index = history.NewMemoryRecorder(), index
		m.SetShare(history.MachineShare{RunID: 7, Index: index, Count: 3, Hosts: []history.HostID{history.HostID(index)}})
		m.SetManifest(history.Manifest{Always: checker.ListCheckNames(), Hosts: []history.Host{{Name: "vm", IsVM: true}, {Name: "a"}, {Name: "b"}}})
		m.MarkStart(m.getTimeZero())
		m.MarkEnd(m.getTimeZero().Add(runDuration))
		m.RecordVolume(0, 5, "vol")
		m.RecordStart(m.readClock(-time.Second), history.HostID(index), history.RoleServer)
		end := runDuration + time.Second
		if index < len(ends) {
			end = ends[index]
		}
		for _, probe := range m.drawProbes(rand.New(rand.NewPCG(1, uint64(index))), end, history.Outage{}) {
			m.RecordProbe(probe)
		}
	}
	return machines
}

func (m *testMachine) getTimeZero() history.Time {
	return m.readClock(time.Duration(m.index) * 30 * time.Millisecond)
}

func (m *testMachine) addTerm(start, deadline time.Duration) history.TermRecord {
	return m.BeginTerm(m.readClock(start), history.HostID(m.index), 0, 1, int64(m.readClock(deadline)))
}

func (m *testMachine) addLookups(holder history.HostID, calls ...time.Duration) {
	for _, at := range calls {
		m.RecordLookup(history.Answer{Holder: holder, Token: 1, Call: m.readClock(at), Return: m.readClock(at + time.Millisecond)})
	}
}

// packRun packs each machine in a subdirectory of the result.
func packRun(t *testing.T, machines []*testMachine) string {
	t.Helper()
	directory := t.TempDir()
	for index, m := range machines {
		output := filepath.Join(directory, fmt.Sprint(index))
		if err := m.Save(output); err != nil {
			t.Fatal(err)
		}
		if _, err := Pack(output, m.keepsAllLookups); err != nil {
			t.Fatal(err)
		}
	}
	return directory
}

func judgeRun(t *testing.T, machines []*testMachine) checker.Report {
	t.Helper()
	h, err := LoadDirectory(packRun(t, machines))
	if err != nil {
		t.Fatal(err)
	}
	result, err := checker.Check(h)
	if err != nil {
		t.Fatal(err)
	}
	return result.Report
}

func TestMergedRunOrdersTerms(t *testing.T) {
	const release = 30 * time.Second
	for _, current := range []struct {
		name                      string
		handover                  time.Duration
		hasMarker                 bool
		overlaps, inside, settled int64
	}{
		{"slow handover", 5 * time.Millisecond, false, 0, 0, 0},
		{"fast handover with a marker", 100 * time.Microsecond, true, 0, 1, 1},
		{"fast handover without a marker", 100 * time.Microsecond, false, 0, 1, 0},
		{"overlap", -5 * time.Millisecond, false, 1, 0, 0},
	} {
		machines := newTestRun()
		first, second := machines[1], machines[2]
		first.addTerm(0, time.Hour).EndByRelease(first.readClock(release))
		second.addTerm(release+current.handover, time.Hour)
		if current.hasMarker {
			sent := first.readClock(release+10*time.Microsecond) - first.getTimeZero()
			second.RecordCausalEdge(history.CausalEdge{From: 1, To: 2, SentAfter: sent, ReceivedAt: second.readClock(release + 50*time.Microsecond)})
		}
		report := judgeRun(t, machines)
		if m := report.Machines; report.Violations["no_overlap"] != current.overlaps || m.PairsInsideErrorBound != current.inside || m.PairsSettled != current.settled {
			t.Errorf("%s: violations %v, machines %+v", current.name, report.Violations, m)
		}
	}
}

func TestFoldedLookupsKeepAStaleAnswer(t *testing.T) {
	for last, expectedCount := range map[time.Duration]int64{29 * time.Second: 0, 30*time.Second + 3*time.Millisecond: 1} {
		machines := newTestRun()
		machines[1].addTerm(0, time.Hour).EndByRelease(machines[1].readClock(30 * time.Second))
		machines[0].addLookups(1, 10*time.Second, last, time.Second, 20*time.Second)
		report := judgeRun(t, machines)
		if report.Violations["lookup_not_stale"] != expectedCount || report.Checked.LookupCalls != 4 || report.LookupMs.Count != 4 || report.LookupMs.Max != 1 {
			t.Errorf("last call at %v: violations %v, checked %+v, latency %+v", last, report.Violations, report.Checked, report.LookupMs)
		}
	}
}

func TestMachineThatStopsEarlyHasCrashedTerms(t *testing.T) {
	machines := newTestRun(61*time.Second, 12*time.Second)
	machines[1].addTerm(0, 20*time.Second)
	report := judgeRun(t, machines)
	if report.Checked.Terms["crashed"] != 1 || report.Machines.StoppedCount != 1 || report.Machines.PeakCPUCores < 0.49 || report.Machines.PeakCPUCores > 0.51 {
		t.Errorf("terms %v, machines %+v", report.Checked.Terms, report.Machines)
	}
}

func TestIncompleteOrDamagedSetIsRejected(t *testing.T) {
	for expected, damage := range map[string]func(path string, data []byte) error{
		"machine-1.history is missing": func(path string, _ []byte) error { return os.Remove(path) },
		"repeats machine 1": func(path string, data []byte) error {
			return os.WriteFile(filepath.Join(filepath.Dir(path), "machine-copy.history"), data, 0o600)
		},
		"machine-1.history: ": func(path string, data []byte) error { return os.WriteFile(path, data[:len(data)-1], 0o600) },
	} {
		directory := packRun(t, newTestRun())
		path := filepath.Join(directory, "1", "machine-1.history")
		data, err := os.ReadFile(path)
		if err == nil {
			err = damage(path, data)
		}
		if err != nil {
			t.Fatal(err)
		}
		if _, err := LoadDirectory(directory); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v, expected %q", err, expected)
		}
	}
}

func TestClockErrorBoundHolds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &testMachine{index: 1, offset: time.Hour, ppm: rapid.Float64Range(-500, 500).Draw(t, "ppm")}
		start := history.Time(rapid.Int64Range(0, 60e9).Draw(t, "outage start"))
		outage := history.Outage{Start: start, End: start + history.Time(rapid.Int64Range(0, 40e9).Draw(t, "outage length"))}
		mapping, bound, err := fitClock(m.drawProbes(rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)), runDuration, outage))
		if err != nil || bound > 5*time.Millisecond {
			t.Fatalf("bound %v, error %v", bound, err)
		}
		for at := -20 * time.Second; at <= runDuration; at += 700 * time.Millisecond {
			if difference := mapping.convert(m.readClock(at)).Sub(history.Time(at)).Abs(); difference > bound {
				t.Fatalf("error at %v is %v, above the bound %v", at, difference, bound)
			}
		}
	})
}

func TestTableRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		values := rapid.SliceOfN(rapid.Int64(), 1, 100).Draw(t, "values")
		original, decoded := table{values, slices.Sorted(slices.Values(values))}, newTable(2)
		var buffer bytes.Buffer
		encoder, _ := zstd.NewWriter(&buffer, zstd.WithEncoderConcurrency(1))
		if original.write(encoder) != nil || encoder.Close() != nil {
			t.Fatal("encoding failed")
		}
		decoder, _ := zstd.NewReader(&buffer, zstd.WithDecoderConcurrency(1))
		defer decoder.Close()
		if err := decoded.read(decoder); err != nil || !cmp.Equal(original, decoded) {
			t.Fatalf("decoded %v with error %v", decoded, err)
		}
	})
}

func TestMergedRunKeepsSuspensions(t *testing.T) {
	for grant, expectedOverlapCount := range map[time.Duration]int64{30_300 * time.Millisecond: 1, 30_500 * time.Millisecond: 0} {
		machines := newTestRun()
		holder := machines[1]
		getInstant := func(at time.Duration) history.Instant {
			return history.Instant{Reference: holder.readClock(at), Local: int64(holder.readClock(at))}
		}
		liveness, deadline := holder.BeginLiveness(1), getInstant(39*time.Second).Local
		_, validity := liveness.BeginTerm(holder.readClock(0), 0, 1, deadline)
		validity.SetValidity(getInstant(0), history.Validity{FixedUntil: getInstant(10 * time.Second).Local, Limit: deadline})
		liveness.SetDeadline(getInstant(12*time.Second), getInstant(30_400*time.Millisecond).Local)
		machines[2].addTerm(grant, 70*time.Second)
		machines[0].addLookups(1, 11*time.Second)
		report := judgeRun(t, machines)
		if report.Violations["no_overlap"] != expectedOverlapCount || report.Violations["lookup_not_stale"] != 1 || int(report.SuspensionMs.Max+0.5) != 2000 {
			t.Errorf("grant at %v: got violations %v and suspensions %+v; expected %d overlaps, a stale lookup and one suspension of 2 s",
				grant, report.Violations, report.SuspensionMs, expectedOverlapCount)
		}
	}
}
