package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/bench/history/packed"
	"github.com/jinhae-cloud/volease/bench/scenario"
	"github.com/jinhae-cloud/volease/bench/scenario/multimachine"
	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
)

type machineOptions struct {
	scenario.Options
	outputDirectory, hostListPath, startTime string
	index                                    int
	external                                 []string
	keepsPathsOpen                           bool
}

func newRunMachineCommand() *cobra.Command {
	var options machineOptions
	var seed uint64
	command := &cobra.Command{
		Use:   "run-machine SCENARIO.yaml",
		Short: "Run one machine's share of a scenario",
		Long: `Start this on every machine of the host list, with the same arguments except --index. Each
machine writes DIR/machine-INDEX.history. Copy those files into one directory and run check on it.`,
		Example: "  volease-bench run-machine scenarios/steady.yaml --hosts hosts.txt --index 3 --start-time 2030-01-31T12:00:00Z --out out/steady",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if !isSessionLeader() {
				return runUntilSignal(runInNewSession)
			}
			if command.Flags().Changed("seed") {
				options.Seed = &seed
			}
			return runUntilSignal(func(ctx context.Context) error {
				return runMachine(ctx, arguments[0], options, command.OutOrStdout(), command.ErrOrStderr())
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.hostListPath, "hosts", "", "`file` with one machine per line: HOST:PORT [LOCATION]")
	flags.IntVar(&options.index, "index", 0, "this machine's position in the host list, from 0")
	flags.StringVar(&options.startTime, "start-time", "", "the scenario's time 0, as an RFC 3339 `time`; the warm-up must fit before it")
	flags.StringVar(&options.outputDirectory, "out", "", "output `directory`; an earlier run in it is replaced")
	flags.StringSliceVar(&options.external, "external", nil,
		fmt.Sprintf("`actions` that you carry out on the real machines, so that they are only recorded: any of %v", multimachine.ExternalActions))
	flags.BoolVar(&options.keepsPathsOpen, "keep-paths-open", false,
		"send an empty datagram to every other machine every 20 s, for networks that set paths up on demand")
	flags.BoolVar(&options.FullScale, "full-scale", false, "merge the file's full_scale section over it")
	flags.Uint64Var(&seed, "seed", 0, "replace the file's seed")
	for _, name := range []string{"hosts", "index", "start-time", "out"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}

func runMachine(ctx context.Context, path string, options machineOptions, output, progress io.Writer) error {
	config := multimachine.Config{
		Index: options.index, OutputDirectory: options.outputDirectory, Progress: progress, KeepsPathsOpen: options.keepsPathsOpen,
		NodeArguments: []string{programName, nodeCommandName},
	}
	for _, action := range options.external {
		config.External = append(config.External, scenario.Action(action))
	}
	var err error
	if config.StartTime, err = time.Parse(time.RFC3339, options.startTime); err != nil {
		return fmt.Errorf("--start-time is %q, expected a time such as 2030-01-31T12:00:00Z", options.startTime)
	}
	if time.Until(config.StartTime) < 0 {
		return fmt.Errorf("--start-time %s is in the past", options.startTime)
	}
	if config.Machines, err = multimachine.LoadHostList(ctx, options.hostListPath); err != nil {
		return err
	}
	loaded, err := scenario.Load(path, options.Options)
	if err != nil {
		return err
	}
	if config.Layout, err = scenario.GenerateFleet(loaded); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	lock, err := claimOutputDirectory(options.outputDirectory)
	if err != nil {
		return err
	}
	defer func() { _ = atomicfile.UnlockAndClose(lock) }()
	// A failed run must not leave the result of an earlier one.
	if err := os.RemoveAll(filepath.Join(options.outputDirectory, packed.GetFileName(options.index))); err != nil {
		return err
	}
	fmt.Fprintf(progress, "Running %q (machine %d of %d, seed %d, %g s)\n", loaded.Name, options.index, len(config.Machines), loaded.Seed, loaded.Duration)
	packedPath, err := multimachine.Run(ctx, config)
	if err == nil {
		fmt.Fprintln(output, packedPath)
	}
	return err
}

func newPackCommand() *cobra.Command {
	var keepsAllLookups bool
	command := &cobra.Command{
		Use:   "pack DIR",
		Short: "Write the packed history of a machine again, or after its run-machine was killed",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			path, err := packed.Pack(arguments[0], keepsAllLookups)
			if err == nil {
				fmt.Fprintln(command.OutOrStdout(), path)
			}
			return err
		},
	}
	command.Flags().BoolVar(&keepsAllLookups, "all-lookups", false, "also keep the lookups whose answers the scenario predicts")
	return command
}
