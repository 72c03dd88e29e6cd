package cli

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jinhae-cloud/volease/internal/frontend/inventory"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// Bug 1132.
func TestSlowInventoryCheckStatesItsDuration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for duration, isExpired := range map[time.Duration]bool{100 * time.Second: false, time.Hour: true} {
			check, err := buildInventoryCheck(time.Now().Add(-duration), inventory.Report{}, &inventory.FindingHistory{})
			if check.Duration != duration || (err != nil) != isExpired {
				t.Errorf("Duration = %s and err = %v, expected %s and isExpired = %t", check.Duration, err, duration, isExpired)
			}
		}
	})
}

// Bug 1133.
func TestInventoryCheckIsRepeatedWhenVolumeBecomesFrozen(t *testing.T) {
	const checkDuration = 3 * time.Second
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
		defer cancel()
		var offsets []time.Duration
		startTime := time.Now()
		repeatInventoryCheck(ctx, slog.New(slog.DiscardHandler), func(history *inventory.FindingHistory) error {
			offsets = append(offsets, time.Since(startTime))
			history.CountFrozen(time.Now(), []inventory.Finding{{}})
			time.Sleep(checkDuration)
			return nil
		})
		const period = checkDuration + maxCheckPause
		if expected := []time.Duration{0, period, control.MinFrozenDuration, control.MinFrozenDuration + period}; !slices.Equal(offsets, expected) {
			t.Errorf("the checks began at %v, expected %v", offsets, expected)
		}
	})
}
