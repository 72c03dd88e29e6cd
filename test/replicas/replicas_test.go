//go:build long

package replicas

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/testsupport/mutation"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const (
	examplePackage = "examples/replicated-volume"
	// binaryVariable is set inside the network namespace, to the path of the example's binary.
	binaryVariable = "VOLEASE_TEST_EXAMPLE_BINARY"
)

var (
	seed          = flag.Uint64("seed", 1, "seed of the faults and the writes")
	faultCount    = flag.Int("faults", 0, "number of faults (default: one of each kind)")
	leaseDuration = flag.Duration("lease", time.Second, "lease duration")
	faultDelay    = flag.Duration("delay", 0, "least time before each fault; a new term is short, and so is the freeze after its failure")
)

func TestNoAcknowledgedWriteIsLost(t *testing.T) {
	runInNamespace(t, nil, func(d *deployment) {
		d.startPair()
		d.requireNoError(d.runFaults(faultKinds))
		d.waitForEqualData()
	})
}

func TestWritesAreLostWithoutGenerations(t *testing.T) {
	runInNamespace(t, []mutation.Edit{
		{File: "replica/candidacy.go", Old: ", volease.WithReplica(replica))", New: ")"},
		{File: "replica/advance.go", Old: "t.publishSet(ctx, stored.replicaSet)", New: "ctx.Err()"},
	}, func(d *deployment) {
		d.startPair()
		err := d.runFaults(faultKinds)
		if !errors.Is(err, errLostWrite) {
			t.Fatalf("the result is %v, expected %q", err, errLostWrite)
		}
		t.Log(err)
	})
}

func TestOperatorPromotesSurvivor(t *testing.T) {
	runInNamespace(t, nil, func(d *deployment) {
		d.startPair()
		primary, secondary := d.waitUntilHealthy()
		restartPrimary := d.killNodes(primary)
		restartSecondary := d.killNodes(secondary)
		d.killNodes(d.acceptors...)()
		d.requireNoError(os.RemoveAll(d.getPath(primary.name)))

		promote := d.formatCommand("promote", d.getPath(secondary.name))
		unconfirmed := testenv.StartProcess(t, exec.Command(promote[0], promote[1:]...))
		unconfirmed.WaitForOutput("writes may be lost", timeout)
		if code := unconfirmed.WaitForExit(timeout); code != 1 {
			t.Fatalf("promote without the flag exited with code %d, expected 1", code)
		}
		mistyped := d.formatCommand("promote", d.getPath("missing"), "--other-copy-is-lost")
		testenv.StartProcess(t, exec.Command(mistyped[0], mistyped[1:]...)).WaitForOutput("is empty", timeout)
		d.runCommand(append(promote, "--other-copy-is-lost")...)
		restartSecondary()
		d.undoAfterWrites(restartPrimary)
		d.requireNoError(d.load.stopAndVerify())
		d.waitForEqualData()
	})
}

func isInNamespace() bool { return os.Getenv(binaryVariable) != "" }

// runInNamespace runs the calling test again in new network and mount namespaces, with edits applied to the example.
func runInNamespace(t *testing.T, edits []mutation.Edit, run func(*deployment)) {
	t.Helper()
	if isInNamespace() {
		run(startDeployment(t, os.Getenv(binaryVariable)))
		return
	}
	t.Parallel()
	for _, program := range []string{"unshare", "ip", "nft", "tc", "nbdkit", "qemu-io"} {
		testenv.RequireProgram(t, program)
	}
	testenv.BuildBinary(t, "cmd/volease")
	command := exec.Command("unshare", "--map-root-user", "--net", "--mount", os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$",
		fmt.Sprint("-seed=", *seed), fmt.Sprint("-faults=", *faultCount), fmt.Sprint("-lease=", *leaseDuration), fmt.Sprint("-delay=", *faultDelay))
	command.Env = append(os.Environ(), binaryVariable+"="+mutation.BuildBinary(t, examplePackage, edits))
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setsid: true}
	output, err := command.CombinedOutput()
	t.Logf("seed %d:\n%s", *seed, output)
	if err != nil {
		t.Fatal(err)
	}
}

// runFaults injects every kind of fault equally often, in random order, and returns the writers' errors.
func (d *deployment) runFaults(faultKinds []faultKind) error {
	freezes := make([][]time.Duration, len(faultKinds))
	var order []int
	var lastFault string
	defer func() { d.t.Logf("the last fault was %s", lastFault) }()
	primary, secondary := d.waitUntilHealthy()
	d.load.takeLongestGap()
	for count := range cmp.Or(*faultCount, len(faultKinds)) {
		if count%len(faultKinds) == 0 {
			order = d.random.Perm(len(faultKinds))
		}
		index := order[count%len(faultKinds)]
		lastFault = fmt.Sprintf("number %d, %s", count+1, faultKinds[index].name)
		time.Sleep(*faultDelay)
		d.sleepUpTo(*faultDelay + 1)
		faultKinds[index].inject(d, primary, secondary)
		primary, secondary = d.waitUntilHealthy()
		if _, err := d.load.getProgress(); err != nil {
			return err
		}
		freezes[index] = append(freezes[index], d.load.takeLongestGap())
	}
	for index, samples := range freezes {
		if len(samples) > 0 {
			slices.Sort(samples)
			d.t.Logf("%-46s %4d faults, freeze median %6d ms, maximum %6d ms",
				faultKinds[index].name, len(samples), samples[len(samples)/2].Milliseconds(), slices.Max(samples).Milliseconds())
		}
	}
	return d.load.stopAndVerify()
}

func (d *deployment) waitForEqualData() {
	testenv.WaitUntil(d.t, timeout, "both copies have the same data", func() bool { return d.hasEqualFiles("data") })
}
