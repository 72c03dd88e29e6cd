//nolint:thelper // Functions that take a cluster are subtests, not helpers.
package e2e

import (
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/node/hostclock"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func TestAgent(t *testing.T) {
	runSubtests(t, map[string]func(*testing.T, *cluster){
		"batch":                        testBatch,
		"transfer":                     testFirstTransfer,
		"late transfer with version":   testDelayedTransferWithVersion,
		"late transfer, no version":    testDelayedTransferWithoutVersion,
		"watch":                        testWatch,
		"paused agent":                 testPausedAgent,
		"cut-off agent":                testCutOffAgent,
		"agents share a name":          testSharedName,
		"restarted agent":              testRestartedAgent,
		"restarted client":             testRestartedClient,
		"SIGTERM with a silent client": testShutdownWaitsForDeadline,
		"one volume's worker hangs":    testHungWorker,
		"drain":                        testDrain,
		"drain with a dead standby":    testDrainWithDeadStandby,
	})
}

func listLeaseIDs(t testing.TB, response *voleasev1.LeaseResponse, state voleasev1.State) (ids []uint64) {
	t.Helper()
	for _, lease := range response.Leases {
		if lease.State != state {
			t.Fatalf("lease = {%v}, expected %v", lease, state)
		}
		ids = append(ids, lease.LeaseId)
	}
	return ids
}

func (c *cluster) createVolumes(t testing.TB, count int) (volumes []string) {
	t.Helper()
	for range count {
		volumes = append(volumes, c.createVolume(t))
	}
	return volumes
}

// holdLeases waits as a standby until all leases are held.
func (a *agentProcess) holdLeases(t testing.TB, request *voleasev1.AcquireRequest) (ids []uint64) {
	t.Helper()
	request.Standby = true
	response, err := a.Acquire(newContext(t), request)
	requireNoError(t, err)
	for _, lease := range response.Leases {
		ids = append(ids, lease.LeaseId)
	}
	for ctx := newContext(t); slices.ContainsFunc(response.Leases, func(lease *voleasev1.Lease) bool { return lease.State == stateStandby }); {
		response, err = a.KeepAlive(ctx, &voleasev1.KeepAliveRequest{LeaseIds: ids, Wait: true})
		requireNoError(t, err)
	}
	return listLeaseIDs(t, response, stateHeld)
}

func testBatch(t *testing.T, c *cluster) {
	a, volumes, ctx := c.startAgent(t, "a"), c.createVolumes(t, 200), newContext(t)
	minTokens := make([]uint64, len(volumes))
	minTokens[7] = 1000
	ids := a.holdLeases(t, &voleasev1.AcquireRequest{VolumeIds: volumes, MinTokens: minTokens})
	released, err := a.Release(ctx, &voleasev1.ReleaseRequest{LeaseIds: ids[100:]})
	requireNoError(t, err)
	listLeaseIDs(t, released, stateEnded)
	lookup, err := a.Lookup(ctx, &voleasev1.LookupRequest{VolumeIds: volumes})
	requireNoError(t, err)
	for i, holder := range lookup.Holders {
		if (holder.Server == "a") != (i < 100) || holder.Token < minTokens[i] {
			t.Errorf("holder of volume %d = {%v}", i, holder)
		}
	}
	// A released volume can be claimed again as soon as Release returns.
	a.holdLeases(t, &voleasev1.AcquireRequest{VolumeIds: volumes[100:]})
}

func testWatch(t *testing.T, c *cluster) {
	a, volume := c.startAgent(t, "a"), c.createVolume(t)
	stream, err := c.startAgent(t, "watcher").Watch(newContext(t), &voleasev1.WatchRequest{VolumeIds: []string{volume}})
	requireNoError(t, err)
	defer stream.Close()
	waitForObservation := func(server string, token uint64) {
		for stream.Receive() {
			if got := stream.Msg().Observations[0]; got.VolumeId == volume && got.Server == server && got.Token == token {
				return
			}
		}
		t.Fatalf("stream ended before server %q was observed: %v", server, stream.Err())
	}
	waitForObservation("", 0)
	lease := a.holdLease(t, volume)
	waitForObservation("a", lease.Token)
	a.Kill()
	waitForObservation("", 0)
}

func testPausedAgent(t *testing.T, c *cluster) {
	a, volume := c.startAgent(t, "a"), c.createVolume(t)
	lease := a.holdLease(t, volume)
	a.Pause()
	expectSuccession(t, lease, c.startStandby(t, "b", volume)())
	a.Signal(syscall.SIGCONT)
	expectLease(t, a.sendKeepAlive(t, lease), stateEnded, voleasev1.Reason_REASON_EXPIRED)
}

func testCutOffAgent(t *testing.T, c *cluster) {
	a, volume := c.startAgent(t, "a"), c.createVolume(t)
	lease := a.holdLease(t, volume)
	waitForGrant := c.startStandby(t, "b", volume)
	cutNetwork(t, a.Process)
	last, next := a.keepAliveWhile(t, lease, stateHeld)
	expectLease(t, next, stateEnded, voleasev1.Reason_REASON_EXPIRED)
	expectSuccession(t, last, waitForGrant())
}

func testSharedName(t *testing.T, c *cluster) {
	first, second, volume := c.startAgent(t, "a"), c.startAgent(t, "a"), c.createVolume(t)
	lease := first.holdLease(t, volume)
	expectLease(t, second.acquireLease(t, volume, false), stateEnded, voleasev1.Reason_REASON_HELD_ELSEWHERE)
	expectLease(t, second.sendKeepAlive(t, lease), stateEnded, voleasev1.Reason_REASON_UNKNOWN_LEASE)
	expectLease(t, first.sendKeepAlive(t, lease), stateHeld, 0)
}

func testRestartedAgent(t *testing.T, c *cluster) {
	a, volume := c.startAgent(t, "a"), c.createVolume(t)
	lease := a.holdLease(t, volume)
	a.Kill()
	a = c.startAgentAt(t, a.socket, "a")
	expectLease(t, a.sendKeepAlive(t, lease), stateEnded, voleasev1.Reason_REASON_UNKNOWN_LEASE)
	_, next := a.keepAliveWhile(t, a.acquireLease(t, volume, true), stateStandby)
	expectLease(t, next, stateHeld, 0)
	if overlap := getDeadline(lease).GetTimeLeft(hostclock.Now()); overlap > 0 || next.Token <= lease.Token {
		t.Errorf("the restarted agent won token %d after token %d, with an overlap of %v", next.Token, lease.Token, overlap)
	}
}

func testRestartedClient(t *testing.T, c *cluster) {
	a, volume := c.startAgent(t, "a"), c.createVolume(t)
	lease := a.holdLease(t, volume)
	expectLease(t, a.acquireLease(t, volume, true), stateEnded, voleasev1.Reason_REASON_ALREADY_CLAIMED)
	expectLease(t, a.sendKeepAlive(t, lease), stateHeld, 0)
}

func testShutdownWaitsForDeadline(t *testing.T, c *cluster) {
	a, volume := c.startAgent(t, "a"), c.createVolume(t)
	lease := a.holdLease(t, volume)
	waitForGrant := c.startStandby(t, "b", volume)
	lease = a.sendKeepAlive(t, lease)
	a.Signal(syscall.SIGTERM)
	expectSuccession(t, lease, waitForGrant())
	expectExitCode(t, a.Process, 0)
}

func testShutdownWaitsForConfirmation(t *testing.T, c *cluster) {
	a, volume := c.startAgent(t, "a"), c.createVolume(t)
	lease := a.holdLease(t, volume)
	waitForGrant := c.startStandby(t, "b", volume)
	a.waitForStandbys(t, lease.LeaseId)
	lease = a.sendKeepAlive(t, lease)
	a.Signal(syscall.SIGTERM)
	last, next := a.keepAliveWhile(t, lease, stateHeld)
	expectLease(t, next, stateStopping, voleasev1.Reason_REASON_DRAINING)
	c.waitForHolder(t, volume, "a")

	stoppedAt := hostclock.Now()
	response, err := a.Release(newContext(t), &voleasev1.ReleaseRequest{LeaseIds: []uint64{lease.LeaseId}})
	requireNoError(t, err)
	expectLease(t, response.Leases[0], stateEnded, voleasev1.Reason_REASON_RELEASED)
	if won := waitForGrant(); stoppedAt.GetTimeLeft(won.at) > 0 || getDeadline(last).GetTimeLeft(won.at) <= 0 {
		t.Errorf("the standby won at %v, expected between the stop at %v and the deadline %v", won.at, stoppedAt, getDeadline(last))
	}
	expectExitCode(t, a.Process, 0)
}

// The test uses the default keep-alive timeout, on which the promised 15 s depend.
func testHungWorker(t *testing.T, c *cluster) {
	a, hungVolume, healthyVolume := c.startAgent(t, "a"), c.createVolume(t), c.createVolume(t)
	healthy, hung := a.holdLease(t, healthyVolume), a.holdLease(t, hungVolume)
	limit := hostclock.Now().Add(15 * time.Second)
	waitForGrant := c.startStandby(t, "b", hungVolume)
	testenv.WaitUntil(t, testTimeout, "the hung volume has moved", func() bool {
		expectLease(t, a.sendKeepAlive(t, healthy), stateHeld, 0)
		holder, _ := c.observer.Lookup(t.Context(), parseVolume(t, hungVolume))
		return holder.Server == "b"
	})
	won := waitForGrant()
	expectSuccession(t, hung, won)
	if timeLeft := limit.GetTimeLeft(won.at); timeLeft < 0 {
		t.Errorf("the volume moved %v later than 15 s after the hang", -timeLeft)
	}
	expectLease(t, a.sendKeepAlive(t, hung), stateEnded, voleasev1.Reason_REASON_KEEP_ALIVE_TIMEOUT)
}

func testDrain(t *testing.T, c *cluster) {
	a, volumes := c.startAgent(t, "a"), c.createVolumes(t, 3)
	kept, lease := a.holdLease(t, volumes[0]), a.holdLease(t, volumes[1])
	waitForGrant := c.startStandby(t, "b", volumes[1])
	a.keepAliveInBackground(t, []uint64{kept.LeaseId})
	a.waitForStandbys(t, lease.LeaseId)
	lease = a.sendKeepAlive(t, lease)
	drain := c.startDrain(t, a)
	last, next := a.keepAliveWhile(t, lease, stateHeld)
	expectLease(t, next, stateStopping, voleasev1.Reason_REASON_DRAINING)
	expectLease(t, a.sendKeepAlive(t, kept), stateHeld, 0)
	expectSuccession(t, last, waitForGrant())
	expectExitCode(t, drain, 1)
	expectSubstrings(t, drain.GetOutput(), `{"released_count":1,"kept_volumes":["`+volumes[0]+`"]}`)

	expectLease(t, a.acquireLease(t, volumes[2], false), stateEnded, voleasev1.Reason_REASON_DRAINING)
	testenv.RunCommand(t, testTimeout, exec.Command(c.binary, "drain", "--socket", a.socket, "--resume"))
	a.holdLease(t, volumes[2])
}

func testDrainWithDeadStandby(t *testing.T, c *cluster) {
	a, b, volumes := c.startAgent(t, "a"), c.startAgent(t, "b"), c.createVolumes(t, 100)
	ids := a.holdLeases(t, &voleasev1.AcquireRequest{VolumeIds: volumes})
	_, err := b.Acquire(newContext(t), &voleasev1.AcquireRequest{VolumeIds: volumes, Standby: true})
	requireNoError(t, err)
	a.waitForStandbys(t, ids...)
	b.Kill()
	drained, err := a.Drain(newContext(t), &voleasev1.DrainRequest{})
	requireNoError(t, err)
	if len(drained.KeptVolumeIds) != len(volumes) {
		t.Fatalf("the drain kept %d leases, expected %d", len(drained.KeptVolumeIds), len(volumes))
	}
	response, err := a.KeepAlive(newContext(t), &voleasev1.KeepAliveRequest{LeaseIds: ids})
	requireNoError(t, err)
	listLeaseIDs(t, response, stateHeld)
}
