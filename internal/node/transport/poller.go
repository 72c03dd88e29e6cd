package transport

import (
	"errors"
	"math"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// noTimeout makes the poller sleep until a datagram or an interrupt.
const noTimeout time.Duration = math.MaxInt64

// timerTolerance is the smallest change of a deadline for which the timer is set again.
const timerTolerance = 50 * time.Microsecond

// timerSlackDivisor lengthens each sleep by 250 ppm. The timer's clock is NTP-corrected and
// the node's clock is not, and waking a moment early would cost a second wake-up.
const timerSlackDivisor = 4000

// yieldInterval is how long a loop runs without sleeping before it yields to the runtime.
const yieldInterval = time.Millisecond

// yieldsBeforeMonitor takes at least the 10 ms after which the runtime's monitor thread polls the network for a
// busy process. A single yield often means only that the kernel has run another process.
const yieldsBeforeMonitor = 10

// workerTimeSlice is half the time after which the runtime may preempt a goroutine.
const workerTimeSlice = 5 * time.Millisecond

// timerEventID identifies the timer in epoll events; a socket's ID is its class.
const timerEventID = ClassCount

const socketEvents = unix.EPOLLIN | unix.EPOLLONESHOT

// pastDeadline has passed whatever the wall clock says.
var pastDeadline = time.Unix(math.MinInt32, 0)

// readiness tells, for each class, whether its socket may have a datagram.
type readiness [ClassCount]bool

// sleepRequest is what an iteration asks of the poller.
type sleepRequest struct {
	// timeout is not positive if more work is ready.
	timeout time.Duration
	// ignoresSocket keeps the socket of a class from ending the sleep.
	ignoresSocket [ClassCount]bool
}

// poller runs iterations, and sleeps between them until a socket is readable, a timeout passes or
// interrupt is called.
//
// A wake-up costs far more than a datagram, so the poller wakes as few threads as it can
// (journal/decisions/transport.md). The goroutine parks in the runtime's network poller, on an epoll
// instance that holds the sockets and a timerfd. No system call blocks, so all of them are
// raw: an ordinary one, like a runtime timer, also wakes the runtime's monitor thread. A socket
// reports one event per sleep, or each datagram for a busy loop would wake an idle thread.
type poller struct {
	epoll   int
	timer   int
	sockets []socket
	file    *os.File
	parking syscall.RawConn
	// systemClock is separate from the node's clock, which a harness may skew.
	systemClock clock.Clock
	// isInterrupted is set by the first interrupt since the last sleep, so that a burst of them sets the
	// read deadline once.
	isInterrupted atomic.Bool
	// yieldedAt is a reading of systemClock, or 0 if the goroutine has parked since the last iteration.
	yieldedAt atomic.Int64
	detector  *starvationDetector
	workers   pollingWorkers
	// These fields belong to the goroutine that calls run. yieldCount counts its yields since it last parked.
	isThreadLocked bool
	yieldCount     int

	// mutex is held during each iteration, and guards the fields below. Times are readings of systemClock.
	mutex         sync.Mutex
	iterate       func(readiness) (request sleepRequest, isClosed bool)
	isClosed      bool
	timerDeadline time.Duration
	events        [ClassCount + 1]unix.EpollEvent
	// ready is set from a socket's event until the socket is armed for the next one.
	ready readiness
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
	p := &poller{epoll: epoll, timer: timer, sockets: sockets, systemClock: clock.NewAcceptorClock(), timerDeadline: noTimeout}
	p.detector = newStarvationDetector(p.checkStarvation)

	// os.NewFile registers a descriptor with the runtime only if it is non-blocking.
	err = errors.Join(unix.SetNonblock(epoll, true), p.setEvents(unix.EPOLL_CTL_ADD, timer, timerEventID, unix.EPOLLIN|unix.EPOLLET))
	for class, descriptor := range sockets {
		err = errors.Join(err, p.setEvents(unix.EPOLL_CTL_ADD, int(descriptor), class, socketEvents))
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

// run calls iterate with the sockets to read, until it reports that the loop has closed. A sleep
// may end early.
func (p *poller) run(iterate func(readiness) (request sleepRequest, isClosed bool)) error {
	p.iterate = iterate
	defer p.stopIterations()
	var isClosed bool
	var iterationError error
	// Read forgets earlier events when it begins, but not between two calls of its callback. Iterating
	// in the callback therefore saves a poll before each sleep.
	runUntilIdle := func(uintptr) bool {
		isClosed, iterationError = p.runUntilIdle()
		return isClosed || iterationError != nil
	}
	for {
		if err := p.file.SetReadDeadline(time.Time{}); err != nil {
			return err
		}
		p.isInterrupted.Store(false)
		if err := p.parking.Read(runUntilIdle); !errors.Is(err, os.ErrDeadlineExceeded) {
			return errors.Join(err, iterationError)
		}
	}
}

// runUntilIdle runs iterations until one asks for a sleep.
func (p *poller) runUntilIdle() (isClosed bool, err error) {
	for {
		p.yieldIfDue()
		isStarved := p.isStarved()
		p.lockIterations()
		if isStarved {
			p.workers.startPolling(p.runTimeSlice)
		}
		isIdle, err := p.runIteration()
		isClosed = p.isClosed
		p.mutex.Unlock()
		p.setThreadLock(p.workers.isPolling.Load())
		if isIdle && !p.isInterrupted.Load() {
			p.yieldedAt.Store(0)
		}
		if isIdle || err != nil {
			return isClosed, err
		}
	}
}

// runIteration calls iterate once, and prepares the wake-up if it asks for a sleep. The caller holds mutex.
func (p *poller) runIteration() (isIdle bool, err error) {
	if p.isClosed {
		return true, nil
	}
	if err := p.pollEvents(); err != nil {
		return false, err
	}
	request, isClosed := p.iterate(p.ready)
	if isClosed {
		p.isClosed = true
		return true, nil
	}
	p.detector.expectIteration(p.systemClock.Now(), request.timeout)
	if request.timeout <= 0 {
		return false, nil
	}
	return true, errors.Join(p.setTimer(request.timeout), p.armSockets(request.ignoresSocket))
}

// runTimeSlice runs iterations on a polling worker. It leaves remaining work, and errors, to the loop goroutine.
func (p *poller) runTimeSlice() {
	deadline := p.systemClock.Now().Add(workerTimeSlice)
	for p.mutex.TryLock() {
		isIdle, err := p.runIteration()
		p.mutex.Unlock()
		if isIdle && err == nil {
			return
		}
		if err != nil || p.systemClock.Now() >= deadline {
			p.interrupt()
			return
		}
	}
}

// lockIterations acquires mutex. Lock could hand it to this goroutine while it waits in a run queue.
func (p *poller) lockIterations() {
	for !p.mutex.TryLock() {
		time.Sleep(yieldInterval)
	}
}

// setThreadLock gives the loop goroutine time slices of its own; see pollingWorkers.startPolling.
func (p *poller) setThreadLock(isLocked bool) {
	if isLocked == p.isThreadLocked {
		return
	}
	p.isThreadLocked = isLocked
	if isLocked {
		runtime.LockOSThread()
	} else {
		runtime.UnlockOSThread()
	}
}

func (p *poller) isStarved() bool {
	return p.detector.isOverdue(p.systemClock.Now()) && p.workers.canStart() && isSchedulerSaturated()
}

// checkStarvation is the function of the detector's timers.
func (p *poller) checkStarvation() {
	isStarved := p.isStarved()
	if !p.mutex.TryLock() {
		return
	}
	defer p.mutex.Unlock()
	if p.isClosed {
		return
	}
	p.detector.scheduleCheck(p.systemClock.Now())
	if isStarved {
		p.workers.startPolling(p.runTimeSlice)
	} else {
		p.workers.resumeStart()
	}
}

// stopIterations leaves the loop's state to the calling loop goroutine alone.
func (p *poller) stopIterations() {
	p.lockIterations()
	p.isClosed = true
	p.detector.stopTimers()
	p.mutex.Unlock()
	p.setThreadLock(false)
	p.yieldedAt.Store(0)
}

// yieldIfDue lets other goroutines run if the loop has not parked for yieldInterval.
func (p *poller) yieldIfDue() {
	if runTime := p.getRunTime(); runTime > 0 {
		if runTime < yieldInterval {
			return
		}
		p.yieldCount++
		if p.yieldCount == yieldsBeforeMonitor {
			wakeRuntimeMonitor()
		}
		runtime.Gosched()
	} else {
		p.yieldCount = 0
	}
	p.yieldedAt.Store(int64(p.systemClock.Now()))
}

// getRunTime returns how long ago the loop last woke or yielded, or 0 if it is parked. Any goroutine may call it.
func (p *poller) getRunTime() time.Duration {
	yieldedAt := clock.Instant(p.yieldedAt.Load())
	if yieldedAt == 0 {
		return 0
	}
	return p.systemClock.Now().Sub(yieldedAt)
}

// interrupt ends the current or the next sleep, without a system call. Any goroutine may call it.
func (p *poller) interrupt() {
	if !p.isInterrupted.Load() && !p.isInterrupted.Swap(true) {
		_ = p.file.SetReadDeadline(pastDeadline) // It fails only after close, when nothing waits.
	}
}

func (p *poller) close() error {
	p.workers.stopPolling()
	return errors.Join(p.file.Close(), unix.Close(p.timer))
}

// pollEvents updates ready without blocking.
func (p *poller) pollEvents() error {
	count, errno := uintptr(0), unix.EINTR
	for errno == unix.EINTR {
		count, _, errno = unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epoll),
			uintptr(unsafe.Pointer(&p.events[0])), uintptr(len(p.events)), 0, 0, 0)
	}
	if errno != 0 {
		return os.NewSyscallError("epoll_pwait", errno)
	}
	for _, event := range p.events[:count] {
		if event.Fd == timerEventID {
			p.timerDeadline = noTimeout
		} else {
			p.ready[event.Fd] = true
		}
	}
	return nil
}

// setTimer makes the timer expire after timeout, or stops it for noTimeout.
func (p *poller) setTimer(timeout time.Duration) error {
	deadline, setting := noTimeout, unix.ItimerSpec{}
	if timeout < noTimeout/2 {
		deadline = time.Duration(p.systemClock.Now()) + timeout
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

// armSockets makes each socket that has had its event report the next one, or a datagram that is unread.
func (p *poller) armSockets(ignoresSocket [ClassCount]bool) error {
	for class, isReady := range p.ready {
		if !isReady || ignoresSocket[class] {
			continue
		}
		p.ready[class] = false
		if err := p.setEvents(unix.EPOLL_CTL_MOD, int(p.sockets[class]), class, socketEvents); err != nil {
			return err
		}
	}
	return nil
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
