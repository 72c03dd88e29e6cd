package supervisor

import "golang.org/x/sys/unix"

// preventExecution reports whether no instruction of the command has run or ever will. It may kill the guard and the command.
//
// From commitStart on, only the process that becomes the command has the peer of w.executionProbe, with FD_CLOEXEC.
// The kernel closes it before a successful execve returns to user mode. A peer that is still open after SIGKILL
// thus belongs to a process that dies before its first instruction as the command, however long its execve or exit blocks.
func (w *wrapper) preventExecution() bool {
	if w.shared.cancelStart() {
		return true
	}
	w.killGuard() // It would report the following SIGKILL as the command's exit code.
	// The first test excludes a PID that has been reaped and reused.
	return w.executionProbe.isConnected() && unix.Kill(int(w.shared.commandPID.Load()), unix.SIGKILL) == nil && w.executionProbe.isConnected()
}
