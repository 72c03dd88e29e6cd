package transport

import (
	"errors"
	"math"
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/clock"
)

// noTimeout makes poller.wait sleep until a datagram or an interrupt.
const noTimeout time.Duration = math.MaxInt64

// timerTolerance is the smallest change of a deadline for which the timer is set again.
const timerTolerance = 50 * time.Microsecond

// timerSlackDivisor lengthens each sleep by 250 ppm. The timer's clock is NTP-corrected and
// the node's clock is not, and waking a moment early would cost a second wake-up.
const timerSlackDivisor = 4000

// yieldInterval is how long a loop runs without sleeping before it yields to the runtime.
const yieldInterval = time.Millisecond

// timerEventID identifies the timer in epoll events; a socket's ID is its class.
const timerEventID = ClassCount

// pastDeadline has passed whatever the wall clock says.
var pastDeadline = time.Unix(math.MinInt32, 0)

// readiness tells, for each class, whether its socket has a datagram.
type readiness [ClassCount]bool

// poller sleeps until a socket is readable, a timeout passes or interrupt is called.
//
// A wake-up costs far more than a datagram, so the poller wakes as few threads as it can
// (journal/transport.md). The goroutine parks in the runtime's network poller, on an epoll
// instance that holds the sockets and a timerfd. No system call blocks, so all of them are
// raw: an ordinary one, like a runtime timer, also wakes the runtime's monitor thread.
type poller struct {
	epoll         int
	timer         int
	renewalSocket socket
	file          *os.File
	parking       syscall.RawConn
	// systemClock is separate from the node's clock, which a harness may skew.
	systemClock clock.Clock

	// Only the loop goroutine uses these fields. Times are readings of systemClock.
	timerDeadline      time.Duration
	yieldedAt          time.Duration
	events             [ClassCount + 1]unix.EpollEvent
	ready              readiness
	pollCount          int
	isIgnoringRenewals bool
	pollFunction       func(uintptr) bool
}

func newPoller(sockets []socket) (*poller, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	// CLOCK_BOOTTIME makes a loop whose deadline passed during a suspend wake at once.
	timer, err := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("timerfd_create", err), unix.Close(epoll))
	}
	p := &poller{epoll: epoll, timer: timer, renewalSocket: sockets[ClassRenewal], systemClock: clock.NewAcceptorClock(), timerDeadline: noTimeout}
	p.pollFunction = func(uintptr) bool { return p.pollEvents() }

	// os.NewFile registers a descriptor with the runtime only if it is non-blocking.
	err = errors.Join(unix.SetNonblock(epoll, true), p.setEvents(unix.EPOLL_CTL_ADD, timer, timerEventID, unix.EPOLLIN|unix.EPOLLET))
	for class, descriptor := range sockets {
		err = errors.Join(err, p.setEvents(unix.EPOLL_CTL_ADD, int(descriptor), class, unix.EPOLLIN))
	}
	p.file = os.NewFile(uintptr(epoll), "epoll")
	if err == nil {
		p.parking, err = p.file.SyscallConn()
	}
	// SetReadDeadline fails if the runtime could not register the descriptor.
	if err = errors.Join(err, p.file.SetReadDeadline(time.Time{})); err != nil {
		return nil, errors.Join(err, p.close())
	}
	return p, nil
}

// wait returns the sockets to read. It may return early.
func (p *poller) wait(timeout time.Duration) (readiness, error) {
	now := time.Duration(p.systemClock.Now())
	if now-p.yieldedAt > yieldInterval {
		p.yieldedAt = now
		wakeRuntimeMonitor()
		runtime.Gosched()
	}
	p.ready, p.pollCount = readiness{}, 0
	if timeout <= 0 {
		p.pollEvents()
		return p.ready, nil
	}
	if err := p.setTimer(now, timeout); err != nil {
		return p.ready, err
	}
	err := p.parking.Read(p.pollFunction)
	isInterrupted := errors.Is(err, os.ErrDeadlineExceeded)
	if hasParked := p.pollCount > 1 || (isInterrupted && p.pollCount > 0); hasParked {
		p.yieldedAt = time.Duration(p.systemClock.Now())
	}
	if isInterrupted {
		err = p.file.SetReadDeadline(time.Time{})
		p.pollEvents()
	}
	return p.ready, err
}

// interrupt ends the current or the next wait, without a system call. Any goroutine may call it.
func (p *poller) interrupt() {
	_ = p.file.SetReadDeadline(pastDeadline) // It fails only after close, when nothing waits.
}

func (p *poller) close() error { return errors.Join(p.file.Close(), unix.Close(p.timer)) }

// pollEvents updates ready without blocking, and reports whether there was an event.
func (p *poller) pollEvents() bool {
	p.pollCount++
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epoll),
		uintptr(unsafe.Pointer(&p.events[0])), uintptr(len(p.events)), 0, 0, 0)
	if errno != 0 {
		return true // EINTR: the caller polls again.
	}
	for _, event := range p.events[:count] {
		if event.Fd == timerEventID {
			p.timerDeadline = noTimeout
		} else {
			p.ready[event.Fd] = true
		}
	}
	return count > 0
}

// setTimer makes the timer expire timeout after now, or stops it for noTimeout.
func (p *poller) setTimer(now, timeout time.Duration) error {
	deadline, setting := noTimeout, unix.ItimerSpec{}
	if timeout < noTimeout/2 {
		deadline = now + timeout
		setting.Value = unix.NsecToTimespec(int64(timeout + timeout/timerSlackDivisor))
	}
	if (deadline - p.timerDeadline).Abs() < timerTolerance {
		return nil
	}
	p.timerDeadline = deadline
	if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(p.timer), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0); errno != 0 {
		return os.NewSyscallError("timerfd_settime", errno)
	}
	return nil
}

// ignoreRenewals sets whether wait disregards the renewal socket.
func (p *poller) ignoreRenewals(isIgnored bool) error {
	if isIgnored == p.isIgnoringRenewals {
		return nil
	}
	p.isIgnoringRenewals = isIgnored
	events := uint32(unix.EPOLLIN)
	if isIgnored {
		events = 0
	}
	return p.setEvents(unix.EPOLL_CTL_MOD, int(p.renewalSocket), int(ClassRenewal), events)
}

// setEvents adds descriptor to the epoll instance, or modifies its events, depending on operation.
func (p *poller) setEvents(operation, descriptor, eventID int, events uint32) error {
	event := unix.EpollEvent{Events: events, Fd: int32(eventID)}
	_, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(p.epoll), uintptr(operation), uintptr(descriptor), uintptr(unsafe.Pointer(&event)), 0, 0)
	if errno != 0 {
		return os.NewSyscallError("epoll_ctl", errno)
	}
	return nil
}

// wakeRuntimeMonitor makes one ordinary system call. The runtime's monitor thread sleeps in
// an idle process until such a call or a runtime timer. Without it no goroutine is preempted
// and a busy process does not poll the network.
func wakeRuntimeMonitor() { _, _, _ = unix.Syscall(unix.SYS_GETPID, 0, 0, 0) }
