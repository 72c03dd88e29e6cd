package volease_test

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/transport"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const (
	holderConfigVariable  = "FAILOVER_TEST_CONFIG"
	holderVolumesVariable = "FAILOVER_TEST_VOLUMES"
	failoverVolumeCount   = 20
	// shortFaultSlack is the part of the promised 300 ms that is left for the test's own delays.
	shortFaultSlack    = 20 * time.Millisecond
	shortFaultDuration = 300*time.Millisecond - shortFaultSlack
)

// devCluster is a running `volease dev`.
type devCluster struct {
	directory string
	process   *testenv.Process
}

// failoverCase is a holder of failoverVolumeCount volumes and their standby, in a devCluster.
type failoverCase struct {
	*fixture
	cluster *devCluster
	ids     []volease.VolumeID
	standby *volease.Client
	waiting *volease.LeaseSet
}

// The test is not parallel, because it asserts upper bounds on durations. Its cases run at once on any number of cores.
func TestFastFailoverOnRealProcesses(t *testing.T) {
	if os.Getenv(holderConfigVariable) != "" {
		runHolderProcess(t)
		return
	}
	if testing.Short() {
		t.Skip("the restart wait takes too long for -short")
	}
	delays := testenv.StartDelayMonitor(t)
	var cases sync.WaitGroup
	for _, testCase := range []struct {
		name     string
		maxDelay time.Duration
		run      func(*failoverCase) error
	}{
		{"long pause", timing.MaxBeaconDelay, (*failoverCase).testLongPause}, // Late beacons postpone the report (F13).
		{"short pauses", shortFaultSlack, (*failoverCase).testShortPauses},
		{"short partitions", shortFaultSlack, (*failoverCase).testShortPartitions},
		{"loss", maxPromptDelay, (*failoverCase).testLoss},
		{"dead path", maxPromptDelay, (*failoverCase).testDeadPath},
		{"dead monitor", maxPromptDelay, (*failoverCase).testDeadMonitor},
		{"stalled acceptors", maxPromptDelay, (*failoverCase).testStalledAcceptors},
	} {
		cases.Go(func() {
			t.Run(testCase.name, func(t *testing.T) {
				delays.RequireTimedPromise(t, testCase.maxDelay, func() func() error {
					c := newFailoverCase(t)
					return func() error { return testCase.run(c) }
				})
			})
		})
	}
	cases.Wait()
}

// startDevCluster does not wait until the cluster is ready. Its leases just outlast a stall of 4 s.
func startDevCluster(t *testing.T) *devCluster {
	t.Helper()
	directory := t.TempDir()
	command := exec.Command(testenv.BuildBinary(t, "cmd/volease"), "dev", "--dir", directory, "--lease-duration", "6s", "--renew-interval", "500ms")
	return &devCluster{directory: directory, process: testenv.StartProcess(t, command)}
}

func (c *devCluster) getConfigFile() string { return filepath.Join(c.directory, "server.yaml") }

// newFailoverCase shares no cluster, because the late beacons of one case would postpone the reports of another (F13).
func newFailoverCase(t *testing.T) *failoverCase {
	t.Helper()
	cluster := startDevCluster(t)
	cluster.process.WaitForOutput("ready:", waitTimeout)
	ctx, cancel := context.WithTimeout(t.Context(), 4*waitTimeout)
	t.Cleanup(cancel)
	c := &failoverCase{fixture: &fixture{t: t, ctx: ctx}, cluster: cluster}
	c.standby = c.openFailoverClient(cluster.getConfigFile(), "standby", &faultFilter{})
	c.waiting = c.standby.NewLeaseSet()
	for index := range failoverVolumeCount {
		id, err := c.standby.GenerateVolumeID(fmt.Sprint("vol-", index), nil)
		c.requireError("GenerateVolumeID", err, nil)
		c.ids = append(c.ids, id)
	}
	return c
}

func (f *fixture) openFailoverClient(configFile, name string, filter *faultFilter) *volease.Client {
	f.t.Helper()
	config, err := volease.LoadConfig(configFile)
	f.requireError("LoadConfig", err, nil)
	config.Name = name
	withFailover(filter)(&config)
	client, err := volease.Open(config)
	f.requireError("Open", err, nil)
	f.t.Cleanup(func() { f.requireError("Close", client.Close(), nil) })
	return client
}

// runHolderProcess competes for the volumes until it is killed, and prints each end of a lease.
func runHolderProcess(t *testing.T) {
	t.Helper()
	f := &fixture{t: t}
	set := f.openFailoverClient(os.Getenv(holderConfigVariable), "holder", &faultFilter{}).NewLeaseSet()
	for text := range strings.FieldsSeq(os.Getenv(holderVolumesVariable)) {
		id, err := volease.ParseVolumeID(text)
		f.requireError("ParseVolumeID", err, nil)
		f.requireError("Add", set.Add(id), nil)
	}
	for {
		events, err := set.Next(t.Context())
		f.requireError("Next", err, nil)
		for _, event := range events {
			if event.Err != nil {
				fmt.Println("lease ended:", event.Err)
				f.requireError("Add", set.Add(event.ID), nil)
			}
		}
	}
}

func (c *failoverCase) startHolderProcess() *testenv.Process {
	c.t.Helper()
	command := exec.Command(os.Args[0], "-test.run=^TestFastFailoverOnRealProcesses$")
	command.Env = append(os.Environ(), holderConfigVariable+"="+c.cluster.getConfigFile(), holderVolumesVariable+"="+strings.Trim(fmt.Sprint(c.ids), "[]"))
	process := testenv.StartProcess(c.t, command)
	c.waitUntil("every volume has a primary", c.hasPrimaries)
	return process
}

func (c *failoverCase) hasPrimaries() bool {
	c.t.Helper()
	holders, err := c.standby.LookupBatch(c.ctx, c.ids)
	c.requireError("LookupBatch", err, nil)
	return !slices.Contains(holders, volease.Holder{})
}

// startHolder acquires the volumes in this process, and gives each a standby.
func (c *failoverCase) startHolder(filter *faultFilter) (holder *volease.Client, leases []*volease.Lease) {
	c.t.Helper()
	holder = c.openFailoverClient(c.cluster.getConfigFile(), "holder", filter)
	for _, c.id = range c.ids {
		leases = append(leases, c.acquire(holder))
	}
	c.addStandbys(c.ids)
	return holder, leases
}

func (c *failoverCase) addStandbys(ids []volease.VolumeID) {
	c.t.Helper()
	for _, id := range ids {
		c.requireError("Add", c.waiting.Add(id), nil)
	}
}

// checkSameTerms waits for the takeovers that a fault may have caused, and returns an error if there is one.
func (c *failoverCase) checkSameTerms(leases []*volease.Lease) error {
	time.Sleep(2 * volease.DefaultFailoverTimeout)
	for _, lease := range leases {
		if err := lease.WaitUntilValid(c.ctx); err != nil {
			return fmt.Errorf("WaitUntilValid: %w", err)
		}
	}
	if count := c.standby.Stats().Counters.Grants; count > 0 {
		return fmt.Errorf("the standby was granted %d leases, expected 0", count)
	}
	return nil
}

// findMonitor returns the process IDs of all acceptors, beginning with the monitor of holder, and that one's address.
func (c *failoverCase) findMonitor(holder *volease.Client) (processIDs []int, address netip.AddrPort) {
	c.t.Helper()
	name := holder.Stats().Failover.Monitor
	var nodes []struct {
		Name, Role string
		PID        int
	}
	data, err := os.ReadFile(filepath.Join(c.cluster.directory, "processes.json"))
	c.requireError("ReadFile", err, nil)
	c.requireError("Unmarshal", json.Unmarshal(data, &nodes), nil)
	for _, node := range nodes {
		if node.Name == name {
			processIDs = slices.Insert(processIDs, 0, node.PID)
		} else if node.Role == "acceptor" {
			processIDs = append(processIDs, node.PID)
		}
	}
	topology, err := placement.LoadTopology(filepath.Join(c.cluster.directory, "topology.yaml"))
	c.requireError("LoadTopology", err, nil)
	return processIDs, topology.Acceptors[slices.IndexFunc(topology.Acceptors, func(a placement.Acceptor) bool { return a.Name == name })].Address
}

func (c *failoverCase) signalProcesses(signal syscall.Signal, processIDs ...int) {
	c.t.Helper()
	for _, processID := range processIDs {
		c.requireError("Kill", syscall.Kill(processID, signal), nil)
	}
}

// testLongPause gives half of the volumes a standby. The holder must acquire the others again.
func (c *failoverCase) testLongPause() error {
	holder := c.startHolderProcess()
	c.addStandbys(c.ids[:failoverVolumeCount/2])
	time.Sleep(2 * time.Second)
	holder.Pause()
	pausedAt := time.Now()
	for grantCount := 0; grantCount < failoverVolumeCount/2; {
		events, err := c.waiting.Next(c.ctx)
		c.requireError("Next", err, nil)
		grantCount += len(events)
	}
	failoverTime := time.Since(pausedAt)
	time.Sleep(time.Second)
	holder.Signal(syscall.SIGCONT)
	resumedAt := time.Now()
	time.Sleep(shortFaultDuration) // A lookup without a holder takes its whole timeout.
	c.waitUntil("every volume has a primary", c.hasPrimaries)
	if recoveryTime := time.Since(resumedAt); failoverTime >= 600*time.Millisecond || recoveryTime >= time.Second {
		return fmt.Errorf("the failover took %s and the recovery %s, expected less than 600ms and 1s", failoverTime, recoveryTime)
	}
	c.t.Logf("the failover took %s", failoverTime)
	return nil
}

func (c *failoverCase) testShortPauses() error {
	holder := c.startHolderProcess()
	c.addStandbys(c.ids)
	repeatShortFault(func() { holder.Signal(syscall.SIGSTOP) }, func() { holder.Signal(syscall.SIGCONT) })
	err := c.checkSameTerms(nil)
	if output := holder.GetOutput(); output != "" {
		return fmt.Errorf("the holder has printed %q, expected nothing", output)
	}
	return err
}

func repeatShortFault(begin, end func()) {
	for range 3 {
		time.Sleep(time.Second + 17*time.Millisecond)
		begin()
		time.Sleep(shortFaultDuration)
		end()
	}
}

func (c *failoverCase) testShortPartitions() error {
	filter := &faultFilter{}
	_, leases := c.startHolder(filter)
	repeatShortFault(filter.partition, filter.heal)
	return c.checkSameTerms(leases)
}

func (c *failoverCase) testLoss() error {
	filter, random := &faultFilter{}, rand.New(rand.NewPCG(1, 2))
	filter.setRule(func(transport.Class, netip.AddrPort) bool { return random.Float64() < 0.05 })
	_, leases := c.startHolder(filter)
	time.Sleep(5 * time.Second)
	return c.checkSameTerms(leases)
}

func (c *failoverCase) testDeadPath() error {
	filter := &faultFilter{}
	holder, leases := c.startHolder(filter)
	_, monitor := c.findMonitor(holder)
	filter.setRule(func(class transport.Class, peer netip.AddrPort) bool {
		return class == transport.ClassRenewal && peer == monitor
	})
	time.Sleep(3 * time.Second)
	return c.checkSameTerms(leases)
}

func (c *failoverCase) testDeadMonitor() error {
	holder, leases := c.startHolder(&faultFilter{})
	processIDs, _ := c.findMonitor(holder)
	c.signalProcesses(syscall.SIGKILL, processIDs[0])
	c.waitUntil("another monitor answers", func() bool {
		status := holder.Stats().Failover
		return status.MonitorChanges > 0 && status.State.String() == "monitored"
	})
	return c.checkSameTerms(leases)
}

func (c *failoverCase) testStalledAcceptors() error {
	holder, leases := c.startHolder(&faultFilter{})
	processIDs, _ := c.findMonitor(holder)
	c.waitUntil("all leases are fully extended", func() bool {
		return !slices.ContainsFunc(leases, func(lease *volease.Lease) bool {
			return lease.IsHeld() && lease.Expiry().Sub(holder.Now()) < 5500*time.Millisecond // checkSameTerms reports an ended one.
		})
	})
	c.signalProcesses(syscall.SIGSTOP, processIDs[:4]...)
	time.Sleep(4 * time.Second)
	c.signalProcesses(syscall.SIGCONT, processIDs[:4]...)
	return c.checkSameTerms(leases)
}
