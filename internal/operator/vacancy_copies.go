package operator

import (
	"context"
	"fmt"
	"time"

	"github.com/jinhae-cloud/volease/internal/control"
	"github.com/jinhae-cloud/volease/internal/keyring"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/reconfig"
)

const vacancyCopyPollInterval = time.Second

const reasonCopyingVacancies reconfig.Reason = "has not finished its copy"

// WaitForVacancyCopies waits until no acceptor of m that answers is copying volumes without a primary, or until ctx ends.
// It reads the store after each survey, and fails with reconfig.ErrConflict if m is no longer the newest version.
func (o Operator) WaitForVacancyCopies(ctx context.Context, m *placement.Map) error {
	for {
		if o.KeyringFile != "" {
			o.Keyring = keyring.Reload(o.KeyringFile, o.Keyring)
		}
		e := o.newEnvironment(ctx)
		e.head.Map = m // LoadMap compares the store's chain with it.
		survey, err := e.client.SurveyFleet(ctx, m)
		if err != nil {
			return fmt.Errorf("check the copies of the volumes without a primary: %w", err)
		}
		if _, _, err := reconfig.QueryChain(e, m, nil); err != nil {
			return err
		}
		if survey.Map.Version != m.Version {
			return fmt.Errorf("%w: an acceptor has version %d, and the map store has version %d", placement.ErrForkedChain, survey.Map.Version, m.Version)
		}
		var names []string
		progress := reconfig.Progress{Step: reconfig.StepVacancies, Version: m.Version}
		for index, status := range survey.Statuses {
			if status.Value.HasPendingVacancies {
				progress.Blockers = append(progress.Blockers, reconfig.Blocker{Acceptor: m.Acceptors[index], Reason: reasonCopyingVacancies})
				names = append(names, status.Value.Name)
			}
		}
		if len(names) == 0 {
			return nil
		}
		e.ReportProgress(progress)
		select {
		case <-time.After(vacancyCopyPollInterval):
		case <-ctx.Done():
			return fmt.Errorf("wait for %s to copy the volumes without a primary: %w", control.JoinLimited(names), ctx.Err())
		}
	}
}
