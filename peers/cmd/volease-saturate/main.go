// Command volease-saturate checks P7 on real sockets. It starts a cluster of three acceptors
// on loopback, holds leases, and measures the acceptors' capacity for acquisitions and
// lookups. It then offers a multiple of that capacity to all of them, from senders that ignore
// backoff, and fails unless the cluster keeps its leases and its throughput, and recovers.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/peers/internal/ledger"
	"github.com/jinhae-cloud/volease/peers/internal/voleasesystem"
	"github.com/jinhae-cloud/volease/peers/internal/workload"
)

const (
	acceptorCount = 3
	// maxOperationsPerDatagram is what fits transport.MaxDatagramSize.
	maxOperationsPerDatagram = 50
	// probeVolumeCount bounds the acquisitions of the well-behaved client.
	probeVolumeCount = 10000
	maxStormDuration = 10 * time.Minute
)

type options struct {
	serverCPUList       string
	operationCount      int
	floodersPerAcceptor int
	overloadFactor      float64
	stormDuration       time.Duration
}

func main() {
	var o options
	command := &cobra.Command{
		Use:           "volease-saturate",
		Short:         "Overload a new local cluster, and check that it keeps its leases and its throughput",
		Args:          cobra.NoArgs,
		SilenceUsage:  true,
		SilenceErrors: true,
		RunE:          func(command *cobra.Command, _ []string) error { return runBenchmark(command.Context(), o) },
	}
	flags := command.Flags()
	flags.StringVar(&o.serverCPUList, "server-cpus", "", "CPUs of the acceptors, such as 0-2 (default all)")
	flags.IntVar(&o.operationCount, "operations", maxOperationsPerDatagram, "operations per datagram")
	flags.IntVar(&o.floodersPerAcceptor, "senders", 4, "senders per acceptor; each can use one core")
	flags.Float64Var(&o.overloadFactor, "factor", 10, "offered load, as a multiple of the measured capacity")
	flags.DurationVar(&o.stormDuration, "duration", 15*time.Second, "length of the overload")
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := command.ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "volease-saturate:", err)
		os.Exit(1)
	}
}

func runBenchmark(ctx context.Context, o options) (err error) {
	if o.operationCount < 1 || o.operationCount > maxOperationsPerDatagram || o.floodersPerAcceptor < 1 || o.floodersPerAcceptor > 64 ||
		o.overloadFactor < 1 || o.stormDuration < time.Second || o.stormDuration > maxStormDuration {
		return fmt.Errorf("expected --operations from 1 to %d, --senders from 1 to 64, a --factor of at least 1 and a --duration from 1s to %v",
			maxOperationsPerDatagram, maxStormDuration)
	}
	directory, err := os.MkdirTemp("", "volease-saturate-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	parameters := workload.Parameters{
		ServerCount: 200, VolumesPerServer: 500, ChurnVolumeCount: probeVolumeCount,
		LeaseDuration: 10 * time.Second, RenewInterval: 3 * time.Second,
	}
	environment := workload.Environment{
		Parameters: parameters, Ledger: ledger.New(parameters.CountAllVolumes(), parameters.ServerCount),
		Directory: directory, ServerCPUList: o.serverCPUList, AcceptorCount: acceptorCount, Fail: fail,
	}
	system, err := voleasesystem.Options{}.StartSystem(ctx, environment)
	if err != nil {
		return err
	}
	defer system.Close()
	loading := workload.Run{Environment: environment, System: system, Report: func(string, float64) {}}
	if err := loading.RunPhases(ctx, []string{"acquire"}); err != nil {
		return err
	}
	s := storm{options: o, system: system}
	defer s.stopFlooders()
	if err := s.startFlooders(); err != nil {
		return err
	}
	return s.measure(ctx)
}
