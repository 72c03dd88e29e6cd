package cli

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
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
	var lastFailure string
	var history inventory.FindingHistory
	for ctx := command.Context(); ctx.Err() == nil; {
		startedAt := time.Now()
		if err := publishInventoryCheck(command, &history); err == nil || errors.Is(err, context.Canceled) {
			lastFailure = ""
		} else if err.Error() != lastFailure {
			lastFailure = err.Error()
			logger.Log(ctx, selectCheckLogLevel(err), "volumes without a primary are not checked", "reason", err)
		}
		select {
		case <-time.After(min(max(checkPauseFactor*time.Since(startedAt), minCheckPause), maxCheckPause)):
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
	host, err := os.Hostname()
	if err != nil {
		return err
	}
	if report.Path, err = filepath.Abs(report.Path); err != nil {
		return err
	}
	frozenCount := history.CountFrozen(startedAt, report.Findings)
	// An acceptor that misses the result reports none once its previous one is too old.
	control.CallEach(view.m.Acceptors, func(member placement.Acceptor) (struct{}, error) {
		check := control.InventoryCheck{InventorySummary: report.InventorySummary, Host: host, FrozenCount: &frozenCount, Age: time.Since(startedAt)}
		return struct{}{}, view.client.PublishInventoryCheck(command.Context(), member, check)
	})
	return nil
}
