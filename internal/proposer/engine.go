package proposer

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/flowcontrol"
	"github.com/jinhae-cloud/volease/internal/keyring"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/slab"
	"github.com/jinhae-cloud/volease/internal/transport"
	"github.com/jinhae-cloud/volease/internal/wire"
)

// advanceBudget bounds the timers, and the queued operations, that one Advance runs, so that
// received datagrams are handled in between.
const advanceBudget = 2048

// Config describes one proposer incarnation.
type Config struct {
	Name        string
	Location    string
	Incarnation [16]byte
	Map         *placement.Map
	Keyring     *keyring.Keyring
	Sender      transport.Sender
	// Seed drives all jitter, and seeds the hash tables.
	Seed uint64
	// KeepAliveTimeout, if positive, suspends renewals and attempts whenever Engine.KeepAlive has
	// not been called for that long.
	KeepAliveTimeout time.Duration
	// OnNewerMap, if set, is called for each reply from an acceptor with a newer map.
	OnNewerMap func(acceptor netip.AddrPort)
	// OnSilentCell, if set, is called when a cell leaves an attempt or a lookup unanswered. All
	// its members may have been replaced in a newer map. isInformed tells that other acceptors answer.
	OnSilentCell func(isInformed bool)
	// OnDeadline, if set, is called with every deadline of a claim before the claim shows it.
	OnDeadline func(claim *Claim, deadline clock.Instant)
}

// Engine is a proposer.
type Engine struct {
	config     Config
	node       wire.NodeID
	endpoint   *wire.Endpoint
	random     *rand.Rand
	clusterMap *placement.Map
	durations  paxoslease.Durations
	counters   Counters
	keepAlive  keepAlive

	// counter is the last ballot counter used or seen; it only increases.
	counter uint64
	// tickPhase offsets this server's ticks and retry grids from those of other servers.
	tickPhase    clock.Instant
	ticks        tickSchedule
	timers       timerHeap
	nextEviction clock.Instant
	// acceptorRepliedAt is the time of the last reply from any acceptor; see reportSilentCell.
	acceptorRepliedAt clock.Instant

	acceptors        map[wire.NodeID]*peer
	servers          map[wire.NodeID]*peer
	openBatches      []openBatch
	cells            map[placement.CellID]*cell
	renewals         scheduler
	attempts         scheduler
	releaseScheduler scheduler
	rotation         rotation
	// vacancy counts the prepares that met no other ballot, and suspicion the polls for holders that had been confirming.
	vacancy, suspicion streak
	flowState

	volumes      slab.Keyed[placement.VolumeKey, volume]
	releases     slab.Handles[release]
	groups       slab.Handles[group]
	lastGroupID  uint32
	nextRefillAt clock.Instant
	lastGrantAt  clock.Instant
	// tricklingUntil is when young terms go back to renewing at once.
	tricklingUntil clock.Instant
	heldCount      int
	claimCount     int
	watchCount     int

	// probes is keyed by the volume's handle.
	probes map[uint32][]*probe

	lookupState
	followWindow followWindow
	voucher      voucher
	// subscriptions is keyed by the relay's incarnation.
	subscriptions map[uint64]*subscription
	// resubscribedAt is when a report last caused a subscribe.
	resubscribedAt clock.Instant
	// retractions belongs to the report in progress.
	retractions wire.RetractionSet

	// The datagram in progress. sender is nil until it is needed.
	message     wire.Message
	messageFrom netip.AddrPort
	sender      *peer
}

// New returns a proposer without claims.
func New(config Config, now clock.Instant) *Engine {
	e := &Engine{
		config:    config,
		node:      wire.GetNodeID(config.Incarnation),
		endpoint:  wire.NewEndpoint(wire.Identity{Sender: config.Incarnation, Name: config.Name}, config.Keyring, config.Sender),
		random:    rand.New(rand.NewPCG(config.Seed, 0)), //nolint:gosec // Jitter must be reproducible from the seed.
		acceptors: map[wire.NodeID]*peer{},
		servers:   map[wire.NodeID]*peer{},
		cells:     map[placement.CellID]*cell{},
		probes:    map[uint32][]*probe{},
		volumes:   slab.NewKeyed(config.Seed, func(v *volume) placement.VolumeKey { return v.key }),
	}
	e.lookups, e.firstMembers = slab.NewKeyed(config.Seed, func(l *lookup) placement.VolumeKey { return l.key }), map[*cell]int{}
	e.subscriptions, e.voucher.joinTimer.task = map[uint64]*subscription{}, joinTimeout{}
	e.renewals = scheduler{uplink: &e.uplink, maxUplinkQueue: 4 * flowcontrol.MaxLinkQueue}
	e.releaseScheduler = scheduler{uplink: &e.uplink, maxUplinkQueue: 2 * flowcontrol.MaxLinkQueue}
	e.attempts = scheduler{uplink: &e.uplink, maxUplinkQueue: 3 * flowcontrol.MaxLinkQueue / 2}
	e.adoptMap(config.Map)
	e.tickPhase = clock.Instant(e.random.Int64N(int64(e.durations.RenewInterval)))
	e.ticks.start(e.roundDown(now, e.durations.RenewInterval))
	e.KeepAlive(now)
	return e
}

// SetKeyring replaces the keys.
func (e *Engine) SetKeyring(keys *keyring.Keyring) { e.endpoint.SetKeyring(keys) }

// KeepAlive records that the application was alive at now. It is safe for concurrent use.
func (e *Engine) KeepAlive(now clock.Instant) { e.keepAlive.record(now) }

// findNextTick returns the first tick after the given instant; see tickSchedule.
func (e *Engine) findNextTick(after clock.Instant) clock.Instant { return e.ticks.findNext(after) }

// computeRetryInstant returns the multiple of interval that is nearest to now plus interval.
// Retransmissions that began at different times then share datagrams and wake-ups.
func (e *Engine) computeRetryInstant(now clock.Instant, interval time.Duration) clock.Instant {
	return e.roundDown(now.Add(interval+interval/2), interval)
}

// roundDown returns the latest instant, not after at, on this engine's grid of the given interval.
func (e *Engine) roundDown(at clock.Instant, interval time.Duration) clock.Instant {
	return at - (at+e.tickPhase)%clock.Instant(interval)
}

// Receive implements transport.Handler.
func (e *Engine) Receive(now clock.Instant, datagram transport.Datagram) {
	message := &e.message
	e.lookupQueue.receivedCount++
	if !e.endpoint.Open(datagram, message) {
		return
	}
	e.messageFrom, e.sender = datagram.From, nil
	switch {
	case !message.IsReply:
		e.receiveRequests(now, datagram)
	case message.SentAt > now:
		e.endpoint.Counters.DroppedMalformed++
	case message.FromAcceptor:
		e.receiveAcceptorReplies(now)
	default:
		e.receiveServerReplies(now)
	}
	if message.IsMalformed() {
		e.endpoint.Counters.DroppedMalformed++
	}
}

func (e *Engine) receiveRequests(now clock.Instant, datagram transport.Datagram) {
	message, entry := &e.message, &e.message.Entry
	isFromReader := e.endpoint.IsFromReader(&message.Header)
	reply := e.endpoint.BeginReply(datagram, &message.Header)
	defer func() {
		// Replies do not wait. A quarter of their bytes is not counted, so that they cannot starve the requests.
		e.uplink.ObserveDatagram(now, reply.EstimateSize()*3/4)
		reply.Finish()
	}()
	for message.Next() {
		switch {
		case entry.Kind == wire.KindConfirm && (!isFromReader || entry.Flags&wire.FlagStandby == 0):
			e.handleConfirm(now, entry, reply)
		case entry.Kind == wire.KindWithdraw:
			e.handleWithdraw(now, entry)
		case entry.Kind == wire.KindNotice && !isFromReader:
			e.handleNotice(now, entry)
		case entry.Kind == wire.KindStandbys && !isFromReader:
			e.handleStandbys(now, entry)
		case entry.Kind == wire.KindChallenge && message.FromAcceptor:
			e.handleChallenge(now, entry, reply)
		case (entry.Kind == wire.KindReport || entry.Kind == wire.KindForwardedReport) && message.FromAcceptor:
			e.handleReport(now, entry)
		default:
			e.endpoint.Counters.DroppedForbidden++
			return
		}
	}
}

func (e *Engine) receiveAcceptorReplies(now clock.Instant) {
	message, entry := &e.message, &e.message.Entry
	if e.sender = e.acceptors[wire.GetNodeID(message.Sender)]; e.sender == nil {
		return
	}
	e.replies.observeReply(now, message.SentAt, e.sender.acceptor.answeredUntil)
	e.sender.observeReply(now, &message.Header)
	e.observePacedReply(now, e.sender.acceptor)
	e.ticks.observeReply(now, &message.Header)
	e.acceptorRepliedAt, e.counter = now, max(e.counter, message.HighestCounter)
	if message.MapVersion > e.clusterMap.Version && e.config.OnNewerMap != nil {
		e.config.OnNewerMap(e.sender.contact.Address)
	}
	entryCount := 0
	for ; message.Next(); entryCount++ {
		switch entry.Kind {
		case wire.KindLocated, wire.KindNoRecord:
			e.handleLocateReply(now, entry)
		case wire.KindGroupAccept, wire.KindGroupRefuse:
			e.handleGroupReply(now, entry)
		case wire.KindReleased:
			e.handleReleased(now, entry)
		default:
			e.handleVoteReply(now, entry)
		}
	}
	if message.Class == lookupClass {
		e.observeLookupReply(now, entryCount)
	}
}

func (e *Engine) receiveServerReplies(now clock.Instant) {
	message, entry := &e.message, &e.message.Entry
	e.findSender(now).observeReply(now, &message.Header)
	e.replies.observeReply(now, message.SentAt, e.sender.lookupAnsweredUntil)
	entryCount := 0
	for ; message.Next(); entryCount++ {
		if entry.Kind != wire.KindHeld && entry.Kind != wire.KindHeldRelayed && entry.Kind != wire.KindNotHeld {
			e.endpoint.Counters.DroppedForbidden++
			return
		}
		if entry.Counter == probeCounter {
			e.handleProbeReply(now, entry)
		} else {
			e.handleConfirmReply(now, entry)
		}
	}
	if message.Class == lookupClass {
		e.observeLookupReply(now, entryCount)
	}
}

// Advance implements transport.Handler.
func (e *Engine) Advance(now clock.Instant) clock.Instant {
	if now >= e.nextEviction {
		e.evictIdleServers(now)
		e.nextEviction = now.Add(peerIdleTimeout)
	}
	e.lookupQueue.updateBacklog(now)
	for range advanceBudget {
		next := e.timers.findNext()
		if next == nil || next.at > now {
			break
		}
		e.timers.stop(next)
		next.task.run(e, now)
	}
	schedulers, budget := [...]*scheduler{&e.renewals, &e.releaseScheduler, &e.attempts}, advanceBudget
	for _, s := range schedulers {
		budget = s.startQueued(e, now, budget)
	}
	wakeAt := min(e.startQueuedFollows(now), e.transmitQueuedLookups(now))
	wakeAt = min(wakeAt, e.finishBatches(now))
	for _, s := range schedulers {
		wakeAt = min(wakeAt, s.findWakeInstant(now))
	}
	if next := e.timers.findNext(); next != nil {
		return min(wakeAt, next.at)
	}
	return wakeAt
}
