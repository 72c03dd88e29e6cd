package supervisor

import (
	"encoding/gob"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/hostclock"
)

const (
	minUpdateInterval = 5 * time.Millisecond
	maxUpdateInterval = 500 * time.Millisecond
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
	// IsSeccompDisabled omits the filter that reports new process groups to the guard.
	IsSeccompDisabled bool
	// Signals are forwarded to the command.
	Signals <-chan os.Signal
	// GuardArguments is the argv with which the current executable calls RunGuard.
	GuardArguments []string
	// GetLeaseDuration returns the cluster's current lease duration.
	GetLeaseDuration func() time.Duration
	// Logger must not block.
	Logger *slog.Logger
}

// Run runs the command while lease is held. The command inherits the standard streams.
func Run(config Config, lease Lease) (Result, error) {
	if err := becomeSubreaper(); err != nil {
		return Result{}, err
	}
	sets, err := readCapabilities()
	if err != nil {
		return Result{}, err
	}
	if sets.mustDropSetUID() {
		config.Logger.Warn("the command runs without CAP_SETUID, because stopping another user's process requires CAP_KILL")
	}
	socket, guardPID, err := startGuard(config)
	if err != nil {
		return Result{}, fmt.Errorf("start the guard process: %w", err)
	}
	defer socket.Close()

	message, err := superviseGuard(config, lease, socket)
	if err != nil {
		killDescendants(ignoreExit, config.Logger)
		if errors.Is(err, errGuardOverdue) {
			return Result{LeaseLost: true}, nil
		}
		return Result{}, fmt.Errorf("guard process %d failed, and the command was killed: %w", guardPID, err)
	}
	_, _ = unix.Wait4(guardPID, nil, 0, nil) // The message already has the result.
	if message.Error != "" {
		return Result{}, errors.New(message.Error)
	}
	return message.Result, nil
}

func startGuard(config Config) (socket *os.File, pid int, err error) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return nil, 0, os.NewSyscallError("socketpair", err)
	}
	defer os.NewFile(uintptr(ends[1]), "wrapper socket").Close()
	socket = os.NewFile(uintptr(ends[0]), "guard socket")
	inherited, err := duplicateForChild(ends[1])
	if err != nil {
		return nil, 0, errors.Join(err, socket.Close())
	}
	defer os.NewFile(uintptr(inherited), "wrapper socket").Close()
	// /proc/self/exe is this version of the program, even after an upgrade replaced the file.
	pid, err = syscall.ForkExec("/proc/self/exe", append(config.GuardArguments, strconv.Itoa(inherited)), &syscall.ProcAttr{
		Env:   config.Environment,
		Files: []uintptr{0, 1, 2},
		Sys:   &syscall.SysProcAttr{Setsid: true},
	})
	if err != nil {
		return nil, 0, errors.Join(err, socket.Close())
	}
	return socket, pid, nil
}

var errGuardOverdue = errors.New("the guard process did not report before the lease's deadline")

// superviseGuard sends deadlines and signals until the guard reports its result.
func superviseGuard(config Config, lease Lease, socket *os.File) (resultMessage, error) {
	var message resultMessage
	received := make(chan error, 1)
	go func() { received <- gob.NewDecoder(socket).Decode(&message) }()

	encoder := gob.NewEncoder(socket)
	// A write fails only if the guard has exited, which the read reports.
	send := func(update updateMessage) { _ = encoder.Encode(update) }
	var plan schedule
	next := plan.computeDeadlines(hostclock.Now(), lease, config.GetLeaseDuration())
	err := encoder.Encode(startMessage{
		Version: protocolVersion, Path: config.Path, Arguments: config.Arguments,
		StopTimeout: config.StopTimeout, HealthTimeout: config.HealthTimeout, IsSeccompDisabled: config.IsSeccompDisabled, Deadlines: next,
	})
	if err != nil {
		return resultMessage{}, err
	}
	childExits := make(chan os.Signal, 1)
	signal.Notify(childExits, unix.SIGCHLD)
	defer signal.Stop(childExits)
	health := newHealthChecker(config)
	defer health.killCheck()
	// The first grant is short and is extended within a few round trips, so updates start early.
	for interval := minUpdateInterval; ; interval = min(2*interval, maxUpdateInterval) {
		timeLeft := next.Terminate.GetTimeLeft(hostclock.Now())
		select {
		case err := <-received:
			return message, err
		case forwarded := <-config.Signals:
			send(updateMessage{Signal: forwarded.(syscall.Signal)})
		case <-childExits:
		case <-time.After(max(minUpdateInterval, min(interval, timeLeft/3))):
		}
		reapChildren(health.recordExit) // As PID 1, this process also inherits orphans.
		now := hostclock.Now()
		next = plan.computeDeadlines(now, lease, config.GetLeaseDuration())
		if next.Kill.GetTimeLeft(now) <= -plan.getMargin()/2 {
			return resultMessage{}, errGuardOverdue
		}
		send(updateMessage{Deadlines: next, IsUnhealthy: health.hasTimedOut()})
		health.startCheckIfDue()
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
