package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/engine/handover"
)

func newTransferCommand() *cobra.Command {
	var target string
	command := &cobra.Command{
		Use:     "transfer ID|NAME... [--to SERVER]",
		Short:   "Ask the holders of volumes to hand them to a standby",
		Long:    `Moves each volume to the standby --to, or to its first standby. The argument "-" reads a list from standard input.`,
		Example: "  volease transfer vol-0a1b2c --to server-2",
		Args:    cobra.MinimumNArgs(1),
		PreRunE: func(command *cobra.Command, _ []string) error {
			if !command.Flags().Changed("to") {
				return nil
			}
			return checkServerName("--to", target)
		},
	}
	command.Flags().StringVar(&target, "to", "", "`name` of the standby (default: the first)")
	markFlagExplicit(command, "to")
	return completeHandoverCommand(command, 0, func(s *handoverSession, ctx context.Context) error {
		return s.runRequests(ctx, handover.BuildRequests(s.listed, handover.GoalTransfer, target))
	})
}
