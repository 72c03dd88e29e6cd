package operator

import (
	"context"
	"fmt"
	"time"

	"github.com/jinhae-cloud/volease/internal/control"
	"github.com/jinhae-cloud/volease/internal/keyring"
	"github.com/jinhae-cloud/volease/internal/placement"
)

const vacancyCopyPollInterval = time.Second

// WaitForVacancyCopies waits until no acceptor of m that answers is copying volumes without a primary, or until ctx ends.
func (o Operator) WaitForVacancyCopies(ctx context.Context, m *placement.Map) error {
	for {
		if o.KeyringFile != "" {
			o.Keyring = keyring.Reload(o.KeyringFile, o.Keyring)
		}
		survey, err := o.newEnvironment(ctx).client.SurveyFleet(ctx, m)
		if err != nil {
			return fmt.Errorf("check the copies of the volumes without a primary: %w", err)
		}
		var names []string
		for _, status := range survey.Statuses {
			if status.Value.HasPendingVacancies {
				names = append(names, status.Value.Name)
			}
		}
		if len(names) == 0 {
			return nil
		}
		select {
		case <-time.After(vacancyCopyPollInterval):
		case <-ctx.Done():
			return fmt.Errorf("wait for %s to copy the volumes without a primary: %w", control.JoinLimited(names), ctx.Err())
		}
	}
}
