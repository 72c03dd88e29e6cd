package kernel

import (
	"fmt"
	"time"

	"github.com/jinhae-cloud/volease/bench/scenario/netfault"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// Packets come in two capacities. Each shard keeps at most maxFreePackets of each for reuse.
const (
	smallPacketSize = 256
	maxFreePackets  = 2048
)

// shard runs the events of its hosts.
type shard struct {
	world      *World
	index      int
	now        time.Duration
	queue      eventQueue
	eventCount uint64
	// outboxes is indexed by window parity and destination shard. The destination empties an
	// outbox at the start of the next window, while this shard fills the other one.
	outboxes       [2][]outbox
	earliestOutput time.Duration
	// actions holds the world actions that nodes scheduled in this window.
	actions     []event
	freePackets [2][]*packet
	workspace   wire.Workspace
	idleQueues  []*admissionQueue
	deliveries  []netfault.Delivery
}

type outbox struct {
	events []event
	_      [40]byte // fills a cache line
}

func newShard(world *World, index, shardCount int) *shard {
	return &shard{
		world: world, index: index, now: world.now, earliestOutput: never,
		outboxes: [2][]outbox{make([]outbox, shardCount), make([]outbox, shardCount)},
	}
}

func (s *shard) getNextTime() time.Duration { return min(s.queue.getNextTime(), s.earliestOutput) }

func (s *shard) runWindow() {
	world := s.world
	for _, source := range world.shards {
		if inbox := &source.outboxes[world.parity^1][s.index]; len(inbox.events) > 0 {
			for _, arrival := range inbox.events {
				s.queue.push(arrival)
			}
			clear(inbox.events)
			inbox.events = inbox.events[:0]
		}
	}
	s.earliestOutput = never
	for s.queue.getNextTime() < world.windowEnd {
		next := s.queue.pop()
		s.now = next.at
		s.eventCount++
		switch {
		case next.packet == nil:
			next.node.handleWake(next.at)
		case next.packet.stage == stageOutboundBottleneck:
			next.node.handleDeparture(next.at, next.packet)
		default:
			next.node.handleArrival(next.at, next.packet)
		}
	}
}

// route queues the arrival of a datagram that a node of this shard sent.
func (s *shard) route(arrival event, destination *shard) {
	if destination == s {
		s.queue.push(arrival)
		return
	}
	if arrival.at < s.world.windowEnd {
		panic(fmt.Sprintf("kernel: a delay of %v between shards is below Config.Lookahead %v", arrival.at-s.now, s.world.config.Lookahead))
	}
	box := &s.outboxes[s.world.parity][destination.index]
	box.events = append(box.events, arrival)
	s.earliestOutput = min(s.earliestOutput, arrival.at)
}

func (s *shard) borrowAdmissionQueue() *admissionQueue {
	last := len(s.idleQueues) - 1
	if last < 0 {
		return &admissionQueue{}
	}
	queue := s.idleQueues[last]
	s.idleQueues = s.idleQueues[:last]
	return queue
}

func getSizeClass(size int) int {
	if size <= smallPacketSize {
		return 0
	}
	return 1
}

// allocatePacket returns a packet with a copy of payload.
func (s *shard) allocatePacket(header packetHeader, stage transitStage, payload []byte) *packet {
	sizeClass := getSizeClass(len(payload))
	var allocated *packet
	if free := s.freePackets[sizeClass]; len(free) > 0 {
		allocated, s.freePackets[sizeClass] = free[len(free)-1], free[:len(free)-1]
	} else {
		allocated = &packet{payload: make([]byte, 0, [2]int{smallPacketSize, transport.MaxDatagramSize}[sizeClass])}
	}
	allocated.packetHeader = header
	allocated.stage = stage
	allocated.payload = append(allocated.payload[:0], payload...)
	return allocated
}

func (s *shard) freePacket(freed *packet) {
	if free := &s.freePackets[getSizeClass(cap(freed.payload))]; len(*free) < maxFreePackets {
		freed.next = nil
		*free = append(*free, freed)
	}
}
