package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/frontend/inventory"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// The pause after a check is checkPauseFactor times its duration, so that a large inventory causes little load.
const (
	checkPauseFactor = 10
	minCheckPause    = 5 * time.Second
	maxCheckPause    = control.MaxInventoryCheckAge / 3
)

// runInventoryChecks publishes checks of the inventory until the context of command ends. It logs each new failure.
func runInventoryChecks(command *cobra.Command, logger *slog.Logger) {
	repeatInventoryCheck(command.Context(), logger, func(history *inventory.FindingHistory) error { return publishInventoryCheck(command, history) })
}

func repeatInventoryCheck(ctx context.Context, logger *slog.Logger, runCheck func(*inventory.FindingHistory) error) {
	var lastFailure string
	var history inventory.FindingHistory
	for ctx.Err() == nil {
		startedAt := time.Now()
		err := runCheck(&history)
		if err == nil || errors.Is(err, context.Canceled) {
			lastFailure = ""
		} else if err.Error() != lastFailure {
			lastFailure = err.Error()
			logger.Log(ctx, selectCheckLogLevel(err), "volumes without a primary are not checked", "reason", err)
		}
		pause := min(checkPauseFactor*time.Since(startedAt), maxCheckPause)
		if err == nil {
			pause = history.LimitPause(time.Now(), pause)
		}
		select {
		case <-time.After(max(pause, minCheckPause)):
		case <-ctx.Done():
		}
	}
}

func selectCheckLogLevel(err error) slog.Level {
	if errors.Is(err, inventory.ErrNoInventory) {
		return slog.LevelInfo
	}
	return slog.LevelWarn
}

func publishInventoryCheck(command *cobra.Command, history *inventory.FindingHistory) error {
	view, err := openClusterView(command)
	if err != nil {
		return err
	}
	startedAt := time.Now()
	report, err := checkVolumes(command, view)
	if err != nil {
		return err
	}
	check, err := buildInventoryCheck(startedAt, report, history)
	if err != nil {
		return err
	}
	// An acceptor that misses the result reports none once its previous one has expired.
	results := control.CallEach(view.m.Acceptors, func(member placement.Acceptor) (struct{}, error) {
		current := check
		current.Age = time.Since(startedAt)
		return struct{}{}, view.client.PublishInventoryCheck(command.Context(), member, current)
	})
	if slices.ContainsFunc(results, func(result control.Result[struct{}]) bool { return result.Err == nil }) {
		return nil
	}
	return fmt.Errorf("no acceptor has received the result: %w", results[0].Err)
}

// buildInventoryCheck returns the result of a check that ran from startedAt until now, and records its findings in history.
func buildInventoryCheck(startedAt time.Time, report inventory.Report, history *inventory.FindingHistory) (check control.InventoryCheck, err error) {
	host, err := os.Hostname()
	if err != nil {
		return check, err
	}
	if report.Path, err = filepath.Abs(report.Path); err != nil {
		return check, err
	}
	frozenCount := history.CountFrozen(startedAt, report.Findings)
	check = control.InventoryCheck{InventorySummary: report.InventorySummary, Host: host, FrozenCount: &frozenCount, Duration: time.Since(startedAt)}
	if check.Age = check.Duration; check.IsExpired() {
		return check, fmt.Errorf("the check of %d volumes took %v, so its result has expired", check.VolumeCount, check.Duration.Round(time.Second))
	}
	return check, nil
}
