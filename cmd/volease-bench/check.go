package main

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/bench/report"
)

func newCheckCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "check DIR",
		Short: "Check the history in an output directory",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return checkDirectory(arguments[0], command.OutOrStdout())
		},
	}
}

// checkDirectory prints the verdict, and returns errViolation if a promise was broken.
func checkDirectory(directory string, output io.Writer) error {
	result, err := report.CheckDirectory(directory, output)
	if err == nil && result.HasViolation() {
		return errViolation
	}
	return err
}
