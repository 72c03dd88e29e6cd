// Package report writes the output files of a run and judges an output directory again.
//
// terms.jsonl and lookups.jsonl are authoritative when a directory is checked: the terms in
// the file replace those of the history, and the lookups in the file are judged in addition
// to those of the history. Without a history, only no_overlap and lookup_not_stale can be
// judged. Every error means that the run could not be judged.
package report

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/jinhae-cloud/volease/bench/checker"
	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/history/packed"
	"github.com/jinhae-cloud/volease/bench/htmlreport"
)

// The files of an output directory.
const (
	TermsFileName   = "terms.jsonl"
	LookupsFileName = "lookups.jsonl"
	ReportFileName  = "report.json"
	HTMLFileName    = "report.html"
)

// Write judges h, writes the output files to outputDirectory and prints a summary.
func Write(outputDirectory string, h *history.History, summary io.Writer) (*checker.Result, error) {
	result, err := checker.Check(h)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(outputDirectory, 0o750); err != nil {
		return nil, err
	}
	var group errgroup.Group
	group.Go(func() error { return writeTerms(filepath.Join(outputDirectory, TermsFileName), h) })
	group.Go(func() error { return writeLookups(filepath.Join(outputDirectory, LookupsFileName), h, result) })
	group.Go(func() error { return writeReports(outputDirectory, &result.Report, h) })
	if err := group.Wait(); err != nil {
		return nil, err
	}
	printSummary(summary, result, outputDirectory)
	return result, nil
}

// writeReports writes report.json and report.html.
func writeReports(outputDirectory string, report *checker.Report, h *history.History) error {
	text, err := json.MarshalIndent(report, "", "  ")
	if err != nil {
		return err
	}
	if err := writeIfChanged(filepath.Join(outputDirectory, ReportFileName), append(text, '\n')); err != nil {
		return err
	}
	var page bytes.Buffer
	if err := htmlreport.Write(&page, report, h); err != nil {
		return err
	}
	return writeIfChanged(filepath.Join(outputDirectory, HTMLFileName), page.Bytes())
}

// writeIfChanged writes content to path, unless the file already has this content.
func writeIfChanged(path string, content []byte) error {
	if existing, err := os.ReadFile(path); err == nil && bytes.Equal(existing, content) {
		return nil
	}
	return os.WriteFile(path, content, 0o644)
}

// CheckDirectory judges the files in directory and prints a summary. If the directory holds
// a history, or the packed histories of several machines, it also
// writes the reports, and the JSON Lines files if neither exists.
func CheckDirectory(directory string, summary io.Writer) (*checker.Result, error) {
	h, err := history.Load(directory)
	if err == nil && h.Share != nil {
		if h, err = packed.LoadDirectory(directory); err != nil {
			return nil, fmt.Errorf("%s is the output of one machine; check needs the packed histories of all: %w", directory, err)
		}
	} else if errors.Is(err, history.ErrNoHistory) {
		h, err = packed.LoadDirectory(directory)
	}
	if errors.Is(err, history.ErrNoHistory) {
		return checkWithoutHistory(directory, summary)
	}
	if err != nil {
		return nil, err
	}
	return checkHistory(directory, h, summary)
}

func checkHistory(directory string, h *history.History, summary io.Writer) (*checker.Result, error) {
	if isAbsent(filepath.Join(directory, TermsFileName)) && isAbsent(filepath.Join(directory, LookupsFileName)) {
		return Write(directory, h, summary)
	}
	result, err := checkFiles(directory, h)
	if err != nil {
		return nil, err
	}
	if err := writeReports(directory, &result.Report, h); err != nil {
		return nil, err
	}
	printSummary(summary, result, directory)
	return result, nil
}

func isAbsent(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

func checkWithoutHistory(directory string, summary io.Writer) (*checker.Result, error) {
	result, err := checkFiles(directory, &history.History{})
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(summary, "%s has no history directory, so only %s and %s are judged, on %d terms and %d lookups.\n",
		directory, checker.NoOverlap, checker.LookupNotStale, countTerms(&result.Report), result.Report.Checked.LookupsFromFile)
	result.Report.Checked.Cases = nil // The line above says what was exercised.
	printVerdict(summary, result)
	return result, nil
}

// checkFiles judges h with the content of the JSON Lines files applied.
func checkFiles(directory string, h *history.History) (*checker.Result, error) {
	if err := h.Validate(); err != nil {
		return nil, err
	}
	names := newNameTable(h)
	if err := readTerms(filepath.Join(directory, TermsFileName), names); err != nil {
		return nil, err
	}
	if err := readLookups(filepath.Join(directory, LookupsFileName), names); err != nil {
		return nil, err
	}
	result, err := checker.Check(h)
	if err != nil {
		return nil, err
	}
	// A stale lookup that is both in the history and in the file is one violation.
	recorded := map[history.Answer]bool{}
	for _, answer := range result.StaleLookups {
		if answer.Observer != history.NoHost {
			recorded[stripAnswer(answer)] = true
		}
	}
	if len(recorded) == 0 {
		return result, nil
	}
	h.Lookups = slices.DeleteFunc(h.Lookups, func(lookup history.Lookup) bool { return recorded[lookup.Answer] })
	return checker.Check(h)
}

// stripAnswer returns what lookups.jsonl keeps of an answer.
func stripAnswer(answer history.Answer) history.Answer {
	answer.Observer, answer.Token = history.NoHost, 0
	return answer
}
