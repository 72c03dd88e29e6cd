package runbooks

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/bootstrap"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// requireGrantAfterRestart requires P4 of acceptors that have just been started.
func (f *fleet) requireGrantAfterRestart() {
	f.t.Helper()
	startTime := time.Now()
	f.acquireToken(f.createVolume(), 0)
	delay := time.Since(startTime)
	f.t.Logf("granted %v after the restart", delay)
	if limit := testTiming.LeaseDuration*101/100 + 5*time.Second; delay > limit {
		f.t.Fatalf("the grant took %v, expected at most %v", delay, limit)
	}
}

func (f *fleet) wipeAcceptors(names ...string) {
	f.killAcceptors(names...)
	for _, name := range names {
		requireNoError(f.t, os.RemoveAll(f.getPath("hosts", name, "state")))
		f.startService(name)
	}
}

func TestWipedAcceptorsRecoverAfterKeyRotation(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{5})
	f.killAcceptors("p0r0")
	waitingCommands := []*testenv.Process{f.startVolease("status", "--wait", "2m"), f.startVolease("ok-to-stop", "--wait", "2m", "p0r3", "p0r4")}
	f.runBlock("Key rotation", 0)

	f.wipeAcceptors("p0r0", "p0r1", "p0r2")
	f.requireGrantAfterRestart()
	for _, command := range waitingCommands {
		if code := command.WaitForExit(commandTimeout); code != 0 {
			t.Errorf("a command that outlasted the rotation exited with code %d:\n%s", code, command.GetOutput())
		}
	}
	f.killAcceptors("p0r3", "p0r4")
	f.wipeAcceptors("p0r0")
	f.requireGrantAfterRestart()
}

func TestJoiningMajorityCrashesBeforeJointVersion(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{5})
	f.controlService("disable", adminHost)
	f.prepareChange("p0r5 p0r6 p0r7", "p0r0 p0r1 p0r2")
	firstStore, err := os.ReadFile(f.getPath("cluster", "map.store"))
	requireNoError(t, err)
	f.commitJointVersion()
	f.killAcceptors("p0r5", "p0r6", "p0r7")
	f.runVolease(1, "stopped while waiting for p0r5, p0r6, p0r7", "map", "apply", "--timeout", "0s")
	for _, name := range []string{"p0r5", "p0r6", "p0r7"} {
		f.startService(name)
	}
	f.requireGrantAfterRestart()
	f.finishChange("p0r0 p0r1 p0r2")

	f.startService(adminHost)
	f.processes[adminHost].WaitForOutput("every acceptor has the map", commandTimeout)
	requireNoError(t, os.WriteFile(f.getPath("cluster", "map.store"), firstStore, 0o600))
	f.processes[adminHost].WaitForOutput("went back from version 3 to 1", commandTimeout)
}

// commitJointVersion applies the topology, and stops before any acceptor has seen the joint version.
func (f *fleet) commitJointVersion() {
	ctx, cancel := context.WithTimeout(f.t.Context(), commandTimeout)
	defer cancel()
	cluster, err := bootstrap.OpenCluster(ctx, f.getPath("cluster"))
	requireNoError(f.t, err)
	defer cluster.Close()
	cluster.Operator.OnProgress = func(progress reconfig.Progress) {
		if progress.Step == reconfig.StepJoint {
			cancel()
		}
	}
	_, err = cluster.Operator.Apply(ctx, reconfig.Request{Plan: func(current *placement.Map) (*placement.Map, error) {
		target, _, err := placement.PlanMap(current, f.topology)
		return target, err
	}})
	if !errors.Is(err, context.Canceled) {
		f.t.Fatalf("Apply returned %v, expected context.Canceled", err)
	}
}
