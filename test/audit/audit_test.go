//go:build long

package audit

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

var (
	seed            = flag.Uint64("seed", 1, "selects the candidates, the order of the faults and their targets")
	leaseDuration   = flag.Duration("lease", 4*time.Second, "the lease duration of the workload one-pod")
	oldCommit       = flag.String("old-commit", testenv.MapStoreCommit, "the version of the old nodes in the workload mixed-versions")
	recordDirectory = flag.String("record-directory", "", "keeps the record and the logs; an existing record is judged again")
)

const (
	namespaceVariable = "AUDIT_IN_NAMESPACE"
	// With fewer CPUs each, concurrent workloads would delay each other, and the timing checks presume CPU time.
	cpusPerWorkload = 2.5
)

func TestMain(m *testing.M) {
	if specFile := os.Getenv(specVariable); specFile != "" {
		runClient(specFile)
		return
	}
	m.Run()
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	// No build runs beside a workload, and modules can be downloaded only outside the namespace.
	testenv.BuildBinary(t, "cmd/volease")
	testenv.BuildCommit(t, *oldCommit)
	var workloads errgroup.Group
	workloads.SetLimit(max(1, int(float64(runtime.NumCPU())/cpusPerWorkload)))
	for _, w := range listWorkloads() {
		workloads.Go(func() error {
			t.Run(w.name, func(t *testing.T) {
				if os.Getenv(namespaceVariable) == "" {
					runInNamespace(t)
				} else {
					judgeWorkload(t, w)
				}
			})
			return nil
		})
	}
	exitOnError(workloads.Wait())
}

func judgeWorkload(t *testing.T, w workload) {
	t.Helper()
	directory := filepath.Join(*recordDirectory, w.name)
	if *recordDirectory == "" {
		directory = t.TempDir()
	}
	exitOnError(os.MkdirAll(directory, 0o700))
	if _, err := os.Stat(filepath.Join(directory, manifestFile)); err != nil {
		recordRun(t, directory, w)
	}
	h := readHistory(directory)
	t.Logf("%d stalls of the host took %s of %s", len(h.Stalls), h.sumStalls(interval{h.Start, h.End}), h.End-h.Start)
	for _, r := range h.judgeWithStallLimits() {
		if slices.Contains(w.inapplicableChecks, r.name) || slices.Contains(failoverChecks, r.name) && !w.usesFastFailover {
			continue
		}
		t.Logf("%-18s %7d judged, %d violations %s", r.name, r.judgedCount, len(r.violations), r.note)
		if r.judgedCount == 0 {
			t.Errorf("%s: the run gave the check nothing to judge", r.name)
		}
		if len(r.violations) > 0 {
			t.Errorf("%s:%s", r.name, r.describeViolations())
		}
	}
}

// runInNamespace repeats the test in new user and network namespaces, whose only interface is loopback.
func runInNamespace(t *testing.T) {
	t.Helper()
	testenv.RequireProgram(t, "ip")
	testenv.RequireProgram(t, "nft")
	command := exec.Command(testenv.RequireProgram(t, "unshare"), "--map-root-user", "--net", os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$",
		fmt.Sprint("-seed=", *seed), fmt.Sprint("-lease=", *leaseDuration), "-old-commit="+*oldCommit, "-record-directory="+*recordDirectory)
	command.Env = append(os.Environ(), namespaceVariable+"=1")
	// A session of its own is a scheduling group of its own, which other load on the machine delays less.
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setsid: true}
	output, err := command.CombinedOutput()
	t.Logf("seed %d:\n%s", *seed, output)
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("CPU time: %s", command.ProcessState.UserTime()+command.ProcessState.SystemTime())
}

func recordRun(t *testing.T, directory string, w workload) {
	t.Helper()
	c := startCluster(t, directory, *seed, w)
	ctx, cancel := context.WithCancel(t.Context())
	var background sync.WaitGroup
	defer background.Wait()
	defer cancel()
	wrappers := openRecorder(c.getPath("wrappers.0.jsonl"))
	for _, n := range c.runs {
		environment := c.writeSpec(n)
		background.Go(func() { c.repeatRunCommand(ctx, n, environment, wrappers) })
	}
	background.Go(func() { c.repeatLookupCommand(ctx) })
	delays := make(chan hostDelays, 1)
	background.Go(func() { delays <- measureHostDelays(ctx) })
	overloads := make(chan []interval, 1)
	background.Go(func() { overloads <- c.measureOverloads(ctx) })
	background.Go(c.rotateKey)
	time.Sleep(time.Second)
	hasLapsedRecords := false
	for roundNumber, index := range c.random.Perm(len(w.rounds)) {
		time.Sleep(w.quietDuration)
		lapsedCount := c.countLapsedRecords()
		if w.expectsLapsedRecords && !hasLapsedRecords && lapsedCount == 0 && roundNumber == len(w.rounds)-1 {
			lapsedCount = c.provokeLapsedRecords()
		}
		if lapsedCount > 0 {
			hasLapsedRecords = true
			t.Logf("%d lapsed records in %d volumes", lapsedCount, lapseSampleSize)
		}
		t.Logf("%7.3f s: %s", (readClock() - c.Start).Seconds(), w.rounds[index].name)
		w.rounds[index].run(c)
	}
	if w.expectsLapsedRecords && !hasLapsedRecords {
		t.Error("no round began with a lapsed record")
	}
	time.Sleep(6 * time.Second)
	c.End = readClock()
	cancel()
	for _, n := range slices.Concat(c.servers, c.agents, c.vms, c.acceptors) {
		c.killProcess(n, n.process)
	}
	for _, n := range c.agents {
		c.killProcess(n, n.agent)
	}
	c.hostDelays, c.Overloads = <-delays, <-overloads
	for _, stall := range c.Stalls {
		t.Logf("%7.3f s: the host stalled for %s", (stall.Start - c.Start).Seconds(), stall.End-stall.Start)
	}
	for _, wait := range c.RunQueueWaits {
		t.Logf("%7.3f s: a CPU was saturated for %s", (wait.Start - c.Start).Seconds(), wait.End-wait.Start)
	}
	data, err := json.Marshal(c.manifest)
	exitOnError(err)
	exitOnError(os.WriteFile(c.getPath(manifestFile), data, 0o600))
}
