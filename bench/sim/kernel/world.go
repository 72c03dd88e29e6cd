// Package kernel is a deterministic discrete-event simulator for transport.Handler nodes:
// hosts with their own clocks, a CPU cost model, socket buffers, the production admission
// queue, and a network that tests can script.
//
// Hosts are divided into shards that run in parallel, in windows no longer than the least
// delay between shards. Events are ordered by time, then by their origin's own sequence
// number, so the result of a run does not depend on the number of shards or on scheduling.
//
// Code runs in one of two contexts. Node context is a call to a Handler or a task: it may use
// only its own Node and Host, and state that no other shard writes. World context is everything
// else, including the functions passed to Schedule: no node runs then, and everything may be used.
package kernel

import (
	"cmp"
	"encoding/binary"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/bench/scenario/netfault"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

const (
	// never is later than every event.
	never time.Duration = math.MaxInt64 / 2
	// minDelay is the least transit time of a datagram, and the least time between two
	// iterations of a node that reports more work.
	minDelay = time.Microsecond
)

// Config configures a World. The zero value has one shard, no delay and no CPU cost.
type Config struct {
	// Start is the initial reference time.
	Start time.Duration
	// Network decides the fate of each datagram, with draws from Seed. Its host indexes follow
	// the order of AddHost. If it is nil, each datagram arrives after Delay.
	Network *netfault.Model
	Seed    uint64
	Delay   time.Duration
	Cost    CostModel
	// ShardCount is the number of shards. Lookahead must not exceed the delay between any two hosts
	// in different shards. With IsSequential, the caller's goroutine runs all shards.
	ShardCount   int
	Lookahead    time.Duration
	IsSequential bool
}

// Message is a datagram as an interceptor sees it.
type Message struct {
	From, To netip.AddrPort
	Class    transport.Class
	Payload  []byte
}

// World is a set of hosts and their network.
type World struct {
	// Intercept, if set, sees each datagram as it is sent, and returns whether the network
	// carries it. It may keep the message and pass it to Deliver. It requires one shard.
	Intercept func(Message) bool

	config Config
	now    time.Duration
	shards []*shard
	// hostShards and hostBottlenecks are indexed by host.
	hostShards      []*shard
	hostBottlenecks []*Bottleneck
	routes          map[routeKey]route
	actions         eventQueue
	sequence        uint64
	// windowEnd and parity are constant while the shards run.
	windowEnd time.Duration
	parity    int
}

// route is what a sender needs of a node, so that sending does not load the receiver's memory.
type route struct {
	node                 *Node
	nodeIndex, hostIndex int32
}

// routeKey is an IPv4 address and a port. Any other address has the key noRoute.
type routeKey uint64

const noRoute routeKey = math.MaxUint64

func makeRouteKey(address netip.AddrPort) routeKey {
	if !address.Addr().Is4() {
		return noRoute
	}
	octets := address.Addr().As4()
	return routeKey(binary.BigEndian.Uint32(octets[:]))<<16 | routeKey(address.Port())
}

// NewWorld returns a World without hosts.
func NewWorld(config Config) *World {
	config.Lookahead = max(cmp.Or(config.Lookahead, config.Delay), minDelay)
	w := &World{config: config, now: config.Start, routes: map[routeKey]route{}}
	shardCount := max(config.ShardCount, 1)
	for index := range shardCount {
		w.shards = append(w.shards, newShard(w, index, shardCount))
	}
	return w
}

// Now returns the reference time in world context. In node context, use Host.GetTime.
func (w *World) Now() time.Duration { return w.now }

// Schedule runs action in world context at the reference time at, or now if that has passed.
// Actions precede the node events that have the same time.
func (w *World) Schedule(at time.Duration, action func()) {
	w.sequence++
	w.actions.push(event{at: max(at, w.now), order: w.sequence, packet: &packet{action: action}})
}

// Deliver passes message to its destination after delay, without interception or faults. It
// may be called in world context and from Intercept.
func (w *World) Deliver(message Message, delay time.Duration) {
	node := w.routes[makeRouteKey(message.To)].node
	if node == nil {
		return
	}
	w.sequence++
	arrival := &packet{packetHeader: packetHeader{from: message.From, class: message.Class}, payload: slices.Clone(message.Payload), stage: stageSocket}
	node.host.shard.queue.push(event{at: node.host.GetTime() + delay, order: w.sequence, node: node, packet: arrival})
}

// RunFor advances the reference time by duration.
func (w *World) RunFor(duration time.Duration) { w.RunUntil(w.now + duration) }

// RunUntil handles all events up to and including the reference time end.
func (w *World) RunUntil(end time.Duration) {
	workers := startWorkers(w.shards, w.config.IsSequential)
	defer workers.stop()
	for {
		nextAction, nextEvent := w.actions.getNextTime(), never
		for _, shard := range w.shards {
			nextEvent = min(nextEvent, shard.getNextTime())
		}
		switch {
		case min(nextAction, nextEvent) > end:
			w.now = max(w.now, end)
			return
		case nextAction <= nextEvent:
			w.now = nextAction
			w.actions.pop().packet.action()
		default:
			w.windowEnd = min(nextEvent+w.config.Lookahead, nextAction, end+1)
			w.parity ^= 1
			workers.runWindow()
			w.collectActions()
		}
	}
}

func (w *World) collectActions() {
	for _, shard := range w.shards {
		for _, action := range shard.actions {
			w.actions.push(action)
		}
		shard.actions = shard.actions[:0]
	}
}

// CountEvents returns the number of node events handled so far.
func (w *World) CountEvents() uint64 {
	var count uint64
	for _, shard := range w.shards {
		count += shard.eventCount
	}
	return count
}
