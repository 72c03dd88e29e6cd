package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/jinhae-cloud/volease/peers/internal/ledger"
	"github.com/jinhae-cloud/volease/peers/internal/workload"
)

// clientGCPercent applies to the client process of every system.
const clientGCPercent = 400

type measureOptions struct {
	serverCPUList    string
	dataDirectory    string
	profileDirectory string
	phases           string
	duration         time.Duration
	divisor          int
	maxServerCount   int
	acceptorCount    int
}

func (o *measureOptions) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&o.serverCPUList, "server-cpus", "", "CPUs of the cluster's processes, such as 0-15 (default all)")
	flags.StringVar(&o.dataDirectory, "data-directory", "/dev/shm", "parent of the clusters' temporary directories")
	flags.StringVar(&o.profileDirectory, "profile-directory", "", "write CPU profiles of each phase under this directory; needs perf")
	flags.StringVar(&o.phases, "phases", "", "comma-separated phases to run instead of the case's own")
	flags.DurationVar(&o.duration, "duration", 6*time.Second, "length of each steady measurement")
	flags.IntVar(&o.acceptorCount, "acceptors", 5, "number of volease acceptors")
	flags.IntVar(&o.divisor, "divide", 1, "divide the numbers of servers and of churned volumes by this")
	flags.IntVar(&o.maxServerCount, "max-servers", 4000, "spread the volumes over at most this many servers; a volease client needs 5 file descriptors")
}

func (o *measureOptions) applyTo(parameters workload.Parameters) (workload.Parameters, error) {
	if o.divisor < 1 || o.divisor > parameters.FailingServerCount || o.maxServerCount < 1 || o.duration < 100*time.Millisecond {
		return parameters, fmt.Errorf("expected --divide from 1 to %d, a positive --max-servers and a --duration of at least 100ms", parameters.FailingServerCount)
	}
	parameters.Duration = o.duration
	parameters.ServerCount /= o.divisor
	parameters.FailingServerCount /= o.divisor
	parameters.ChurnVolumeCount /= o.divisor
	if parameters.ServerCount > o.maxServerCount {
		parameters.VolumesPerServer = (parameters.CountHeldVolumes() + o.maxServerCount - 1) / o.maxServerCount
		parameters.ServerCount = o.maxServerCount
	}
	return parameters, nil
}

func newMeasureCommand() *cobra.Command {
	var options measureOptions
	command := &cobra.Command{
		Use:   "measure CASE",
		Short: "Run one case once, and print one line of name and value per result",
		Long:  "Run one case once, and print one line of name and value per result.\nCases: " + strings.Join(listCaseNames(), ", "),
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			selected, err := findCase(arguments[0])
			if err != nil {
				return err
			}
			return measureCase(command.Context(), selected, options, command.OutOrStdout())
		},
	}
	options.addFlags(command.Flags())
	return command
}

func measureCase(ctx context.Context, selected benchmarkCase, options measureOptions, output io.Writer) (err error) {
	parameters, err := options.applyTo(selected.parameters)
	if err != nil {
		return err
	}
	debug.SetGCPercent(clientGCPercent)

	directory, err := os.MkdirTemp(options.dataDirectory, "volease-peers-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	run := workload.Run{
		Environment: workload.Environment{
			Parameters: parameters, Ledger: ledger.New(parameters.CountAllVolumes(), parameters.ServerCount),
			Directory: directory, ServerCPUList: options.serverCPUList, AcceptorCount: options.acceptorCount, Fail: fail,
		},
		Report: func(name string, value float64) { fmt.Fprintln(output, name, formatValue(value)) },
	}
	if options.profileDirectory != "" {
		run.ProfileDirectory = filepath.Join(options.profileDirectory, selected.name)
		if err := os.MkdirAll(run.ProfileDirectory, 0o755); err != nil {
			return err
		}
	}
	if run.System, err = selected.start(ctx, run.Environment); err != nil {
		return fmt.Errorf("start %s: %w", selected.name, err)
	}
	defer run.System.Close()
	return run.RunPhases(ctx, strings.Split(cmp.Or(options.phases, selected.phases), ","))
}

// formatValue keeps three significant digits, or all digits before the decimal point.
func formatValue(value float64) string {
	if value >= 100 {
		return fmt.Sprintf("%.0f", value)
	}
	return fmt.Sprintf("%.3g", value)
}
