package steps

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/bench/sim/kernel"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// maxStepTime is a small part of the 300 ms for which a node with fast failover may pause.
const maxStepTime = 20 * time.Millisecond

// step identifies a call in a deterministic run.
type step struct {
	phase, node, method string
	index               int
}

// meter measures the thread CPU time of calls, which excludes the time in which other processes run.
type meter struct {
	phase     string
	callCount int
	// longSteps has the calls that exceeded maxStepTime, and longestTimes the maximum for each step with index 0.
	longSteps, longestTimes map[step]time.Duration
}

func readThreadTime() time.Duration {
	var reading unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &reading) // Every Linux has this clock.
	return time.Duration(reading.Nano())
}

// beginPhase also collects the garbage, so that no step is charged for assisting the collector.
func (m *meter) beginPhase(name string) {
	m.phase = name
	runtime.GC()
}

func (m *meter) measureCall(node, method string, call func()) {
	startedAt := readThreadTime()
	call()
	elapsed, kind := readThreadTime()-startedAt, step{m.phase, node, method, 0}
	m.longestTimes[kind] = max(m.longestTimes[kind], elapsed)
	if m.callCount++; elapsed > maxStepTime {
		m.longSteps[step{m.phase, node, method, m.callCount}] = elapsed
	}
}

// meteredNode is a node whose handler and tasks a meter measures.
type meteredNode struct {
	meter   *meter
	name    string
	node    *kernel.Node
	handler transport.Handler
}

func (m *meter) attachNode(name string, node *kernel.Node, handler transport.Handler) *meteredNode {
	metered := &meteredNode{m, name, node, handler}
	node.Start(metered)
	return metered
}

func (n *meteredNode) Receive(now clock.Instant, datagram transport.Datagram) {
	n.meter.measureCall(n.name, "Receive", func() { n.handler.Receive(now, datagram) })
}

func (n *meteredNode) Advance(now clock.Instant) (next clock.Instant) {
	n.meter.measureCall(n.name, "Advance", func() { next = n.handler.Advance(now) })
	return next
}

func (n *meteredNode) submitTask(method string, task func(now clock.Instant)) {
	n.node.Submit(func(now clock.Instant) { n.meter.measureCall(n.name, method, func() { task(now) }) })
}

// touchHeap makes the pages resident that the runs will use. Under a busy hypervisor, the time of a page fault varies tenfold.
func touchHeap() {
	heap := make([]byte, 1536<<20)
	for index := 0; index < len(heap); index += os.Getpagesize() {
		heap[index] = 1
	}
	runtime.KeepAlive(heap)
	runtime.GC()
}

// checkStepTimes returns an error for each step of run that exceeds maxStepTime. An interrupt or a hypervisor can prolong any
// call, so a step counts with its least time in up to three identical runs.
func checkStepTimes(t testing.TB, run func(*meter)) (err error) {
	t.Helper()
	if !testenv.JudgesTiming {
		t.Skip("the race detector multiplies CPU times")
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	touchHeap()
	measureRun := func() *meter {
		m := &meter{longSteps: map[step]time.Duration{}, longestTimes: map[step]time.Duration{}}
		run(m)
		return m
	}
	first := measureRun()
	for kind, elapsed := range first.longestTimes {
		if elapsed > maxStepTime/4 {
			t.Logf("%s: longest %s of %s: %v", kind.phase, kind.method, kind.node, elapsed)
		}
	}
	for runCount := 1; runCount < 3 && len(first.longSteps) > 0 && !t.Failed(); runCount++ {
		repeated := measureRun()
		if repeated.callCount != first.callCount {
			t.Fatalf("runs have %d and %d calls, expected identical ones", first.callCount, repeated.callCount)
		}
		for long, elapsed := range first.longSteps {
			if first.longSteps[long] = min(elapsed, repeated.longSteps[long]); first.longSteps[long] == 0 {
				delete(first.longSteps, long)
			}
		}
	}
	for long, elapsed := range first.longSteps {
		err = errors.Join(err, fmt.Errorf("%s: one %s of %s takes %v of CPU time, expected at most %v", long.phase, long.method, long.node, elapsed, maxStepTime))
	}
	return err
}
