package lookup

import (
	"cmp"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/channel"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
	"github.com/jinhae-cloud/volease/internal/support/slab"
)

// These bound a waitTable. A client that finds no room learns of the next holder from its relay, or its next pass.
const (
	maxWaits          = 1 << 23
	maxWaitsPerVolume = 1024
	maxWaitingClients = 1 << 17
)

const (
	// maxPushesPerStep bounds the time for which queueing pushes keeps the event loop from the leases.
	maxPushesPerStep = 4096
	// A sweep visits minSweptCount volumes, and one in sweptShareDivisor of all.
	minSweptCount     = 2048
	sweptShareDivisor = 256
	// evictionSweepInterval applies while evicted clients have waits in a crowded table. All volumes then take at most 16 s.
	evictionSweepInterval = timing.SweepInterval / 16
	// standingWaitLifetime allows for one renewal that does not arrive.
	standingWaitLifetime = 2*timing.WaitRenewInterval + time.Minute
)

// waitTable pushes the changes of a record to the clients that wait for them at this acceptor (N5).
type waitTable struct {
	config    *ServerConfig
	channel   *channel.Channel
	sendQueue *channel.SendQueue
	// probeQueue has only handle 0.
	probeQueue *channel.SendQueue
	// lifetime is how long a push is retransmitted, and how long a query's wait outlasts the record.
	lifetime  time.Duration
	volumes   slab.Keyed[placement.VolumeKey, awaitedVolume]
	clients   map[clientID]*waitingClient
	waitCount int
	// evictionCount counts the evictions of clients, and of single waits, that have not acknowledged a probe.
	evictionCount uint64
	// evictedWaitCount counts the evicted clients' waits that have yet to be removed.
	evictedWaitCount int
	// changed holds the volumes whose pushes are queued at pushAt, and postponed those that wait for the following time.
	changed, postponed []*awaitedVolume
	pushAt, sweepAt    clock.Instant
	sweptHandle        int
}

type awaitedVolume struct {
	key    placement.VolumeKey
	handle uint32
	waits  []wait
	// changedAt is the time of the latest reason for a push.
	changedAt clock.Instant
	// releasedCounter is that of the ballot whose release has left the volume without a candidate, or 0.
	releasedCounter uint64
}

type wait struct {
	client    *waitingClient
	expiresAt clock.Instant
	// isDue is set from a change until its push is queued.
	isDue bool
	// isAtEveryMajority tells that the latest request had wire.FlagEveryMajority.
	isAtEveryMajority bool
}

func (w wait) hasEnded(now clock.Instant) bool { return now >= w.expiresAt || w.client.isEvicted }

func newWaitTable(sender *channel.Channel, config *ServerConfig) *waitTable {
	t := &waitTable{config: config, channel: sender, clients: map[clientID]*waitingClient{}}
	t.resetVolumes()
	t.sendQueue = sender.AddSendQueue(channel.PriorityLow, transport.ClassLookup, t.encodePush)
	t.sendQueue.IsExpiring = isAlwaysExpiring
	t.probeQueue = sender.AddSendQueue(channel.PriorityLower, transport.ClassLookup, t.encodeProbe)
	return t
}

// isAlwaysExpiring implements channel.SendQueue.IsExpiring for the steps of a push, whose delay adds to a freeze.
func isAlwaysExpiring(uint32) bool { return true }

func (t *waitTable) resetVolumes() {
	t.volumes = slab.NewKeyed(t.config.Incarnation, func(v *awaitedVolume) placement.VolumeKey { return v.key })
}

func (v *awaitedVolume) findWait(peer *channel.Peer) int {
	return slices.IndexFunc(v.waits, func(w wait) bool { return w.client.peer == peer })
}

// add makes client wait for key until at least expiresAt. It returns nil if that would exceed maxWaits.
func (t *waitTable) add(now clock.Instant, client *waitingClient, key *placement.VolumeKey, expiresAt clock.Instant, isAtEveryMajority bool) *awaitedVolume {
	v := t.volumes.Find(*key)
	if v != nil {
		if index := v.findWait(client.peer); index >= 0 {
			v.waits[index].expiresAt = max(v.waits[index].expiresAt, expiresAt)
			v.waits[index].isAtEveryMajority = isAtEveryMajority
			return v
		}
	}
	if t.waitCount == maxWaits {
		return nil
	}
	if v == nil {
		v = &awaitedVolume{key: *key}
		v.handle = t.volumes.Add(v)
	}
	if len(v.waits) >= maxWaitsPerVolume/2 {
		t.freeWaits(now, v)
	}
	v.waits = append(v.waits, wait{client: client, expiresAt: expiresAt, isAtEveryMajority: isAtEveryMajority})
	client.waitCount++
	t.waitCount++
	return v
}

// freeWaits leaves room for one wait in v. If all are in use, it removes that of the client that has been silent longest.
// The probes keep the silence of running clients short.
func (t *waitTable) freeWaits(now clock.Instant, v *awaitedVolume) {
	t.removeEndedWaits(now, v)
	t.probeSilentClients(now, v)
	if len(v.waits) == maxWaitsPerVolume {
		oldest := slices.MinFunc(v.waits, func(a, b wait) int { return cmp.Compare(a.client.aliveAt, b.client.aliveAt) })
		if oldest.client.hasUnansweredProbe() { // See getIncarnation.
			t.evictionCount++
			oldest.client.priorEvictionCount = t.evictionCount
		}
		t.removeWaits(v, func(w wait) bool { return w == oldest })
	}
}

// addStanding adds a standing wait, and pushes the current acceptance if isOutdated.
func (t *waitTable) addStanding(now clock.Instant, client *waitingClient, key *placement.VolumeKey, isOutdated, isAtEveryMajority bool) {
	if v := t.add(now, client, key, now.Add(standingWaitLifetime), isAtEveryMajority); v != nil && isOutdated {
		v.changedAt = now
		t.sendQueue.Mark(client.peer, v.handle)
	}
}

// observeChange takes a new acceptance of key, or the release of the ballot with releasedCounter. A client that waits at
// a member of every majority needs no push for a renewal, because another of those has accepted the propose.
func (t *waitTable) observeChange(now clock.Instant, key *placement.VolumeKey, releasedCounter uint64, isRenewal bool) {
	if t.waitCount == 0 {
		return
	}
	if v := t.volumes.Find(*key); v != nil {
		v.changedAt = now
		v.releasedCounter = releasedCounter
		t.changed = append(t.changed, v)
		for index := range v.waits {
			if w := &v.waits[index]; !isRenewal || !w.isAtEveryMajority {
				w.isDue = !w.hasEnded(now)
			}
		}
	}
}

// encodePush tells no server of its own acceptance, so a standby's watch costs its takeover nothing.
func (t *waitTable) encodePush(now clock.Instant, peer *channel.Peer, handle uint32, batch *wire.Batch) {
	v := t.volumes.FindByHandle(handle)
	if v == nil || now.Sub(v.changedAt) > t.lifetime || v.findWait(peer) < 0 {
		return
	}
	switch acceptance, isLive := t.config.FindAcceptance(now, &v.key); {
	case isLive && wire.GetNodeID(acceptance.Ballot.Owner) != peer.Node:
		ticket := batch.IssueTicket(acceptance.ServerID)
		batch.Append(&wire.Entry{Kind: wire.KindAccepted, Key: v.key, Ballot: acceptance.Ballot, Address: acceptance.Address, Data: ticket})
	case !isLive && v.releasedCounter != 0:
		batch.Append(&wire.Entry{Kind: wire.KindEnded, Key: v.key, Value: v.releasedCounter})
	}
}

func (t *waitTable) advance(now clock.Instant) clock.Instant {
	if len(t.changed) > 0 && now >= t.pushAt {
		t.queuePushes(now)
	}
	if t.waitCount == 0 {
		return clock.Never
	}
	if now >= t.sweepAt {
		t.sweep(now)
	}
	if len(t.changed) > 0 {
		return t.pushAt
	}
	return t.sweepAt
}

// queuePushes lets the changes of one timing.PushInterval share datagrams, and so their confirmations too.
func (t *waitTable) queuePushes(now clock.Instant) {
	for pushCount := 0; len(t.changed) > 0 && pushCount < maxPushesPerStep; t.changed = t.changed[1:] {
		v := t.changed[0]
		pushCount += len(v.waits)
		if isComplete := t.queueVolume(now, v); !isComplete {
			t.postponed = append(t.postponed, v)
		}
	}
	t.pushAt = now.Add(timing.LocalRoundTrip)
	if len(t.changed) == 0 {
		t.changed, t.postponed = t.postponed, nil
		t.pushAt = now.Add(timing.PushInterval)
	}
}

// queueVolume reports whether it has queued all due pushes of v. A push and its confirmation would delay the lease
// requests of a backlogged owner or watcher, so they wait for up to timing.DrainDelay.
func (t *waitTable) queueVolume(now clock.Instant, v *awaitedVolume) (isComplete bool) {
	acceptance, _ := t.config.FindAcceptance(now, &v.key)
	mustWaitFor := func(server paxoslease.Owner) bool {
		return now.Sub(v.changedAt) < timing.DrainDelay && t.config.IsBacklogged(now, server)
	}
	if mustWaitFor(acceptance.Ballot.Owner) {
		return false
	}
	for index := range v.waits {
		switch w := &v.waits[index]; {
		case w.client.owner == acceptance.Ballot.Owner:
			w.expiresAt = min(w.expiresAt, now.Add(t.lifetime)) // It needs the wait only if its attempt fails.
			w.isDue = false
		case w.isDue && !mustWaitFor(w.client.owner):
			t.sendQueue.Mark(w.client.peer, v.handle)
			w.isDue = false
		}
	}
	return !slices.ContainsFunc(v.waits, func(w wait) bool { return w.isDue })
}

// sweep removes the ended waits of the next volumes. In a crowded table, it also probes their clients.
func (t *waitTable) sweep(now clock.Instant) {
	t.sweepAt = now.Add(timing.SweepInterval)
	handleCount := t.volumes.CountHandles()
	for range min(handleCount, minSweptCount+handleCount/sweptShareDivisor) {
		t.sweptHandle = (t.sweptHandle + 1) % handleCount
		if v := t.volumes.FindByHandle(uint32(t.sweptHandle)); v != nil {
			t.removeEndedWaits(now, v)
			if t.isCrowded() {
				t.probeSilentClients(now, v)
			}
			if len(v.waits) == 0 {
				t.volumes.Remove(v)
			}
		}
	}
	if t.evictedWaitCount > 0 && t.isCrowded() {
		t.sweepAt = now.Add(evictionSweepInterval)
	}
	if t.waitCount == 0 {
		t.resetVolumes() // This frees the memory of the index.
	}
}

func (t *waitTable) isCrowded() bool {
	return t.waitCount >= maxWaits/2 || len(t.clients) >= maxWaitingClients/2
}

func (t *waitTable) removeEndedWaits(now clock.Instant, v *awaitedVolume) {
	t.removeWaits(v, func(w wait) bool { return w.hasEnded(now) })
}

func (t *waitTable) removeWaits(v *awaitedVolume, shouldRemove func(wait) bool) {
	for _, w := range v.waits {
		if shouldRemove(w) {
			t.releaseClient(w.client)
		}
	}
	v.waits = slices.DeleteFunc(v.waits, shouldRemove)
}
