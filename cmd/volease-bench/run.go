package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/report"
	"github.com/jinhae-cloud/volease/bench/scenario"
	"github.com/jinhae-cloud/volease/bench/scenario/launcher"
	"github.com/jinhae-cloud/volease/bench/sim"
	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
)

// runMode carries out a scenario and leaves its history in outputDirectory.
type runMode func(ctx context.Context, layout *scenario.Fleet, outputDirectory string, progress io.Writer) error

type runOptions struct {
	scenario.Options
	outputDirectory, stateDirectory, mode, tracePath string
}

func newRunCommand() *cobra.Command {
	var options runOptions
	var seed uint64
	command := &cobra.Command{
		Use:     "run SCENARIO.yaml",
		Short:   "Run a scenario and check its history",
		Example: "  volease-bench run scenarios/rack-failure.yaml --out out/rack-failure",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if options.mode == launcher.ModeName && !isSessionLeader() {
				return runUntilSignal(runInNewSession)
			}
			if command.Flags().Changed("seed") {
				options.Seed = &seed
			}
			return runScenario(arguments[0], options, command.OutOrStdout(), command.ErrOrStderr())
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.outputDirectory, "out", "", "output `directory`; an earlier run in it is replaced (default out/SCENARIO)")
	flags.StringVar(&options.mode, "mode", launcher.ModeName, "process (real processes and sockets) or sim (deterministic simulator)")
	flags.BoolVar(&options.FullScale, "full-scale", false, "merge the file's full_scale section over it")
	flags.Uint64Var(&seed, "seed", 0, "replace the file's seed")
	flags.StringVar(&options.tracePath, "trace", "", "with --mode sim, write every protocol message to this `file`")
	flags.StringVar(&options.stateDirectory, "state-directory", "", "empty `directory` for the acceptors' state, if the output is on a tmpfs")
	return command
}

func (o runOptions) selectMode() (runMode, error) {
	switch {
	case o.mode == sim.ModeName:
		return o.runSimulation, nil
	case o.mode != launcher.ModeName:
		return nil, fmt.Errorf("--mode is %q, expected process or sim", o.mode)
	case o.tracePath != "":
		return nil, errors.New("--trace needs --mode sim")
	default:
		return o.runProcesses, nil
	}
}

func runScenario(path string, options runOptions, output, progress io.Writer) error {
	run, err := options.selectMode()
	if err != nil {
		return err
	}
	loaded, err := scenario.Load(path, options.Options)
	if err != nil {
		return err
	}
	fileStem := strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
	if loaded.Name == "" {
		loaded.Name = fileStem
	}
	if options.outputDirectory == "" {
		options.outputDirectory = filepath.Join("out", fileStem)
	}
	fmt.Fprintf(progress, "Running %q (%s mode, seed %d, %g s)\n", loaded.Name, options.mode, loaded.Seed, loaded.Duration)
	layout, err := scenario.GenerateFleet(loaded)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	lock, err := claimOutputDirectory(options.outputDirectory)
	if err != nil {
		return err
	}
	defer func() { _ = atomicfile.UnlockAndClose(lock) }()
	err = runUntilSignal(func(ctx context.Context) error { return run(ctx, layout, options.outputDirectory, progress) })
	if err != nil {
		return err
	}
	fmt.Fprintf(progress, "\nChecking the history in %s\n\n", options.outputDirectory)
	return writeReport(options.outputDirectory, output)
}

func (o runOptions) runProcesses(ctx context.Context, layout *scenario.Fleet, outputDirectory string, progress io.Writer) error {
	getAddress, reservation, err := launcher.ReserveLoopbackAddresses(layout.Scenario.Seed)
	if err != nil {
		return err
	}
	defer reservation.Close()
	return launcher.Run(ctx, launcher.Config{
		Layout: layout, OutputDirectory: outputDirectory, StateDirectory: o.stateDirectory, Progress: progress,
		NodeArguments: []string{programName, nodeCommandName}, GetAddress: getAddress,
	})
}

func writeReport(directory string, output io.Writer) error {
	recorded, err := history.Load(directory)
	if err != nil {
		return err
	}
	return convertVerdict(report.Write(directory, recorded, output))
}
