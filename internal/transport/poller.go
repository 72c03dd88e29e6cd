package transport

import (
	"encoding/binary"
	"errors"
	"math"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// noTimeout makes poller.wait sleep until a datagram or an interrupt.
const noTimeout time.Duration = math.MaxInt64

// readiness tells, for each class, whether its socket has a datagram.
type readiness [ClassCount]bool

// poller sleeps until a socket is readable, a timeout passes or interrupt is called.
type poller struct {
	descriptors [ClassCount + 1]unix.PollFd
	// event is an eventfd. As an os.File it is safe to write concurrently with close.
	event *os.File
}

func newPoller(sockets []socket) (*poller, error) {
	event, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	p := &poller{event: os.NewFile(uintptr(event), "eventfd")}
	for class, descriptor := range sockets {
		p.descriptors[class] = unix.PollFd{Fd: int32(descriptor), Events: unix.POLLIN}
	}
	p.descriptors[ClassCount] = unix.PollFd{Fd: int32(event), Events: unix.POLLIN}
	return p, nil
}

// wait returns the readable sockets. It may return early.
func (p *poller) wait(timeout time.Duration) (readiness, error) {
	var ready readiness
	var limit *unix.Timespec
	if timeout != noTimeout {
		limit = new(unix.NsecToTimespec(int64(timeout)))
	}
	if _, err := unix.Ppoll(p.descriptors[:], limit, nil); errors.Is(err, unix.EINTR) {
		return ready, nil
	} else if err != nil {
		return ready, os.NewSyscallError("ppoll", err)
	}
	for class := range ready {
		ready[class] = p.descriptors[class].Revents != 0
	}
	if p.descriptors[ClassCount].Revents == 0 {
		return ready, nil
	}
	var counter [8]byte
	_, err := p.event.Read(counter[:])
	return ready, err
}

// interrupt ends the current or the next wait. Any goroutine may call it.
func (p *poller) interrupt() {
	var increment [8]byte
	binary.NativeEndian.PutUint64(increment[:], 1)
	_, _ = p.event.Write(increment[:]) // It fails only after close, when nothing waits.
}

func (p *poller) close() error { return p.event.Close() }
