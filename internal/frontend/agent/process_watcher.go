package agent

import (
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxWatchedProcessCount keeps the pidfds within reservedDescriptorCount.
const maxWatchedProcessCount = 128

// process is a client process. Its pidfd cannot come to name another one.
type process struct {
	pidfd      *os.File
	descriptor syscall.RawConn
	key        processKey
	// hasExited is protected by the table's mutex.
	hasExited bool
}

// processKey differs between any two running processes.
type processKey struct {
	pid   int
	inode uint64
}

// openPeerProcess returns the process that connected socket. pid is 0 if that is in an unrelated PID namespace.
func openPeerProcess(socket net.Conn, pid int) (*process, error) {
	pidfd, err := getPeerPidfd(socket)
	if err != nil {
		return nil, err
	}
	var status unix.Stat_t
	var fileSystem unix.Statfs_t
	err = errors.Join(unix.SetNonblock(pidfd, true), unix.Fstat(pidfd, &status), unix.Fstatfs(pidfd, &fileSystem))
	if err == nil && pid == 0 && fileSystem.Type != unix.PID_FS_MAGIC {
		err = errors.New("a client outside the agent's PID namespace requires Linux 6.9")
	}
	if err != nil {
		return nil, errors.Join(err, unix.Close(pidfd))
	}
	opened := &process{pidfd: os.NewFile(uintptr(pidfd), "pidfd"), key: processKey{pid, status.Ino}}
	opened.descriptor, err = opened.pidfd.SyscallConn()
	return opened, err
}

func getPeerPidfd(socket net.Conn) (pidfd int, err error) {
	local, isUnix := socket.(*net.UnixConn)
	if !isUnix {
		return 0, errors.New("the connection is not on the Unix socket")
	}
	raw, err := local.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlError := raw.Control(func(descriptor uintptr) {
		pidfd, err = unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERPIDFD)
	})
	if err != nil {
		return 0, fmt.Errorf("SO_PEERPIDFD, which requires Linux 6.5: %w", err)
	}
	return pidfd, controlError
}

// isPidfdReadable reports whether all threads of the process have exited.
func isPidfdReadable(pidfd uintptr) bool {
	requests := []unix.PollFd{{Fd: int32(pidfd), Events: unix.POLLIN}}
	for {
		_, err := unix.Poll(requests, 0)
		if !errors.Is(err, unix.EINTR) {
			return err == nil && requests[0].Revents&unix.POLLIN != 0
		}
	}
}

// processWatcher reports the exits of client processes.
type processWatcher struct {
	onExit     func(*process)
	goroutines sync.WaitGroup

	mutex sync.Mutex
	// running is nil after close.
	running map[processKey]*process
}

// watchPeer returns the process of sender. Exits that preceded the call have been reported when it returns.
func (w *processWatcher) watchPeer(sender *peer) (*process, error) {
	opened, err := openPeerProcess(sender.socket, sender.pid)
	if err != nil {
		return nil, err
	}
	watched, err := w.addProcess(opened)
	if watched != opened {
		err = errors.Join(err, opened.pidfd.Close())
	}
	return watched, err
}

func (w *processWatcher) addProcess(added *process) (*process, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.reportExits()
	if existing := w.running[added.key]; existing != nil {
		return existing, nil
	}
	if w.running == nil || len(w.running) == maxWatchedProcessCount {
		return nil, fmt.Errorf("the agent is closed or watches %d processes, which is the limit", maxWatchedProcessCount)
	}
	w.running[added.key] = added
	w.goroutines.Go(func() {
		_ = added.descriptor.Read(isPidfdReadable) // It fails once the pidfd is closed.
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.reportExits()
	})
	w.reportExits() // The request may have waited in the socket for longer than its sender ran.
	return added, nil
}

func (w *processWatcher) reportExits() {
	for key, watched := range w.running {
		hasExited := false
		_ = watched.descriptor.Control(func(pidfd uintptr) { hasExited = isPidfdReadable(pidfd) }) // An error proves no exit.
		if hasExited {
			w.onExit(watched)
			delete(w.running, key)
			_ = watched.pidfd.Close()
		}
	}
}

func (w *processWatcher) close() {
	w.mutex.Lock()
	for _, watched := range w.running {
		_ = watched.pidfd.Close()
	}
	w.running = nil
	w.mutex.Unlock()
	w.goroutines.Wait()
}
