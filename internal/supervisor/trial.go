package supervisor

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/hostclock"
)

// A trial proves a mechanism on this host: a trial guard contains a trial command, which leaves its
// session, and is then killed by its own timer. It runs in separate processes, because an inherited
// seccomp filter may kill the caller of seccomp, ptrace or sched_setattr. They report these steps on standard output.
const (
	stepContained      = "[contained]"
	stepPriorityRaised = "[priority raised]"
	stepSurvived       = "[survived]"

	threadCheckInterval = 10 * time.Millisecond
	// survivalTimeout is how long the trial command waits for SIGKILL after the exit of its guard.
	survivalTimeout = time.Second
)

// selectMechanism returns the first of start.Candidates whose trial succeeds, or mechanismNone and the trials' output.
// It combines the filter with the tracer if that succeeds too.
func selectMechanism(start startMessage) (selected mechanism, canRaisePriority bool, outputs string, err error) {
	for _, start.Mechanism = range start.Candidates {
		output, err := runTrial(start)
		if err != nil {
			return mechanismNone, false, "", fmt.Errorf("test the containment of the command: %w", err)
		}
		if !strings.Contains(output, stepContained) || strings.Contains(output, stepSurvived) {
			outputs += output
			continue
		}
		if selected == mechanismFilter {
			return mechanismFilterAndTracer, canRaisePriority, "", nil
		}
		selected, canRaisePriority = start.Mechanism, strings.Contains(output, stepPriorityRaised)
		if selected == mechanismTracer {
			break
		}
	}
	return selected, canRaisePriority, outputs, nil
}

// runTrial returns the output of the trial's processes when they have exited. The caller must have no other children.
func runTrial(start startMessage) (string, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return "", err
	}
	defer reader.Close()
	start.Role = roleTrialGuard
	child, _, err := startChild(start.GuardArguments, &syscall.ProcAttr{
		Env: os.Environ(), Files: []uintptr{writer.Fd(), writer.Fd(), writer.Fd()},
		Sys: &syscall.SysProcAttr{Setsid: true, Pdeathsig: unix.SIGKILL},
	})
	if err = errors.Join(err, writer.Close()); err != nil {
		return "", err
	}
	defer child.Close()
	if err := child.Encode(start); err != nil {
		return "", err
	}
	output, err := io.ReadAll(reader)
	for {
		if _, waitError := unix.Wait4(-1, nil, unix.WALL, nil); errors.Is(waitError, unix.ECHILD) {
			return string(output), err
		}
	}
}

func runTrialGuard(start startMessage) error {
	timer, err := createSignalTimer(unix.SIGKILL)
	if err != nil {
		return err
	}
	// Death by SIGSYS must leave no core file.
	if err := unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0); err != nil {
		return err
	}
	go exitWithThread(unix.Gettid())
	start.Role = roleTrialCommand
	wakeups := make(chan os.Signal, 1)
	signal.Notify(wakeups, unix.SIGCHLD)
	contained := newContainment()
	child, pid, err := contained.startProcess(start, &syscall.SysProcAttr{})
	if err != nil {
		return err
	}
	defer child.Close()
	escaped := make(chan error, 1)
	go func() { escaped <- cmp.Or(child.Encode(true), child.Decode(new(bool))) }()
	for hasEscaped := false; !hasEscaped; {
		select {
		case <-wakeups:
			contained.reapProcesses(ignoreExit)
		case err := <-escaped:
			if err != nil {
				return err
			}
			hasEscaped = true
		}
	}
	fmt.Fprint(os.Stdout, stepContained)
	raisePriority(pid)
	fmt.Fprint(os.Stdout, stepPriorityRaised)
	if err := timer.arm(hostclock.Now(), 0); err != nil {
		return err
	}
	time.Sleep(survivalTimeout)
	return errors.New(stepSurvived + " the timer did not kill the guard")
}

// exitWithThread ends this process when a seccomp filter has killed only threadID. A timeout instead
// would make a pause look like a denial, and so select a weaker mechanism.
func exitWithThread(threadID int) {
	for !hasThreadExited(threadID) {
		time.Sleep(threadCheckInterval)
	}
	os.Exit(1)
}

func runTrialCommand(parent channel) error {
	if err := waitForContainment(parent); err != nil {
		return err
	}
	if _, err := unix.Setsid(); err != nil {
		return os.NewSyscallError("setsid", err)
	}
	if err := parent.Encode(true); err != nil {
		return err
	}
	_ = parent.Decode(new(bool)) // This fails when the guard has exited.
	time.Sleep(survivalTimeout)
	return errors.New(stepSurvived + " the exit of the guard did not kill the command")
}
