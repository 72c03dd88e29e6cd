// Package devcluster runs a cluster on one machine, with one child process per acceptor and one
// for the controller.
//
// No child outlives the calling process, however that ends: the kernel kills the children
// when their parent dies. A child that exits after the cluster is ready is reported and not
// restarted. A directory serves one running cluster at a time, and can be used again.
package devcluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/bootstrap"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
	"github.com/jinhae-cloud/volease/internal/support/loopback"
	"github.com/jinhae-cloud/volease/internal/support/statefile"
)

// ProcessesFile lists the running children in the cluster directory.
const ProcessesFile = "processes.json"

// lockFile is separate from the directory, which a writer of the map locks.
const lockFile = "dev.lock"

// DefaultAcceptorCount is the size of a new cluster.
const DefaultAcceptorCount = 5

// startTimeout bounds the start of the acceptors, apart from their restart wait and the renewal interval that follows it.
const startTimeout = time.Minute

// ErrSettingsDiffer means that the directory holds a cluster with other settings.
var ErrSettingsDiffer = errors.New("the directory holds a cluster with other settings")

// Options are the parameters of Run.
type Options struct {
	Directory string
	// Executable is the absolute path of the volease binary.
	Executable string
	// AcceptorCount and the fields of Timing are zero for the defaults, or for the values of
	// the directory's existing cluster.
	AcceptorCount int
	Timing        placement.Timing
	// ReplaceAfter is the controller's --replace-after.
	ReplaceAfter time.Duration
	// OnStarted runs when the children exist.
	OnStarted func(*bootstrap.Cluster)
	// OnReady runs when every acceptor reports control.StateReady. statusPageURL is that of the first acceptor.
	OnReady func(cluster *bootstrap.Cluster, statusPageURL string)
	// OnExit runs for each child that exits while the cluster is ready.
	OnExit func(error)
}

// Run runs the cluster until ctx ends, and returns after all children have exited.
func Run(ctx context.Context, options Options) error {
	lock, err := lockDirectory(options.Directory)
	if err != nil {
		return err
	}
	defer func() { _ = atomicfile.UnlockAndClose(lock) }()
	cluster, err := openOrCreateCluster(ctx, options)
	if err != nil {
		return err
	}
	err = runProcesses(ctx, cluster, options)
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func lockDirectory(path string) (*os.File, error) {
	if err := os.MkdirAll(path, 0o755); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(path, lockFile), os.O_RDONLY|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("another cluster is running in %s: %w", path, err), file.Close())
	}
	return file, nil
}

func openOrCreateCluster(ctx context.Context, options Options) (*bootstrap.Cluster, error) {
	if _, err := os.Stat(filepath.Join(options.Directory, bootstrap.AdminFile)); errors.Is(err, fs.ErrNotExist) {
		acceptorCount := cmp.Or(options.AcceptorCount, DefaultAcceptorCount)
		return bootstrap.CreateLocalCluster(ctx, options.Directory, acceptorCount, options.Timing)
	}
	cluster, err := bootstrap.OpenCluster(ctx, options.Directory)
	if err != nil {
		return nil, err
	}
	// An earlier release, or one on another file system, may have written the configuration files.
	cluster.Operator.IsEphemeral = cluster.Operator.IsEphemeral || errors.Is(statefile.CheckDurable(cluster.Directory), statefile.ErrEphemeral)
	m := cluster.Map
	if isConflicting(options.AcceptorCount, len(m.Acceptors)) ||
		isConflicting(options.Timing.LeaseDuration, m.Timing.LeaseDuration) ||
		isConflicting(options.Timing.RenewInterval, m.Timing.RenewInterval) {
		return nil, fmt.Errorf("%w: %d acceptors, lease duration %v, renew interval %v",
			ErrSettingsDiffer, len(m.Acceptors), m.Timing.LeaseDuration, m.Timing.RenewInterval)
	}
	return cluster, nil
}

func isConflicting[T comparable](requested, existing T) bool {
	var zero T
	return requested != zero && requested != existing
}

func runProcesses(ctx context.Context, cluster *bootstrap.Cluster, options Options) error {
	// The parent-death signal follows the thread that started the child, not the process.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var children sync.WaitGroup
	defer children.Wait()
	ctx, stopChildren := context.WithCancel(ctx)
	defer stopChildren()

	exits := make(chan error, len(cluster.Map.Acceptors)+1)
	var processes []*process
	startChild := func(name, role string, arguments ...string) error {
		if cluster.Operator.IsEphemeral && role == "acceptor" {
			arguments = append(arguments, "--ephemeral-state")
		}
		child, err := startProcess(ctx, options.Executable, cluster, name, role, arguments...)
		if err != nil {
			return err
		}
		children.Go(func() { exits <- child.waitForExit() })
		processes = append(processes, child)
		return nil
	}
	var monitoringAddresses []string
	for _, acceptor := range cluster.Map.Acceptors {
		address, err := loopback.FindFreeAddress()
		if err != nil {
			return err
		}
		monitoringAddresses = append(monitoringAddresses, address.String())
		configFile := cluster.GetPath(bootstrap.FormatAcceptorFile(acceptor.Name))
		if err := startChild(acceptor.Name, "acceptor", "acceptor", "--config", configFile, "--metrics-listen", address.String()); err != nil {
			return err
		}
	}
	controllerArguments := []string{"controller", "--config", cluster.GetPath(bootstrap.AdminFile), "--replace-after", options.ReplaceAfter.String()}
	if err := startChild("controller", "controller", controllerArguments...); err != nil {
		return err
	}
	listing, err := json.MarshalIndent(processes, "", "  ")
	if err != nil {
		return err
	}
	if err := atomicfile.Write(cluster.GetPath(ProcessesFile), append(listing, '\n'), 0o644); err != nil {
		return err
	}
	defer os.Remove(cluster.GetPath(ProcessesFile)) //nolint:errcheck // a stale list is overwritten by the next run
	options.OnStarted(cluster)

	activationContext, cancelActivation := context.WithTimeout(ctx, startTimeout+cluster.Map.Timing.MaxLeaseDuration+cluster.Map.Timing.RenewInterval)
	defer cancelActivation()
	activation := make(chan error, 1)
	children.Go(func() { activation <- activateCluster(activationContext, cluster) })
	select {
	case err = <-activation:
	case err = <-exits:
	}
	if err != nil {
		return err
	}
	options.OnReady(cluster, "http://"+monitoringAddresses[0]+"/")
	for {
		select {
		case <-ctx.Done():
			return nil
		case err := <-exits:
			if ctx.Err() == nil {
				options.OnExit(err)
			}
		}
	}
}

// activateCluster is bootstrap.Cluster.Activate, but waits until "volease status" counts every acceptor as ready.
func activateCluster(ctx context.Context, cluster *bootstrap.Cluster) error {
	result, err := cluster.Operator.Recover(ctx, nil)
	if err != nil {
		return err
	}
	return cluster.WaitForState(ctx, result.Map.Acceptors, control.StateReady)
}
