// Package e2e tests the commands agent, drain and run, and the examples, on real processes.
package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease"
	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/frontend/agent"
	"github.com/jinhae-cloud/volease/internal/membership/bootstrap"
	"github.com/jinhae-cloud/volease/internal/node/hostclock"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const (
	testTimeout   = 30 * time.Second
	leaseDuration = 3 * time.Second
	exitLeaseLost = 4

	stateStandby  = voleasev1.State_STATE_STANDBY
	stateHeld     = voleasev1.State_STATE_HELD
	stateStopping = voleasev1.State_STATE_STOPPING
	stateEnded    = voleasev1.State_STATE_ENDED
)

// cluster is a running "volease dev".
type cluster struct {
	binary     string
	directory  string
	configFile string
	observer   *volease.Client

	leaseDuration time.Duration
	files         *bootstrap.Cluster
}

func startCluster(t testing.TB, leaseDuration time.Duration) *cluster {
	t.Helper()
	c := &cluster{binary: testenv.BuildBinary(t, "cmd/volease"), directory: t.TempDir(), leaseDuration: leaseDuration}
	c.configFile = filepath.Join(c.directory, "server.yaml")
	dev := testenv.StartProcess(t, exec.Command(c.binary, "dev", "--dir", c.directory, "--lease-duration", leaseDuration.String()))
	dev.WaitForOutput("ready", testTimeout)
	c.observer = c.openClient(t, "observer")
	var err error
	c.files, err = bootstrap.OpenCluster(t.Context(), c.directory)
	requireNoError(t, err)
	return c
}

// runSubtests runs tests in parallel on one cluster. Each uses its own volumes.
func runSubtests(t *testing.T, tests map[string]func(*testing.T, *cluster)) {
	t.Helper()
	t.Parallel()
	startCluster(t, leaseDuration).runInParallel(t, tests)
}

func (c *cluster) runInParallel(t *testing.T, tests map[string]func(*testing.T, *cluster)) {
	t.Helper()
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, c)
		})
	}
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// requireTimedPromise uses the delay that the promises of docs/design/guarantees.md assume at most.
func requireTimedPromise(t *testing.T, prepareTrial func() (runTrial func() error)) {
	t.Helper()
	testenv.StartDelayMonitor(t).RequireTimedPromise(t, 50*time.Millisecond, prepareTrial)
}

func newContext(t testing.TB) context.Context {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

func (c *cluster) openClient(t testing.TB, name string) *volease.Client {
	t.Helper()
	config, err := volease.LoadConfig(c.configFile)
	requireNoError(t, err)
	config.Name = name
	client, err := volease.Open(config)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, client.Close()) })
	return client
}

func (c *cluster) createVolume(t testing.TB) string {
	t.Helper()
	volume, err := c.observer.GenerateVolumeID("vol-0a1b2c", []string{"a/p0/r0"})
	requireNoError(t, err)
	return volume.String()
}

func parseVolume(t testing.TB, text string) volease.VolumeID {
	t.Helper()
	volume, err := volease.ParseVolumeID(text)
	requireNoError(t, err)
	return volume
}

func (c *cluster) waitForHolder(t testing.TB, volume, server string) {
	t.Helper()
	testenv.WaitUntil(t, testTimeout, server+" holds the lease", func() bool {
		holder, err := c.observer.Lookup(t.Context(), parseVolume(t, volume))
		return err == nil && holder.Server == server
	})
}

// grant is a standby's lease, and a clock reading from just after it was won.
type grant struct {
	lease *volease.Lease
	at    hostclock.Time
}

// startStandby returns a function that waits for the grant.
func (c *cluster) startStandby(t testing.TB, name, volume string) func() grant {
	t.Helper()
	client, id, ctx := c.openClient(t, name), parseVolume(t, volume), newContext(t)
	var result grant
	returned := make(chan error, 1)
	go func() {
		lease, err := client.Acquire(ctx, id)
		result = grant{lease, hostclock.Now()}
		returned <- err
	}()
	return func() grant {
		t.Helper()
		requireNoError(t, <-returned)
		return result
	}
}

// agentProcess is a running "volease agent" with a gRPC client.
type agentProcess struct {
	*testenv.Process
	voleasev1.AgentServiceClient
	socket  string
	cluster *cluster
}

func (c *cluster) startAgent(t testing.TB, name string, arguments ...string) *agentProcess {
	t.Helper()
	return c.startAgentAt(t, filepath.Join(testenv.CreateShortDirectory(t), "agent.sock"), name, arguments...)
}

func (c *cluster) startAgentAt(t testing.TB, socket, name string, arguments ...string) *agentProcess {
	t.Helper()
	arguments = append([]string{"agent", "--config", c.configFile, "--name", name, "--socket", socket}, arguments...)
	process := testenv.StartProcess(t, exec.Command(c.binary, arguments...))
	process.WaitForOutput("agent is listening", testTimeout)
	return &agentProcess{process, agent.NewUnixClient(socket, connect.WithGRPC()), socket, c}
}

func (a *agentProcess) acquireLease(t testing.TB, volume string, isStandby bool) *voleasev1.Lease {
	t.Helper()
	response, err := a.Acquire(newContext(t), &voleasev1.AcquireRequest{VolumeIds: []string{volume}, Standby: isStandby})
	requireNoError(t, err)
	return response.Leases[0]
}

func (a *agentProcess) sendKeepAlive(t testing.TB, lease *voleasev1.Lease) *voleasev1.Lease {
	t.Helper()
	response, err := a.KeepAlive(newContext(t), &voleasev1.KeepAliveRequest{LeaseIds: []uint64{lease.LeaseId}, Wait: true})
	requireNoError(t, err)
	return response.Leases[0]
}

// keepAliveWhile returns the last response in state, and the first one in another state.
func (a *agentProcess) keepAliveWhile(t testing.TB, lease *voleasev1.Lease, state voleasev1.State) (last, next *voleasev1.Lease) {
	t.Helper()
	next = lease
	testenv.WaitUntil(t, testTimeout, "the lease leaves "+state.String(), func() bool {
		last, next = next, a.sendKeepAlive(t, lease)
		return next.State != state
	})
	return last, next
}

// holdLease acquires a lease in one attempt, and waits until it has been extended beyond its first grant.
func (a *agentProcess) holdLease(t testing.TB, volume string) *voleasev1.Lease {
	t.Helper()
	const minExtensionMs = 100
	granted := a.acquireLease(t, volume, false)
	expectLease(t, granted, stateHeld, 0)
	request := &voleasev1.KeepAliveRequest{LeaseIds: []uint64{granted.LeaseId}}
	var previous, lease *voleasev1.Lease
	testenv.WaitUntil(t, testTimeout, "the lease is extended", func() bool {
		response, err := a.KeepAlive(newContext(t), request)
		requireNoError(t, err)
		previous, lease = lease, response.Leases[0]
		expectLease(t, lease, stateHeld, 0)
		return previous != nil && lease.ValidForMs > previous.ValidForMs+minExtensionMs
	})
	return lease
}

// keepAliveInBackground names ids in waiting calls until the test ends or a call fails.
func (a *agentProcess) keepAliveInBackground(t testing.TB, ids []uint64) {
	t.Helper()
	client := agent.NewUnixClient(a.socket)
	go func() {
		for err := error(nil); err == nil; {
			_, err = client.KeepAlive(t.Context(), &voleasev1.KeepAliveRequest{LeaseIds: ids, Wait: true})
		}
	}()
}

// waitForStandbys keeps ids alive until as many of the agent's leases have a standby that a majority knows.
func (a *agentProcess) waitForStandbys(t testing.TB, ids ...uint64) {
	t.Helper()
	testenv.WaitUntil(t, testTimeout, "the holder knows of its standbys", func() bool {
		_, err := a.KeepAlive(newContext(t), &voleasev1.KeepAliveRequest{LeaseIds: ids})
		requireNoError(t, err)
		return a.countStandbys(t) == len(ids)
	})
}

// countStandbys also asks the acceptors. HasStandby needs only one member, and a majority can still deny a standby check (S8).
func (a *agentProcess) countStandbys(t testing.TB) (count int) {
	t.Helper()
	listed, err := a.ListLeases(newContext(t), &voleasev1.ListLeasesRequest{})
	requireNoError(t, err)
	isKnown := a.cluster.listCandidacies(t, "")
	for _, lease := range listed.Leases {
		if lease.HasStandby && isKnown[a.cluster.findKey(t, lease.VolumeId)] {
			count++
		}
	}
	return count
}

func expectLease(t testing.TB, lease *voleasev1.Lease, state voleasev1.State, reason voleasev1.Reason) {
	t.Helper()
	if lease.State != state || lease.Reason != reason {
		t.Fatalf("lease = {%v}, expected %v with %v", lease, state, reason)
	}
}

func getDeadline(lease *voleasev1.Lease) hostclock.Time {
	return hostclock.Time{Boottime: lease.DeadlineBoottimeNs, MonotonicRaw: lease.DeadlineMonotonicRawNs}
}

// expectSuccession checks P2 and the token order for a client that never confirmed its stop.
func expectSuccession(t testing.TB, last *voleasev1.Lease, next grant) {
	t.Helper()
	if last.DeadlineBoottimeNs == 0 {
		t.Fatalf("lease {%v} has no host deadline", last)
	}
	if overlap := getDeadline(last).GetTimeLeft(next.at); overlap > 0 {
		t.Errorf("the standby won %v before the client's deadline", overlap)
	}
	if next.lease.Token() <= last.Token {
		t.Errorf("the standby's token is %d, expected more than %d", next.lease.Token(), last.Token)
	}
}

func expectExitCode(t testing.TB, process *testenv.Process, expected int) {
	t.Helper()
	if code := process.WaitForExit(testTimeout); code != expected {
		t.Fatalf("exit code = %d, expected %d; output:\n%s", code, expected, process.GetOutput())
	}
}

func expectSubstrings(t testing.TB, text string, substrings ...string) {
	t.Helper()
	for _, substring := range substrings {
		if !strings.Contains(text, substring) {
			t.Fatalf("%q does not contain %q", text, substring)
		}
	}
}

func signalProcessGroup(t testing.TB, process *testenv.Process, signal syscall.Signal) {
	t.Helper()
	requireNoError(t, syscall.Kill(-process.PID(), signal))
}

// cutNetwork permanently disconnects the UDP sockets of a child process, without privileges:
// a socket filter drops all input, and shutdown(2) makes all output fail.
func cutNetwork(t testing.TB, process *testenv.Process) {
	t.Helper()
	dropUDPInput(t, process, true)
}

// dropUDPInput is cutNetwork, but leaves the output intact unless stopsOutput is set.
func dropUDPInput(t testing.TB, process *testenv.Process, stopsOutput bool) {
	t.Helper()
	pidfd, err := unix.PidfdOpen(process.PID(), 0)
	requireNoError(t, err)
	defer os.NewFile(uintptr(pidfd), "pidfd").Close()
	entries, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", process.PID()))
	requireNoError(t, err)
	dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	socketCount := 0
	for _, entry := range entries {
		number, _ := strconv.Atoi(entry.Name())
		descriptor, err := unix.PidfdGetfd(pidfd, number, 0)
		if errors.Is(err, unix.EBADF) { // The process has closed it.
			continue
		}
		requireNoError(t, err)
		if protocol, _ := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_PROTOCOL); protocol == unix.IPPROTO_UDP {
			requireNoError(t, unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll))
			if stopsOutput {
				_ = unix.Shutdown(descriptor, unix.SHUT_WR) // It takes effect although it returns ENOTCONN.
			}
			socketCount++
		}
		requireNoError(t, unix.Close(descriptor))
	}
	if socketCount == 0 {
		t.Fatalf("process %d has no UDP socket", process.PID())
	}
}
