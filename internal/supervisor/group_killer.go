package supervisor

import (
	"errors"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// killPipe makes the kernel send SIGKILL to a process group when this process exits. This
// process holds both ends. Closing either raises the other's I/O signal, which F_SETSIG changes
// to SIGKILL.
type killPipe [2]int

// arm works before the group exists, if a process has the ID processGroup.
func (p killPipe) arm(processGroup int) (err error) {
	for _, end := range p {
		_, ownerError := unix.FcntlInt(uintptr(end), unix.F_SETOWN, -processGroup)
		_, signalError := unix.FcntlInt(uintptr(end), unix.F_SETSIG, int(unix.SIGKILL))
		_, flagError := unix.FcntlInt(uintptr(end), unix.F_SETFL, unix.O_ASYNC)
		err = errors.Join(err, ownerError, signalError, flagError)
	}
	return os.NewSyscallError("fcntl", err)
}

// groupKiller holds a killPipe for each process group of the descendants. It is safe for
// concurrent use.
type groupKiller struct {
	mutex sync.Mutex
	pipes map[int]killPipe
}

// addGroups covers the groups that these processes lead or will create. An ID whose process and
// group are both gone is ignored.
func (k *groupKiller) addGroups(pids ...int) error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.removeEndedGroups()
	for _, pid := range pids {
		pipe, exists := k.pipes[pid]
		if !exists {
			if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
				return os.NewSyscallError("pipe2", err)
			}
			k.pipes[pid] = pipe
		}
		// An existing pipe may belong to an earlier process with this ID.
		if err := pipe.arm(pid); err != nil && !errors.Is(err, unix.ESRCH) {
			return err
		}
	}
	return nil
}

func (k *groupKiller) removeEndedGroups() {
	for pid, pipe := range k.pipes {
		if errors.Is(unix.Kill(pid, 0), unix.ESRCH) && errors.Is(unix.Kill(-pid, 0), unix.ESRCH) {
			// The pipe refers to the ended group itself, so a later group with its ID gets no signal.
			_, _ = unix.Close(pipe[0]), unix.Close(pipe[1])
			delete(k.pipes, pid)
		}
	}
}
