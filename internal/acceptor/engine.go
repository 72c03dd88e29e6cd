package acceptor

import (
	"net/netip"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/keyring"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/transport"
	"github.com/jinhae-cloud/volease/internal/wire"
)

const (
	// MaxRecords bounds the volumes of one acceptor. At the limit it refuses new volumes.
	MaxRecords = 1 << 25
	// The table is swept in steps of shardsPerSweep shards, one step per sweepInterval. After a step that
	// passed over more than quietSweepRatio live records per other record, the next waits quietSweepInterval.
	sweepInterval      = time.Second
	shardsPerSweep     = 4
	quietSweepRatio    = 256
	quietSweepInterval = 8 * time.Second
)

// Config describes one acceptor incarnation.
type Config struct {
	ID               placement.MemberID
	Incarnation      uint64
	MaxLeaseDuration time.Duration
	Keyring          *keyring.Keyring
	Sender           transport.Sender
	// OnNewerMap, if set, is called for each datagram from a peer with a newer map. It must not block.
	OnNewerMap func(version uint64)
}

type cellState struct {
	epoch   uint64
	canVote bool
}

// Engine is an acceptor.
type Engine struct {
	config   Config
	gate     paxoslease.Gate
	endpoint *wire.Endpoint
	store    store
	notifier notifier
	relay    relay
	margin   marginWindow
	counters Counters

	mapVersion     uint64
	leaseDuration  time.Duration
	cells          []cellState
	highestCounter uint64

	nextSweepAt    clock.Instant
	nextSweepShard int
	openReplies    openReplies

	// The datagram in progress.
	request       wire.Message
	requestKeys   []placement.VolumeKey
	senderIndex   uint32
	relayedBallot paxoslease.Ballot
	reply         *wire.Batch
	record        cursor
}

// New returns an acceptor whose restart wait begins at now. It does not vote before Configure.
func New(config Config, now clock.Instant) *Engine {
	e := &Engine{
		config:   config,
		gate:     paxoslease.Gate{Incarnation: config.Incarnation, MaxLeaseDuration: config.MaxLeaseDuration, StartedAt: now},
		endpoint: wire.NewEndpoint(wire.NewAcceptorIdentity(config.ID), config.Keyring, config.Sender),
		store:    newStore(config.Incarnation),
	}
	e.relay = newRelay(e.endpoint, config)
	return e
}

// Configure sets the cluster map. The acceptor votes in the cells that it is a member of and
// for which canVote returns true during this call (C4). Records survive a change of map (C2).
func (e *Engine) Configure(clusterMap *placement.Map, canVote func(placement.CellID) bool) {
	e.mapVersion, e.leaseDuration = clusterMap.Version, clusterMap.Timing.LeaseDuration
	e.relay.configure(clusterMap)
	e.cells = make([]cellState, len(clusterMap.Cells))
	for id, cell := range clusterMap.Cells {
		isMember := slices.Contains(cell.Members, e.config.ID) || slices.Contains(cell.NextMembers, e.config.ID)
		e.cells[id] = cellState{epoch: cell.Epoch, canVote: isMember && canVote(placement.CellID(id))}
	}
}

// SetKeyring replaces the keys.
func (e *Engine) SetKeyring(keys *keyring.Keyring) { e.endpoint.SetKeyring(keys) }

// Receive implements transport.Handler.
func (e *Engine) Receive(now clock.Instant, datagram transport.Datagram) {
	request := &e.request
	if !e.endpoint.Open(datagram, request) {
		return
	}
	if request.FromAcceptor {
		e.receiveFromRelay(now, datagram.From)
		return
	}
	isFromReader := e.endpoint.IsFromReader(&request.Header)
	if request.MapVersion > e.mapVersion && !isFromReader && e.config.OnNewerMap != nil {
		e.config.OnNewerMap(request.MapVersion)
	}
	if request.Class != transport.ClassLookup && !request.IsReply {
		e.senderIndex = e.store.owners.acquire(request.Sender)
		e.store.owners.updateContact(e.senderIndex, request.Name, datagram.From, request.SentAt)
		defer e.store.owners.release(e.senderIndex)
	}
	e.relayedBallot = paxoslease.Ballot{}
	e.reply = e.openReplies.take(e.endpoint, datagram, &request.Header)
	e.reply.Header.MapVersion = e.mapVersion
	e.reply.Header.Stamp = paxoslease.Stamp{Incarnation: e.config.Incarnation, Clock: now}
	e.reply.Header.HighestCounter = e.highestCounter
	e.prefetchRecords()
	for request.Next() {
		if !e.handleEntry(now, datagram, &request.Entry) {
			e.endpoint.Counters.DroppedForbidden++
			break
		}
	}
	if request.IsMalformed() {
		e.endpoint.Counters.DroppedMalformed++
	}
	e.openReplies.finish(datagram, e.reply)
}

// receiveFromRelay handles the datagram in progress, which another acceptor sent.
func (e *Engine) receiveFromRelay(now clock.Instant, from netip.AddrPort) {
	for request := &e.request; request.Next(); {
		switch request.Entry.Kind {
		case wire.KindSubscribe:
			e.relay.handleSubscribe(now, &request.Header, from, &request.Entry)
		case wire.KindReport:
			e.relay.handleUpstreamReport(now, &request.Entry)
		default:
			e.endpoint.Counters.DroppedForbidden++
			return
		}
	}
	if e.request.IsMalformed() {
		e.endpoint.Counters.DroppedMalformed++
	}
}

// prefetchRecords loads the records that the datagram in progress names into the CPU's cache.
func (e *Engine) prefetchRecords() {
	e.requestKeys = e.request.AppendKeys(e.requestKeys[:0])
	e.store.table.prefetch(e.requestKeys)
}

// handleEntry reports whether the entry is permitted in the datagram's class. A read-only
// credential is confined to the lookup class, which changes no record.
func (e *Engine) handleEntry(now clock.Instant, datagram transport.Datagram, entry *wire.Entry) bool {
	// The only replies that an acceptor gets answer its relay's challenges.
	if e.request.IsReply {
		if entry.Kind == wire.KindVouch {
			e.relay.handleVouch(now, &e.request.Header, entry)
		}
		return entry.Kind == wire.KindVouch
	}
	if entry.Kind == wire.KindJoinRelay && e.request.ReaderID == 0 {
		e.relay.handleJoin(now, wire.Contact{Node: wire.GetNodeID(e.request.Sender), Address: datagram.From}, entry)
		return true
	}
	if entry.Kind == wire.KindClockSample {
		e.relay.followers.observeClock(now, &e.request.Header, e.request.SentAt)
		return true
	}
	if datagram.Class == transport.ClassLookup {
		return e.handleLookupEntry(now, datagram.From, entry)
	}
	switch entry.Kind {
	case wire.KindPrepare:
		e.handlePrepare(now, datagram.From, entry)
	case wire.KindPropose, wire.KindProposeInGroup, wire.KindRenew:
		e.handlePropose(now, entry)
	case wire.KindRenewGroup:
		e.handleRenewGroup(now, entry)
	case wire.KindRelease:
		e.handleRelease(now, datagram.From, entry)
	case wire.KindRelayRelease:
		e.releaseBallot(now, &entry.Key, entry.Ballot)
		e.relayedBallot = entry.Ballot
	default:
		return false
	}
	return true
}

func (e *Engine) handleLookupEntry(now clock.Instant, from netip.AddrPort, entry *wire.Entry) bool {
	switch entry.Kind {
	case wire.KindLocate:
		e.handleLocate(now, entry)
	case wire.KindSubscribe:
		e.relay.handleSubscribe(now, &e.request.Header, from, entry)
	default:
		return false
	}
	return true
}

// Advance implements transport.Handler.
func (e *Engine) Advance(now clock.Instant) clock.Instant {
	e.openReplies.finishAll()
	next := min(e.sendNotices(now), e.relay.advance(now))
	if e.store.table.count == 0 && e.notifier.lists == nil {
		return next
	}
	if e.nextSweepAt <= now {
		e.nextSweepAt = now.Add(e.sweep(now))
	}
	return min(next, e.nextSweepAt)
}

// sweep runs one step, and returns the delay before the next.
func (e *Engine) sweep(now clock.Instant) time.Duration {
	liveCount, otherCount := 0, 0
	for range shardsPerSweep {
		live, other := e.store.sweep(e.nextSweepShard, now)
		liveCount, otherCount = liveCount+live, otherCount+other
		e.nextSweepShard = (e.nextSweepShard + 1) % shardCount
	}
	if e.nextSweepShard == 0 {
		e.notifier.sweep(now)
	}
	if liveCount > quietSweepRatio*(otherCount+1) {
		return quietSweepInterval
	}
	return sweepInterval
}

func (e *Engine) sendNotices(now clock.Instant) clock.Instant {
	due, next := e.notifier.collectDue(now, e.hasLiveRecord)
	for len(due) > 0 {
		contact, count := due[0].contact, 1
		for count < len(due) && due[count].contact == contact {
			count++
		}
		batch := e.endpoint.BeginRequest(contact.Address, wire.Header{
			Class: transport.ClassAcquisition, Receiver: contact.Node, SentAt: now, MapVersion: e.mapVersion,
		})
		for _, n := range thinBulkNotices(due[:count], e.config.Incarnation) {
			batch.Append(&wire.Entry{Kind: wire.KindNotice, Flags: n.flags | n.list.releasedFlags, Position: n.position, Key: n.list.key, Ballot: n.list.released})
			e.counters.Notices++
		}
		batch.Finish()
		due = due[count:]
	}
	return next
}
