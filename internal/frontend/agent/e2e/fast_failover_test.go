package e2e

import (
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const (
	failoverFlag = "--failover-timeout=450ms"
	// maxTakeoverTime is below the 2.1 s that a plain lease of leaseDuration has left. BenchmarkFastFailover has the exact times.
	maxTakeoverTime = 1500 * time.Millisecond
	// settlingTime lets an agent revoke the coverage of its first requests (F12).
	settlingTime = 1500 * time.Millisecond
)

var (
	sessionClients = []string{clientGRPC, clientHTTP, clientC}
	allClients     = append(slices.Clone(sessionClients), clientWithoutSession)
	serverCount    atomic.Int64
	// startMutex serializes the starts of processes, which would otherwise saturate the CPUs and delay the running agents.
	startMutex sync.Mutex
)

// serverPair is two agents with fast failover. Each primary holds its volumes through the first, and the standby with the
// same index waits for them through the second.
type serverPair struct {
	*cluster
	primaryName                string
	primaryAgent, standbyAgent *agentProcess
	primaryMetricsAddress      string
	primaries, standbys        []*recorder
	// isCutOff blocks the proxy between the primaries and their agent.
	isCutOff atomic.Bool
}

// failoverFault stops the primaries of a serverPair. undo lets them talk to an agent again, if it is not nil.
type failoverFault struct {
	inject, undo      func(testing.TB, *serverPair)
	isClient, isProxy bool
}

func forEachPrimary(apply func(*recorder)) func(testing.TB, *serverPair) {
	return func(_ testing.TB, p *serverPair) {
		for _, primary := range p.primaries {
			apply(primary)
		}
	}
}

var failoverFaults = map[string]failoverFault{
	"killed agent": {
		inject: func(_ testing.TB, p *serverPair) { p.primaryAgent.Kill() },
		undo: func(t testing.TB, p *serverPair) {
			t.Helper()
			startMutex.Lock()
			defer startMutex.Unlock()
			p.startAgentAt(t, p.primaryAgent.socket, p.primaryName, failoverFlag)
		},
	},
	"paused agent": {
		inject: func(_ testing.TB, p *serverPair) { p.primaryAgent.Pause() },
		undo:   func(_ testing.TB, p *serverPair) { p.primaryAgent.Signal(syscall.SIGCONT) },
	},
	"cut off agent": {
		inject: func(t testing.TB, p *serverPair) { t.Helper(); cutNetwork(t, p.primaryAgent.Process) },
		undo:   func(testing.TB, *serverPair) {}, // The agent serves its clients until the leases expire.
	},
	"killed client": {isClient: true, inject: forEachPrimary((*recorder).Kill)},
	"paused client": {isClient: true, inject: forEachPrimary((*recorder).Pause), undo: forEachPrimary(func(r *recorder) { r.Signal(syscall.SIGCONT) })},
	"cut off client": {
		isClient: true, isProxy: true,
		inject: func(_ testing.TB, p *serverPair) { p.isCutOff.Store(true) },
		undo:   func(_ testing.TB, p *serverPair) { p.isCutOff.Store(false) },
	},
}

// gatedWriter delays its writes while isClosed is set.
type gatedWriter struct {
	io.Writer
	isClosed *atomic.Bool
}

func (w gatedWriter) Write(data []byte) (int, error) {
	for w.isClosed.Load() {
		time.Sleep(retryInterval)
	}
	return w.Writer.Write(data)
}

func (p *serverPair) startProxy(t testing.TB) (socket string) {
	t.Helper()
	socket = filepath.Join(testenv.CreateShortDirectory(t), "proxy.sock")
	listener, err := net.Listen("unix", socket)
	requireNoError(t, err)
	t.Cleanup(func() { p.isCutOff.Store(false); requireNoError(t, listener.Close()) })
	forward := func(to, from net.Conn) {
		defer to.Close()
		_, _ = io.Copy(gatedWriter{to, &p.isCutOff}, from) // An error ends the connection.
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if server, err := net.Dial("unix", p.primaryAgent.socket); err == nil {
				go forward(server, client)
				go forward(client, server)
			}
		}
	}()
	return socket
}

func (c *cluster) startServerPair(t testing.TB, cBinary string, kinds []string, leaseCount int, usesProxy bool) *serverPair {
	t.Helper()
	p := c.startRecorders(t, cBinary, kinds, leaseCount, usesProxy)
	p.waitUntilSettled(t, len(kinds)*leaseCount)
	return p
}

func (c *cluster) startRecorders(t testing.TB, cBinary string, kinds []string, leaseCount int, usesProxy bool) *serverPair {
	t.Helper()
	startMutex.Lock()
	defer startMutex.Unlock()
	p := &serverPair{cluster: c, primaryName: fmt.Sprint("server-", serverCount.Add(1)), primaryMetricsAddress: testenv.FindFreeAddress(t).String()}
	p.primaryAgent = c.startAgent(t, p.primaryName, failoverFlag, "--metrics-listen", p.primaryMetricsAddress)
	p.standbyAgent = c.startAgent(t, p.primaryName+"-standby", failoverFlag)
	testenv.RaisePriority(p.primaryAgent.PID())
	testenv.RaisePriority(p.standbyAgent.PID())
	socket := p.primaryAgent.socket
	if usesProxy {
		socket = p.startProxy(t)
	}
	for _, kind := range kinds {
		volumes := c.createVolumes(t, leaseCount)
		primary := startRecorder(t, cBinary, kind, socket, volumes)
		primary.waitUntilValid(t)
		p.primaries, p.standbys = append(p.primaries, primary), append(p.standbys, startRecorder(t, cBinary, kind, p.standbyAgent.socket, volumes))
	}
	return p
}

// waitUntilSettled waits until leaseCount leases have a standby, and would fail over fast.
func (p *serverPair) waitUntilSettled(t testing.TB, leaseCount int) {
	t.Helper()
	settledAt := time.Now().Add(settlingTime)
	testenv.WaitUntil(t, testTimeout, "each lease has a standby", func() bool { return p.primaryAgent.countStandbys(t) == leaseCount })
	time.Sleep(time.Until(settledAt))
	p.waitUntilMonitored(t, 0)
}

// waitUntilMonitored waits until the primaries' agent is in no fallback, and each of its leases has more than minTimeLeft.
func (p *serverPair) waitUntilMonitored(t testing.TB, minTimeLeft time.Duration) {
	t.Helper()
	testenv.WaitUntil(t, testTimeout, fmt.Sprint("the agent is monitored, and its leases have more than ", minTimeLeft), func() bool {
		scrapedAt := time.Now()
		values := readMetrics(t, p.primaryMetricsAddress, `volease_agent_failover_state{state="monitored"}`, "volease_agent_lease_time_left_seconds")
		return values[0] == 1 && values[1] > (minTimeLeft+time.Since(scrapedAt)).Seconds()
	})
}

// expectFastTakeover applies maxTakeoverTime to the result of runTrial. That is promised only while the beacons of the agents'
// rack are on time (F13), so late beacons during a slow trial make it void. One of maxTrialCount trials must meet the limit.
func (c *cluster) expectFastTakeover(t *testing.T, runTrial func(*testing.T) (takeoverTime time.Duration)) {
	t.Helper()
	const maxTrialCount = 6
	for trialCount := 1; ; trialCount++ {
		var takeoverTime time.Duration
		before := c.countBeacons(t)
		t.Run("trial", func(t *testing.T) { takeoverTime = runTrial(t) })
		if t.Logf("the takeover took %v", takeoverTime); takeoverTime <= maxTakeoverTime || !testenv.JudgesTiming {
			return
		}
		after := c.countBeacons(t)
		beacons := beaconCounts{after.total - before.total, after.late - before.late}
		if t.Logf("%v of %v beacons were late", beacons.late, beacons.total); !beacons.canDelayReports() || trialCount == maxTrialCount {
			t.Fatalf("the takeover took %v in trial %d, expected at most %v", takeoverTime, trialCount, maxTakeoverTime)
		}
	}
}

// runFault returns the time from the fault until the standbys' clients may use all leases. It fails if a primary was valid
// at or after its standby's first valid instant, also after the fault was undone.
func (p *serverPair) runFault(t testing.TB, fault failoverFault) (takeoverTime time.Duration) {
	t.Helper()
	faultAt := readRawClock()
	fault.inject(t, p)
	for _, standby := range p.standbys {
		standby.waitUntilValid(t)
	}
	if fault.undo != nil {
		fault.undo(t, p)
		for _, primary := range p.primaries {
			primary.waitForAll(t, "has ended", hasEnded)
		}
		time.Sleep(2 * volease.DefaultFailoverTimeout / 5) // Further heartbeats must validate nothing.
	}
	for index, primary := range p.primaries {
		for i := range primary.records {
			old, next := &primary.records[i], &p.standbys[index].records[i]
			if overlap := time.Duration(old.validUntil.Load() - next.firstValidAt.Load()); overlap >= 0 || next.token.Load() <= old.token.Load() {
				t.Fatalf("lease %d of the client %s overlaps by %v, with the tokens %d and %d", i, primary.kind, overlap, old.token.Load(), next.token.Load())
			}
			if next.firstValidAt.Load() < faultAt {
				t.Fatalf("lease %d of the client %s moved before the fault", i, primary.kind)
			}
			takeoverTime = max(takeoverTime, time.Duration(next.firstValidAt.Load()-faultAt))
		}
	}
	return takeoverTime
}

// It is not parallel, because a starved agent falls back to plain leases.
func TestFastFailover(t *testing.T) {
	cBinary, c := compileC(t, "testdata/recorder.c"), startCluster(t, leaseDuration)
	for _, acceptor := range c.listAcceptors(t) {
		testenv.RaisePriority(acceptor.PID)
	}
	tests := map[string]func(*testing.T, *cluster){"C example": testCExampleFailsOverFast, "paused client without a session": testPauseWithoutSession}
	for name, fault := range failoverFaults {
		tests[name] = func(t *testing.T, c *cluster) {
			t.Helper()
			c.expectFastTakeover(t, func(t *testing.T) time.Duration { t.Helper(); return c.measureTakeover(t, cBinary, fault) })
		}
	}
	t.Run("faults", func(t *testing.T) { c.runInParallel(t, tests) })
	t.Run("stalled acceptors", func(t *testing.T) {
		c.startServerPair(t, cBinary, allClients, 20, false).stallAcceptors(t, 700*time.Millisecond)
	})
}

func (c *cluster) measureTakeover(t *testing.T, cBinary string, fault failoverFault) time.Duration {
	t.Helper()
	kinds := allClients
	if fault.isClient {
		kinds = sessionClients
	}
	const leaseCount = 20
	p := c.startRecorders(t, cBinary, kinds, leaseCount, fault.isProxy)
	other := startRecorder(t, cBinary, clientGRPC, p.primaryAgent.socket, c.createVolumes(t, 1))
	other.waitUntilValid(t)
	p.waitUntilSettled(t, len(kinds)*leaseCount)
	takeoverTime := p.runFault(t, fault)
	if fault.isClient {
		if other.waitUntilValid(t); other.countRecords(hasEnded) > 0 {
			t.Error("the lease of the agent's other client has ended")
		}
	}
	return takeoverTime
}

// A client without a session keeps its keep-alive timeout.
func testPauseWithoutSession(t *testing.T, c *cluster) {
	t.Helper()
	p := c.startServerPair(t, "", []string{clientWithoutSession}, 1, false)
	p.expectLeasesToStay(t, func() {
		p.primaries[0].Pause()
		time.Sleep(3 * volease.DefaultFailoverTimeout)
		p.primaries[0].Signal(syscall.SIGCONT)
	})
}

// expectLeasesToStay returns the time from the end of runFault until the last resumption.
func (p *serverPair) expectLeasesToStay(t testing.TB, runFault func()) (resumptionTime time.Duration) {
	t.Helper()
	runFault()
	endedAt := readRawClock()
	for index, primary := range p.primaries {
		primary.waitForAll(t, "is valid or has ended", func(record *leaseRecord) bool {
			return hasEnded(record) || record.validUntil.Load() > endedAt+int64(volease.DefaultFailoverTimeout)
		})
		movedCount := p.standbys[index].countRecords(func(record *leaseRecord) bool { return record.firstValidAt.Load() != 0 })
		if endedCount := primary.countRecords(hasEnded); endedCount > 0 || movedCount > 0 {
			t.Fatalf("%d leases of the client %s have ended and %d have moved, expected none", endedCount, primary.kind, movedCount)
		}
		for i := range primary.records {
			resumptionTime = max(resumptionTime, time.Duration(primary.records[i].resumedAt.Load()-endedAt))
		}
	}
	return resumptionTime
}

// stallAcceptors pauses all acceptors, which suspends the leases and ends none. It returns the time until all have resumed.
func (p *serverPair) stallAcceptors(t testing.TB, duration time.Duration) time.Duration {
	t.Helper()
	processes := p.listAcceptors(t)
	signalAll := func(signal syscall.Signal) {
		for _, process := range processes {
			requireNoError(t, syscall.Kill(process.PID, signal))
		}
	}
	// The replies to a tick can move terms to another group, and a lapse during their move ends them (F7). So the stall begins after that.
	const moveDuration = 100 * time.Millisecond
	p.waitUntilMonitored(t, p.leaseDuration*9/10)
	time.Sleep(moveDuration)
	return p.expectLeasesToStay(t, func() {
		signalAll(syscall.SIGSTOP)
		defer signalAll(syscall.SIGCONT)
		for _, process := range processes {
			testenv.WaitUntil(t, testTimeout, "the acceptor has stopped", process.isStopped)
		}
		limit := readRawClock() + int64(volease.DefaultFailoverTimeout)
		time.Sleep(duration)
		for _, primary := range p.primaries {
			if count := primary.countRecords(func(record *leaseRecord) bool { return record.validUntil.Load() > limit }); count > 0 {
				t.Errorf("%d leases of the client %s outlasted the start of the suspension", count, primary.kind)
			}
		}
	})
}

func testCExampleFailsOverFast(t *testing.T, c *cluster) {
	t.Helper()
	c.expectFastTakeover(t, c.measureTakeoverOfCExample)
}

func (c *cluster) measureTakeoverOfCExample(t *testing.T) time.Duration {
	t.Helper()
	binary, volume := compileC(t, filepath.Join(testenv.FindModuleRoot(t), "examples/c-daemon/daemon.c")), c.createVolume(t)
	p := c.startRecorders(t, "", nil, 0, false)
	primary := testenv.StartProcess(t, exec.Command(binary, p.primaryAgent.socket, volume))
	testenv.RaisePriority(primary.PID())
	primary.WaitForOutput("acknowledged", testTimeout)
	secondary := testenv.StartProcess(t, exec.Command(binary, p.standbyAgent.socket, volume))
	p.waitUntilSettled(t, 1)
	primary.Pause()
	pausedAt := time.Now()
	secondary.WaitForOutput("acknowledged", testTimeout)
	takeoverTime := time.Since(pausedAt)
	primary.Signal(syscall.SIGCONT)
	expectExitCode(t, primary, exitLeaseLost)
	return takeoverTime
}

func TestFailoverTimeoutOutOfRangeIsUsageError(t *testing.T) {
	t.Parallel()
	process := testenv.StartProcess(t, exec.Command(testenv.BuildBinary(t, "cmd/volease"), "agent", "--failover-timeout=10ms"))
	expectExitCode(t, process, 2)
	expectSubstrings(t, process.GetOutput(), "--failover-timeout is 10ms, expected 300ms to 5s")
}

func TestHeaderChecksEpochs(t *testing.T) {
	t.Parallel()
	testenv.RunCommand(t, testTimeout, exec.Command(compileC(t, "testdata/session.c")))
}

func TestHeaderNeverCombinesEpochs(t *testing.T) {
	t.Parallel()
	testenv.RunCommand(t, testTimeout, exec.Command(compileC(t, "testdata/interleavings.c")))
}

func TestHeaderWaitsDuringSuspension(t *testing.T) {
	t.Parallel()
	testenv.RunCommand(t, testTimeout, exec.Command(compileC(t, "testdata/suspension.c")))
}

func readCPUTime(t testing.TB, process *testenv.Process) time.Duration {
	t.Helper()
	var reading unix.Timespec
	requireNoError(t, unix.ClockGettime(int32(^process.PID()<<3|2), &reading)) // The ID that clock_getcpuclockid(3) returns.
	return time.Duration(reading.Nano())
}

// BenchmarkFastFailover uses new agents and clients for each iteration, and checks their records.
func BenchmarkFastFailover(b *testing.B) {
	cBinary, c := compileC(b, "testdata/recorder.c"), startCluster(b, 10*time.Second)
	for _, kind := range allClients {
		for _, leaseCount := range []int{1, 500, 5000} {
			measure := func(name, unit string, usesProxy bool, run func(*testing.B, *serverPair) time.Duration) {
				b.Run(fmt.Sprintf("%s/%d/%s", kind, leaseCount, name), func(b *testing.B) {
					var longest time.Duration
					for b.Loop() {
						p := c.startServerPair(b, cBinary, []string{kind}, leaseCount, usesProxy)
						time.Sleep(time.Second + rand.N(time.Second))
						longest = max(longest, run(b, p))
					}
					b.ReportMetric(longest.Seconds()*1000, unit)
				})
			}
			for _, name := range slices.Sorted(maps.Keys(failoverFaults)) {
				if fault := failoverFaults[name]; !fault.isClient || kind != clientWithoutSession {
					measure(name, "max-takeover-ms", fault.isProxy, func(b *testing.B, p *serverPair) time.Duration { b.Helper(); return p.runFault(b, fault) })
				}
			}
			measure("steady", "agent-cpu-ms/s", false, measureSteadyState)
			measure("short pauses", "max-resumption-ms", false, measureShortPauses)
			measure("stalled acceptors", "max-resumption-ms", false, func(b *testing.B, p *serverPair) time.Duration { b.Helper(); return p.stallAcceptors(b, 2*time.Second) })
		}
	}
}

// measureSteadyState returns the agent's CPU time per second, and fails if a lease is interrupted.
func measureSteadyState(b *testing.B, p *serverPair) time.Duration {
	b.Helper()
	const seconds = 10
	time.Sleep(5 * time.Second) // Waiting calls repeat the grants at growing intervals.
	before := readCPUTime(b, p.primaryAgent.Process)
	time.Sleep(seconds * time.Second)
	if count := p.primaries[0].countRecords(func(record *leaseRecord) bool { return record.resumedAt.Load() != 0 }); count > 0 {
		b.Errorf("%d leases were interrupted without a fault", count)
	}
	return (readCPUTime(b, p.primaryAgent.Process) - before) / seconds
}

// measureShortPauses pauses the client, and later the agent, for 300 ms.
func measureShortPauses(b *testing.B, p *serverPair) (resumptionTime time.Duration) {
	b.Helper()
	for _, process := range []*testenv.Process{p.primaries[0].Process, p.primaryAgent.Process} {
		resumptionTime = max(resumptionTime, p.expectLeasesToStay(b, func() {
			process.Signal(syscall.SIGSTOP)
			time.Sleep(300 * time.Millisecond)
			process.Signal(syscall.SIGCONT)
		}))
	}
	return resumptionTime
}
