//go:build !race

// With the race detector, the runtime sends a random half of all woken goroutines to the end of the run
// queue, so no goroutine has a bounded delay.

package volease_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
	"github.com/jinhae-cloud/volease/voleasetest"
)

const (
	childConfigVariable = "SATURATION_TEST_CONFIG"
	childVolumeVariable = "SATURATION_TEST_VOLUME"
)

// The client runs in a child process, so that its load does not delay the acceptors or other tests.
func TestLeaseIsWonAndKeptAmongCPUBoundGoroutines(t *testing.T) {
	for _, testCase := range []saturationCase{
		{leaseDuration: time.Second, processorCount: 1, goroutinesPerProcessor: 64, isLoadedFirst: true},
		{leaseDuration: time.Second, processorCount: 2, goroutinesPerProcessor: 32},
		{leaseDuration: time.Second, processorCount: 2, goroutinesPerProcessor: 64, idleDuration: 4 * time.Second},
		{leaseDuration: 10 * time.Second, processorCount: 2, goroutinesPerProcessor: 64, isLoadedFirst: true},
		{leaseDuration: time.Second, processorCount: 2, goroutinesPerProcessor: 64, isAllocating: true},
	} {
		name := fmt.Sprintf("%v_%dx%d_%t", testCase.leaseDuration, testCase.processorCount, testCase.goroutinesPerProcessor, testCase.isLoadedFirst)
		if testCase.isAllocating {
			name += "_allocating"
		}
		t.Run(name, func(t *testing.T) {
			if os.Getenv(childConfigVariable) != "" {
				testCase.holdLease(t)
				return
			}
			if testing.Short() && testCase.leaseDuration > time.Second {
				t.Skip("the acceptors' restart wait exceeds the lease duration")
			}
			if !testCase.isAllocating { // Its load would add to that of the others.
				t.Parallel()
			}
			cluster := voleasetest.NewCluster(t, voleasetest.WithLeaseDuration(testCase.leaseDuration))
			testenv.StartDelayMonitor(t).RequireTimedPromise(t, maxPromptDelay, func() func() error {
				return func() error { return testCase.runChild(t, cluster) }
			})
		})
	}
}

type saturationCase struct {
	leaseDuration          time.Duration
	processorCount         int
	goroutinesPerProcessor int
	// isLoadedFirst starts the load before Acquire. Otherwise it starts idleDuration after the grant.
	isLoadedFirst bool
	idleDuration  time.Duration
	// isAllocating makes the load keep the garbage collector running.
	isAllocating bool
}

// runChild calls holdLease in a child process, and returns its failure.
func (c saturationCase) runChild(t *testing.T, cluster *voleasetest.Cluster) error {
	t.Helper()
	command := exec.Command(os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", c.processorCount),
		childConfigVariable+"="+cluster.ConfigFile(), childVolumeVariable+"="+cluster.GenerateVolumeID("vol-1").String())
	child := testenv.StartProcess(t, command)
	if code := child.WaitForExit(4 * waitTimeout); code != 0 {
		return fmt.Errorf("the child process exited with code %d, expected 0", code)
	}
	t.Log(child.GetOutput())
	return nil
}

func (c saturationCase) holdLease(t *testing.T) {
	t.Helper()
	const holdDuration = 5 * time.Second
	f := &fixture{t: t}
	config, err := volease.LoadConfig(os.Getenv(childConfigVariable))
	f.requireError("LoadConfig", err, nil)
	id, err := volease.ParseVolumeID(os.Getenv(childVolumeVariable))
	f.requireError("ParseVolumeID", err, nil)
	client, err := volease.Open(config)
	f.requireError("Open", err, nil)
	defer client.Close()
	if c.isLoadedFirst {
		c.startLoad(t)
	}
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	lease, err := client.Acquire(ctx, id)
	f.requireError("Acquire", err, nil)
	if !c.isLoadedFirst {
		time.Sleep(c.idleDuration)
		c.startLoad(t)
	}
	select {
	case <-lease.Done():
	case <-time.After(holdDuration):
	}
	var loss error
	if !lease.IsValid() {
		loss = fmt.Errorf("the lease ended within %v: %w", holdDuration, lease.Err())
	}
	if c.isAllocating {
		testenv.ExpectIntermittentFailure(t, 53, loss)
	} else if loss != nil {
		t.Error(loss)
	}
}

func (c saturationCase) startLoad(t *testing.T) {
	t.Helper()
	var isStopped atomic.Bool
	var goroutines sync.WaitGroup
	for range c.goroutinesPerProcessor * runtime.GOMAXPROCS(0) {
		goroutines.Go(func() {
			var latest atomic.Pointer[[256]*byte]
			for !isStopped.Load() {
				if c.isAllocating {
					latest.Store(new([256]*byte))
				}
			}
		})
	}
	t.Cleanup(func() {
		isStopped.Store(true)
		goroutines.Wait()
	})
}
