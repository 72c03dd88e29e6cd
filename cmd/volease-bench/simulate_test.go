package main

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func executeCommand(arguments ...string) (string, error) {
	var output bytes.Buffer
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(&output)
	root.SetErr(io.Discard)
	err := root.Execute()
	return output.String(), err
}

func writeSimulatedScenario(t *testing.T, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "test.yaml")
	if err := os.WriteFile(path, []byte(readFile(t, "testdata/base.yaml")+text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestSimulationOfEveryEventIsReproducible(t *testing.T) {
	t.Parallel()
	path := writeSimulatedScenario(t, readFile(t, "testdata/every-event.yaml"))
	directories := []string{t.TempDir(), t.TempDir()}
	for _, directory := range directories {
		if output, err := executeCommand("run", path, "--mode", "sim", "--out", directory); err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
	}
	for _, name := range []string{"terms.jsonl", "lookups.jsonl", "report.json"} {
		if first := readFile(t, filepath.Join(directories[0], name)); first == "" || first != readFile(t, filepath.Join(directories[1], name)) {
			t.Errorf("%s is empty or differs between two runs", name)
		}
	}
	if output, err := executeCommand("check", directories[0]); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}

func TestSimulationReportsViolationAndWritesTrace(t *testing.T) {
	path := writeSimulatedScenario(t, "duration_s: 7\nevents: [{at: 0.5, do: pause, hosts: a/p0/r0, clock: stops, for: 5}]\n")
	tracePath := filepath.Join(t.TempDir(), "trace.txt")
	if _, err := executeCommand("run", path, "--mode", "sim", "--out", t.TempDir(), "--trace", tracePath); !errors.Is(err, errViolation) {
		t.Errorf("the result is %v, expected a violation", err)
	}
	if !strings.Contains(readFile(t, tracePath), " propose ") {
		t.Error("the trace has no propose")
	}
	if _, err := (runOptions{mode: "process", tracePath: tracePath}).selectMode(); err == nil || !strings.Contains(err.Error(), "--mode sim") {
		t.Errorf("the result of a trace in process mode is %v, expected a usage error", err)
	}
}

func TestRandomJudgesTheSeedRange(t *testing.T) {
	output, err := executeCommand("random", "--first-seed", "7", "--count", "20", "--out", t.TempDir())
	if err != nil || !strings.HasPrefix(output, "20 schedules in ") {
		t.Errorf("the result is %v with output %q, expected 20 passing schedules", err, output)
	}
}

func TestRunThatProvesNothingIsNotJudged(t *testing.T) {
	for expected, text := range map[string]string{
		"no server held any lease":                               "start: cold\n",
		`the set "second side" of the partition at 1 s is empty`: "events: [{at: 1, do: partition, sides: each_zone}]\n",
		`the set "target" of the power_off at 1 s is empty`: "host_sets: {target: {in: a/p0/r0, except: a/p0/r0}}\n" +
			"events: [{at: 1, do: power_off, hosts: target}]\n",
		`the set "none" of the handover at 1 s is empty`: "volume_sets: {none: {held_in: a/p0/r0, held_outside: a/p0/r0}}\n" +
			"events: [{at: 1, do: handover, volumes: none, to: other_replica}]\n",
	} {
		directory := t.TempDir()
		for _, arguments := range [][]string{{"run", writeSimulatedScenario(t, "duration_s: 3\n"+text), "--mode", "sim", "--out", directory}, {"check", directory}} {
			output, err := executeCommand(arguments...)
			if err == nil || errors.Is(err, errViolation) || !strings.Contains(output, "NOT JUDGED: "+expected) || strings.Contains(output, "PASS") {
				t.Errorf("%s returned %v, expected a run that is not judged because %s:\n%s", arguments[0], err, expected, output)
			}
		}
	}
}
