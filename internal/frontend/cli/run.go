package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/frontend/supervisor"
)

const (
	// guardCommandName is also the guard's argv[0], so that signalling every process named
	// volease leaves the guard running.
	guardCommandName  = "lease-guard"
	runReleaseTimeout = 2 * time.Second
	minHealthTimeout  = time.Second
)

type runOptions struct {
	isTry             bool
	isSeccompDisabled bool
	isPtraceDisabled  bool
	allowsUncontained bool
	rank              uint8
	minToken          uint64
	stopTimeout       time.Duration
	healthCheck       string
	healthTimeout     time.Duration
}

func (o runOptions) validate() error {
	if o.stopTimeout < 0 {
		return newUsageError("--stop-timeout is %v, expected at least 0s", o.stopTimeout)
	}
	isHealthIgnored := o.healthTimeout == 0 && o.healthCheck == ""
	if o.healthTimeout < minHealthTimeout && !isHealthIgnored {
		return newUsageError("--health-timeout is %v, expected at least %v, or 0s without --health-check", o.healthTimeout, minHealthTimeout)
	}
	return nil
}

func newRunCommand() *cobra.Command {
	var options runOptions
	command := &cobra.Command{
		Use:   "run ID [flags] -- COMMAND [ARGUMENT...]",
		Short: "Wait for a volume's lease and run a command while it is held",
		Long: `Wait for the lease as a standby, then run COMMAND, without a shell, with VOLEASE_VOLUME and
VOLEASE_TOKEN set. The command and all its descendants are gone before the lease ends.

SIGTERM and SIGINT stop the command and then release the lease. The exit code is the
command's, or 4 if the lease was lost or the command was unhealthy, or 3 if --try found the
lease held elsewhere.`,
		Example: "  volease run $ID --config server.yaml -- qemu-nbd --persistent --shared=0 -f raw /shared/disk.img",
		Args: func(command *cobra.Command, arguments []string) error {
			if command.ArgsLenAtDash() != 1 || len(arguments) < 2 {
				return errors.New("expected one volume ID, then --, then the command")
			}
			return nil
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			return runUnderLease(command, arguments[0], arguments[1:], options)
		},
	}
	addClusterFlags(command)
	addNodeFlags(command, "name", "location", "listen", "advertised-address", "service-address")
	flags := command.Flags()
	flags.BoolVar(&options.isTry, "try", false, "exit with code 3 instead of waiting if the lease is held elsewhere")
	flags.Uint8Var(&options.rank, "rank", 0, "`preference` among standbys; a lower rank goes first")
	flags.Uint64Var(&options.minToken, "min-token", 0, "fencing `token` that the lease's token must exceed")
	flags.DurationVar(&options.stopTimeout, "stop-timeout", 10*time.Second, "`time` from SIGTERM or SIGINT to SIGKILL")
	flags.StringVar(&options.healthCheck, "health-check", "", "shell `command`, run about every second, that exits with 0 while COMMAND is healthy")
	flags.DurationVar(&options.healthTimeout, "health-timeout", 10*time.Second, "`time` for which COMMAND may be stopped by a signal or fail --health-check; 0 for no limit")
	flags.BoolVar(&options.isSeccompDisabled, "no-seccomp", false, "install no seccomp filter, for a command that needs a seccomp listener of its own")
	flags.BoolVar(&options.isPtraceDisabled, "no-ptrace", false, "never trace the command, for one that needs ptrace itself")
	flags.BoolVar(&options.allowsUncontained, "allow-uncontained", false, "permit descendants that the kernel cannot be made to kill; only for storage that enforces VOLEASE_TOKEN")
	return command
}

func runUnderLease(command *cobra.Command, volumeText string, arguments []string, options runOptions) error {
	finishStartup := prepareDaemon(command)
	signals := supervisor.SubscribeToSignals()
	volume, err := volease.ParseVolumeID(volumeText)
	if err != nil {
		return err
	}
	path, err := exec.LookPath(arguments[0])
	if err != nil {
		return newUsageError("%w", err)
	}
	err = options.validate()
	if err != nil {
		return err
	}
	node, err := loadNode(command, "cluster-public-key", "keyring-file")
	if err != nil {
		return err
	}
	host, err := supervisor.PrepareHost(supervisor.HostOptions{
		GuardArguments: []string{guardCommandName, guardCommandName}, IsSeccompDisabled: options.isSeccompDisabled, IsPtraceDisabled: options.isPtraceDisabled,
		AllowsUncontained: options.allowsUncontained,
	})
	if err != nil {
		return err
	}
	// A suspension could only kill the command, so run does not use fast failover.
	client, logger, closeClient, err := openClient(command, node, 0)
	if err != nil {
		return err
	}
	defer closeClient()
	finishStartup()

	logger.Info("waiting for the lease", "volume", volume)
	stopReaper := supervisor.StartReaper()
	lease, err := acquireUntilSignal(client, volume, options, signals)
	stopReaper()
	if lease != nil {
		defer releaseLease(lease, logger)
	}
	if err != nil {
		return err
	}
	logger.Info("starting the command", "volume", volume, "token", lease.Token())
	result, err := supervisor.Run(host, supervisor.Config{
		Path: path, Arguments: arguments, Environment: buildCommandEnvironment(lease),
		StopTimeout: options.stopTimeout, Signals: signals, GetLeaseDuration: client.LeaseDuration,
		HealthCheck: options.healthCheck, HealthTimeout: options.healthTimeout, Logger: logger,
	}, lease)
	switch {
	case err != nil:
		return err
	case result.LeaseLost:
		return &exitError{code: exitLeaseLost, err: fmt.Errorf("lost the lease of %s; the command was stopped", volume)}
	case result.IsUnhealthy:
		return &exitError{code: exitLeaseLost, err: fmt.Errorf("released the lease of %s: the command was suspended or failed --health-check for --health-timeout %v", volume, options.healthTimeout)}
	case result.ExitCode != 0:
		return &exitError{code: result.ExitCode}
	}
	return nil
}

// acquireUntilSignal returns a lease together with an error if the grant raced with a signal.
func acquireUntilSignal(client *volease.Client, volume volease.VolumeID, options runOptions, signals <-chan os.Signal) (*volease.Lease, error) {
	acquire := client.Acquire
	if options.isTry {
		acquire = client.TryAcquire
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var lease *volease.Lease
	var err error
	returned := make(chan struct{})
	go func() {
		defer close(returned)
		lease, err = acquire(ctx, volume, volease.WithRank(int(options.rank)), volease.WithMinToken(options.minToken))
	}()
	for {
		select {
		case <-returned:
			if errors.Is(err, volease.ErrHeld) {
				err = &exitError{code: exitUnknown, err: err}
			}
			return lease, err
		case received := <-signals:
			if slices.Contains([]os.Signal{syscall.SIGTERM, syscall.SIGINT, syscall.SIGQUIT}, received) {
				cancel()
				<-returned
				return lease, &exitError{code: supervisor.GetSignalExitCode(received.(syscall.Signal))}
			}
		}
	}
}

func buildCommandEnvironment(lease *volease.Lease) []string {
	const volumePrefix, tokenPrefix = "VOLEASE_VOLUME=", "VOLEASE_TOKEN="
	environment := slices.DeleteFunc(os.Environ(), func(variable string) bool {
		return strings.HasPrefix(variable, volumePrefix) || strings.HasPrefix(variable, tokenPrefix)
	})
	return append(environment, volumePrefix+lease.VolumeID().String(), tokenPrefix+strconv.FormatUint(lease.Token(), 10))
}

func releaseLease(lease *volease.Lease, logger *slog.Logger) {
	ctx, cancel := context.WithTimeout(context.Background(), runReleaseTimeout)
	defer cancel()
	if err := lease.Release(ctx); errors.Is(err, context.DeadlineExceeded) {
		logger.Warn("the release was not acknowledged, so the next holder waits for the expiry", "volume", lease.VolumeID())
	}
}
