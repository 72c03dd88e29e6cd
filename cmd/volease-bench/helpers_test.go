package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/checker"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// runTimeout is far above the length of any test scenario.
const runTimeout = 3 * time.Minute

// benchRun is one scenario file and its output directory.
type benchRun struct {
	t                                     *testing.T
	binary, scenarioPath, outputDirectory string
	// stateDirectory is that of the latest start.
	stateDirectory string
	// prefix is the command under which the run starts, if any.
	prefix      []string
	isSimulated bool
}

// newBenchRun writes a scenario that consists of testdata/base.yaml and addition. The nodes write their
// histories to mapped files, so on a busy disk they would stall. Only the acceptors' state is on the disk.
func newBenchRun(t *testing.T, addition string) *benchRun {
	t.Helper()
	directory := testenv.CreateMemoryDirectory(t)
	run := &benchRun{t, testenv.BuildBinary(t, "cmd/volease-bench"), filepath.Join(directory, "test.yaml"), filepath.Join(directory, "out"), "", nil, false}
	if err := os.WriteFile(run.scenarioPath, []byte(readFile(t, "testdata/base.yaml")+addition), 0o600); err != nil {
		t.Fatal(err)
	}
	return run
}

func (r *benchRun) start() *testenv.Process {
	r.t.Helper()
	r.stateDirectory = r.t.TempDir()
	return r.startCommand("run", r.scenarioPath, "--out", r.outputDirectory, "--state-directory", r.stateDirectory)
}

func (r *benchRun) startCommand(arguments ...string) *testenv.Process {
	r.t.Helper()
	argv := slices.Concat(r.prefix, []string{r.binary}, arguments)
	return testenv.StartProcess(r.t, exec.Command(argv[0], argv[1:]...))
}

// finish is waitForReport for a test whose further checks depend on the scenario's fixed instants.
func (r *benchRun) finish(process *testenv.Process, expectedCode int) checker.Report {
	r.t.Helper()
	report := r.waitForReport(process, expectedCode)
	if r.judgesOnlySafety(expectedCode) {
		r.t.Skip("the ordinary build judges the rest")
	}
	return report
}

func (r *benchRun) judgesOnlySafety(expectedCode int) bool {
	return !testenv.JudgesTiming && !r.isSimulated && expectedCode == exitPromisesHeld
}

// waitForReport waits for process to exit with expectedCode.
func (r *benchRun) waitForReport(process *testenv.Process, expectedCode int) checker.Report {
	r.t.Helper()
	judgesOnlySafety := r.judgesOnlySafety(expectedCode)
	if code := process.WaitForExit(runTimeout); code != expectedCode && (!judgesOnlySafety || code != exitViolation) {
		r.t.Fatalf("exit code is %d, expected %d", code, expectedCode)
	}
	var report checker.Report
	if err := json.Unmarshal([]byte(readFile(r.t, filepath.Join(r.outputDirectory, "report.json"))), &report); err != nil {
		r.t.Fatal(err)
	}
	r.t.Logf("handover_ms %v, takeover_lag_ms %v, suspension_ms %v, lookup_ms %v", report.HandoverMs, report.TakeoverLagMs, report.SuspensionMs, report.LookupMs)
	if judgesOnlySafety {
		r.checkSafety(report)
	}
	return report
}

func (r *benchRun) checkSafety(report checker.Report) {
	r.t.Helper()
	timedChecks := []string{checker.GrantIn5s.String(), checker.ReleaseAtOnce.String(), checker.HealthyLeasesLost.String()}
	for name, count := range report.Violations {
		if count > 0 && !slices.Contains(timedChecks, name) {
			r.t.Errorf("check %s has %d violations, expected 0", name, count)
		}
	}
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

// processStatus holds fields of /proc/PID/stat. The start time tells a process from a later one with its ID.
type processStatus struct {
	pid, parent      int
	state, startTime string
}

func readProcessStatus(pid int) (processStatus, bool) {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return processStatus{}, false
	}
	fields := strings.Fields(string(content[strings.LastIndexByte(string(content), ')')+1:]))
	parent, err := strconv.Atoi(fields[1])
	return processStatus{pid, parent, fields[0], fields[19]}, err == nil
}

func (s processStatus) isAlive() bool {
	current, exists := readProcessStatus(s.pid)
	return exists && current.startTime == s.startTime && current.state != "Z"
}

// listNodes returns the children of the session leader that the process of a run has started.
func listNodes(t *testing.T, run *testenv.Process) []processStatus {
	t.Helper()
	return listChildren(t, listChildren(t, run.PID())[0].pid)
}

func listChildren(t *testing.T, parent int) []processStatus {
	t.Helper()
	entries, err := os.ReadDir("/proc")
	if err != nil {
		t.Fatal(err)
	}
	var children []processStatus
	for _, entry := range entries {
		pid, _ := strconv.Atoi(entry.Name()) // Other names give 0, which does not exist.
		if status, exists := readProcessStatus(pid); exists && status.parent == parent {
			children = append(children, status)
		}
	}
	return children
}
