package kernel

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

func makeAddress(index int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(index >> 8), byte(index)}), 7000)
}

// recordingHandler records arrivals, and the reference time at which its timer fires.
type recordingHandler struct {
	node     *Node
	timer    clock.Instant
	firedAt  time.Duration
	classes  []transport.Class
	arrivals []time.Duration
}

func (h *recordingHandler) Receive(_ clock.Instant, datagram transport.Datagram) {
	h.classes = append(h.classes, datagram.Class)
	h.arrivals = append(h.arrivals, h.node.Host().GetTime())
}

func (h *recordingHandler) Advance(now clock.Instant) clock.Instant {
	if now >= h.timer {
		h.timer, h.firedAt = clock.Never, h.node.Host().GetTime()
	}
	return h.timer
}

func startRecorder(world *World, index int) *recordingHandler {
	handler := &recordingHandler{node: world.AddHost(0).AddNode(makeAddress(index)), timer: clock.Never}
	handler.node.Start(handler)
	return handler
}

func sendDatagrams(from, to *recordingHandler, class transport.Class, count int) {
	from.node.Submit(func(clock.Instant) {
		for range count {
			from.node.Send(class, to.node.Address(), make([]byte, 100))
		}
	})
}

func TestTimerFollowsHostClock(t *testing.T) {
	world := NewWorld(Config{})
	handler := startRecorder(world, 0)
	host := handler.node.Host()
	handler.timer = host.Now().Add(10 * time.Second)
	host.SetClockRate(250_000)
	world.RunFor(4 * time.Second) // 5 s on the local clock
	host.Pause(true)
	world.RunFor(time.Minute)
	host.Resume()
	host.SetClockRate(-500_000)
	world.RunFor(time.Minute)
	if expected := 74 * time.Second; handler.firedAt != expected {
		t.Fatalf("timer fired at %v, expected %v", handler.firedAt, expected)
	}
}

func TestPausedHostQueuesByPriorityUpToSocketLimit(t *testing.T) {
	world := NewWorld(Config{Delay: time.Millisecond})
	sender, receiver := startRecorder(world, 0), startRecorder(world, 1)
	receiver.node.Host().Pause(false)
	const lookupCount, capacity = 10_000, socketBufferBytes / (100 + packetOverheadBytes)
	sendDatagrams(sender, receiver, transport.ClassLookup, lookupCount)
	sendDatagrams(sender, receiver, transport.ClassRenewal, 1)
	world.RunFor(time.Second)
	if len(receiver.classes) != 0 {
		t.Fatalf("a paused node handled %d datagrams", len(receiver.classes))
	}
	receiver.node.Host().Resume()
	world.RunFor(time.Second)
	stats := receiver.node.GetStats()
	if receiver.classes[0] != transport.ClassRenewal || stats.SocketDrops != lookupCount-capacity {
		t.Fatalf("first class %d with %d socket drops, expected a renewal with %d", receiver.classes[0], stats.SocketDrops, lookupCount-capacity)
	}
	if handled := int64(len(receiver.classes)); handled+stats.AdmissionDrops != capacity+1 {
		t.Fatalf("handled %d and shed %d datagrams, expected %d in total", handled, stats.AdmissionDrops, capacity+1)
	}
}

func TestCPULimitDelaysOutput(t *testing.T) {
	world := NewWorld(Config{Delay: time.Millisecond, Cost: CostModel{Datagram: time.Millisecond}})
	sender, receiver := startRecorder(world, 0), startRecorder(world, 1)
	sender.node.Host().LimitCPU(0.1)
	sendDatagrams(sender, receiver, transport.ClassRenewal, 2)
	world.RunFor(time.Second)
	if expected := []time.Duration{11 * time.Millisecond, 21 * time.Millisecond}; !slices.Equal(receiver.arrivals, expected) {
		t.Fatalf("arrivals at %v, expected %v", receiver.arrivals, expected)
	}
}

func TestInterceptedMessageReachesRestartedNode(t *testing.T) {
	world := NewWorld(Config{})
	sender, receiver := startRecorder(world, 0), startRecorder(world, 1)
	var held []Message
	world.Intercept = func(message Message) bool {
		held = append(held, message)
		return false
	}
	sendDatagrams(sender, receiver, transport.ClassRenewal, 1)
	world.RunFor(time.Second)
	receiver.node.Stop()
	world.Deliver(held[0], time.Second)
	world.Deliver(held[0], 3*time.Second)
	world.Schedule(3*time.Second, func() { receiver.node.Start(receiver) })
	world.RunFor(time.Minute)
	if expected := []time.Duration{4 * time.Second}; !slices.Equal(receiver.arrivals, expected) {
		t.Fatalf("arrivals at %v, expected %v", receiver.arrivals, expected)
	}
}

// forwardingHandler forwards each datagram to a peer that depends on everything it has seen.
type forwardingHandler struct {
	node      *Node
	nodeCount int
	digest    uint64
}

func (h *forwardingHandler) Receive(now clock.Instant, datagram transport.Datagram) {
	h.digest = rand.NewPCG(h.digest, uint64(now)+uint64(datagram.From.Addr().As4()[3])).Uint64()
	h.node.Send(transport.Class(h.digest%3), makeAddress(int(h.digest>>8)%h.nodeCount), datagram.Payload)
	if h.digest%1000 == 0 {
		h.node.ScheduleAction(0, func() { h.digest += uint64(h.node.Host().Now()) })
	}
}

func (*forwardingHandler) Advance(clock.Instant) clock.Instant { return clock.Never }

func runForwarding(shardCount int) []uint64 {
	const nodeCount, delay = 64, 100 * time.Microsecond
	world := NewWorld(Config{Delay: delay, ShardCount: shardCount, Cost: CostModel{Wake: 20 * time.Microsecond, Datagram: time.Microsecond}})
	handlers := make([]*forwardingHandler, nodeCount)
	for index := range handlers {
		node := world.AddHost(index % shardCount).AddNode(makeAddress(index))
		handlers[index] = &forwardingHandler{node: node, nodeCount: nodeCount}
		node.Start(handlers[index])
		for range 4 {
			world.Deliver(Message{From: makeAddress(0), To: node.Address(), Payload: []byte{1}}, 0)
		}
	}
	world.RunFor(200 * delay)
	digests := make([]uint64, nodeCount)
	for index, handler := range handlers {
		digests[index] = handler.digest
	}
	return digests
}

func TestResultIsIndependentOfShardCount(t *testing.T) {
	expected := runForwarding(1)
	if slices.Contains(expected, 0) {
		t.Fatal("a node received nothing")
	}
	for _, shardCount := range []int{2, 7} {
		if !slices.Equal(runForwarding(shardCount), expected) {
			t.Errorf("%d shards give a different result than 1", shardCount)
		}
	}
}
