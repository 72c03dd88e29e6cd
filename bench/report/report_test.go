package report_test

import (
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/checker"
	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/report"
)

const (
	expectedTerms = `{"volume":"v\"1","server":"a","token":1,"start_ns":-5,"end_ns":100,"end_reason":"released"}
{"volume":"v\"1","server":"b","token":2,"start_ns":110,"end_ns":2000,"end_reason":"running"}
`
	expectedLookups = `{"volume":"v\"1","call_ns":10,"return_ns":20,"holder":"a"}
{"volume":"missing","call_ns":30,"return_ns":40,"holder":null}
`
)

// writeRun writes the output directory of a run with one handover.
func writeRun(t *testing.T, extraLookups ...history.Answer) string {
	t.Helper()
	directory, recorder := t.TempDir(), history.NewMemoryRecorder()
	recorder.SetManifest(history.Manifest{
		Mode: "sim", LeaseDuration: time.Second, Always: checker.ListCheckNames(), Hosts: []history.Host{{Name: "a"}, {Name: "b"}},
	})
	recorder.MarkStart(0)
	recorder.MarkEnd(1000)
	recorder.RecordVolume(0, 0, `v"1`)
	recorder.BeginTerm(110, 1, 0, 2, 2000)
	first := recorder.BeginTerm(-5, 0, 0, 1, 500)
	first.RecordPassedCheck(90)
	first.EndByRelease(100)
	recorder.RecordLookup(history.Answer{Observer: 1, Holder: 0, Token: 1, Call: 10, Return: 20})
	recorder.RecordLookup(history.Answer{Volume: history.NoVolume, Holder: history.NoHost, Call: 30, Return: 40})
	for _, answer := range extraLookups {
		recorder.RecordLookup(answer)
	}
	if err := recorder.Save(directory); err != nil {
		t.Fatal(err)
	}
	if _, err := report.CheckDirectory(directory, io.Discard); err != nil {
		t.Fatal(err)
	}
	return directory
}

func readFile(t *testing.T, directory, name string) string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(directory, name))
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func editFile(t *testing.T, directory, name string, replacements ...string) {
	t.Helper()
	text := strings.NewReplacer(replacements...).Replace(readFile(t, directory, name))
	if err := os.WriteFile(filepath.Join(directory, name), []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestOutputFiles(t *testing.T) {
	directory := writeRun(t)
	for name, expected := range map[string]string{report.TermsFileName: expectedTerms, report.LookupsFileName: expectedLookups} {
		if text := readFile(t, directory, name); text != expected {
			t.Errorf("%s is\n%sexpected\n%s", name, text, expected)
		}
	}
	reportText := readFile(t, directory, report.ReportFileName)
	var fields map[string]any
	if err := json.Unmarshal([]byte(reportText), &fields); err != nil {
		t.Fatal(err)
	}
	for _, key := range strings.Fields(`mode seed process_count volume_count violations healthy_leases_lost unknown_lookup_share
		takeover_lag_ms freeze_ms handover_ms lookup_ms cpu_cores rss_bytes packets_per_s bytes_per_s`) {
		if fields[key] == nil {
			t.Errorf("report.json lacks %s", key)
		}
	}
	result, err := report.CheckDirectory(directory, io.Discard)
	if err != nil || result.HasViolation() || readFile(t, directory, report.ReportFileName) != reportText {
		t.Errorf("a second check changed the verdict or the report: %v, %v", result, err)
	}
}

func TestEditedFilesChangeTheVerdict(t *testing.T) {
	for _, current := range []struct{ name, file, before, after, check string }{
		{"longer term", report.TermsFileName, `"end_ns":100`, `"end_ns":111`, "no_overlap"},
		{"unknown server", report.TermsFileName, `"server":"b","token":2,"start_ns":110`, `"server":"c","token":2,"start_ns":99`, "no_overlap"},
		{"term starts after a lookup", report.TermsFileName, `"start_ns":-5`, `"start_ns":21`, "lookup_not_stale"},
		{"other holder", report.LookupsFileName, `"holder":"a"`, `"holder":"b"`, "lookup_not_stale"},
		{"holder of a missing volume", report.LookupsFileName, `null`, `"a"`, "lookup_not_stale"},
	} {
		for _, keepsHistory := range []bool{true, false} {
			directory := writeRun(t)
			editFile(t, directory, current.file, current.before, current.after)
			if !keepsHistory {
				if err := os.RemoveAll(filepath.Join(directory, history.DirectoryName)); err != nil {
					t.Fatal(err)
				}
			}
			var summary strings.Builder
			result, err := report.CheckDirectory(directory, &summary)
			if err != nil || len(result.Violations) != 1 || !strings.Contains(summary.String(), "FAIL: "+current.check+" 1\n") {
				t.Errorf("%s, history %t: error %v, summary:\n%s", current.name, keepsHistory, err, &summary)
			}
		}
	}
}

func TestRecordedStaleLookupIsWrittenAndCountedOnce(t *testing.T) {
	directory := writeRun(t, history.Answer{Holder: 0, Token: 1, Call: 200, Return: 210})
	result, err := report.CheckDirectory(directory, io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	lineCount := strings.Count(readFile(t, directory, report.LookupsFileName), `"call_ns":200`)
	if count := result.Report.Violations["lookup_not_stale"]; count != 1 || lineCount != 1 {
		t.Errorf("got %d violations and %d lines, expected 1 and 1", count, lineCount)
	}
}

func TestFilesAsEditorsSaveThem(t *testing.T) {
	directory := writeRun(t)
	editFile(t, directory, report.TermsFileName, `{"volume":"v\"1","server":"a"`, "\ufeff"+`{"volume":"v\"1","server":"a"`, "\n", " \r\n\r\n")
	if result, err := report.CheckDirectory(directory, io.Discard); err != nil || result.HasViolation() || result.Report.HandoverMs.Count != 1 {
		t.Errorf("got result %+v and error %v", result, err)
	}
}

func TestMalformedLinesAreErrors(t *testing.T) {
	for _, current := range []struct{ before, after, expected string }{
		{`"token":2`, `"tokens":2`, `unknown field "tokens"`},
		{`"end_ns":2000`, `"end_ns":5`, "end_ns 5 is before start_ns 110"},
		{`"start_ns":110,`, ``, "start_ns and end_ns are required"},
		{`"running"`, `"ended"`, `end_reason is "ended"`},
		{`"running"}`, `"running"}{}`, "text follows"},
	} {
		directory := writeRun(t)
		editFile(t, directory, report.TermsFileName, current.before, current.after)
		_, err := report.CheckDirectory(directory, io.Discard)
		if err == nil || !strings.Contains(err.Error(), "terms.jsonl:2: ") || !strings.Contains(err.Error(), current.expected) {
			t.Errorf("got error %v, expected line 2 and %q", err, current.expected)
		}
	}
	if _, err := report.CheckDirectory(t.TempDir(), io.Discard); err == nil {
		t.Error("an empty directory was judged")
	}
}
