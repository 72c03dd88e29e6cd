package replica

import (
	"sync"
	"testing"
	"time"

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
	v := newTestVolume(t, modePair, 4*time.Second)
	a, b := v.servers[0], v.servers[1]
	holderClock := &stoppableClock{system: clock.NewHolderClock()}
	config := v.cluster.NewConfig("suspended")
	config.Harness = &volease.Harness{Platform: platform.Platform{Clock: holderClock}}
	var err error
	a.hostConfig.Client, err = volease.Open(config)
	requireError(t, err, nil)
	v.createCopies(2)
	oldTerm := a.waitForCompleteTerm()

	resume := holderClock.stop()
	a.isUnreachable.Store(true)
	b.waitForTerm().requireWrite(0, 2)
	if !oldTerm.Lease().IsValid() {
		t.Error("the old lease has expired although its clock is stopped")
	}
	requireError(t, oldTerm.writeBlockWith(0, 1, func() error {
		resume()
		return nil
	}), ErrNotPrimary)
	requireEqual(t, "block 0 of the new primary", b.blocks[0].Load(), 2)
}
