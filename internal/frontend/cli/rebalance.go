package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/engine/handover"
	"github.com/jinhae-cloud/volease/internal/frontend/inventory"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

func newRebalanceCommand() *cobra.Command {
	return completeHandoverCommand(&cobra.Command{
		Use:   "rebalance [ID|NAME...]",
		Short: "Return volumes to their best-ranked standbys",
		Long: `Moves each volume that has a current standby with a lower rank than its holder's. Arguments limit
that to some volumes, and "-" reads a list from standard input.`,
		Example: "  volease rebalance --dry-run",
	}, 0, (*handoverSession).rebalanceVolumes)
}

func (s *handoverSession) rebalanceVolumes(ctx context.Context) error {
	var plan handover.RebalancePlan
	listErr := s.cluster.VisitCandidates(ctx, "", func(standby control.Candidate) {
		if _, isListed := s.report.ids[standby.Volume.Key]; isListed || len(s.listed) == 0 {
			plan.AddStandby(standby.Volume, standby.Server, standby.Rank)
		}
	})
	if listErr != nil && !errors.Is(listErr, inventory.ErrIncomplete) {
		return listErr
	}
	return errors.Join(listErr, s.runRequests(ctx, plan.Requests))
}
