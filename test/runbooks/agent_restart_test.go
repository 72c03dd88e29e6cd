package runbooks

import (
	"context"
	"strings"
	"syscall"
	"testing"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/frontend/agent"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func TestStoppedRestartLeavesNoAgentDraining(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3})
	f.startService("s1")
	client := agent.NewUnixClient(f.getSocketPath("s1"))
	startStandby := func(name string) *voleasev1.Lease {
		generated, err := client.GenerateVolumeID(t.Context(), &voleasev1.GenerateVolumeIDRequest{Name: name})
		requireNoError(t, err)
		response, err := client.Acquire(t.Context(), &voleasev1.AcquireRequest{VolumeIds: []string{generated.VolumeId}, Standby: true})
		requireNoError(t, err)
		return response.Leases[0]
	}
	lease := startStandby("without-standby")
	request := &voleasev1.KeepAliveRequest{LeaseIds: []uint64{lease.LeaseId}, Wait: true}
	ctx, cancel := context.WithTimeout(t.Context(), commandTimeout)
	defer cancel()
	for lease.State != voleasev1.State_STATE_HELD {
		response, err := client.KeepAlive(ctx, request)
		requireNoError(t, err)
		lease = response.Leases[0]
	}
	go func() {
		for ctx.Err() == nil {
			_, _ = client.KeepAlive(ctx, request) // The command's exit code shows whether the lease has stayed.
		}
	}()

	if code, output := f.tryScript("volease hosts restart --wait 0s agent s1"); code != 1 || !strings.Contains(output, "no standby") {
		t.Fatalf("hosts restart exited with code %d, expected 1 for a lease without a standby:\n%s", code, output)
	}
	if next := startStandby("after-timeout"); next.State == voleasev1.State_STATE_ENDED {
		t.Errorf("the acquisition after the timeout is {%v}, expected a standby", next)
	}

	restart := f.startVolease("hosts", "restart", "agent", "s1")
	testenv.WaitUntil(t, commandTimeout, "the second drain has begun", func() bool {
		return strings.Count(f.processes["s1"].GetOutput(), "msg=draining") >= 2
	})
	restart.Signal(syscall.SIGHUP)
	restart.WaitForExit(commandTimeout)
	if next := startStandby("after-hangup"); next.State == voleasev1.State_STATE_ENDED {
		t.Errorf("the acquisition after SIGHUP is {%v}, expected a standby", next)
	}
}
