package cli

import (
	"strconv"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/frontend/supervisor"
)

func newGuardCommand() *cobra.Command {
	return &cobra.Command{
		Use:    guardCommandName + " DESCRIPTOR",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			descriptor, err := strconv.Atoi(arguments[0])
			if err != nil {
				return newUsageError("DESCRIPTOR: %w", err)
			}
			logger, flush := newLogger(command)
			defer flush()
			return supervisor.RunGuard(descriptor, logger)
		},
	}
}
