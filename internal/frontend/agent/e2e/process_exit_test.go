package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/jinhae-cloud/volease"
	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/frontend/agent"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// daemonVariable holds the arguments of TestSoleWriterDaemon, one per line.
const daemonVariable = "VOLEASE_TEST_DAEMON"

// TestSoleWriterDaemon is the child process of newDaemonCommand. It runs until it is killed, and does nothing as a test.
func TestSoleWriterDaemon(t *testing.T) {
	arguments := strings.Split(os.Getenv(daemonVariable), "\n")
	switch arguments[0] {
	case "library":
		runLibraryDaemon(t, openSoleWriter(t, arguments[1], arguments[2]), arguments[3:])
	case "forking":
		client := openSoleWriter(t, arguments[1], arguments[2])
		startChildren(t)
		runLibraryDaemon(t, client, arguments[3:])
	case "exiting":
		sendAcquire(t, arguments[1], arguments[2])
	case "agent":
		runAgentDaemon(t, arguments[1], arguments[2], arguments[3:])
	}
}

func openSoleWriter(t *testing.T, configFile, path string) *volease.Client {
	t.Helper()
	config, err := volease.LoadConfig(configFile)
	requireNoError(t, err)
	config.Name = "daemon"
	config.SoleWriterFile = path
	client, err := volease.Open(config)
	requireNoError(t, err)
	return client
}

func runLibraryDaemon(t *testing.T, client *volease.Client, volumes []string) {
	t.Helper()
	waitForGrants(t, addVolumes(t, client, volumes), len(volumes))
	fmt.Println("holding")
	testenv.WaitUntil(t, testTimeout, "the leases are steady", func() bool { return client.Stats().MinTimeLeft > steadyTimeLeft })
	fmt.Println("steady")
	select {}
}

func runAgentDaemon(t *testing.T, socket, requestJSON string, volumes []string) {
	t.Helper()
	var request voleasev1.AcquireRequest
	requireNoError(t, protojson.Unmarshal([]byte(requestJSON), &request))
	request.VolumeIds = volumes
	client := agent.NewUnixClient(socket)
	response, err := client.Acquire(newContext(t), &request)
	requireNoError(t, err)
	keepAlive := &voleasev1.KeepAliveRequest{Wait: true}
	for _, lease := range response.Leases {
		expectLease(t, lease, stateHeld, 0)
		keepAlive.LeaseIds = append(keepAlive.LeaseIds, lease.LeaseId)
	}
	fmt.Println("holding", response.Leases[0].Token)
	for slices.ContainsFunc(response.Leases, func(lease *voleasev1.Lease) bool { return int64(lease.ValidForMs) <= steadyTimeLeft.Milliseconds() }) {
		response, err = client.KeepAlive(t.Context(), keepAlive)
		requireNoError(t, err)
	}
	fmt.Println("steady")
	for {
		_, err := client.KeepAlive(t.Context(), keepAlive)
		requireNoError(t, err)
	}
}

func newDaemonCommand(volumes []string, arguments ...string) *exec.Cmd {
	command := exec.Command(os.Args[0], "-test.run=^TestSoleWriterDaemon$")
	command.Env = append(os.Environ(), daemonVariable+"="+strings.Join(slices.Concat(arguments, volumes), "\n"))
	return command
}

func startDaemon(t testing.TB, volumes []string, arguments ...string) *testenv.Process {
	t.Helper()
	return testenv.StartProcess(t, newDaemonCommand(volumes, arguments...))
}

func addVolumes(t testing.TB, client *volease.Client, volumes []string) *volease.LeaseSet {
	t.Helper()
	leases := client.NewLeaseSet()
	for _, volume := range volumes {
		requireNoError(t, leases.Add(parseVolume(t, volume)))
	}
	return leases
}

func waitForGrants(t testing.TB, leases *volease.LeaseSet, count int) {
	t.Helper()
	requireNoError(t, receiveGrants(newContext(t), t, leases, count))
}

// receiveGrants returns an error if ctx ends before count grants.
func receiveGrants(ctx context.Context, t testing.TB, leases *volease.LeaseSet, count int) error {
	t.Helper()
	for count > 0 {
		events, err := leases.Next(ctx)
		if err != nil {
			return fmt.Errorf("%d grants are missing: %w", count, err)
		}
		for _, event := range events {
			requireNoError(t, event.Err)
			count--
		}
	}
	return nil
}

// exitFixture is a daemon that holds volumes, and their standby.
type exitFixture struct {
	*cluster
	path    string
	volumes []string
	daemon  *testenv.Process
	standby *volease.Client
	leases  *volease.LeaseSet
}

func (c *cluster) newExitFixture(t testing.TB, volumeCount int) *exitFixture {
	t.Helper()
	f := &exitFixture{cluster: c, path: filepath.Join(t.TempDir(), "owner"), standby: c.openClient(t, "standby")}
	for range volumeCount {
		f.volumes = append(f.volumes, c.createVolume(t))
	}
	return f
}

func (f *exitFixture) startHolderAndStandby(t testing.TB, command *exec.Cmd) {
	t.Helper()
	f.daemon = testenv.StartProcess(t, command)
	f.daemon.WaitForOutput("holding", testTimeout)
	f.leases = addVolumes(t, f.standby, f.volumes)
}

// startServers returns when the daemon's leases have more than steadyTimeLeft (R7).
func (f *exitFixture) startServers(t testing.TB, command *exec.Cmd) {
	t.Helper()
	f.startHolderAndStandby(t, command)
	f.daemon.WaitForOutput("steady", testTimeout)
}

func (f *exitFixture) startReleaseCommand(t testing.TB, path string) *testenv.Process {
	t.Helper()
	return testenv.StartProcess(t, f.newReleaseCommand(path))
}

func (f *exitFixture) newReleaseCommand(path string) *exec.Cmd {
	return exec.Command(f.binary, "release-exited", "--config", f.configFile, path)
}

const (
	defaultLeaseDuration = 10 * time.Second
	// minExpiryDelay tells a release from an expiry.
	minExpiryDelay = 2500 * time.Millisecond
	// steadyTimeLeft exceeds minExpiryDelay by the time that a test spends between an exit and its proof.
	steadyTimeLeft      = 6 * time.Second
	failoverVolumeCount = 500
)

var exitPaths = []string{"agent", "command", "restart"}

// newSoleWriterCommand returns the daemon for exitPath, and starts its agent if it has one.
func (f *exitFixture) newSoleWriterCommand(t testing.TB, exitPath string) *exec.Cmd {
	t.Helper()
	if exitPath == "agent" {
		return newDaemonCommand(f.volumes, "agent", f.startAgent(t, "daemon").socket, `{"soleWriter": true}`)
	}
	return newDaemonCommand(f.volumes, "library", f.configFile, f.path)
}

// measureFailover returns the time from SIGKILL until the standby holds the last lease, or an error after minExpiryDelay.
func (f *exitFixture) measureFailover(t testing.TB, exitPath string) (time.Duration, error) {
	t.Helper()
	killedAt := time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), minExpiryDelay)
	defer cancel()
	f.daemon.Signal(syscall.SIGKILL)
	<-f.daemon.Exited()
	switch exitPath {
	case "command":
		defer expectExitCode(t, f.startReleaseCommand(t, f.path), 0)
	case "restart":
		defer startDaemon(t, f.volumes, "library", f.configFile, f.path).Kill()
	}
	err := receiveGrants(ctx, t, f.leases, len(f.volumes))
	return time.Since(killedAt), err
}

func TestProvenExitReleasesLeases(t *testing.T) {
	t.Parallel()
	c := startCluster(t, defaultLeaseDuration)
	for _, exitPath := range exitPaths {
		t.Run(exitPath, func(t *testing.T) {
			// A standby that is 900 ms late loses volumes to the restarted daemon (S4).
			requireTimedPromise(t, func() func() error {
				f := c.newExitFixture(t, failoverVolumeCount)
				f.startServers(t, f.newSoleWriterCommand(t, exitPath))
				return func() error {
					_, err := f.measureFailover(t, exitPath)
					return err
				}
			})
		})
	}
}

func TestPausedDaemonAndCopiedFileProveNoExit(t *testing.T) {
	t.Parallel()
	f := startCluster(t, defaultLeaseDuration).newExitFixture(t, 1)
	f.startServers(t, f.newSoleWriterCommand(t, "command"))
	content, err := os.ReadFile(f.path)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(f.path+".copy", content, 0o600))
	expectExitCode(t, f.startReleaseCommand(t, f.path+".copy"), 0)
	f.daemon.Pause()
	expectOwnerRunning(t, f.newReleaseCommand(f.path), f.newSoleWriterCommand(t, "restart"))
	f.daemon.Signal(syscall.SIGCONT)
	f.expectNoTakeover(t)
}

func TestAgentKeepsLeasesOfExitedClientWithoutSoleWriter(t *testing.T) {
	t.Parallel()
	f := startCluster(t, defaultLeaseDuration).newExitFixture(t, 1)
	f.startServers(t, newDaemonCommand(f.volumes, "agent", f.startAgent(t, "daemon").socket, "{}"))
	f.daemon.Kill()
	f.expectNoTakeover(t)
}

func TestRestartedDaemonGetsHigherToken(t *testing.T) {
	t.Parallel()
	c := startCluster(t, leaseDuration)
	a, volume := c.startAgent(t, "daemon"), c.createVolume(t)
	daemon := startDaemon(t, []string{volume}, "agent", a.socket, `{"soleWriter": true}`)
	daemon.WaitForOutput("holding", testTimeout)
	var token uint64
	_, err := fmt.Sscanf(daemon.GetOutput(), "holding %d", &token)
	requireNoError(t, err)
	daemon.Pause()
	expectLease(t, a.acquireLease(t, volume, true), stateEnded, voleasev1.Reason_REASON_ALREADY_CLAIMED)

	daemon.Kill()
	var lease *voleasev1.Lease
	testenv.WaitUntil(t, testTimeout, "the volume can be claimed", func() bool {
		response, err := a.Acquire(newContext(t), &voleasev1.AcquireRequest{VolumeIds: []string{volume}, SoleWriter: true})
		requireNoError(t, err)
		lease = response.Leases[0]
		return lease.State == stateHeld
	})
	if lease.Token <= token {
		t.Errorf("token = %d after the restart, expected more than %d", lease.Token, token)
	}
}

func expectOwnerRunning(t *testing.T, commands ...*exec.Cmd) {
	t.Helper()
	for _, command := range commands {
		process := testenv.StartProcess(t, command)
		expectExitCode(t, process, 1)
		expectSubstrings(t, process.GetOutput(), volease.ErrOwnerRunning.Error())
	}
}

func (f *exitFixture) expectNoTakeover(t *testing.T) {
	t.Helper()
	time.Sleep(time.Second)
	if count := f.standby.Stats().HeldCount; count != 0 {
		t.Fatalf("the standby holds %d leases, expected 0", count)
	}
}

// measureFailovers starts 100 daemons, lets their leases reach the full duration, and kills one after another,
// over more than one renewal interval.
func (c *cluster) measureFailovers(b *testing.B, exitPath string) []time.Duration {
	b.Helper()
	fixtures := make([]*exitFixture, 100)
	for index := range fixtures {
		f := c.newExitFixture(b, failoverVolumeCount)
		f.startHolderAndStandby(b, f.newSoleWriterCommand(b, exitPath))
		fixtures[index] = f
	}
	time.Sleep(defaultLeaseDuration)
	var delays []time.Duration
	for _, f := range fixtures {
		delay, err := f.measureFailover(b, exitPath)
		requireNoError(b, err)
		delays = append(delays, delay)
		time.Sleep(50 * time.Millisecond)
	}
	return delays
}

// BenchmarkFailoverAfterExit makes 100 kills per iteration.
func BenchmarkFailoverAfterExit(b *testing.B) {
	for _, exitPath := range exitPaths {
		b.Run(exitPath, func(b *testing.B) {
			c := startCluster(b, defaultLeaseDuration)
			var delays []time.Duration
			for b.Loop() {
				delays = append(delays, c.measureFailovers(b, exitPath)...)
			}
			slices.Sort(delays)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(delays[len(delays)/2].Seconds()*1000, "median-ms")
			b.ReportMetric(delays[len(delays)*99/100-1].Seconds()*1000, "p99-ms")
			b.ReportMetric(slices.Max(delays).Seconds()*1000, "max-ms")
		})
	}
}
