package supervisor

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/node/hostclock"
)

const (
	minUpdateInterval = 5 * time.Millisecond
	maxUpdateInterval = 500 * time.Millisecond
	// startTimeout plus the lease duration is how long the guard may take to start the command.
	startTimeout = 10 * time.Second
	// cleanupTimeout bounds each wait for a process that cannot act as primary, because the lease is renewed meanwhile.
	cleanupTimeout = time.Second
)

// Lease is the part of a volease.Lease that Run uses.
type Lease interface {
	TimeLeft() time.Duration
}

// Config describes the command.
type Config struct {
	// Path is the executable, and Arguments is its argv, including argv[0].
	Path      string
	Arguments []string
	// Environment is the command's whole environment.
	Environment []string
	// StopTimeout is the time from a forwarded SIGTERM or SIGINT to SIGKILL.
	StopTimeout time.Duration
	// HealthCheck is a shell command that exits with 0 while the command is healthy. It may be empty.
	HealthCheck string
	// HealthTimeout is how long the command may be stopped by a signal, or have no successful
	// HealthCheck. Without a HealthCheck, 0 means no limit.
	HealthTimeout time.Duration
	// Signals are forwarded to the command.
	Signals <-chan os.Signal
	// GetLeaseDuration returns the cluster's current lease duration.
	GetLeaseDuration func() time.Duration
	// Logger must not block.
	Logger *slog.Logger
}

// Run runs the command while lease is held. The command inherits the standard streams.
func Run(host *Host, config Config, lease Lease) (Result, error) {
	host.logRestrictions(config.Logger)
	// An abandoned guard receives no startMessage, and so starts no command.
	w, err := startWithTimeout(startTimeout+config.GetLeaseDuration(), func() (*wrapper, error) {
		w := &wrapper{config: config, lease: lease, shared: host.shared, unrelatedSessions: listUnrelatedSessions(0)}
		return w, w.startChildren(host)
	})
	if err != nil {
		return Result{}, fmt.Errorf("start the guard process: %w", err)
	}
	defer w.guard.Close()
	defer w.executionProbe.Close()
	defer w.health.stopRunner()

	var message resultMessage
	reported := make(chan struct{})
	go func() {
		defer close(reported)
		err = w.guard.Decode(&message)
	}()
	w.publishDeadlines()
	updates := make(chan updateMessage, 1)
	defer close(updates)
	go sendMessages(w.guard, startMessage{
		Version: protocolVersion, Path: config.Path, Arguments: config.Arguments, Environment: config.Environment,
		StopTimeout: config.StopTimeout, HealthTimeout: config.HealthTimeout, GuardArguments: host.guardArguments,
		DeadlinesDescriptor: host.sharedDescriptor, Mechanism: host.selection.mechanism, CanRaisePriority: host.selection.canRaisePriority,
		AllowsUncontained: host.allowsUncontained, ProbeDescriptor: w.probeDescriptor,
	}, updates, config.Signals)
	hasReported := w.superviseGuard(updates, reported)
	isLeaseEnding := w.publishDeadlines().Terminate.GetTimeLeft(hostclock.Now()) <= 0
	switch {
	case hasReported && err == nil:
		w.reapGuard()
	case w.preventExecution():
		// No process can act as primary, so one that cannot exit must not delay the release.
		_, killError := w.killDescendantsOnce()
		w.reapGuard()
		return w.reportGuardFailure(isLeaseEnding, errors.Join(errors.New("failed before the start of the command"), killError))
	default:
		w.killCommand()
	}
	// A guard that was not overdue has left its result in the socket.
	<-reported
	if err != nil {
		return w.reportGuardFailure(isLeaseEnding, fmt.Errorf("failed, and the command was killed: %w", err))
	}
	if message.Error != "" {
		return Result{}, errors.New(message.Error)
	}
	return message.Result, nil
}

// startChildren has all forks of Run. A fork can stop the renewals, which is harmless only before the command starts.
func (w *wrapper) startChildren(host *Host) (err error) {
	if w.executionProbe, w.probeDescriptor, err = createSocketPair(); err != nil {
		return err
	}
	w.guard, w.guardPID, err = startChild(host.guardArguments, &syscall.ProcAttr{
		Env: w.config.Environment, Files: []uintptr{0, 1, 2}, Sys: &syscall.SysProcAttr{Setsid: true},
	})
	// Only the guard may inherit these.
	if err = errors.Join(err, unix.Close(host.sharedDescriptor), unix.Close(w.probeDescriptor)); err != nil {
		return errors.Join(err, w.executionProbe.Close())
	}
	if w.health, err = startHealthChecker(w.config, host.guardArguments); err != nil {
		return errors.Join(fmt.Errorf("start the check runner: %w", err), w.executionProbe.Close(), w.guard.Close())
	}
	return nil
}

// sendMessages is the only writer of guard, so that a guard that does not read blocks nothing else.
// It returns when updates is closed or the guard has exited, which the reader of guard reports.
func sendMessages(guard channel, start startMessage, updates <-chan updateMessage, signals <-chan os.Signal) {
	for err := guard.Encode(start); err == nil; {
		select {
		case forwarded := <-signals:
			err = guard.Encode(updateMessage{Signal: forwarded.(syscall.Signal)})
		case update, isOpen := <-updates:
			if !isOpen {
				return
			}
			err = guard.Encode(update)
		}
	}
}

type wrapper struct {
	config   Config
	lease    Lease
	shared   *sharedDeadlines
	plan     schedule
	health   *healthChecker
	guard    channel
	guardPID int
	// executionProbe carries no data; see preventExecution. probeDescriptor is the number of its peer in the guard.
	executionProbe  channel
	probeDescriptor int
	// guardStatus describes the exit of the guard. It is empty until the guard is reaped.
	guardStatus string
	// unrelatedSessions have processes that this process inherited, and none of the command.
	unrelatedSessions map[int]bool
}

func (w *wrapper) recordExit(pid int, status unix.WaitStatus) {
	if pid == w.guardPID {
		w.guardStatus = describeStatus(status)
	}
	w.health.recordExit(pid)
}

func (w *wrapper) publishDeadlines() deadlines {
	next := w.plan.computeDeadlines(hostclock.Now(), w.lease, w.config.GetLeaseDuration())
	w.shared.store(next)
	return next
}

// superviseGuard publishes deadlines until reported is closed or the guard is overdue. No call in its loop may block.
func (w *wrapper) superviseGuard(updates chan<- updateMessage, reported <-chan struct{}) (hasReported bool) {
	childExits := make(chan os.Signal, 1)
	signal.Notify(childExits, unix.SIGCHLD)
	defer signal.Stop(childExits)
	startDeadline := time.Now().Add(startTimeout + w.config.GetLeaseDuration())
	// The first grant is short and is extended within a few round trips, so updates start early.
	for interval := minUpdateInterval; ; interval = min(2*interval, maxUpdateInterval) {
		reapChildren(w.recordExit) // As PID 1, this process also inherits orphans.
		next, now := w.publishDeadlines(), hostclock.Now()
		if next.Kill.GetTimeLeft(now) <= -w.plan.getMargin()/2 {
			return false
		}
		if !w.shared.isStartFinished.Load() && time.Now().After(startDeadline) {
			w.config.Logger.Error("the guard did not start the command before its timeout", "guard_pid", w.guardPID)
			return false
		}
		if !w.shared.isCommandStarted() { // The guard has no timers yet.
			if w.guard.isConnected() {
				_ = unix.Kill(w.guardPID, unix.SIGCONT) // The timeout covers a failure.
			}
			w.health.restartTimeout()
		}
		select {
		case updates <- updateMessage{IsUnhealthy: w.health.hasTimedOut()}:
		default: // The guard has not read the previous update.
		}
		w.health.startCheckIfDue()
		w.updateUnrelatedSessions()
		select {
		case <-reported:
			return true
		case result := <-w.health.results:
			w.health.finishCheck(result)
		case <-childExits:
		case <-time.After(max(minUpdateInterval, min(interval, next.Terminate.GetTimeLeft(now)/3))):
		}
	}
}

// schedule derives the guard's deadlines from the lease's deadline.
type schedule struct {
	// maxTimeLeft approximates the duration of the term's renewals, which grows to the lease duration.
	maxTimeLeft time.Duration
}

// getMargin returns the time from SIGTERM to SIGKILL, and from SIGKILL to the lease's deadline.
func (s *schedule) getMargin() time.Duration {
	return s.maxTimeLeft - hostclock.DeductSlew(s.maxTimeLeft)
}

// computeDeadlines reads the lease after now was read, so a pause in between is conservative.
func (s *schedule) computeDeadlines(now hostclock.Time, lease Lease, leaseDuration time.Duration) deadlines {
	timeLeft := lease.TimeLeft()
	s.maxTimeLeft = min(max(s.maxTimeLeft, timeLeft), leaseDuration)
	return deadlines{
		Terminate: now.Add(timeLeft - 2*s.getMargin()),
		Kill:      now.Add(timeLeft - s.getMargin()),
	}
}
