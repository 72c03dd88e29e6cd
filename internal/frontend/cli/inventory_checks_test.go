package cli

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jinhae-cloud/volease/internal/frontend/inventory"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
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

// The checks take as long as with 2 million volumes, and the holder stops just after the first one has begun.
func TestLargeInventoryDoesNotDelayFrozenCount(t *testing.T) {
	const checkDuration, maxDelay = 6 * time.Second, control.MinFrozenDuration + 6*time.Second
	var delay time.Duration
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		var findings []inventory.Finding
		stopTime := time.Now()
		repeatInventoryCheck(ctx, slog.New(slog.DiscardHandler), func(history *inventory.FindingHistory) error {
			frozenCount := history.CountFrozen(time.Now(), findings)
			time.Sleep(checkDuration)
			if findings = []inventory.Finding{{}}; frozenCount > 0 {
				cancel()
			}
			return nil
		})
		delay = time.Since(stopTime)
	})
	var err error
	if delay > maxDelay {
		err = fmt.Errorf("the volume counted as frozen after %v, expected at most %v", delay, maxDelay)
	}
	testenv.ExpectFailure(t, 1133, err)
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
