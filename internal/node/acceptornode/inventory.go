package acceptornode

import (
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// receivedCheck is the inventory check that a controller has last published.
type receivedCheck struct {
	check      control.InventoryCheck
	receivedAt clock.Instant
}

func (b backend) SetInventoryCheck(check control.InventoryCheck) {
	b.node.inventoryCheck.Store(&receivedCheck{check, b.node.config.Platform.Clock.Now()})
}

// getInventoryCheck returns nil unless the last check is younger than control.MaxInventoryCheckAge.
func (n *Node) getInventoryCheck() *control.InventoryCheck {
	received := n.inventoryCheck.Load()
	if received == nil {
		return nil
	}
	check := received.check
	if check.Age += n.config.Platform.Clock.Now().Sub(received.receivedAt); check.Age >= control.MaxInventoryCheckAge {
		return nil
	}
	return &check
}
