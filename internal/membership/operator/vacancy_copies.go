package operator

import (
	"context"
	"fmt"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

const vacancyCopyPollInterval = time.Second

const (
	reasonCopyingVacancies reconfig.Reason = "has not finished its copy"
	reasonSilentDuringCopy reconfig.Reason = "has stopped answering during its copy"
)

// WaitForVacancyCopies waits until no acceptor of m is copying volumes without a primary, or until ctx ends.
// An acceptor that does not answer keeps the state of its last answer. One that has never answered does not block the wait.
// It reads the store after each survey, and fails with reconfig.ErrConflict if m is no longer the newest version.
func (o Operator) WaitForVacancyCopies(ctx context.Context, m *placement.Map) error {
	isCopyingByMember := map[placement.MemberID]bool{}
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
			member, reason := m.Acceptors[index], reasonSilentDuringCopy
			if status.Err == nil {
				isCopyingByMember[member.ID], reason = status.Value.HasPendingVacancies, reasonCopyingVacancies
			}
			if isCopyingByMember[member.ID] {
				progress.Blockers = append(progress.Blockers, reconfig.Blocker{Acceptor: member, Reason: reason})
				names = append(names, member.Name)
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
