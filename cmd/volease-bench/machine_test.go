package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// machineWarmUp is the time from the start of the machines to time 0.
const machineWarmUp = 12 * time.Second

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
	hostList, block := "", 1+rand.N(250)
	locations := []string{"a/p0/vms", "a", "a", "a/p0/r4"}
	for index, location := range locations {
		hostList += fmt.Sprintf("127.%d.255.%d:9000 %s\n", block, index+1, location)
	}
	hostListPath := filepath.Join(t.TempDir(), "hosts.txt")
	if err := os.WriteFile(hostListPath, []byte(hostList), 0o600); err != nil {
		t.Fatal(err)
	}
	startTime := time.Now().Add(machineWarmUp).Format(time.RFC3339Nano)
	var machines []*testenv.Process
	for index := range locations {
		machines = append(machines, testenv.StartProcess(t, exec.Command(run.binary, "run-machine", run.scenarioPath,
			"--hosts", hostListPath, "--index", strconv.Itoa(index), "--start-time", startTime, "--external", "power_off", "--keep-paths-open",
			"--out", filepath.Join(run.outputDirectory, strconv.Itoa(index)))))
	}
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
