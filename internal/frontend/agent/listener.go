package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
)

// ListenUnix creates a socket at path that only the process's user and root can connect to,
// and also the members of groupID unless it is -1. It replaces the socket of a dead agent.
func ListenUnix(path string, groupID int) (net.Listener, error) {
	if maxLength := len(unix.RawSockaddrUnix{}.Path) - 1; len(path) > maxLength {
		return nil, fmt.Errorf("socket path %s has %d bytes, the limit is %d", path, len(path), maxLength)
	}
	if path[0] == '@' {
		path = "./" + path // An abstract socket has no permissions.
	}
	if err := prepareSocketDirectory(path); err != nil {
		return nil, err
	}
	lock, err := lockSocketPath(path)
	if err != nil {
		return nil, err
	}
	listener, err := bindSocket(path, groupID)
	if err != nil {
		return nil, errors.Join(err, atomicfile.UnlockAndClose(lock))
	}
	return &unixListener{Listener: listener, lock: lock}, nil
}

func lockSocketPath(path string) (*os.File, error) {
	lock, err := os.OpenFile(path+".lock", os.O_CREATE|os.O_RDONLY|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("socket %s is in use by another agent: %w", path, err), lock.Close())
	}
	return lock, nil
}

func bindSocket(path string, groupID int) (net.Listener, error) {
	if info, err := os.Lstat(path); err == nil {
		if info.Mode().Type() != fs.ModeSocket {
			return nil, fmt.Errorf("%s exists and is not a socket", path)
		}
		if err := os.Remove(path); err != nil {
			return nil, err
		}
	}
	// Linux creates the file with the mode of the unbound socket, so it is never too permissive.
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		var chmodError error
		err := socket.Control(func(descriptor uintptr) { chmodError = unix.Fchmod(int(descriptor), 0o600) })
		return errors.Join(err, chmodError)
	}}
	listener, err := config.Listen(context.Background(), "unix", path)
	if err != nil || groupID == -1 {
		return listener, err
	}
	if err = os.Chown(path, -1, groupID); err == nil {
		err = os.Chmod(path, 0o660)
	}
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

// unixListener holds the path's lock until it is closed.
type unixListener struct {
	net.Listener
	lock *os.File
}

func (l *unixListener) Close() error {
	defer func() { _ = atomicfile.UnlockAndClose(l.lock) }()
	return l.Listener.Close()
}

// getPeerPID returns 0 unless connection is a Unix socket whose peer is visible in this PID namespace.
func getPeerPID(connection net.Conn) (pid int) {
	local, isUnix := connection.(*net.UnixConn)
	if !isUnix {
		return 0
	}
	if socket, err := local.SyscallConn(); err == nil {
		_ = socket.Control(func(descriptor uintptr) {
			if credentials, err := unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED); err == nil {
				pid = int(credentials.Pid)
			}
		})
	}
	return pid
}
