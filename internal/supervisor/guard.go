package supervisor

import (
	"encoding/gob"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/hostclock"
)

// orphanTimeout is the time from SIGTERM to SIGKILL when the command leaves descendants
// behind or is unhealthy, or the wrapper exits.
const orphanTimeout = time.Second

type guard struct {
	stopTimeout   time.Duration
	healthTimeout time.Duration
	shared        *sharedDeadlines
	deadlines     deadlines
	timer         *resumeTimer
	// commandPID is also the command's process group. It is 0 once the command is reaped.
	commandPID int
	// stopDeadline is the time of SIGKILL after a request to stop.
	stopDeadline hostclock.Time
	// suspendedAt is when the command was first seen stopped by a signal. It is zero while the command runs.
	suspendedAt time.Time
	// isLeaseEnding is set once deadlines.Terminate has passed.
	isLeaseEnding bool
	isTerminated  bool
	result        Result
}

// RunGuard is the main function of the guard process. descriptor is the socket to the
// wrapper, whose number Run appends to Config.GuardArguments.
func RunGuard(descriptor int, logger *slog.Logger) error {
	// The parent-death signal, the privileges and the seccomp filter belong to the thread that starts the command.
	runtime.LockOSThread()
	// A service manager may signal every process of the unit. Only the wrapper forwards.
	SubscribeToSignals()

	unix.CloseOnExec(descriptor)
	socket := os.NewFile(uintptr(descriptor), "wrapper socket")
	defer socket.Close()
	decoder := gob.NewDecoder(socket)
	var start startMessage
	if err := decoder.Decode(&start); err != nil {
		return fmt.Errorf("read the start message from descriptor %d: %w", descriptor, err)
	}
	if start.Version != protocolVersion {
		return fmt.Errorf("start message has version %d, expected %d", start.Version, protocolVersion)
	}

	shared, err := mapSharedDeadlines(start.DeadlinesDescriptor)
	if err != nil {
		return err
	}
	g := &guard{
		stopTimeout:   start.StopTimeout,
		healthTimeout: start.HealthTimeout,
		shared:        shared,
		stopDeadline:  hostclock.Time{Boottime: math.MaxInt64, MonotonicRaw: math.MaxInt64},
	}
	var message resultMessage
	if err := g.runCommand(start, receiveUpdates(decoder)); err != nil {
		message.Error = err.Error()
	}
	g.signalProcessGroup(unix.SIGKILL)
	killDescendants(g.recordExit, logger)
	message.Result = g.result
	if err := gob.NewEncoder(socket).Encode(message); !errors.Is(err, unix.EPIPE) {
		return err
	}
	return nil
}

// receiveUpdates returns a channel that is closed when the wrapper has exited.
func receiveUpdates(decoder *gob.Decoder) <-chan updateMessage {
	updates := make(chan updateMessage)
	go func() {
		defer close(updates)
		for {
			var update updateMessage
			if decoder.Decode(&update) != nil {
				return
			}
			updates <- update
		}
	}()
	return updates
}

// runCommand returns when no descendants remain or SIGKILL is due.
func (g *guard) runCommand(start startMessage, updates <-chan updateMessage) error {
	wakeups := make(chan os.Signal, 1)
	signal.Notify(wakeups, unix.SIGCHLD, unix.SIGCONT)
	if err := g.prepareProcess(); err != nil {
		return err
	}
	if err := g.startCommand(start); err != nil {
		return err
	}
	for reapChildren(g.recordExit) {
		g.checkSuspension()
		timeLeft := g.enforceDeadlines(hostclock.Now())
		if timeLeft <= 0 {
			return nil
		}
		delay := hostclock.DeductSlew(timeLeft)
		if err := g.timer.arm(delay); err != nil {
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
		case <-wakeups:
		case <-time.After(delay): // SIGSTOP discards a pending SIGCONT of the resume timer.
		}
	}
	return nil
}

func (g *guard) prepareProcess() (err error) {
	if err := becomeSubreaper(); err != nil {
		return err
	}
	err = restrictPrivileges()
	if err != nil {
		return err
	}
	g.timer, err = createResumeTimer()
	return err
}

func (g *guard) startCommand(start startMessage) (err error) {
	// A descendant can join the guard's own group.
	killer := &groupKiller{pipes: map[int]killPipe{}}
	if err := killer.addGroups(os.Getpid()); err != nil {
		return err
	}
	attributes := &syscall.SysProcAttr{Setpgid: true, Pdeathsig: unix.SIGKILL}
	if !start.IsSeccompDisabled {
		if filter := installGroupFilter(); filter != nil {
			marker := exemptionMarker << 32
			attributes.Pgid = int(marker)
			go filter.answerCalls(killer)
		}
	}
	now := hostclock.Now()
	timeLeft := g.shared.load().Terminate.GetTimeLeft(now)
	if timeLeft <= 0 {
		g.result.LeaseLost = true
		return nil
	}
	if err := g.timer.arm(hostclock.DeductSlew(timeLeft)); err != nil {
		return err
	}
	g.commandPID, err = syscall.ForkExec(start.Path, start.Arguments, &syscall.ProcAttr{
		Env:   os.Environ(),
		Files: []uintptr{0, 1, 2},
		Sys:   attributes,
	})
	if err != nil {
		return fmt.Errorf("execute %s: %w", start.Path, err)
	}
	return killer.addGroups(g.commandPID)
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
	case g.healthTimeout == 0 || !isSuspended(g.commandPID):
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
	switch update.Signal {
	case 0:
	case unix.SIGTERM, unix.SIGINT:
		g.signalProcessGroup(update.Signal)
		g.scheduleKill(g.stopTimeout)
	default:
		if g.commandPID != 0 {
			_ = unix.Kill(g.commandPID, update.Signal) // The unreaped child exists.
		}
	}
}

func (g *guard) signalProcessGroup(signal syscall.Signal) {
	if g.commandPID != 0 {
		_ = unix.Kill(-g.commandPID, signal) // ESRCH means that the command changed its group.
	}
}

func (g *guard) terminateDescendants() {
	if !g.isTerminated {
		g.isTerminated = true
		_ = signalDescendants(unix.SIGTERM) // killDescendants reports a process that cannot be signalled.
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
