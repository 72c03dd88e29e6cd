package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/bench/sim/randomfault"
)

const (
	searchProgressInterval = 10 * time.Second
	// searchGCPercent trades memory for speed: a schedule's heap is a few megabytes and short-lived.
	searchGCPercent = 2000
)

type searchOptions struct {
	seeds           randomfault.Range
	maxFailures     uint64
	outputDirectory string
}

func newRandomCommand() *cobra.Command {
	var options searchOptions
	command := &cobra.Command{
		Use:   "random",
		Short: "Check random fault schedules in the simulator",
		Long: `random generates one tiny cluster and fault schedule per seed, simulates it and checks its history.
It reduces each failing schedule and writes it as a scenario file, which "run --mode sim" reproduces.`,
		Example: "  volease-bench random --first-seed 5000 --count 100000",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			defer debug.SetGCPercent(debug.SetGCPercent(searchGCPercent))
			return runUntilSignal(func(ctx context.Context) error {
				return searchSchedules(ctx, options, command.OutOrStdout(), command.ErrOrStderr())
			})
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&options.seeds.FirstSeed, "first-seed", 0, "seed of the first schedule")
	flags.Uint64Var(&options.seeds.Count, "count", 1000, "number of schedules, with consecutive seeds")
	flags.StringVar(&options.seeds.Background, "background", "", "`keys` of a link fault on all links throughout, such as \"loss: 0.1, delay_ms: 39\"")
	flags.BoolVar(&options.seeds.IsDense, "dense", false, "draw more faults, candidates and handovers per schedule")
	flags.BoolVar(&options.seeds.HasGenerations, "generations", false, "give each volume two copies with generations")
	flags.BoolVar(&options.seeds.HasFailover, "failover", false, "give the servers a failover timeout")
	flags.BoolVar(&options.seeds.HasTransitions, "transitions", false, "draw few racks, round trips of up to 100 ms, moves and drains")
	flags.Uint64Var(&options.maxFailures, "max-failures", 20, "stop after this many failing schedules")
	flags.StringVar(&options.outputDirectory, "out", filepath.Join("out", "random"), "`directory` for the failing schedules")
	return command
}

func searchSchedules(ctx context.Context, options searchOptions, output, progress io.Writer) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	startedAt, printedAt := time.Now(), time.Now()
	totals := randomfault.Search(ctx, options.seeds, func(totals randomfault.Totals, failure *randomfault.Failure) {
		if failure != nil {
			if err := writeFailure(options.outputDirectory, failure, output); err != nil {
				cancel(err)
			} else if uint64(totals.FailureCount) >= options.maxFailures {
				cancel(errViolation)
			}
		}
		if time.Since(printedAt) >= searchProgressInterval {
			printedAt = time.Now()
			fmt.Fprintf(progress, "%d of %d schedules, %d failed\n", totals.ScheduleCount, options.seeds.Count, totals.FailureCount)
		}
	})
	fmt.Fprintf(output, "%d schedules in %.0f s, %d failed: %.0f simulated hours, %d terms, %d takeovers, %d handovers, %d lookups\n",
		totals.ScheduleCount, time.Since(startedAt).Seconds(), totals.FailureCount, totals.SimulatedSeconds/3600,
		totals.TermCount, totals.TakeoverCount, totals.HandoverCount, totals.LookupCount)
	fmt.Fprintf(output, "late grants that are no violation: %d behind a faulty third candidate, %d behind an undelivered release, %d behind a catch-up, %d on slow links\n",
		totals.FaultyRivalCount, totals.LostReleaseCount, totals.CatchUpCount, totals.SlowLinkCount)
	fmt.Fprintf(output, "terms that ended in a short outage without their monitor: %d\n", totals.LostMonitorCount)
	fmt.Fprintf(output, "tokens out of order after wall clocks differed by more than a restart wait: %d\n", totals.UnorderedTokenCount)
	if ctx.Err() == nil && totals.FailureCount > 0 {
		return errViolation
	}
	return context.Cause(ctx)
}

func writeFailure(directory string, failure *randomfault.Failure, output io.Writer) error {
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return err
	}
	path := filepath.Join(directory, fmt.Sprintf("random-%d.yaml", failure.Schedule.Seed))
	fmt.Fprintf(output, "%s: %s\n", path, failure.Detail)
	return os.WriteFile(path, []byte(failure.Schedule.FormatScenario()), 0o644)
}
