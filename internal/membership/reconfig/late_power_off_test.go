package reconfig_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
)

// The acceptors in Request.Off answer during the first half of the step "expire".
func TestOffIsRefusedForAnnouncedAcceptorsThatStillAnswer(t *testing.T) {
	c := newCluster(t, 1, makePods(placement.Timing{}, 5))
	first, second := makePods(placement.Timing{}, 5, 5), makePods(placement.Timing{}, 5, 10)
	second.Acceptors = slices.Delete(second.Acceptors, 5, 10)
	c.startAcceptors(second)
	c.applyUntil(first, func(head *placement.Map) bool { return head.Version == 2 })
	c.world.RunFor(settleTime)

	limit := c.getHead().Timing.MaxLeaseDuration
	change := c.startCommand(applyTopology(second, reconfig.Request{Off: reconfig.ListAnnouncedAcceptors(c.getHead())}))
	c.world.RunFor(limit / 2)
	c.powerOffAcceptors(first.Acceptors[5:])
	stoppedAt := c.world.Now()
	var failure error
	change.beforeCommit = func() {
		if elapsed := c.world.Now() - stoppedAt; elapsed < limit {
			failure = fmt.Errorf("commit %v after the announced acceptors stopped, expected ErrNotOff or at least %v", elapsed, limit)
		}
	}
	if err := change.waitForExit(); !errors.Is(err, reconfig.ErrNotOff) {
		requireNoError(t, err)
	}
	requireNoError(t, failure)
}
