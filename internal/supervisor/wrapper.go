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
	shared, sharedDescriptor, err := createSharedDeadlines()
	if err != nil {
		return Result{}, err
	}
	socket, guardPID, err := startGuard(config)
	_ = unix.Close(sharedDescriptor) // The guard has inherited it.
	if err != nil {
		return Result{}, fmt.Errorf("start the guard process: %w", err)
	}
	defer socket.Close()

	var message resultMessage
	reported := make(chan struct{})
	go func() {
		defer close(reported)
		err = gob.NewDecoder(socket).Decode(&message)
	}()
	w := wrapper{config: config, lease: lease, shared: shared}
	w.publishDeadlines()
	updates := make(chan updateMessage, 1)
	defer close(updates)
	go sendMessages(socket, startMessage{
		Version: protocolVersion, Path: config.Path, Arguments: config.Arguments, DeadlinesDescriptor: sharedDescriptor,
		StopTimeout: config.StopTimeout, HealthTimeout: config.HealthTimeout, IsSeccompDisabled: config.IsSeccompDisabled,
	}, updates, config.Signals)
	hasReported := w.superviseGuard(updates, reported)
	isLeaseEnding := w.publishDeadlines().Terminate.GetTimeLeft(hostclock.Now()) <= 0
	if !hasReported || err != nil {
		killDescendants(ignoreExit, config.Logger)
	}
	// A guard that was not overdue has left its result in the socket.
	<-reported
	if err != nil {
		if isLeaseEnding {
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

// sendMessages is the only writer of socket, so that a guard that does not read blocks nothing else.
// It returns when updates is closed or the guard has exited, which the reader of socket reports.
func sendMessages(socket *os.File, start startMessage, updates <-chan updateMessage, signals <-chan os.Signal) {
	encoder := gob.NewEncoder(socket)
	for err := encoder.Encode(start); err == nil; {
		select {
		case forwarded := <-signals:
			err = encoder.Encode(updateMessage{Signal: forwarded.(syscall.Signal)})
		case update, isOpen := <-updates:
			if !isOpen {
				return
			}
			err = encoder.Encode(update)
		}
	}
}

type wrapper struct {
	config Config
	lease  Lease
	shared *sharedDeadlines
	plan   schedule
}

func (w *wrapper) publishDeadlines() deadlines {
	next := w.plan.computeDeadlines(hostclock.Now(), w.lease, w.config.GetLeaseDuration())
	w.shared.store(next)
	return next
}

// superviseGuard publishes deadlines until reported is closed or the guard is overdue.
func (w *wrapper) superviseGuard(updates chan<- updateMessage, reported <-chan struct{}) (hasReported bool) {
	childExits := make(chan os.Signal, 1)
	signal.Notify(childExits, unix.SIGCHLD)
	defer signal.Stop(childExits)
	health := newHealthChecker(w.config)
	defer health.killCheck()
	// The first grant is short and is extended within a few round trips, so updates start early.
	for interval := minUpdateInterval; ; interval = min(2*interval, maxUpdateInterval) {
		reapChildren(health.recordExit) // As PID 1, this process also inherits orphans.
		next, now := w.publishDeadlines(), hostclock.Now()
		if next.Kill.GetTimeLeft(now) <= -w.plan.getMargin()/2 {
			return false
		}
		select {
		case updates <- updateMessage{IsUnhealthy: health.hasTimedOut()}:
		default: // The guard has not read the previous update.
		}
		health.startCheckIfDue()
		select {
		case <-reported:
			return true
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
