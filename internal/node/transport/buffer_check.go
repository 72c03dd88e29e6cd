package transport

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// The receive buffers that a node needs, in bytes. A client gets only the answers to its own windows, for which
// the kernel's default is enough. An acceptor gets the bursts of all its servers.
const (
	MinClientBufferSize   = 128 << 10
	MinAcceptorBufferSize = socketBufferSize
)

// CheckReceiveBuffers returns an error if the kernel has limited a socket's receive buffer to less than minSize bytes.
func (l *Loop) CheckReceiveBuffers(minSize int) error {
	for _, s := range l.sockets {
		size, err := unix.GetsockoptInt(int(s), unix.SOL_SOCKET, unix.SO_RCVBUF)
		if err != nil {
			return os.NewSyscallError("getsockopt", err)
		}
		// The kernel reports twice the granted size.
		if size/2 < minSize {
			return fmt.Errorf("the UDP receive buffer has %d bytes, expected at least %d: set net.core.rmem_max to %d", size/2, minSize, socketBufferSize)
		}
	}
	return nil
}
