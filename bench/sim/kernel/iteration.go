package kernel

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// These limits model Linux and transport.Loop.
const (
	socketBufferBytes = 4 << 20
	// packetOverheadBytes is what the kernel charges a socket buffer beyond the payload.
	packetOverheadBytes  = 768
	maxTasksPerIteration = 1024
)

// socketBuffer is the kernel's receive queue of one class.
type socketBuffer struct {
	oldest, newest *packet
	byteCount      int
}

func (b *socketBuffer) push(arrival *packet) bool {
	size := len(arrival.payload) + packetOverheadBytes
	if b.byteCount+size > socketBufferBytes {
		return false
	}
	b.byteCount += size
	arrival.next = nil
	if b.oldest == nil {
		b.oldest = arrival
	} else {
		b.newest.next = arrival
	}
	b.newest = arrival
	return true
}

func (b *socketBuffer) pop() *packet {
	oldest := b.oldest
	b.oldest = oldest.next
	b.byteCount -= len(oldest.payload) + packetOverheadBytes
	return oldest
}

// admissionQueue is the production queue. An empty one has no state but its buffers, so the nodes of a
// shard take turns with a few, which stay in the CPU cache.
type admissionQueue struct {
	transport.Admission
	takenDropCount uint64
}

// takeDropCount returns the number of datagrams that were shed since the previous call.
func (q *admissionQueue) takeDropCount() int64 {
	var total uint64
	for class := range transport.Class(transport.ClassCount) {
		drops := q.Stats(class)
		total += drops.OverflowDrops + drops.StaleDrops
	}
	count := total - q.takenDropCount
	q.takenDropCount = total
	return int64(count)
}

func (n *Node) hasQueuedWork() bool {
	return len(n.tasks) > 0 || n.admission != nil ||
		n.sockets[0].oldest != nil || n.sockets[1].oldest != nil || n.sockets[2].oldest != nil
}

// getDueTime returns when the node next has work and is free to do it. It may have passed.
func (n *Node) getDueTime() time.Duration {
	switch {
	case n.handler == nil || n.host.isPaused:
		return never
	case n.hasQueuedWork():
		return n.busyUntil
	default:
		return max(n.busyUntil, n.host.ConvertToReference(n.timer))
	}
}

// scheduleWake queues a wake-up for the due time, unless an earlier one is queued.
func (n *Node) scheduleWake() {
	if due := max(n.getDueTime(), n.host.GetTime()); due < n.wakeAt {
		n.wakeAt = due
		n.host.shard.queue.push(event{at: due, order: n.takeOrder(), node: n})
	}
}

func (n *Node) handleWake(now time.Duration) {
	if now != n.wakeAt {
		return
	}
	n.wakeAt = never
	if n.getDueTime() <= now && n.acquireCore(now) {
		n.runIteration(now, nil)
	}
	n.scheduleWake()
}

func (n *Node) handleArrival(now time.Duration, arrival *packet) {
	if !n.passInboundStages(now, arrival) {
		return
	}
	host := n.host
	switch {
	case n.handler == nil:
		host.shard.freePacket(arrival)
	case !host.isPaused && now >= n.busyUntil && !n.hasQueuedWork() && n.acquireCore(now):
		n.runIteration(now, arrival)
	case !n.sockets[arrival.class].push(arrival):
		n.stats.SocketDrops++
		host.shard.freePacket(arrival)
	}
	n.scheduleWake()
}

// runIteration is one iteration of the event loop. If only is not nil, it is the one datagram
// that the node has, and skips the queues. The whole iteration sees one clock reading.
func (n *Node) runIteration(now time.Duration, only *packet) {
	cost := &n.host.shard.world.config.Cost
	local := n.host.ConvertToLocal(now)
	n.cost = cost.Iteration
	if now > n.busyUntil {
		n.cost += cost.Wake
	}
	if only != nil {
		n.cost += cost.Datagram
		n.handleDatagram(local, transport.Datagram{Class: only.class, From: only.from, Payload: only.payload})
		n.host.shard.freePacket(only)
	} else {
		n.handleQueuedWork(local)
	}
	if n.sockets[transport.ClassRenewal].oldest == nil && (n.admission == nil || !n.admission.HasQueued(transport.ClassRenewal)) {
		n.handledUntil = local
	}
	n.timer = n.handler.Advance(local)
	n.dueAt = max(local, n.timer)
	if n.hasQueuedWork() {
		n.dueAt = local
	}
	n.stats.CPU += n.cost
	n.chargeRunQueue(now, n.timer <= local)
	n.busyUntil = n.host.consumeCPU(now, n.cost)
	if n.timer <= local {
		n.busyUntil = max(n.busyUntil, now+minDelay)
	}
}

func (n *Node) handleDatagram(local clock.Instant, datagram transport.Datagram) {
	n.cost += time.Duration(len(datagram.Payload)) * n.host.shard.world.config.Cost.Byte
	n.handler.Receive(local, datagram)
}

func (n *Node) handleQueuedWork(local clock.Instant) {
	n.handleQueuedDatagrams(local)
	for range min(len(n.tasks), maxTasksPerIteration) {
		task := n.tasks[0]
		n.tasks[0], n.tasks = nil, n.tasks[1:]
		task(local)
	}
}

func (n *Node) handleQueuedDatagrams(local clock.Instant) {
	shard := n.host.shard
	if n.admission == nil {
		n.admission = shard.borrowAdmissionQueue()
	}
	for _, class := range [...]transport.Class{transport.ClassAcquisition, transport.ClassLookup, transport.ClassRenewal} {
		n.admission.ReadSocket(class, local.Sub(min(local, n.dueAt)), func(maxCount int) { n.readSocket(local, class, maxCount) })
	}
	for count := 0; count < transport.MaxBatchSize && n.admission.Len() > 0; count++ {
		if datagram, isFound := n.admission.Dequeue(local); isFound {
			n.handleDatagram(local, datagram)
		}
	}
	n.stats.AdmissionDrops += n.admission.takeDropCount()
	if n.admission.Len() == 0 {
		shard.idleQueues, n.admission = append(shard.idleQueues, n.admission), nil
	}
}

func (n *Node) readSocket(local clock.Instant, class transport.Class, maxCount int) {
	shard := n.host.shard
	for count := 0; count < maxCount && n.sockets[class].oldest != nil; count++ {
		arrival := n.sockets[class].pop()
		n.cost += shard.world.config.Cost.Datagram
		n.admission.Enqueue(local, transport.Datagram{Class: class, From: arrival.from, Payload: arrival.payload})
		shard.freePacket(arrival)
	}
}
