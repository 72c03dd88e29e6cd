package supervisor

import (
	"cmp"
	"errors"
	"log/slog"
	"math"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/node/hostclock"
)

// orphanTimeout is the time from SIGTERM to SIGKILL when the command leaves descendants
// behind or is unhealthy, or the wrapper exits.
const orphanTimeout = time.Second

type guard struct {
	stopTimeout   time.Duration
	healthTimeout time.Duration
	shared        *sharedDeadlines
	deadlines     deadlines
	// resumeTimer sends SIGCONT at the next deadline. killTimer kills this process, and thereby
	// everything in containment, if it fails to act at deadlines.Kill.
	resumeTimer, killTimer *signalTimer
	containment            *containment
	terminations           terminationRelay
	// commandPID is also the command's process group. It is 0 once the command is reaped.
	commandPID int
	// executed delivers the result of the command's execve. It is nil afterwards.
	executed chan error
	// pendingSignals wait for the end of execve, before which they would not reach the command.
	pendingSignals []syscall.Signal
	// stopDeadline is the time of SIGKILL after a request to stop.
	stopDeadline hostclock.Time
	// suspendedAt is when the command was first seen stopped by a signal. It is zero while the command runs.
	suspendedAt time.Time
	// isLeaseEnding is set once deadlines.Terminate has passed.
	isLeaseEnding    bool
	isTerminated     bool
	result           Result
	namespaceWarning sync.Once
}

// guardCommand runs the command, and sends the result when all descendants have exited.
func guardCommand(wrapper channel, start startMessage, logger *slog.Logger) error {
	// A service manager may signal every process of the unit. Only the wrapper forwards.
	SubscribeToSignals()
	shared, err := mapSharedDeadlines(start.DeadlinesDescriptor)
	if err != nil {
		return err
	}
	g := &guard{
		stopTimeout:   start.StopTimeout,
		healthTimeout: start.HealthTimeout,
		shared:        shared,
		terminations:  startTerminationRelay(),
		containment:   newContainment(),
		stopDeadline:  hostclock.Time{Boottime: math.MaxInt64, MonotonicRaw: math.MaxInt64},
	}
	var message resultMessage
	if err := g.runCommand(start, receiveMessages[updateMessage](wrapper), logger); err != nil {
		message.Error = err.Error()
	}
	g.killDescendants(logger)
	if g.executed != nil && message.Error == "" {
		if err := <-g.executed; err != nil {
			message.Error = err.Error()
		}
	}
	message.Result = g.result
	if err := wrapper.Encode(message); !errors.Is(err, unix.EPIPE) {
		return err
	}
	return nil
}

// runCommand returns when no descendants remain or SIGKILL is due.
func (g *guard) runCommand(start startMessage, updates <-chan updateMessage, logger *slog.Logger) error {
	wakeups := make(chan os.Signal, 1)
	signal.Notify(wakeups, unix.SIGCHLD, unix.SIGCONT)
	if err := g.prepareProcess(); err != nil {
		return err
	}
	if err := g.startCommand(start); err != nil || g.isLeaseEnding {
		return err
	}
	for {
		hasChildren := g.containment.reapProcesses(g.recordExit)
		if !hasChildren && !g.containment.killer.hasMembers() {
			return nil
		}
		g.checkSuspension()
		now := hostclock.Now()
		timeLeft := g.enforceDeadlines(now)
		if timeLeft <= 0 {
			return nil
		}
		if !hasChildren { // The exit of another process's child raises no signal.
			timeLeft = min(timeLeft, orphanTimeout/10)
		}
		if err := g.armTimers(now, timeLeft); err != nil {
			return err
		}
		select {
		case update, isOpen := <-updates:
			if isOpen {
				g.applyUpdate(update)
			} else {
				updates = nil
				g.terminateDescendants()
				g.scheduleKill(orphanTimeout)
			}
		case err := <-g.executed:
			g.executed = nil
			if err != nil {
				return err
			}
			g.finishStart()
		case call := <-g.containment.namespaceCalls:
			call.result <- g.answerNamespaceCall(call.threadID, start.AllowsUncontained, logger)
		case <-g.terminations.due:
			g.forwardSignal(unix.SIGTERM)
		case <-wakeups:
		case <-time.After(hostclock.DeductSlew(timeLeft)): // SIGSTOP discards a pending SIGCONT of the resume timer.
		}
	}
}

// answerNamespaceCall denies the call of a thread that the exit of this process might not kill afterwards.
func (g *guard) answerNamespaceCall(threadID int, allowsUncontained bool, logger *slog.Logger) unix.Errno {
	err := g.containment.traceCaller(threadID)
	if err == nil {
		return 0
	}
	result, consequence := unix.EPERM, "its call fails with EPERM"
	if allowsUncontained {
		result, consequence = 0, uncontainedRisk
	}
	g.namespaceWarning.Do(func() {
		logger.Warn("cannot trace a descendant that enters a PID or user namespace: "+consequence, "thread_id", threadID, "error", err)
	})
	return result
}

func (g *guard) prepareProcess() (err error) {
	if err := cmp.Or(becomeSubreaper(), restrictPrivileges()); err != nil {
		return err
	}
	if g.resumeTimer, err = createSignalTimer(unix.SIGCONT); err != nil {
		return err
	}
	g.killTimer, err = createSignalTimer(unix.SIGKILL)
	return err
}

// armTimers leaves the guard a quarter of the time from SIGTERM to SIGKILL to act on deadlines.Kill.
func (g *guard) armTimers(now hostclock.Time, timeLeft time.Duration) error {
	margin := g.deadlines.Kill.GetTimeLeft(g.deadlines.Terminate)
	return cmp.Or(g.killTimer.arm(now, g.deadlines.Kill.GetTimeLeft(now)+margin/4), g.resumeTimer.arm(now, timeLeft))
}

// startCommand lets the command execute only after it is contained and the timers are armed.
func (g *guard) startCommand(start startMessage) error {
	start.Role = roleCommand
	child, pid, err := g.containment.startProcess(start, &syscall.SysProcAttr{Setpgid: true, Pdeathsig: unix.SIGKILL})
	if err != nil {
		return err
	}
	// preventExecution is unsafe if another process than the child has this descriptor after commitStart.
	if err := unix.Close(start.ProbeDescriptor); err != nil {
		return os.NewSyscallError("close", err)
	}
	if err := detachRemoteFiles(); err != nil {
		return err
	}
	if start.CanRaisePriority {
		raisePriority(pid)
	}
	now := hostclock.Now()
	g.commandPID, g.deadlines = pid, g.shared.load()
	timeLeft := g.deadlines.Terminate.GetTimeLeft(now)
	if timeLeft <= 0 {
		g.isLeaseEnding, g.result.LeaseLost = true, true
		return nil
	}
	if err := g.armTimers(now, timeLeft); err != nil {
		return err
	}
	g.shared.commandPID.Store(int64(pid))
	if !g.shared.commitStart() {
		return errors.New("the wrapper has cancelled the start of the command")
	}
	executed := make(chan error, 1)
	g.executed = executed
	go func() {
		defer close(executed)
		defer child.Close()
		// A successful execve closes the socket, and so does an exit, which recordExit reports.
		var failure string
		if child.Encode(true) == nil && child.Decode(&failure) == nil {
			executed <- errors.New(failure)
		}
	}()
	return nil
}

// finishStart follows the command's execve.
func (g *guard) finishStart() {
	g.shared.isStartFinished.Store(true)
	g.terminations.watchContinuations()
	for _, pending := range g.pendingSignals {
		g.forwardSignal(pending)
	}
}

// killDescendants returns when all descendants have exited.
func (g *guard) killDescendants(logger *slog.Logger) {
	g.containment.killKnownProcesses()
	// The exit of this process would kill nothing more, and would end the search for other descendants.
	if g.killTimer != nil {
		_ = g.killTimer.disarm() // If the timer fires, the wrapper continues the search.
	}
	killUntilGone(logger, func() (bool, error) {
		if !g.containment.reapProcesses(g.recordExit) && !g.containment.killer.hasMembers() {
			return true, nil
		}
		g.containment.killKnownProcesses()
		return false, killChildren()
	})
}

// enforceDeadlines sends SIGTERM if it is due, and returns the time until the next deadline.
// A result that is not positive means that SIGKILL is due.
func (g *guard) enforceDeadlines(now hostclock.Time) time.Duration {
	// A command that received SIGTERM for a lost lease must not outlive that deadline.
	if !g.isLeaseEnding {
		g.deadlines = g.shared.load()
	}
	timeLeft := g.deadlines.Terminate.GetTimeLeft(now)
	if timeLeft <= 0 {
		g.isLeaseEnding = true
		g.result.LeaseLost = g.result.LeaseLost || g.commandPID != 0
		g.shared.isLeaseLost.Store(g.result.LeaseLost)
		timeLeft = g.deadlines.Kill.GetTimeLeft(now)
	}
	if timeLeft > 0 && (g.isLeaseEnding || g.commandPID == 0) {
		g.terminateDescendants()
	}
	return min(timeLeft, g.stopDeadline.GetTimeLeft(now))
}

// checkSuspension runs on each SIGCHLD, which reports a stop or a continuation, and on each update.
func (g *guard) checkSuspension() {
	switch {
	case g.healthTimeout == 0 || !g.containment.isProcessSuspended(g.commandPID):
		g.suspendedAt = time.Time{}
	case g.suspendedAt.IsZero():
		g.suspendedAt = time.Now()
	case time.Since(g.suspendedAt) > g.healthTimeout:
		g.stopUnhealthyCommand()
	}
}

// stopUnhealthyCommand leaves a command that is already stopping the rest of its stop timeout.
func (g *guard) stopUnhealthyCommand() {
	if !g.isKillScheduled() {
		g.result.IsUnhealthy = true
		g.terminateDescendants()
		g.scheduleKill(orphanTimeout)
	}
}

func (g *guard) isKillScheduled() bool { return g.stopDeadline.Boottime != math.MaxInt64 }

func (g *guard) applyUpdate(update updateMessage) {
	if update.IsUnhealthy {
		g.stopUnhealthyCommand()
	}
	if isStopSignal(update.Signal) {
		g.scheduleKill(g.stopTimeout)
	}
	if update.Signal == unix.SIGTERM {
		g.terminations.scheduleSignal(g.stopTimeout)
	} else if update.Signal != 0 {
		g.forwardSignal(update.Signal)
	}
}

func isStopSignal(signal syscall.Signal) bool { return signal == unix.SIGTERM || signal == unix.SIGINT }

func (g *guard) forwardSignal(signal syscall.Signal) {
	switch {
	case g.executed != nil:
		g.pendingSignals = append(g.pendingSignals, signal)
	case g.commandPID == 0:
	case isStopSignal(signal):
		_ = unix.Kill(-g.commandPID, signal) // ESRCH means that the command changed its group.
	default:
		_ = unix.Kill(g.commandPID, signal) // The unreaped child exists.
	}
}

func (g *guard) terminateDescendants() {
	if !g.isTerminated {
		g.isTerminated = true
		g.containment.terminateProcesses()
	}
}

// scheduleKill never postpones SIGKILL.
func (g *guard) scheduleKill(timeout time.Duration) {
	if now := hostclock.Now(); timeout < g.stopDeadline.GetTimeLeft(now) {
		g.stopDeadline = now.Add(timeout)
	}
}

func (g *guard) recordExit(pid int, status unix.WaitStatus) {
	if pid != g.commandPID {
		return
	}
	g.commandPID = 0
	g.result.ExitCode = getExitCode(status)
	// After a request to stop, descendants keep the rest of the stop timeout.
	if !g.isKillScheduled() {
		g.scheduleKill(orphanTimeout)
	}
}
