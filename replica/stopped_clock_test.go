package replica

import (
	"sync"
	"testing"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/platform"
)

// stoppableClock loses the time between stop and resume, as the clocks of a VM that is saved and restored.
type stoppableClock struct {
	mutex  sync.Mutex
	system clock.Clock
	// stoppedAt is a reading of system, or 0 while the clock runs.
	stoppedAt, lostTime clock.Instant
}

func (c *stoppableClock) Now() clock.Instant {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stoppedAt != 0 {
		return c.stoppedAt - c.lostTime
	}
	return c.system.Now() - c.lostTime
}

func (c *stoppableClock) stop() (resume func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stoppedAt = c.system.Now()
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.lostTime += c.system.Now() - c.stoppedAt
		c.stoppedAt = 0
	}
}

func TestSupersededHolderWithValidLeaseAcknowledgesNoWrite(t *testing.T) {
	cluster, a, b := createCopies(t)
	holderClock := &stoppableClock{system: clock.NewHolderClock()}
	config := cluster.NewConfig("suspended")
	config.Harness = &volease.Harness{Platform: platform.Platform{Clock: holderClock}}
	client, err := volease.Open(config)
	requireError(t, err, nil)
	t.Cleanup(func() { requireError(t, client.Close(), nil) })
	a.config.Client = client
	oldTerm, session := a.startResynchronizedTerm()

	resume := holderClock.stop()
	a.isUnreachable.Store(true)
	b.startRunning()
	requireError(t, b.writeValue(b.waitForTerm(), 2), nil)
	if !oldTerm.Lease().IsValid() {
		t.Error("the old lease has expired although its clock is stopped")
	}
	err = oldTerm.Write(t.Context(), session, valueExtent, func() error {
		resume()
		return nil
	}, a.buildPeerWrite(1))
	requireError(t, err, ErrNotPrimary)
	if value := b.value.Load(); value != 2 {
		t.Errorf("the new primary has value %d, expected 2", value)
	}
}
