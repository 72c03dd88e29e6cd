package supervisor

import (
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// The wrapper sends one startMessage and then updateMessages; the guard sends one
// resultMessage. All are gob-encoded on a socket pair.
const protocolVersion = 1

// role selects what a process that calls RunGuard does.
type role int

const (
	roleGuard role = iota
	roleCommand
	roleTrialGuard
	roleTrialCommand
	roleTrialMemory
	roleCheckRunner
)

type startMessage struct {
	Version          int
	Role             role
	GuardArguments   []string
	Path             string
	Arguments        []string
	Environment      []string
	StopTimeout      time.Duration
	HealthTimeout    time.Duration
	Mechanism        mechanism
	CanRaisePriority bool
	// AllowsUncontained is as in HostOptions.
	AllowsUncontained bool
	// DeadlinesDescriptor is the inherited descriptor of the sharedDeadlines.
	DeadlinesDescriptor int
	// ProbeDescriptor is the inherited peer of wrapper.executionProbe.
	ProbeDescriptor int
}

// updateMessage carries a signal for the command, or announces new sharedDeadlines if Signal is 0.
type updateMessage struct {
	Signal syscall.Signal
	// IsUnhealthy reports that no health check has succeeded for Config.HealthTimeout.
	IsUnhealthy bool
}

// checkMessage is the check runner's reply to one request.
type checkMessage struct {
	ExitCode int
	// Error is not empty if the check has not run.
	Error string
}

type resultMessage struct {
	Result Result
	Error  string
}

// Result describes how the command ended.
type Result struct {
	// ExitCode is the command's exit code, or 128 plus the number of the signal that ended it.
	ExitCode int
	// LeaseLost reports that the command was stopped, or not started, because the lease was
	// about to expire.
	LeaseLost bool
	// IsUnhealthy reports that the command was stopped because Config.HealthTimeout passed.
	IsUnhealthy bool
}

// GetSignalExitCode returns the exit code by which shells report a fatal signal.
func GetSignalExitCode(fatal syscall.Signal) int { return 128 + int(fatal) }

func getExitCode(status unix.WaitStatus) int {
	if status.Signaled() {
		return GetSignalExitCode(status.Signal())
	}
	return status.ExitStatus()
}

func describeStatus(status unix.WaitStatus) string {
	if status.Signaled() {
		return unix.SignalName(status.Signal())
	}
	return fmt.Sprintf("exit code %d", status.ExitStatus())
}

// SubscribeToSignals returns a channel with the signals that are forwarded to the command.
// An ignored SIGHUP, as under nohup, stays ignored and is inherited by the command.
func SubscribeToSignals() <-chan os.Signal {
	signals := make(chan os.Signal, 16)
	signal.Notify(signals, syscall.SIGTERM, syscall.SIGINT, syscall.SIGQUIT,
		syscall.SIGUSR1, syscall.SIGUSR2, syscall.SIGWINCH)
	if !signal.Ignored(syscall.SIGHUP) {
		signal.Notify(signals, syscall.SIGHUP)
	}
	return signals
}
