package supervisor

import (
	"encoding/gob"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// channel is one end of the socket between a process and a child that runs the same executable.
type channel struct {
	*os.File
	*gob.Encoder
	*gob.Decoder
}

func openChannel(descriptor int) channel {
	socket := os.NewFile(uintptr(descriptor), "supervisor socket")
	return channel{socket, gob.NewEncoder(socket), gob.NewDecoder(socket)}
}

// isConnected reports whether the other end is known to be open.
func (c channel) isConnected() (isConnected bool) {
	connection, err := c.SyscallConn()
	return err == nil && connection.Control(func(descriptor uintptr) {
		_, err := unix.Write(int(descriptor), nil) // Unlike poll, this needs no further system call from an inherited filter.
		isConnected = err == nil
	}) == nil && isConnected
}

// createSocketPair returns one end of a socket, and the descriptor of its peer, which child processes inherit.
func createSocketPair() (local channel, inherited int, err error) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return channel{}, 0, os.NewSyscallError("socketpair", err)
	}
	defer openChannel(ends[1]).Close()
	local = openChannel(ends[0])
	if inherited, err = duplicateForChild(ends[1]); err != nil {
		return channel{}, 0, errors.Join(err, local.Close())
	}
	return local, inherited, nil
}

// receiveMessages returns a channel that is closed when the peer of sender is closed.
func receiveMessages[T any](sender channel) <-chan T {
	messages := make(chan T)
	go func() {
		defer close(messages)
		for {
			var message T
			if sender.Decode(&message) != nil {
				return
			}
			messages <- message
		}
	}()
	return messages
}

// startChild starts a process that calls RunGuard and then waits for a startMessage.
func startChild(guardArguments []string, attributes *syscall.ProcAttr) (child channel, pid int, err error) {
	child, inherited, err := createSocketPair()
	if err != nil {
		return channel{}, 0, err
	}
	defer openChannel(inherited).Close()
	// /proc/self/exe is this version of the program, even after an upgrade replaced the file.
	pid, err = syscall.ForkExec("/proc/self/exe", append(guardArguments, strconv.Itoa(inherited)), attributes)
	if err != nil {
		return channel{}, 0, errors.Join(err, child.Close())
	}
	return child, pid, nil
}

// startWithTimeout abandons start after timeout. ForkExec returns only after execve, which flushes the
// files that it closes, and so blocks if standard error is on a stalled file system.
func startWithTimeout[T any](timeout time.Duration, start func() (T, error)) (started T, err error) {
	type outcome struct {
		value T
		err   error
	}
	outcomes := make(chan outcome, 1)
	go func() {
		value, err := start()
		outcomes <- outcome{value, err}
	}()
	select {
	case result := <-outcomes:
		return result.value, result.err
	case <-time.After(timeout):
		return started, fmt.Errorf("fork and execve did not return within %v", timeout)
	}
}

// buildAuxiliaryEnvironment returns the environment of the auxiliary processes. Each of their
// threads counts against pids.max. The Go runtime uses the first of two equal names.
func buildAuxiliaryEnvironment() []string {
	return append([]string{"GOMAXPROCS=1", "GOGC=off"}, os.Environ()...)
}

// RunGuard is the main function of the guard process and of its auxiliary processes. descriptor is
// the socket to the parent, whose number is appended to HostOptions.GuardArguments.
func RunGuard(descriptor int, logger *slog.Logger) error {
	// The parent-death signal, the privileges, the seccomp filter and tracing belong to one thread.
	runtime.LockOSThread()
	unix.CloseOnExec(descriptor)
	parent := openChannel(descriptor)
	defer parent.Close()
	var start startMessage
	if err := parent.Decode(&start); err != nil {
		return fmt.Errorf("read the start message from descriptor %d: %w", descriptor, err)
	}
	if start.Version != protocolVersion {
		return fmt.Errorf("start message has version %d, expected %d", start.Version, protocolVersion)
	}
	switch start.Role {
	case roleCommand:
		return executeCommand(parent, start)
	case roleCheckRunner:
		return runChecks(parent, start)
	case roleTrialGuard:
		return runTrialRole(func() error { return runTrialGuard(parent, start) })
	case roleTrialMemory:
		return runTrialRole(runTrialMemory)
	case roleTrialCommand:
		return runTrialCommand(parent)
	default:
		return guardCommand(parent, start, logger)
	}
}

// waitForContainment returns when the parent has ensured that its exit kills the calling thread.
func waitForContainment(parent channel) error {
	if err := parent.Encode(unix.Gettid()); err != nil {
		return err
	}
	return parent.Decode(new(bool))
}

// executeCommand replaces this process with the command, or sends the reason for the failure.
// A direct ForkExec would block the guard for as long as execve does.
func executeCommand(parent channel, start startMessage) error {
	// execve keeps the parent-death signal of only the calling thread.
	if err := unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0); err != nil {
		return os.NewSyscallError("prctl(PR_SET_PDEATHSIG)", err)
	}
	// preventExecution is unsafe if the command inherits this descriptor.
	if _, err := unix.FcntlInt(uintptr(start.ProbeDescriptor), unix.F_SETFD, unix.FD_CLOEXEC); err != nil {
		return os.NewSyscallError("fcntl(F_SETFD)", err)
	}
	if err := waitForContainment(parent); err != nil {
		return err
	}
	err := syscall.Exec(start.Path, start.Arguments, start.Environment)
	return parent.Encode(fmt.Sprintf("execute %s: %v", start.Path, err))
}
