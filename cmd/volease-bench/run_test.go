package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// baseProcessCount is the number of servers, acceptors and VM processes in testdata/base.yaml.
const baseProcessCount = 15 + 5 + 2

const rackFailure = `duration_s: 6
events: [{at: 1, do: partition, sides: [a/p0/r0, rest]}]
`

func TestRackFailureMovesEveryLeaseOfTheRack(t *testing.T) {
	t.Parallel()
	run := newBenchRun(t, rackFailure)
	report := run.finish(run.start(), exitPromisesHeld)
	if report.ProcessCount != baseProcessCount || report.VolumeCount != 300 {
		t.Errorf("%d processes and %d volumes, expected %d and 300", report.ProcessCount, report.VolumeCount, baseProcessCount)
	}
	expiredCount := report.Checked.Terms["expired"]
	if expiredCount < 30 || report.TakeoverLagMs.Count != expiredCount || report.VolumesNeverRecovered != 0 {
		t.Errorf("%d takeovers of %d expired terms, %d volumes never recovered", report.TakeoverLagMs.Count, expiredCount, report.VolumesNeverRecovered)
	}
	if checked := report.Checked; checked.TermsWithWriteCheck < 300+expiredCount || checked.AcceptorFirstVotes != 5 ||
		checked.LookupCalls == 0 || checked.WatchObservations == 0 || report.FreezeMs.Count == 0 {
		t.Errorf("a check had nothing to judge: %+v, %d freezes", checked, report.FreezeMs.Count)
	}
	if report.CPUCores.Servers == 0 || report.RSSBytes.Acceptors == 0 || report.PacketsPerS.BusiestNode == 0 {
		t.Errorf("resources were not measured: %+v %+v %+v", report.CPUCores, report.RSSBytes, report.PacketsPerS)
	}
	testenv.RunCommand(t, runTimeout, exec.Command(run.binary, "check", run.outputDirectory))
}

func TestEveryEventKeepsThePromises(t *testing.T) {
	// With the race detector, which runs with -short, its map changes need the CPUs of several runs.
	if !testing.Short() {
		t.Parallel()
	}
	run := newBenchRun(t, readFile(t, "testdata/every-event.yaml"))
	process := run.start()
	report := run.finish(process, exitPromisesHeld)
	for _, reason := range []string{"released", "expired", "crashed", "running"} {
		if report.Checked.Terms[reason] == 0 {
			t.Errorf("no term ended as %s", reason)
		}
	}
	if report.Figures["unfinished_map_changes"] != 0 || !strings.Contains(process.GetOutput(), "5 acceptors, 0 joint cells") {
		t.Error("the added acceptor did not replace the retired one")
	}
}

func TestColdStartGrantsEveryLease(t *testing.T) {
	t.Parallel()
	run := newBenchRun(t, "start: cold\nduration_s: 10\nevents: [{at: 0, do: boot, hosts: all, spread: 1}]\n")
	report := run.finish(run.start(), exitPromisesHeld)
	vacancies := report.VolumesWithoutPrimary
	// A volume counts once one of its servers runs, and the scenario does not determine how long a process takes to start.
	if count := slices.Max(vacancies.Counts[int(2500/vacancies.StepMs):]); count != 300 || report.Checked.Terms["running"] != 300 {
		t.Errorf("%d volumes had no primary during the restart wait and %d had one at the end, expected 300 each", count, report.Checked.Terms["running"])
	}
}

func TestReleaseEventGrantsNoLeaseToStandby(t *testing.T) {
	t.Parallel()
	run := newBenchRun(t, "duration_s: 3\nevents: [{at: 1, do: release, volumes: all}]\n")
	if report := run.finish(run.start(), exitPromisesHeld); report.Checked.Terms["released"] != 300 || report.Checked.Terms["running"] != 0 {
		t.Errorf("the terms ended as %v, expected 300 releases and nothing else", report.Checked.Terms)
	}
}

// A clock that stops during a pause is outside the model, and the harness must catch the result.
func TestStoppedClockIsReportedAsViolation(t *testing.T) {
	t.Parallel()
	run := newBenchRun(t, "duration_s: 7\nevents: [{at: 0.5, do: pause, hosts: a/p0/r0, clock: stops, for: 5}]\n")
	report := run.finish(run.start(), exitViolation)
	if report.Violations["no_overlap"] == 0 || report.Violations["stops_first"] == 0 {
		t.Errorf("violations are %v, expected some of no_overlap and stops_first", report.Violations)
	}
}

func TestCPULimitBoundsAHost(t *testing.T) {
	t.Parallel()
	run := newBenchRun(t, `duration_s: 4
host_sets: {guests: {role: vm}}
events:
  - {at: 0, do: cpu_limit, hosts: guests, cores: 0.02}
  - {at: 0, do: lookup_surge, x: 10000}
`)
	// Without the limit, each of the two VM processes would use a whole core.
	if cores := run.finish(run.start(), exitPromisesHeld).CPUCores.VMs; cores < 0.02 || cores > 0.2 {
		t.Errorf("the VMs used %v cores, expected about 0.04", cores)
	}
}

func TestNoNodeOutlivesTheRun(t *testing.T) {
	t.Parallel()
	for signal, expectedCode := range map[syscall.Signal]int{syscall.SIGINT: exitNotJudged, syscall.SIGKILL: -1} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			process := newBenchRun(t, "duration_s: 120\nevents: [{at: 0, do: pause, hosts: a/p0/r0}]\n").start()
			var children []processStatus
			testenv.WaitUntil(t, runTimeout, "a node is paused", func() bool {
				if strings.Contains(process.GetOutput(), "pause") {
					children = listNodes(t, process)
				}
				return slices.ContainsFunc(children, func(child processStatus) bool { return child.state == "T" })
			})
			if len(children) != baseProcessCount {
				t.Errorf("%d nodes run, expected %d", len(children), baseProcessCount)
			}
			process.Signal(signal)
			if code := process.WaitForExit(runTimeout); code != expectedCode {
				t.Errorf("exit code is %d, expected %d", code, expectedCode)
			}
			testenv.WaitUntil(t, runTimeout, "every node has exited", func() bool {
				return !slices.ContainsFunc(children, processStatus.isAlive)
			})
		})
	}
}

func TestUnexpectedExitOfNodeFailsTheRun(t *testing.T) {
	t.Parallel()
	run := newBenchRun(t, "duration_s: 120\n")
	run.outputDirectory = t.TempDir() // This run judges no promise, so it covers the start with durable state directories.
	process := run.start()
	process.WaitForOutput("restart wait", runTimeout)
	if err := syscall.Kill(listNodes(t, process)[0].pid, syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	if code := process.WaitForExit(runTimeout); code != exitNotJudged || !strings.Contains(process.GetOutput(), "exited unexpectedly") {
		t.Errorf("exit code is %d, expected %d and the cause", code, exitNotJudged)
	}
}

func TestBadInputIsNotJudged(t *testing.T) {
	t.Parallel()
	run := newBenchRun(t, "duration_s: 1\nevnts: []\n")
	for expected, arguments := range map[string][]string{
		`test.yaml:15: unknown key "evnts"`: {"run", run.scenarioPath},
		`--mode is "fast"`:                  {"run", run.scenarioPath, "--mode", "fast"},
		"accepts 1 arg":                     {"run"},
		"no such file":                      {"check", t.TempDir()},
	} {
		process := testenv.StartProcess(t, exec.Command(run.binary, arguments...))
		if code := process.WaitForExit(runTimeout); code != exitNotJudged || !strings.Contains(process.GetOutput(), expected) {
			t.Errorf("%v: exit code %d and output %q, expected %d and %q", arguments, code, process.GetOutput(), exitNotJudged, expected)
		}
	}
}

func TestOutputDirectoryLosesOnlyAnEarlierRun(t *testing.T) {
	directory := t.TempDir()
	reportPath := filepath.Join(directory, "report.json")
	writeReport := func() {
		if err := os.WriteFile(reportPath, nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	writeReport()
	if _, err := claimOutputDirectory(directory); err == nil {
		t.Fatal("a directory with the user's own report.json was claimed")
	}
	if err := os.Remove(reportPath); err != nil {
		t.Fatal(err)
	}
	lock, err := claimOutputDirectory(directory)
	if err != nil {
		t.Fatal(err)
	}
	writeReport()
	if _, err := claimOutputDirectory(directory); err == nil {
		t.Fatal("a directory that is in use was claimed")
	}
	// A concurrent fork may hold a copy of the descriptor, so the lock is released explicitly.
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_UN); err != nil {
		t.Fatal(err)
	}
	defer lock.Close()
	second, err := claimOutputDirectory(directory)
	if err != nil {
		t.Fatal(err)
	}
	defer second.Close()
	if _, err := os.Stat(reportPath); err == nil {
		t.Error("the report of the earlier run is still there")
	}
}

// No acceptor has a stored map afterwards, so the leases return only through the operator's push.
func TestFleetRecoversFromWipedDisks(t *testing.T) {
	t.Parallel()
	run := newBenchRun(t, "duration_s: 11\nevents: [{at: 0.5, do: power_off, hosts: all, wipe_disk: true, for: 0.5}]\n")
	if terms := run.finish(run.start(), exitPromisesHeld).Checked.Terms; terms["crashed"] != 300 || terms["running"] != 300 {
		t.Errorf("terms are %v, expected 300 crashed and 300 running", terms)
	}
}

// A drain leaves out the leases that are granted after its time, so the rebalance must end before it.
func TestRebalanceAndDrainMoveEveryLeaseOfARack(t *testing.T) {
	t.Parallel()
	for _, mode := range []string{"sim", "process"} {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			run := newBenchRun(t, `duration_s: 9
events:
  - {at: 0.5, do: kill, hosts: a/p0/r0, for: 3.5}
  - {at: 6, do: rebalance, hosts: a/p0/r1}
  - {at: 7.5, do: drain, hosts: a/p0/r0}
`)
			run.isSimulated = mode == "sim"
			report := run.finish(run.startCommand("run", run.scenarioPath, "--mode", mode, "--out", run.outputDirectory), exitPromisesHeld)
			t.Logf("rebalance_s %v", report.Figures["rebalance_s"])
			crashedCount, releasedCount := report.Checked.Terms["crashed"], report.Checked.Terms["released"]
			if movedCount := report.Figures["rebalance_moved"]; crashedCount == 0 || movedCount != float64(crashedCount) || releasedCount != 2*crashedCount {
				t.Errorf("the terms ended as %v with the figures %v, expected a rebalance and a drain of each crashed one", report.Checked.Terms, report.Figures)
			}
		})
	}
}
