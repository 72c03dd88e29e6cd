package acceptornode

import (
	"sync"

	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// maxInventoryCount limits the inventories whose checks an acceptor keeps. It drops the best results.
const maxInventoryCount = 16

// inventoryChecks has the latest check that controllers have published for each inventory.
type inventoryChecks struct {
	mutex sync.Mutex
	// ranked is a result of control.RankInventoryChecks, with the ages at updatedAt.
	ranked    []control.InventoryCheck
	updatedAt clock.Instant
}

// updateChecks adds published, drops the expired checks, and returns the worst one or nil.
func (c *inventoryChecks) updateChecks(readClock func() clock.Instant, published ...control.InventoryCheck) *control.InventoryCheck {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := readClock()
	for _, check := range c.ranked {
		if check.Age += now.Sub(c.updatedAt); !check.IsExpired() {
			published = append(published, check)
		}
	}
	ranked := control.RankInventoryChecks(published)
	c.ranked, c.updatedAt = ranked[:min(len(ranked), maxInventoryCount)], now
	if len(ranked) == 0 {
		return nil
	}
	return new(ranked[0])
}

func (b backend) SetInventoryCheck(check control.InventoryCheck) {
	b.node.inventoryChecks.updateChecks(b.node.config.Platform.Clock.Now, check)
}

func (n *Node) getInventoryCheck() *control.InventoryCheck {
	return n.inventoryChecks.updateChecks(n.config.Platform.Clock.Now)
}
