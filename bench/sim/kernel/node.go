package kernel

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// sequenceBits is the part of an event's order that holds its origin's sequence number.
const sequenceBits = 40

// CostModel gives the CPU time of a node's work. A node handles nothing else while it is busy,
// and its datagrams leave when the work before them is done.
type CostModel struct {
	// Wake is charged when an idle node starts to work, and Iteration for every call of Advance.
	Wake, Iteration time.Duration
	// Datagram is charged for each datagram that is read or sent.
	Datagram time.Duration
	// Byte is charged for each payload byte that is handled or sent.
	Byte time.Duration
}

// Stats counts the work of a node over all of its starts.
type Stats struct {
	CPU                      time.Duration
	SentDatagrams, SentBytes int64
	// SocketDrops counts the datagrams that found their socket buffer full, and AdmissionDrops
	// those that the admission queue shed.
	SocketDrops, AdmissionDrops int64
}

// Subtract returns the work that was done after the earlier reading.
func (s Stats) Subtract(earlier Stats) Stats {
	return Stats{
		CPU: s.CPU - earlier.CPU, SentDatagrams: s.SentDatagrams - earlier.SentDatagrams, SentBytes: s.SentBytes - earlier.SentBytes,
		SocketDrops: s.SocketDrops - earlier.SocketDrops, AdmissionDrops: s.AdmissionDrops - earlier.AdmissionDrops,
	}
}

// Node is an address on a host and the process that is bound to it, if any. It drives its
// handler as transport.Loop does, and implements transport.Sender for node context.
type Node struct {
	runQueueMember
	host     *Host
	address  netip.AddrPort
	index    uint64
	sequence uint64
	stats    Stats

	handler transport.Handler
	sockets [transport.ClassCount]socketBuffer
	// admission is borrowed from the shard while it holds datagrams, and is nil otherwise.
	admission *admissionQueue
	tasks     []func(now clock.Instant)
	// timer is the last result of Advance. wakeAt is the time of the earliest queued wake-up.
	timer             clock.Instant
	wakeAt, busyUntil time.Duration
	handledUntil      clock.Instant
	// dueAt is that of transport.Loop.
	dueAt clock.Instant
	// cost is the CPU time of the current iteration so far.
	cost time.Duration
}

// AddNode adds a stopped node with an unused IPv4 base address.
func (h *Host) AddNode(address netip.AddrPort) *Node {
	world := h.shard.world
	key := makeRouteKey(address)
	if key == noRoute || world.routes[key].node != nil {
		panic(fmt.Sprintf("kernel: address %s is in use, or is not IPv4", address))
	}
	node := &Node{host: h, address: address, index: uint64(len(world.routes) + 1), wakeAt: never, busyUntil: world.now}
	world.routes[key] = route{node: node, nodeIndex: int32(node.index), hostIndex: h.index}
	h.nodes = append(h.nodes, node)
	return node
}

// Address returns the node's base address.
func (n *Node) Address() netip.AddrPort { return n.address }

// Host returns the node's host.
func (n *Node) Host() *Host { return n.host }

// IsRunning reports whether the node has a handler.
func (n *Node) IsRunning() bool { return n.handler != nil }

// GetStats returns the node's counters.
func (n *Node) GetStats() Stats { return n.stats }

// Start replaces the node's process by one that runs handler. It is for world context.
func (n *Node) Start(handler transport.Handler) {
	n.Stop()
	n.handler, n.timer, n.dueAt = handler, 0, clock.Never
	n.scheduleWake()
}

// Stop kills the node's process, with its queued datagrams and tasks. It is for world context.
func (n *Node) Stop() {
	n.handler, n.tasks, n.admission, n.sockets = nil, nil, nil, [transport.ClassCount]socketBuffer{}
	n.busyUntil = n.host.GetTime()
}

// Submit runs task in node context, followed by Advance. A stopped node discards it.
func (n *Node) Submit(task func(now clock.Instant)) {
	if n.handler != nil {
		n.tasks = append(n.tasks, task)
		n.scheduleWake()
	}
}

// ScheduleAction runs action in world context after delay, or after Config.Lookahead if that is
// longer. It is for node context.
func (n *Node) ScheduleAction(delay time.Duration, action func()) {
	shard := n.host.shard
	at := shard.now + max(delay, shard.world.config.Lookahead)
	shard.actions = append(shard.actions, event{at: at, order: n.takeOrder(), packet: &packet{action: action}})
}

// AddCost charges CPU time for work that the cost model does not see. It is for node context.
func (n *Node) AddCost(cost time.Duration) { n.cost += cost }

func (n *Node) takeOrder() uint64 {
	n.sequence++
	return n.index<<sequenceBits | n.sequence
}

// GetHandledUntil implements transport.ProgressReporter.
func (n *Node) GetHandledUntil() clock.Instant { return n.handledUntil }

// GetWorkspace implements wire.WorkspaceProvider: the nodes of a shard share one.
func (n *Node) GetWorkspace() *wire.Workspace { return &n.host.shard.workspace }

// Send implements transport.Sender.
func (n *Node) Send(class transport.Class, to netip.AddrPort, payload []byte) {
	if len(payload) > transport.MaxDatagramSize {
		panic(fmt.Sprintf("kernel: %s sent %d bytes, the limit is %d", n.address, len(payload), transport.MaxDatagramSize))
	}
	world := n.host.shard.world
	n.cost += world.config.Cost.Datagram + time.Duration(len(payload))*world.config.Cost.Byte
	n.stats.SentDatagrams++
	n.stats.SentBytes += int64(len(payload))
	if world.Intercept != nil && !world.Intercept(Message{From: n.address, To: to, Class: class, Payload: slices.Clone(payload)}) {
		return
	}
	destination := world.routes[makeRouteKey(to)]
	if destination.node == nil {
		return
	}
	flow := (n.index<<24|uint64(destination.nodeIndex))<<2 | uint64(class)
	header := packetHeader{from: n.address, destination: destination, flow: flow, fromHost: n.host.index, class: class}
	n.startTransit(n.host.getFinishTime(n.host.GetTime(), n.cost), header, payload)
}
