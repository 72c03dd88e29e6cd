package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/bench/history/packed"
	"github.com/jinhae-cloud/volease/bench/phases"
)

func newPhasesCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "phases DIR",
		Short: "Show where the time of a run across machines goes",
		Long: `DIR has machine-INDEX.history and machine-INDEX.cpu of every machine. Each row tells when half,
90% and all of the hosts had finished a phase, and what their machines' CPUs did until the 90%.
The first row counts from the first request of the warm-up, and the others from the first event with hosts.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return printPhases(arguments[0], command.OutOrStdout())
		},
	}
}

func printPhases(directory string, output io.Writer) error {
	h, err := packed.LoadDirectory(directory)
	if err != nil {
		return fmt.Errorf("load the packed histories in %s: %w", directory, err)
	}
	samples := make([]phases.Samples, len(h.Machines))
	for index := range samples {
		if samples[index], err = phases.LoadSamples(directory, index); err != nil {
			return err
		}
	}
	return phases.WriteTable(output, h, samples)
}
