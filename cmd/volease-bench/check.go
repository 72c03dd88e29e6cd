package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/bench/checker"
	"github.com/jinhae-cloud/volease/bench/report"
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

// checkDirectory prints the verdict, and returns it as an error unless it is a pass.
func checkDirectory(directory string, output io.Writer) error {
	return convertVerdict(report.CheckDirectory(directory, output))
}

func convertVerdict(result *checker.Result, err error) error {
	switch {
	case err != nil:
		return err
	case result.HasViolation():
		return errViolation
	case len(result.Report.MissingEvidence) > 0:
		return fmt.Errorf("the run cannot be judged: %s", result.Report.MissingEvidence[0])
	}
	return nil
}
