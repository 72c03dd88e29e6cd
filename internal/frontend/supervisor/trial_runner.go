package supervisor

import (
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// selection is the result of the trials of the mechanisms.
type selection struct {
	mechanism        mechanism
	canRaisePriority bool
	// denials is the output of the trials whose mechanism this host denies.
	denials string
}

// selectMechanism selects the first of candidates whose trial succeeds, or else mechanismNone.
// It combines the filter with the tracer if that succeeds too.
func selectMechanism(guardArguments []string, candidates []mechanism) (selected selection, err error) {
	for _, candidate := range candidates {
		output, hasPassed, err := runTrial(startMessage{Role: roleTrialGuard, GuardArguments: guardArguments, Mechanism: candidate})
		switch {
		case err != nil:
			return selection{}, err
		case !hasPassed:
			selected.denials += output
		case selected.mechanism == mechanismFilter:
			selected.mechanism = mechanismFilterAndTracer
		default:
			selected.mechanism, selected.canRaisePriority = candidate, strings.Contains(output, stepPriorityRaised)
		}
		if selected.mechanism == mechanismTracer {
			break
		}
	}
	return selected, nil
}

const resourceAdvice = "check the limits on tasks (pids.max, RLIMIT_NPROC), memory and descriptors"

// denialPattern also matches the Go runtime's report of SECCOMP_RET_TRAP, and the panic of answerCalls.
var denialPattern = regexp.MustCompile(regexp.QuoteMeta(stepDenied) + "|SIGSYS|SECCOMP_IOCTL")

// runTrial returns an error if the trial has neither passed nor shown a denial, so that a lack of threads,
// memory or descriptors never selects a weaker mechanism.
func runTrial(start startMessage) (output string, hasPassed bool, err error) {
	output, status, err := runTrialProcesses(start)
	switch {
	case err != nil:
		return "", false, err
	case strings.Contains(output, stepSurvived):
		return output, false, nil
	case strings.Contains(output, stepPassed):
		return output, true, nil
	case status.Signal() == unix.SIGSYS || denialPattern.MatchString(output):
		return output, false, nil
	}
	firstLine, _, _ := strings.Cut(output, "\n") // The rest may be a stack trace.
	return "", false, fmt.Errorf("a trial process ended with %s and the output %q; %s", describeStatus(status), firstLine, resourceAdvice)
}

// runTrialProcesses returns the output of the trial's processes and the status of the first, after reaping them.
func runTrialProcesses(start startMessage) (string, unix.WaitStatus, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return "", 0, err
	}
	defer reader.Close()
	child, pid, err := startChild(start.GuardArguments, &syscall.ProcAttr{
		Env: buildAuxiliaryEnvironment(), Files: []uintptr{writer.Fd(), writer.Fd(), writer.Fd()},
		Sys: &syscall.SysProcAttr{Setsid: true},
	})
	if err = errors.Join(err, writer.Close()); err != nil {
		return "", 0, err
	}
	defer child.Close()
	// Under a memory limit that is too low, the kernel then spares this process, which reports the cause.
	_ = os.WriteFile(fmt.Sprintf("/proc/%d/oom_score_adj", pid), []byte("1000"), 0)
	timer := time.AfterFunc(startTimeout, func() { _ = unix.Kill(-pid, unix.SIGKILL) }) // Its exit kills the trial command.
	start.Version = protocolVersion
	var commandPID int
	if child.Encode(start) == nil { // The status explains a failure.
		_ = child.Decode(&commandPID)
	}
	output, err := io.ReadAll(reader)
	if !timer.Stop() {
		err = fmt.Errorf("the guard did not start the command of the trial within %v", startTimeout)
	}
	status := waitForChildren(pid)
	waitForChildren(-pid) // The trial command leaves this process group only after its PID is sent.
	if commandPID != 0 {
		waitForChildren(commandPID)
	}
	return string(output), status, err
}

// waitForChildren reaps the children that selector, the first argument of wait4, matches. It returns the last status.
func waitForChildren(selector int) (status unix.WaitStatus) {
	for {
		var next unix.WaitStatus
		if _, err := unix.Wait4(selector, &next, unix.WALL, nil); err == nil {
			status = next
		} else if !errors.Is(err, unix.EINTR) {
			return status
		}
	}
}
