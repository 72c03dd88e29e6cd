package testenv

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxOutputBytes bounds the output kept per process; older output is discarded.
	maxOutputBytes = 4 << 20
	// maxLoggedBytes bounds the output logged per process when a test fails.
	maxLoggedBytes = 8 << 10
	pollInterval   = 10 * time.Millisecond
	// pipeTimeout bounds the wait for descendants that inherited the output pipe.
	pipeTimeout = time.Second
)

// Process is a child process that cannot outlive the test.
type Process struct {
	t       testing.TB
	command *exec.Cmd
	output  outputBuffer
	exited  chan struct{}
	// isGroupEmpty means that the group's ID may since have been given to an unrelated process.
	isGroupEmpty atomic.Bool
}

// catchIgnoredSignals gives children the default action for the signals that nohup or a shell's & ignores for the
// test process. An ignored signal stays ignored in a child, and a caught one does not.
var catchIgnoredSignals = sync.OnceFunc(func() {
	for _, inherited := range []os.Signal{syscall.SIGHUP, syscall.SIGINT} {
		if signal.Ignored(inherited) {
			signal.Notify(make(chan os.Signal, 1), inherited)
		}
	}
})

// StartProcess starts command in its own process group. The group is killed when the test
// ends, and the kernel kills the child if the test process dies first. A nil Stdout or Stderr
// is captured for GetOutput, and logged if the test fails.
func StartProcess(t testing.TB, command *exec.Cmd) *Process {
	t.Helper()
	catchIgnoredSignals()
	process := &Process{t: t, command: command, exited: make(chan struct{})}
	if command.Stdout == nil {
		command.Stdout = &process.output
	}
	if command.Stderr == nil {
		command.Stderr = &process.output
	}
	if command.SysProcAttr == nil {
		command.SysProcAttr = &syscall.SysProcAttr{}
	}
	command.SysProcAttr.Setpgid = !command.SysProcAttr.Setsid // A new session has a new process group.
	command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	command.WaitDelay = pipeTimeout

	started := make(chan error)
	go process.run(started)
	if err := <-started; err != nil {
		t.Fatalf("start %s: %v", command, err)
	}
	t.Cleanup(func() {
		process.Kill()
		output := process.GetOutput()
		if _, report, found := strings.Cut(output, "WARNING: DATA RACE"); found {
			t.Errorf("data race in %s:%.*s", command, maxLoggedBytes, report)
		}
		if t.Failed() && output != "" {
			t.Logf("output of %s:\n%s", command, output[max(0, len(output)-maxLoggedBytes):])
		}
	})
	return process
}

func (p *Process) run(started chan<- error) {
	// Pdeathsig fires when the parent thread exits, so the thread is held until the child exits.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	err := p.command.Start()
	started <- err
	if err == nil {
		_ = p.command.Wait() // WaitForExit reports the status from ProcessState.
		p.isGroupEmpty.Store(errors.Is(syscall.Kill(-p.PID(), 0), syscall.ESRCH))
		close(p.exited)
	}
}

// PID returns the process ID, which is also the process group ID.
func (p *Process) PID() int { return p.command.Process.Pid }

// Exited returns a channel that is closed when the process has exited.
func (p *Process) Exited() <-chan struct{} { return p.exited }

// GetOutput returns the captured standard output and standard error, interleaved.
func (p *Process) GetOutput() string { return p.output.String() }

// Signal sends signal to the process alone, not to its group.
func (p *Process) Signal(signal os.Signal) {
	p.t.Helper()
	if err := p.command.Process.Signal(signal); err != nil {
		p.t.Fatalf("send %v to %s: %v", signal, p.command, err)
	}
}

// Pause sends SIGSTOP and returns when all threads have stopped. Under load, they can run on after the signal has been sent.
func (p *Process) Pause() {
	p.t.Helper()
	p.Signal(syscall.SIGSTOP)
	if err := unix.Waitid(unix.P_PID, p.PID(), &unix.Siginfo{}, unix.WSTOPPED|unix.WNOWAIT, nil); err != nil {
		p.t.Fatalf("wait until %s has stopped: %v", p.command, err)
	}
}

// Kill sends SIGKILL to the process group and waits until the process has exited.
func (p *Process) Kill() {
	if !p.isGroupEmpty.Swap(true) {
		_ = syscall.Kill(-p.PID(), syscall.SIGKILL) // ESRCH means that the group is already empty.
	}
	<-p.exited
}

// WaitForExit returns the exit code, or -1 if a signal ended the process.
func (p *Process) WaitForExit(timeout time.Duration) int {
	p.t.Helper()
	select {
	case <-p.exited:
	case <-time.After(timeout):
		p.t.Fatalf("%s did not exit within %v", p.command, timeout)
	}
	return p.command.ProcessState.ExitCode()
}

// WaitForOutput waits until the captured output contains substring. The test fails if the
// process exits first.
func (p *Process) WaitForOutput(substring string, timeout time.Duration) {
	p.t.Helper()
	WaitUntil(p.t, timeout, p.command.String()+" prints "+substring, func() bool {
		select {
		case <-p.exited:
			if !strings.Contains(p.GetOutput(), substring) {
				p.t.Fatalf("%s ended (%v) without printing %q", p.command, p.command.ProcessState, substring)
			}
			return true
		default:
			return strings.Contains(p.GetOutput(), substring)
		}
	})
}

// RaisePriority lets a process group with deadlines of a fraction of a second run before the processes of other tests.
// It has no effect without CAP_SYS_NICE.
func RaisePriority(processGroupID int) {
	const niceValue = -15
	_ = unix.Setpriority(unix.PRIO_PGRP, processGroupID, niceValue)
}

// WaitUntil polls condition every 10 ms, and fails the test if it is still false after timeout.
func WaitUntil(t testing.TB, timeout time.Duration, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); ; time.Sleep(pollInterval) {
		isOverdue := time.Now().After(deadline) // A pause after the call of condition must not count.
		if condition() {
			return
		}
		if isOverdue {
			t.Fatalf("timeout after %v waiting until %s", timeout, description)
		}
	}
}

// RunCommand runs command to completion and returns its output. The test fails unless the
// command exits with code 0 within timeout.
func RunCommand(t testing.TB, timeout time.Duration, command *exec.Cmd) string {
	t.Helper()
	process := StartProcess(t, command)
	if code := process.WaitForExit(timeout); code != 0 {
		t.Fatalf("%s exited with code %d, expected 0", command, code)
	}
	return process.GetOutput()
}

// outputBuffer keeps the last maxOutputBytes written to it. It is safe for concurrent use.
type outputBuffer struct {
	mutex  sync.Mutex
	buffer bytes.Buffer
}

func (b *outputBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.buffer.Write(data)
	b.buffer.Next(max(0, b.buffer.Len()-maxOutputBytes))
	return len(data), nil
}

func (b *outputBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.String()
}
