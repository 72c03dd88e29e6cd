package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// machineWarmUp is the time from the start of the machines to time 0.
const machineWarmUp = 12 * time.Second

// startMachines starts one launcher per location, each on a loopback address of its own.
func (r *benchRun) startMachines(locations []string, flags ...string) []*testenv.Process {
	r.t.Helper()
	hostList := ""
	for _, location := range locations {
		hostList += fmt.Sprintf("%s:9000 %s\n", testenv.FindFreeAddress(r.t).Addr(), location)
	}
	hostListPath := filepath.Join(r.t.TempDir(), "hosts.txt")
	if err := os.WriteFile(hostListPath, []byte(hostList), 0o600); err != nil {
		r.t.Fatal(err)
	}
	startTime := time.Now().Add(machineWarmUp).Format(time.RFC3339Nano)
	var machines []*testenv.Process
	for index := range locations {
		arguments := []string{
			"run-machine", r.scenarioPath, "--hosts", hostListPath, "--index", strconv.Itoa(index), "--start-time", startTime,
			"--out", filepath.Join(r.outputDirectory, strconv.Itoa(index)),
		}
		machines = append(machines, r.startCommand(append(arguments, flags...)...))
	}
	return machines
}

// Four launchers on loopback addresses stand for four machines. The last one is killed, as by
// a power loss that the scenario declares but does not carry out.
func TestRunAcrossMachines(t *testing.T) {
	t.Parallel()
	run := newBenchRun(t, `duration_s: 14
churn: {create_per_s: 5, delete_per_s: 5, handover_per_s: 20}
events:
  - {at: 0.5, do: partition, sides: [a/p0/r0, rest], for: 4}
  - {at: 5, do: power_off, hosts: a/p0/r4}
`)
	machines := run.startMachines([]string{"a/p0/vms", "a", "a", "a/p0/r4"}, "--external", "power_off", "--keep-paths-open")
	machines[3].WaitForOutput("  6 s ", runTimeout)
	machines[3].Kill()
	for index, machine := range machines[:3] {
		if code := machine.WaitForExit(runTimeout); code != exitPromisesHeld {
			t.Fatalf("machine %d exited with code %d", index, code)
		}
	}
	startCheck := func() *testenv.Process {
		return testenv.StartProcess(t, exec.Command(run.binary, "check", run.outputDirectory))
	}
	if code := startCheck().WaitForExit(runTimeout); code != exitNotJudged {
		t.Fatalf("check without the last machine's history exited with code %d, expected %d", code, exitNotJudged)
	}
	testenv.RunCommand(t, runTimeout, exec.Command(run.binary, "pack", filepath.Join(run.outputDirectory, "3")))
	report := run.finish(startCheck(), exitPromisesHeld)
	if m := report.Machines; m.Count != 4 || m.StoppedCount != 1 || m.ClockErrorMs.P50 == 0 {
		t.Errorf("machines are %+v, expected 4, of which 1 stopped early", m)
	}
	terms := report.Checked.Terms
	if terms["expired"] == 0 || terms["crashed"] == 0 || terms["released"] == 0 || report.FreezeMs.Count == 0 || report.LookupMs.Count == 0 {
		t.Errorf("a check had nothing to judge: %+v, %d freezes", report.Checked, report.FreezeMs.Count)
	}
}

// The VMs' machine runs no server, so they do not know the old tokens. Without fast failover, a freeze would last over 2.5 s.
func TestFastFailoverAcrossMachines(t *testing.T) {
	t.Parallel()
	run := newBenchRun(t, `duration_s: 13
host_sets:
  hung: {in: a/p0/r0, has_acceptor: false}
  cut-off: {in: a/p0/r1, has_acceptor: false}
  not-receiving: {in: a/p0/r2, has_acceptor: false}
  powered-off: {in: a/p0/r3, has_acceptor: false}
events:
  - {at: 0.5, do: pause, hosts: hung, for: 1.5}
  - {at: 3.5, do: partition, sides: [cut-off, rest], for: 1.5}
  - {at: 6.5, do: link, from: rest, to: not-receiving, loss: 1, for: 1.5}
  - {at: 9.5, do: power_off, hosts: powered-off}
`)
	scenario := strings.Replace(readFile(t, run.scenarioPath), "renew_s: 0.5", "renew_s: 0.5, failover_timeout_s: 0.45", 1)
	if err := os.WriteFile(run.scenarioPath, []byte(scenario), 0o600); err != nil {
		t.Fatal(err)
	}
	for index, machine := range run.startMachines([]string{"a/p0/vms", "a", "a"}) {
		if code := machine.WaitForExit(runTimeout); code != exitPromisesHeld {
			t.Fatalf("machine %d exited with code %d", index, code)
		}
	}
	report := run.finish(testenv.StartProcess(t, exec.Command(run.binary, "check", run.outputDirectory)), exitPromisesHeld)
	t.Logf("freeze_ms %+v, %d unobserved, %g suspended volume-seconds", report.FreezeMs, report.FreezesUnobserved, report.SuspendedVolumeSeconds)
	if report.FreezeMs.Count < 100 || report.FreezeMs.P50 > 1000 || report.SuspendedVolumeSeconds == 0 {
		t.Error("expected at least 100 freezes with a median of at most 1 s, and suspended time")
	}
}
