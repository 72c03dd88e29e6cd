package transport

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"
	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const testTimeout = 20 * time.Second

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// funcHandler is a Handler whose methods are optional functions.
type funcHandler struct {
	receive func(now clock.Instant, datagram Datagram)
	advance func(now clock.Instant) clock.Instant
}

func (h *funcHandler) Receive(now clock.Instant, datagram Datagram) {
	if h.receive != nil {
		h.receive(now, datagram)
	}
}

func (h *funcHandler) Advance(now clock.Instant) clock.Instant {
	if h.advance != nil {
		return h.advance(now)
	}
	return clock.Never
}

// listenOn defaults to a stopped clock, so that a pause of the test cannot make a datagram exceed MaxQueueDelay.
func listenOn(t testing.TB, host string, config Config) *Loop {
	t.Helper()
	config.Address = netip.AddrPortFrom(netip.MustParseAddr(host), 0)
	if config.Clock == nil {
		config.Clock = fixedClock(time.Second)
	}
	loop, err := Listen(config)
	if config.Address.Addr().Is6() && (errors.Is(err, unix.EAFNOSUPPORT) || errors.Is(err, unix.EADDRNOTAVAIL)) {
		testenv.SkipUnlessCI(t, "IPv6 is not available: %v", err)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := loop.Close(); err != nil {
			t.Errorf("Close: %v", err)
		}
	})
	return loop
}

func startLoop(t testing.TB, loop *Loop, handler Handler) {
	t.Helper()
	result := make(chan error, 1)
	go func() { result <- loop.Run(handler) }()
	t.Cleanup(func() {
		if err := errors.Join(loop.Close(), <-result); err != nil {
			t.Errorf("Close or Run: %v", err)
		}
	})
}

// startRecorder runs loop with a handler that copies each datagram to the result.
func startRecorder(t testing.TB, loop *Loop) <-chan Datagram {
	t.Helper()
	datagrams := make(chan Datagram, 4096)
	startLoop(t, loop, &funcHandler{receive: func(_ clock.Instant, datagram Datagram) {
		datagram.Payload = bytes.Clone(datagram.Payload)
		datagrams <- datagram
	}})
	return datagrams
}

func receiveValue[T any](t testing.TB, values <-chan T) T {
	t.Helper()
	select {
	case value := <-values:
		return value
	case <-time.After(testTimeout):
		t.Fatalf("no value within %v", testTimeout)
		panic("unreachable")
	}
}

// runOnLoop runs task on the loop goroutine and waits until its output is written.
func runOnLoop(t testing.TB, loop *Loop, task func()) {
	t.Helper()
	for _, step := range []func(){task, func() {}} {
		done := make(chan bool)
		if err := loop.Submit(ClassLookup, func(clock.Instant) { step(); close(done) }); err != nil {
			t.Fatal(err)
		}
		receiveValue(t, done)
	}
}

func TestDatagramsKeepClassPayloadAndBaseAddress(t *testing.T) {
	for _, hosts := range []struct{ sender, receiver string }{{"127.0.0.1", "127.0.0.1"}, {"::1", "::1"}, {"::", "127.0.0.1"}} {
		t.Run(hosts.sender, func(t *testing.T) {
			sender, receiver := listenOn(t, hosts.sender, Config{}), listenOn(t, hosts.receiver, Config{})
			replies := startRecorder(t, sender)
			startLoop(t, receiver, &funcHandler{receive: func(_ clock.Instant, datagram Datagram) {
				receiver.Send(datagram.Class, datagram.From, datagram.Payload)
			}})
			for class := range Class(ClassCount) {
				payload := bytes.Repeat([]byte{byte(class)}, MaxDatagramSize)
				runOnLoop(t, sender, func() { sender.Send(class, receiver.Address(), payload) })
				reply := receiveValue(t, replies)
				if reply.Class != class || reply.From != receiver.Address() || !bytes.Equal(reply.Payload, payload) {
					t.Errorf("class %d: reply has class %d, sender %s and %d bytes", class, reply.Class, reply.From, len(reply.Payload))
				}
			}
		})
	}
}

func TestListenRefusesUnusableAddresses(t *testing.T) {
	bound := listenOn(t, "127.0.0.1", Config{}).Address()
	for _, address := range []netip.AddrPort{
		{}, bound, netip.AddrPortFrom(bound.Addr(), bound.Port()-2), netip.AddrPortFrom(bound.Addr(), 65534),
		netip.MustParseAddrPort("[::1%lo]:0"),
	} {
		if loop, err := Listen(Config{Address: address, Clock: clock.NewAcceptorClock()}); err == nil {
			t.Errorf("Listen(%s) succeeded; Close: %v", address, loop.Close())
		}
	}
}

func TestRenewalSocketIsDrainedBeforeAcquisitions(t *testing.T) {
	const renewalCount = 2*maxReadsPerIteration + 1
	sender, receiver := listenOn(t, "127.0.0.1", Config{}), listenOn(t, "127.0.0.1", Config{})
	startLoop(t, sender, &funcHandler{})
	expected := append(make([]Class, renewalCount), ClassAcquisition, ClassLookup)
	for _, class := range slices.Backward(expected) {
		runOnLoop(t, sender, func() { sender.Send(class, receiver.Address(), []byte("x")) })
	}
	datagrams := startRecorder(t, receiver)
	for index, class := range expected {
		if actual := receiveValue(t, datagrams).Class; actual != class {
			t.Fatalf("datagram %d has class %d, expected %d", index, actual, class)
		}
	}
}

func TestInvalidDatagramsAreCountedAndDoNotBlockOthers(t *testing.T) {
	loop := listenOn(t, "127.0.0.1", Config{})
	datagrams := startRecorder(t, loop)
	connection, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(loop.Address()))
	if err != nil {
		t.Fatal(err)
	}
	_, err = connection.Write(make([]byte, MaxDatagramSize+1))
	if err := errors.Join(err, connection.Close()); err != nil {
		t.Fatal(err)
	}
	runOnLoop(t, loop, func() {
		loop.Send(ClassRenewal, loop.Address(), make([]byte, MaxDatagramSize+1))
		loop.Send(ClassRenewal, netip.AddrPort{}, nil)
		loop.Send(ClassRenewal, netip.AddrPortFrom(netip.IPv6Loopback(), loop.Address().Port()), nil)
		loop.Send(ClassRenewal, loop.Address(), []byte("valid"))
	})
	if payload := receiveValue(t, datagrams).Payload; string(payload) != "valid" {
		t.Fatalf("received %q, expected \"valid\"", payload)
	}
	runOnLoop(t, loop, func() {})
	expected := ClassStats{ReceivedDatagrams: 2, ReceivedBytes: 5, SentDatagrams: 1, SentBytes: 5, InvalidDrops: 1, SendDrops: 3}
	if actual := loop.Stats().Classes[ClassRenewal]; actual != expected {
		t.Fatalf("stats = %+v, expected %+v", actual, expected)
	}
}

func TestLookupFloodDoesNotFillTheRenewalBuffer(t *testing.T) {
	sender, receiver := listenOn(t, "127.0.0.1", Config{}), listenOn(t, "127.0.0.1", Config{})
	startLoop(t, sender, &funcHandler{})
	runOnLoop(t, sender, func() {
		for range 3 * socketBufferSize / MaxDatagramSize {
			sender.Send(ClassLookup, receiver.Address(), make([]byte, MaxDatagramSize))
		}
	})
	runOnLoop(t, sender, func() { sender.Send(ClassRenewal, receiver.Address(), nil) })
	if stats := receiver.Stats().Classes; stats[ClassLookup].KernelDrops == 0 || stats[ClassRenewal].KernelDrops != 0 {
		t.Errorf("stats = %+v, expected kernel drops of lookups only", stats)
	}
	classes := make(chan Class, 1)
	var once sync.Once
	startLoop(t, receiver, &funcHandler{receive: func(_ clock.Instant, datagram Datagram) {
		once.Do(func() { classes <- datagram.Class })
	}})
	if class := receiveValue(t, classes); class != ClassRenewal {
		t.Errorf("the first datagram has class %d, expected a renewal", class)
	}
}

func TestTaskFloodDoesNotDelayTimersOrOtherClasses(t *testing.T) {
	loop := listenOn(t, "127.0.0.1", Config{})
	var lookupCount, longestRun, countAtAdvance int
	results := make(chan int, 2)
	for range 50 * maxTasksPerIteration {
		_ = loop.Submit(ClassLookup, func(clock.Instant) { lookupCount++ })
	}
	_ = loop.Submit(ClassLookup, func(clock.Instant) { results <- longestRun })
	_ = loop.Submit(ClassRenewal, func(clock.Instant) { results <- lookupCount })
	startLoop(t, loop, &funcHandler{advance: func(clock.Instant) clock.Instant {
		longestRun, countAtAdvance = max(longestRun, lookupCount-countAtAdvance), lookupCount
		return clock.Never
	}})
	if count := receiveValue(t, results); count != 0 {
		t.Errorf("%d lookup tasks ran before the renewal task", count)
	}
	if count := receiveValue(t, results); count != maxTasksPerIteration {
		t.Errorf("%d tasks ran between two calls of Advance, expected %d", count, maxTasksPerIteration)
	}
}

func TestEveryAcceptedTaskRunsInOrderWithAFreshInstant(t *testing.T) {
	const submitterCount, warmUpCount = 8, 5000
	source := clock.NewAcceptorClock()
	loop := listenOn(t, "127.0.0.1", Config{Clock: source})
	startLoop(t, loop, &funcHandler{})
	runOnLoop(t, loop, func() {})
	var acceptedCounts, runCounts [submitterCount]int
	var submitters, warmedUp sync.WaitGroup
	warmedUp.Add(submitterCount)
	for submitter := range submitterCount {
		submitters.Go(func() {
			finishWarmUp := sync.OnceFunc(warmedUp.Done)
			defer finishWarmUp()
			for sequence := 0; ; sequence++ {
				if sequence == warmUpCount {
					finishWarmUp()
				}
				submittedAt := source.Now()
				task := func(now clock.Instant) {
					if runCounts[submitter] != sequence || now < submittedAt {
						t.Errorf("task %d ran at index %d, %v after its submission", sequence, runCounts[submitter], now.Sub(submittedAt))
					}
					runCounts[submitter]++
				}
				err := loop.Submit(Class(submitter%ClassCount), task)
				// The other submitters can fill the queue while this one is delayed. They then return.
				for sequence < warmUpCount && errors.Is(err, ErrQueueFull) {
					err = loop.Submit(Class(submitter%ClassCount), task)
				}
				if err != nil {
					acceptedCounts[submitter] = sequence
					return
				}
			}
		})
	}
	warmedUp.Wait()
	if err := loop.Close(); err != nil {
		t.Fatal(err)
	}
	submitters.Wait()
	if acceptedCounts != runCounts || slices.Min(acceptedCounts[:]) < warmUpCount {
		t.Errorf("accepted %v tasks, ran %v, expected equal counts of at least %d", acceptedCounts, runCounts, warmUpCount)
	}
	if err := loop.Submit(ClassRenewal, func(clock.Instant) {}); !errors.Is(err, ErrClosed) {
		t.Errorf("Submit after Close: %v, expected ErrClosed", err)
	}
}

func TestSubmitNeverMissesASleepingLoop(t *testing.T) {
	loop := listenOn(t, "127.0.0.1", Config{})
	startLoop(t, loop, &funcHandler{})
	for range 3000 {
		runOnLoop(t, loop, func() {})
	}
	if stats := loop.Stats(); stats.Sleeps == 0 {
		t.Errorf("the loop never slept in %d iterations", stats.Iterations)
	}
}

// manualClock changes only when the test stores an instant.
type manualClock struct{ atomic.Int64 }

func (c *manualClock) Now() clock.Instant { return clock.Instant(c.Load()) }

// The stopped clock of the other tests cannot show that a datagram's queue delay starts at an outdated instant.
func TestDatagramIsHandledAfterTheClockHasAdvanced(t *testing.T) {
	source := &manualClock{}
	sender, receiver := listenOn(t, "127.0.0.1", Config{}), listenOn(t, "127.0.0.1", Config{Clock: source})
	instants := make(chan clock.Instant, 1)
	startLoop(t, sender, &funcHandler{})
	startLoop(t, receiver, &funcHandler{receive: func(now clock.Instant, _ Datagram) { instants <- now }})
	for class := range Class(ClassCount) {
		expected := clock.Instant(source.Add(int64(time.Hour)))
		runOnLoop(t, sender, func() { sender.Send(class, receiver.Address(), []byte("x")) })
		if actual := receiveValue(t, instants); actual != expected {
			t.Errorf("class %d was handled at %d, expected %d", class, actual, expected)
		}
	}
}

// fastClock runs rate times as fast as the system clock.
type fastClock struct {
	base  clock.Clock
	start clock.Instant
	rate  int64
}

func (c fastClock) Now() clock.Instant {
	return c.start.Add(time.Duration(int64(c.base.Now().Sub(c.start)) * c.rate))
}

func (c fastClock) ScaleSleep(duration time.Duration) time.Duration {
	return duration / time.Duration(c.rate)
}

func TestLoopSleepsUntilTheDeadlineOfItsClock(t *testing.T) {
	base := clock.NewAcceptorClock()
	source := fastClock{base: base, start: base.Now(), rate: 100000}
	loop := listenOn(t, "127.0.0.1", Config{Clock: source})
	deadline := source.Now().Add(time.Hour)
	advanceCounts := make(chan int, 1)
	advanceCount := 0
	startLoop(t, loop, &funcHandler{advance: func(now clock.Instant) clock.Instant {
		if advanceCount++; now >= deadline {
			deadline = clock.Never
			advanceCounts <- advanceCount
		}
		return deadline
	}})
	if count := receiveValue(t, advanceCounts); count > 5 {
		t.Errorf("Advance was called %d times for one timer", count)
	}
}

// duplicatingFilter transmits each datagram twice, and delivers each one after a delay.
type duplicatingFilter struct {
	link     Link
	retained []Datagram
	dueAt    time.Time
}

func (f *duplicatingFilter) Attach(link Link) { f.link = link }

func (f *duplicatingFilter) FilterOutgoing(class Class, to netip.AddrPort, payload []byte) {
	f.link.Transmit(class, to, payload)
	f.link.Transmit(class, to, []byte("copy"))
}

func (f *duplicatingFilter) FilterIncoming(class Class, from netip.AddrPort, payload []byte) {
	f.retained = append(f.retained, Datagram{Class: class, From: from, Payload: append([]byte("late "), payload...)})
	f.dueAt = time.Now().Add(time.Millisecond)
}

func (f *duplicatingFilter) ReleaseDue() (time.Duration, bool) {
	if delay := time.Until(f.dueAt); delay > 0 {
		return delay, true
	}
	for _, datagram := range f.retained {
		f.link.Deliver(datagram.Class, datagram.From, datagram.Payload)
	}
	f.retained = nil
	return 0, false
}

func TestFilterCanAlterDuplicateAndDelay(t *testing.T) {
	loop := listenOn(t, "127.0.0.1", Config{Filter: &duplicatingFilter{}})
	datagrams := startRecorder(t, loop)
	runOnLoop(t, loop, func() { loop.Send(ClassLookup, loop.Address(), []byte("original")) })
	for _, expected := range []string{"late original", "late copy"} {
		if datagram := receiveValue(t, datagrams); string(datagram.Payload) != expected || datagram.From != loop.Address() {
			t.Errorf("received %q from %s, expected %q from %s", datagram.Payload, datagram.From, expected, loop.Address())
		}
	}
}
