package acceptornode

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/node/clock"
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

// Bug 1132.
func TestSlowInventoryCheckIsReportedUntilNextOneEnds(t *testing.T) {
	t.Parallel()
	const duration, pause = 110 * time.Second, 30 * time.Second
	var checks inventoryChecks
	var now clock.Instant
	readClock := func() clock.Instant { return now }
	checks.updateChecks(readClock, control.InventoryCheck{Age: duration, Duration: duration})
	if now = now.Add(pause + 2*duration); checks.updateChecks(readClock) == nil {
		t.Error("the check has expired before the end of a next one that takes twice as long")
	}
	if now = now.Add(control.MaxInventoryCheckAge); checks.updateChecks(readClock) != nil {
		t.Error("the check has not expired")
	}
}

func TestCheckOfOldInventoryHidesNoFrozenVolume(t *testing.T) {
	t.Parallel()
	c := startActiveCluster(t)
	publishCheck := func(path string, volumeCount, withoutPrimaryCount, expectedCount int) {
		t.Helper()
		summary := control.InventorySummary{Path: path, VolumeCount: volumeCount, WithoutPrimaryCount: withoutPrimaryCount}
		backend{c.nodes[0]}.SetInventoryCheck(control.InventoryCheck{InventorySummary: summary})
		if check := getStatus(t, c.nodes[0]).InventoryCheck; check.WithoutPrimaryCount != expectedCount {
			t.Errorf("InventoryCheck = %+v after %+v, expected %d volumes without a primary", check, summary, expectedCount)
		}
	}
	publishCheck("current.csv", 150, 50, 50)
	publishCheck("copy.csv", 100, 0, 50)
	publishCheck("current.csv", 150, 0, 0)
	publishCheck("copy.csv", 100, 7, 7)
	c.clock.advance(control.MaxInventoryCheckAge)
	publishCheck("current.csv", 150, 0, 0)
}
