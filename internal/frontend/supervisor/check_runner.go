package supervisor

import (
	"errors"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"golang.org/x/sys/unix"
)

// runChecks is the main function of the check runner. It executes start.Path for each request, until the wrapper
// closes its socket. The wrapper must not do that itself: ForkExec calls vfork without releasing its P, so an execve
// that waits for a file system stops all goroutines, with GOMAXPROCS=1 or from the next garbage collection.
func runChecks(wrapper channel, start startMessage) error {
	SubscribeToSignals()    // A service manager may signal every process of the unit.
	debug.SetGCPercent(100) // Unlike the other auxiliary processes, this one is long-lived.
	childExits := make(chan os.Signal, 1)
	signal.Notify(childExits, unix.SIGCHLD)
	requests := receiveMessages[bool](wrapper)
	for range requests {
		var result checkMessage
		pid, err := syscall.ForkExec(start.Path, start.Arguments, &syscall.ProcAttr{
			Env: start.Environment, Files: []uintptr{0, 1, 2}, Sys: &syscall.SysProcAttr{Setpgid: true, Pdeathsig: unix.SIGKILL},
		})
		if err != nil {
			result.Error = err.Error()
		}
		// The check is the only child.
		for reapChildren(func(_ int, status unix.WaitStatus) { result.ExitCode = getExitCode(status) }) {
			select {
			case <-childExits:
			case <-requests: // The wrapper sends no request during a check, so it has closed its socket.
				return killProcess(-pid)
			}
		}
		if err := wrapper.Encode(result); err != nil && !errors.Is(err, unix.EPIPE) {
			return err
		}
	}
	return nil
}
