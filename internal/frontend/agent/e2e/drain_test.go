//nolint:thelper // Functions that take a cluster are subtests, not helpers.
package e2e

import (
	"context"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/jinhae-cloud/volease"
	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func (c *cluster) startDrain(t *testing.T, a *agentProcess) *testenv.Process {
	return testenv.StartProcess(t, exec.Command(c.binary, "drain", "--socket", a.socket, "--json"))
}

// b is drained after it has confirmed, while the client of a is still stopping.
func testOverlappingDrains(t *testing.T, c *cluster) {
	h := c.startHandover(t)
	h.expectSuccessorHolds(t, h.drainSuccessor(t))
}

// Bug 398.
func testClientRestartDuringDrain(t *testing.T, c *cluster) {
	h := c.startHandover(t)
	drain := h.drainSuccessor(t)
	_, err := h.successor.Release(newContext(t), &voleasev1.ReleaseRequest{LeaseIds: []uint64{h.standby.LeaseId}})
	requireNoError(t, err)
	h.standby = h.successor.acquireLease(t, h.volume, true)
	h.expectSuccessorHolds(t, drain)
}

// Bug 412: the holder is paused just before its release, so the grant follows the confirmation by over 15 s.
func testDrainsWaitForLateGrant(t *testing.T, c *cluster) {
	h := c.startHandover(t)
	pauseAt := time.Now().Add(8500 * time.Millisecond)
	drain := h.drainSuccessor(t)
	h.successor.keepAliveInBackground(t, []uint64{h.standby.LeaseId})
	time.Sleep(time.Until(pauseAt))
	h.holder.Pause()
	expectExitCode(t, drain, 1)
	expectLease(t, h.successor.sendKeepAlive(t, h.standby), stateHeld, 0)
	h.holder.Signal(syscall.SIGCONT)
	expectExitCode(t, h.drain, 0)
}

// Bug 413.
func testResumedStandbyConfirms(t *testing.T, c *cluster) {
	b, volume := c.startAgent(t, "b"), c.createVolume(t)
	lease, err := c.observer.Acquire(newContext(t), parseVolume(t, volume))
	requireNoError(t, err)
	standby := b.acquireLease(t, volume, true)
	isConfirming := func() bool { return lease.ConfirmStandby(t.Context()) == nil }
	testenv.WaitUntil(t, testTimeout, "b confirms", isConfirming)
	drain := c.startDrain(t, b)
	b.WaitForOutput("draining", testTimeout)
	if isConfirming() {
		t.Errorf("ConfirmStandby() = nil during the drain, expected %v", volease.ErrNoStandby)
	}
	_, err = b.Resume(newContext(t), &voleasev1.ResumeRequest{})
	requireNoError(t, err)
	expectExitCode(t, drain, 1)
	testenv.WaitUntil(t, testTimeout, "b confirms again", isConfirming)
	expectLease(t, b.sendKeepAlive(t, standby), stateStandby, 0)
}

func TestDrainFailsWithoutSuccessor(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 3*time.Second).startHandover(t)
	h.successor.Kill()
	_, err := h.holder.Release(newContext(t), &voleasev1.ReleaseRequest{LeaseIds: []uint64{h.lease.LeaseId}})
	requireNoError(t, err)
	h.drain.WaitForOutput(h.volume, time.Minute)
	expectExitCode(t, h.drain, 1)
	repeated := h.startDrain(t, h.holder)
	h.startStandby(t, "c", h.volume)()
	expectExitCode(t, repeated, 0)
}

func testDrainWithdrawsStandby(t *testing.T, c *cluster) {
	a, b, volume := c.startAgent(t, "a"), c.startAgent(t, "b"), c.createVolume(t)
	lease := a.holdLease(t, volume)
	standby := b.acquireLease(t, volume, true)
	a.waitForStandbys(t, lease.LeaseId)
	expectExitCode(t, c.startDrain(t, b), 0)
	expectLease(t, b.sendKeepAlive(t, standby), stateEnded, voleasev1.Reason_REASON_DRAINING)
	expectExitCode(t, c.startDrain(t, a), 1)
	expectLease(t, a.sendKeepAlive(t, lease), stateHeld, 0)
}

// The call is cancelled while the agent waits for the standby, which the acceptors still report.
func testCancelledDrain(t *testing.T, c *cluster) {
	a, b, volume := c.startAgent(t, "a"), c.startAgent(t, "b"), c.createVolume(t)
	lease := a.holdLease(t, volume)
	b.acquireLease(t, volume, true)
	a.waitForStandbys(t, lease.LeaseId)
	b.Pause()
	ctx, cancel := context.WithCancel(t.Context())
	go a.Drain(ctx, &voleasev1.DrainRequest{}) //nolint:errcheck // The agent's log has the outcome.
	a.WaitForOutput("draining", testTimeout)
	cancel()
	a.WaitForOutput("drained", testTimeout)
	expectLease(t, a.sendKeepAlive(t, lease), stateHeld, 0)
}

// The volume IDs have the maximum length, and exceed 4 MiB together.
func testDefaultReceiveLimit(t *testing.T, c *cluster) {
	const volumeCount = 5500
	a := c.startAgent(t, "a")
	var volumes []string
	for range volumeCount {
		volume, err := c.observer.GenerateVolumeID(strings.Repeat(",", 255), []string{"a/p0/r0"})
		requireNoError(t, err)
		volumes = append(volumes, volume.String())
	}
	a.keepAliveInBackground(t, a.holdLeases(t, &voleasev1.AcquireRequest{VolumeIds: volumes}))
	channel, err := grpc.NewClient("unix://"+a.socket, grpc.WithTransportCredentials(insecure.NewCredentials()))
	requireNoError(t, err)
	defer channel.Close()

	var drained voleasev1.DrainResponse
	requireNoError(t, channel.Invoke(newContext(t), voleasev1.AgentServiceDrainProcedure, &voleasev1.DrainRequest{}, &drained))
	var page voleasev1.ListLeasesResponse
	requireNoError(t, channel.Invoke(newContext(t), voleasev1.AgentServiceListLeasesProcedure, &voleasev1.ListLeasesRequest{}, &page))
	output, _ := exec.CommandContext(newContext(t), c.binary, "drain", "--socket", a.socket).Output() // Kept leases make it exit with 1.
	if listedCount := strings.Count(string(output), volumes[0][:100]); listedCount != volumeCount || drained.KeptCount != volumeCount {
		t.Errorf("the command lists %d volumes and kept_count is %d, expected %d", listedCount, drained.KeptCount, volumeCount)
	}

	stream, err := channel.NewStream(newContext(t), &grpc.StreamDesc{ServerStreams: true}, voleasev1.AgentServiceWatchProcedure)
	requireNoError(t, err)
	requireNoError(t, stream.SendMsg(&voleasev1.WatchRequest{VolumeIds: volumes}))
	requireNoError(t, stream.CloseSend())
	for observedCount := 0; observedCount < volumeCount; {
		var response voleasev1.WatchResponse
		requireNoError(t, stream.RecvMsg(&response))
		observedCount += len(response.Observations)
	}
}
