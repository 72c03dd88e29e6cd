package transport

import (
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
)

// maxTasksPerIteration bounds the tasks of one class between two calls of Handler.Advance.
// It is large enough to fill datagrams and takes about a millisecond.
const maxTasksPerIteration = 1024

// maxReadsPerIteration bounds the datagrams read from one socket per iteration. Reading
// ahead of the handler lets Admission choose fairly. Reading a whole flood would leave no
// time to handle it, so the kernel drops the excess.
const maxReadsPerIteration = MaxBatchSize + MaxBatchSize/2

// Config configures a Loop.
type Config struct {
	// Address is the base address. With port 0, Listen picks consecutive free ports. The
	// host "::" serves both IPv4 and IPv6.
	Address netip.AddrPort
	// Clock is the source of every instant passed to the Handler and to tasks. Required.
	Clock clock.Clock
	// Filter is nil in production.
	Filter Filter
}

// Loop is the event loop of one node. Send is for the loop goroutine, which is the one
// that calls Run; all other methods are safe for concurrent use.
type Loop struct {
	address netip.AddrPort
	clock   clock.Clock
	filter  Filter
	sockets []socket
	poller  *poller

	// Only the loop goroutine uses these fields.
	admission Admission
	incoming  *messageBatch
	outgoing  [ClassCount]*messageBatch
	stats     Stats

	tasks [ClassCount]taskQueue
	// isWakePending is set by the first wake since the loop last looked for work, so that
	// a burst of tasks costs one interrupt.
	isWakePending atomic.Bool
	isClosing     atomic.Bool
	running       sync.WaitGroup

	// mutex guards the fields below.
	mutex          sync.Mutex
	isStarted      bool
	isReleased     bool
	publishedStats Stats
	kernelDrops    [ClassCount]uint64
}

// Listen binds the sockets of all classes exclusively. The caller must call Close.
func Listen(config Config) (*Loop, error) {
	if config.Clock == nil {
		return nil, errors.New("transport: Config.Clock is nil")
	}
	sockets, address, err := bindSockets(config.Address)
	if err != nil {
		return nil, fmt.Errorf("listen on %s: %w", config.Address, err)
	}
	l := &Loop{address: address, clock: config.Clock, filter: config.Filter, sockets: sockets, incoming: newMessageBatch()}
	if l.poller, err = newPoller(sockets); err != nil {
		return nil, errors.Join(fmt.Errorf("listen on %s: %w", config.Address, err), closeSockets(sockets))
	}
	for class := range l.outgoing {
		l.outgoing[class] = newMessageBatch()
	}
	if l.filter != nil {
		l.filter.Attach(loopLink{l})
	}
	return l, nil
}

// Address returns the bound base address.
func (l *Loop) Address() netip.AddrPort { return l.address }

// Submit queues task for the loop goroutine, without blocking. Tasks of one class run in
// submission order, with an instant read after their submission, and are followed by
// Handler.Advance. No class of tasks can starve another. If Run has been called, every
// accepted task runs before Close returns. The errors are ErrClosed and ErrQueueFull.
func (l *Loop) Submit(class Class, task func(now clock.Instant)) error {
	if err := l.tasks[class].push(task); err != nil {
		return err
	}
	l.wake()
	return nil
}

// Run drives handler until Close, and then returns nil, also if Close came first. It may
// be called once.
func (l *Loop) Run(handler Handler) error {
	l.mutex.Lock()
	if l.isStarted {
		l.mutex.Unlock()
		return errors.New("transport: Run was called twice")
	}
	l.isStarted = true
	if l.isClosing.Load() {
		l.mutex.Unlock()
		return nil
	}
	l.running.Add(1)
	l.mutex.Unlock()
	defer l.running.Done()

	var ready readiness
	var err error
	for err == nil && !l.isClosing.Load() {
		ready, err = l.waitForWork(l.runIteration(handler, ready))
	}
	for class := range l.tasks {
		l.tasks[class].closeAndDrain(l.clock)
	}
	l.advance(handler)
	l.publishStats()
	return err
}

// Close stops Run, waits for it and closes the sockets. It must not be called on the loop
// goroutine. Further calls return nil.
func (l *Loop) Close() error {
	l.mutex.Lock()
	l.isClosing.Store(true)
	l.mutex.Unlock()
	l.poller.interrupt()
	l.running.Wait()

	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isReleased {
		return nil
	}
	l.isReleased = true
	for class := range l.tasks {
		l.tasks[class].close()
	}
	return errors.Join(l.poller.close(), closeSockets(l.sockets))
}

// Send implements Sender. The datagram leaves at the end of the iteration at the latest.
func (l *Loop) Send(class Class, to netip.AddrPort, payload []byte) {
	if l.filter != nil {
		l.filter.FilterOutgoing(class, to, payload)
		return
	}
	l.transmit(class, to, payload)
}

func (l *Loop) wake() {
	if !l.isWakePending.Load() && !l.isWakePending.Swap(true) {
		l.poller.interrupt()
	}
}

// runIteration does a bounded amount of work, and returns the time until the next timer.
func (l *Loop) runIteration(handler Handler, ready readiness) time.Duration {
	if ready[ClassAcquisition] {
		// A grant starts application code, which must not be able to starve the loop.
		wakeRuntimeMonitor()
	}
	lastClass := l.readSockets(ready)
	if l.admission.Len() > 0 {
		l.admission.dispatchUpTo(l.clock.Now(), handler, lastClass)
	}
	for class := range l.tasks {
		l.tasks[class].runTasks(l.clock, maxTasksPerIteration)
	}
	return l.advance(handler)
}

// readSockets fills the admission queues, and returns the last class that may be handled.
// The renewal socket is read last: a release or renewal that arrived before an acquisition
// is then queued as well, and has priority over it.
func (l *Loop) readSockets(ready readiness) Class {
	queues := &l.admission.queues
	if ready[ClassAcquisition] && queues[ClassRenewal].length < MaxBatchSize {
		l.readSocket(ClassAcquisition)
	}
	if ready[ClassLookup] && queues[ClassRenewal].length+queues[ClassAcquisition].length < MaxBatchSize {
		l.readSocket(ClassLookup)
	}
	if ready[ClassRenewal] || queues[ClassAcquisition].length > 0 {
		if isDrained := l.readSocket(ClassRenewal); !isDrained {
			return ClassRenewal
		}
	}
	return ClassLookup
}

// readSocket reads at most maxReadsPerIteration datagrams of class, and reports whether
// that emptied the socket.
func (l *Loop) readSocket(class Class) bool {
	stats := &l.stats.Classes[class]
	for range maxReadsPerIteration / messageBatchSize {
		count := l.incoming.receive(l.sockets[class])
		if count == 0 {
			return true
		}
		now := l.clock.Now()
		for index := range count {
			datagram, isValid := l.incoming.getDatagram(index, class)
			stats.ReceivedDatagrams++
			stats.ReceivedBytes += uint64(len(datagram.Payload))
			switch {
			case !isValid:
				stats.InvalidDrops++
			case l.filter != nil:
				l.filter.FilterIncoming(class, datagram.From, datagram.Payload)
			default:
				l.admission.Enqueue(now, datagram)
			}
		}
		if count < messageBatchSize {
			return true
		}
	}
	return false
}

// advance runs the timers of handler and of the filter, writes all output, and returns the
// system time until the next timer.
func (l *Loop) advance(handler Handler) time.Duration {
	l.stats.Iterations++
	deadline := handler.Advance(l.clock.Now())
	timeout := noTimeout
	if l.filter != nil {
		if delay, isPending := l.filter.ReleaseDue(); isPending {
			timeout = delay
		}
	}
	l.flushUpTo(ClassLookup)
	if deadline == clock.Never {
		return timeout
	}
	remaining := deadline.Sub(l.clock.Now())
	if scaler, isScaled := l.clock.(SleepScaler); isScaled {
		remaining = scaler.ScaleSleep(remaining)
	}
	return min(timeout, remaining)
}

// waitForWork sleeps for at most timeout, unless work is already queued.
func (l *Loop) waitForWork(timeout time.Duration) (readiness, error) {
	if timeout <= 0 || l.hasQueuedWork() {
		timeout = 0
	} else {
		l.stats.Sleeps++
	}
	l.publishStats()
	ready, err := l.poller.wait(timeout)
	l.isWakePending.Store(false)
	return ready, err
}

func (l *Loop) hasQueuedWork() bool {
	for class := range l.tasks {
		if !l.tasks[class].isEmpty() {
			return true
		}
	}
	return l.admission.Len() > 0
}

func (l *Loop) transmit(class Class, to netip.AddrPort, payload []byte) {
	if len(payload) > MaxDatagramSize || !to.IsValid() || to.Port() > maxBasePort {
		l.stats.Classes[class].SendDrops++
		return
	}
	batch := l.outgoing[class]
	batch.add(to.Addr(), to.Port()+uint16(class), l.address.Addr().Is6(), payload)
	if batch.count == messageBatchSize {
		l.flushUpTo(class)
	}
}

// flushUpTo writes the output of lastClass and of all classes of higher priority, so that
// an acquisition never overtakes an earlier release.
func (l *Loop) flushUpTo(lastClass Class) {
	for class := ClassRenewal; class <= lastClass; class++ {
		l.outgoing[class].send(l.sockets[class], &l.stats.Classes[class])
	}
}
