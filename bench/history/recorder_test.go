package history

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"pgregory.net/rapid"
)

const (
	killedDirectoryVariable = "VOLEASE_TEST_HISTORY_DIRECTORY"
	sampleLookupCount       = 50_000 // fills several chunks
)

func recordSample(r *Recorder) {
	r.SetManifest(Manifest{Hosts: []Host{{Name: "a"}, {Name: "b"}}})
	r.MarkStart(1000)
	r.MarkEnd(9000)
	r.RecordVolume(0, 3, "vol")
	r.RecordStart(500, 1, RoleServer)
	r.RecordStop(4000, 1, RoleServer)
	r.EndFault(7000, r.BeginFault(Fault{Kind: "kill", Start: 4000, Hosts: []HostID{1}}))
	term := r.BeginTerm(2000, 1, 0, 7, 3000)
	term.SetDeadline(6000)
	term.RecordPassedCheck(3500)
	var watch WatchRecord
	for _, at := range []Time{2100, 2200, 2300} {
		r.RecordObservation(&watch, Answer{Holder: 1, Token: 7, Call: at, Return: at + 5})
	}
	r.RecordObservation(&watch, Answer{Holder: NoHost, Call: 5000, Return: 5500})
	for index := range Time(sampleLookupCount) {
		r.RecordLookup(Answer{Volume: NoVolume, Observer: 1, Holder: NoHost, Call: 1000 + index, Return: 1000 + 2*index})
	}
}

func listLookups(t *testing.T, h *History) (lookups []Lookup) {
	t.Helper()
	for batchIndex := range h.GetLookupBatchCount() {
		if err := h.VisitLookupBatch(batchIndex, func(lookup *Lookup) { lookups = append(lookups, *lookup) }); err != nil {
			t.Fatal(err)
		}
	}
	return lookups
}

func verifySample(t *testing.T, h *History) {
	t.Helper()
	expected := &History{
		Manifest: Manifest{Hosts: []Host{{Name: "a"}, {Name: "b"}}}, Origin: 1000, End: 8000,
		Volumes:   []Volume{{3, "vol"}},
		Processes: []Process{{1, RoleServer, -500, 3000, Never}},
		Faults:    []Fault{{Kind: "kill", Start: 3000, End: 6000, Hosts: []HostID{1}}},
		Terms: []Term{{
			Host: 1, Token: 7, Start: 1000, End: 5000, Deadline: 5000, ReleaseCall: 5000,
			EarlyEnd: Never, LastPassedCheck: 2500, Reason: EndCrashed,
		}},
		Lookups: []Lookup{
			{Answer{Holder: 1, Token: 7, Call: 1100, Return: 1105}, 1300, 1305, 3, SourceWatch},
			{Answer{Holder: NoHost, Call: 4000, Return: 4500}, 4000, 4500, 1, SourceWatch},
		},
	}
	if difference := cmp.Diff(expected, h, cmpopts.IgnoreUnexported(History{})); difference != "" {
		t.Errorf("history differs (-expected +actual):\n%s", difference)
	}
	for index, lookup := range listLookups(t, h)[:sampleLookupCount] {
		if lookup != NewCallLookup(Answer{Volume: NoVolume, Observer: 1, Holder: NoHost, Call: Time(index), Return: Time(2 * index)}) {
			t.Fatalf("lookup %d is %+v", index, lookup)
		}
	}
}

func loadSample(t *testing.T, directory string) {
	t.Helper()
	h, err := Load(directory)
	if err != nil {
		t.Fatal(err)
	}
	verifySample(t, h)
}

func TestMemoryRecorderRoundTrip(t *testing.T) {
	recorder, directory := NewMemoryRecorder(), t.TempDir()
	recordSample(recorder)
	h, err := recorder.Snapshot()
	if err := errors.Join(err, recorder.Save(directory)); err != nil {
		t.Fatal(err)
	}
	verifySample(t, h)
	loadSample(t, directory)
}

func TestFileRecorderSurvivesSIGKILL(t *testing.T) {
	if directory := os.Getenv(killedDirectoryVariable); directory != "" {
		recorder, err := NewFileRecorder(directory, "killed")
		if err != nil {
			t.Fatal(err)
		}
		recordSample(recorder)
		t.Fatal(syscall.Kill(os.Getpid(), syscall.SIGKILL))
	}
	directory := t.TempDir()
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), killedDirectoryVariable+"="+directory)
	if output, err := child.CombinedOutput(); err == nil || err.Error() != "signal: killed" {
		t.Fatalf("child ended with %v: %s", err, output)
	}
	loadSample(t, directory)
}

func TestLogThatLostRecordsIsRejected(t *testing.T) {
	directory := t.TempDir()
	recorder, err := NewFileRecorder(directory, "full")
	if err != nil {
		t.Fatal(err)
	}
	if err := recorder.storage.close(); err != nil { // makes every later allocation fail
		t.Fatal(err)
	}
	recordSample(recorder)
	if _, err := Load(directory); err == nil || recorder.Close() == nil {
		t.Errorf("Load and Close must both fail; Load returned %v", err)
	}
}

func TestCorruptLogsCauseNoPanic(t *testing.T) {
	recorder, directory := NewMemoryRecorder(), t.TempDir()
	recordSample(recorder)
	original := slices.Concat(recorder.chunks[:4]...)
	if err := os.Mkdir(filepath.Join(directory, DirectoryName), 0o750); err != nil {
		t.Fatal(err)
	}
	rapid.Check(t, func(t *rapid.T) {
		data := slices.Clone(original)
		data[rapid.IntRange(0, len(data)-1).Draw(t, "offset")] ^= rapid.ByteMin(1).Draw(t, "mask")
		if err := os.WriteFile(filepath.Join(directory, DirectoryName, "a.log"), data, 0o600); err != nil {
			t.Fatal(err)
		}
		if h, err := Load(directory); err == nil && h.Validate() == nil {
			_ = h.VisitLookupBatch(0, func(lookup *Lookup) { _ = h.GetVolumeLabel(lookup.Volume) })
		}
	})
}

func TestHistogramError(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		values := rapid.SliceOfN(rapid.Int64Range(0, 1e12), 1, 50).Draw(t, "values")
		var histogram Histogram
		for _, value := range values {
			histogram.Add(time.Duration(value))
		}
		slices.Sort(values)
		for index, exact := range values {
			if value := int64(histogram.GetValueAtRank(int64(index + 1))); value < exact || value > exact+exact/128 {
				t.Fatalf("rank %d is %d, expected %d within 1/128", index+1, value, exact)
			}
		}
	})
}

func BenchmarkRecording(b *testing.B) {
	recorder, err := NewFileRecorder(b.TempDir(), "benchmark")
	if err != nil {
		b.Fatal(err)
	}
	defer recorder.Close()
	term := recorder.BeginTerm(0, 0, 0, 1, 1)
	var watch WatchRecord
	for name, record := range map[string]func(Time){
		"deadline":    func(at Time) { term.SetDeadline(int64(at)) },
		"observation": func(at Time) { recorder.RecordObservation(&watch, Answer{Call: at, Return: at}) },
		"lookup":      func(at Time) { recorder.RecordLookup(Answer{1_500_000, 4100, 3000, 1, at, at + 300_000}) },
	} {
		b.Run(name, func(b *testing.B) {
			for at := Time(1); b.Loop(); at += 20_000 {
				record(at)
			}
		})
	}
}

func TestUnknownAnswersShareSlotOnlyWhileEvenlySpaced(t *testing.T) {
	r := NewMemoryRecorder()
	var watch WatchRecord
	var counts []int64
	for _, second := range []Time{1, 4, 7, 8, 11, 14} {
		at := second * Time(time.Second)
		r.RecordObservation(&watch, Answer{Holder: NoHost, Call: at, Return: at})
		counts = append(counts, watch.slot[watchCount].Load())
	}
	if expected := []int64{1, 2, 3, 1, 2, 3}; !slices.Equal(counts, expected) {
		t.Errorf("the slots' counts are %v, expected %v", counts, expected)
	}
}
