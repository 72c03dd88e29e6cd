package supervisor

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/node/hostclock"
)

// A trial proves a mechanism on this host: a trial guard contains a trial command, which leaves its
// session, and is then killed by its own timer. It runs in separate processes, because an inherited
// seccomp filter may kill the caller of seccomp, ptrace or sched_setattr. They report these steps on standard output.
const (
	stepPassed         = "[passed]"
	stepDenied         = "[denied]"
	stepPriorityRaised = "[priority raised]"
	stepSurvived       = "[survived]"

	threadCheckInterval = 10 * time.Millisecond
	// survivalTimeout is how long the trial command waits for SIGKILL after the exit of its guard.
	survivalTimeout = time.Second
)

// runTrialRole calls trial, and reports its error as a denial unless a resource or a process has failed.
func runTrialRole(trial func() error) error {
	// Death by SIGSYS must leave no core file.
	if err := unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0); err != nil {
		return os.NewSyscallError("prctl(PR_SET_DUMPABLE)", err)
	}
	go exitWithThread(unix.Gettid())
	err := trial()
	if err != nil && !slices.ContainsFunc(resourceErrors, func(target error) bool { return errors.Is(err, target) }) {
		fmt.Fprint(os.Stdout, stepDenied)
	}
	return err
}

var resourceErrors = []error{unix.EAGAIN, unix.ENOMEM, unix.EMFILE, unix.ENFILE, unix.ECONNRESET, unix.EPIPE, unix.ESRCH, io.EOF}

func runTrialMemory() error {
	if _, err := createMemoryFile(); err != nil {
		return err
	}
	fmt.Fprint(os.Stdout, stepPassed)
	return nil
}

func runTrialGuard(wrapper channel, start startMessage) error {
	timer, err := createSignalTimer(unix.SIGKILL)
	if err = cmp.Or(err, restrictPrivileges()); err != nil {
		return err
	}
	start.Role = roleTrialCommand
	wakeups := make(chan os.Signal, 1)
	signal.Notify(wakeups, unix.SIGCHLD)
	contained := newContainment()
	child, pid, err := contained.startProcess(start, &syscall.SysProcAttr{})
	if err != nil && pid != 0 && hasThreadExited(pid) { // ptrace reports EPERM for a process that has crashed.
		return errors.Join(err, unix.ESRCH)
	}
	if err != nil {
		return err
	}
	defer child.Close()
	escaped := make(chan error, 1)
	go func() { escaped <- cmp.Or(wrapper.Encode(pid), child.Encode(true), child.Decode(new(bool))) }()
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
	fmt.Fprint(os.Stdout, stepPassed)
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
	fmt.Fprint(os.Stdout, stepDenied)
	os.Exit(1)
}

func runTrialCommand(parent channel) error {
	if err := waitForContainment(parent); err != nil {
		return err
	}
	if _, err := unix.Setsid(); err != nil {
		if !errors.Is(err, unix.ENOSYS) { // ENOSYS means that the guard, which is the filter's listener, has crashed.
			fmt.Fprint(os.Stdout, stepDenied)
		}
		return os.NewSyscallError("setsid", err)
	}
	if err := parent.Encode(true); err != nil {
		return err
	}
	_ = parent.Decode(new(bool)) // This fails when the guard has exited.
	time.Sleep(survivalTimeout)
	return errors.New(stepSurvived + " the exit of the guard did not kill the command")
}
