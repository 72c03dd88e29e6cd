package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// shutdownTimeout is how long the session has to end after a signal. Killing it kills its nodes too.
const shutdownTimeout = 5 * time.Second

// errAlreadyReported is a failure whose cause another process has printed.
var errAlreadyReported = errors.New("the run failed")

func isSessionLeader() bool {
	session, err := unix.Getsid(0)
	return err == nil && session == os.Getpid()
}

// runInNewSession runs this command line again as the leader of a new session.
//
// The kernel's autogroup scheduling divides the CPUs among sessions first. Thousands of
// runnable nodes then cannot starve the user's terminal, or this process, which ends the run
// on a signal however overloaded the fleet is.
func runInNewSession(ctx context.Context) error {
	// The parent-death signal is tied to the thread that calls fork.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, executable, os.Args[1:]...)
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	command.WaitDelay = shutdownTimeout
	err = command.Run()
	switch code := command.ProcessState.ExitCode(); {
	case code == exitPromisesHeld:
		return nil
	case code == exitViolation:
		return errViolation
	case code == exitNotJudged:
		return errAlreadyReported
	case ctx.Err() != nil:
		return context.Cause(ctx)
	default:
		return fmt.Errorf("run the scenario: %w", err)
	}
}
