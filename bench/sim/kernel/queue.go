package kernel

import (
	"net/netip"
	"time"

	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// event is the arrival of packet at node, a wake-up of node if packet is nil, or a world
// action if node is nil. order is unique, and independent of the sharding.
type event struct {
	at     time.Duration
	order  uint64
	node   *Node
	packet *packet
}

func (e *event) precedes(other *event) bool {
	return e.at < other.at || e.at == other.at && e.order < other.order
}

// packet is a datagram in transit or in a socket buffer, or the function of a world action.
type packet struct {
	packetHeader
	payload []byte
	stage   transitStage
	next    *packet
	action  func()
}

type packetHeader struct {
	from        netip.AddrPort
	destination route
	flow        uint64
	fromHost    int32
	class       transport.Class
}

// eventQueue is a 4-ary heap. container/heap is not used because its interface calls and
// allocations would dominate the cost of an event.
type eventQueue []event

const heapArity = 4

func (q eventQueue) getNextTime() time.Duration {
	if len(q) == 0 {
		return never
	}
	return q[0].at
}

func (q *eventQueue) push(added event) {
	*q = append(*q, added)
	events, index := *q, len(*q)-1
	for index > 0 {
		parent := (index - 1) / heapArity
		if !added.precedes(&events[parent]) {
			break
		}
		events[index], index = events[parent], parent
	}
	events[index] = added
}

func (q *eventQueue) pop() event {
	events, length := *q, len(*q)-1
	first, moved := events[0], events[length]
	index := 0
	for child := 1; child < length; child = index*heapArity + 1 {
		least := child
		for other := child + 1; other < min(child+heapArity, length); other++ {
			if events[other].precedes(&events[least]) {
				least = other
			}
		}
		if !events[least].precedes(&moved) {
			break
		}
		events[index], index = events[least], least
	}
	events[index], events[length] = moved, event{}
	*q = events[:length]
	return first
}
