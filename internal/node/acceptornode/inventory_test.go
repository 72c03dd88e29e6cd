package acceptornode

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/node/control"
)

func TestInventoryCheckIsReportedUntilItsMaximumAge(t *testing.T) {
	t.Parallel()
	c := startActiveCluster(t)
	node := c.nodes[0]
	published := control.InventoryCheck{InventorySummary: control.InventorySummary{VolumeCount: 3}, Age: time.Minute}
	backend{node}.SetInventoryCheck(published)
	if check := getStatus(t, node).InventoryCheck; check == nil || check.VolumeCount != 3 || check.Age < published.Age {
		t.Errorf("InventoryCheck = %+v, expected %+v", check, published)
	}
	c.clock.advance(control.MaxInventoryCheckAge - published.Age)
	if check := getStatus(t, node).InventoryCheck; check != nil {
		t.Errorf("InventoryCheck = %+v at its maximum age, expected nil", check)
	}
}
