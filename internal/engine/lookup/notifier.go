package lookup

import (
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

const (
	// maxPromptTerms is the number of ended terms per timing.DrainDelay whose watchers are notified at once.
	maxPromptTerms = 8
	// maxNotifiedNodes bounds the watchers that wait for a notification. Reports tell the others.
	maxNotifiedNodes = 4096
	// maxNotificationsPerNode is the number of ended terms from which a watcher asks again about all terms of this process.
	maxNotificationsPerNode = 64
	// maxNodesPerStep are notified per timing.NotificationSpacing.
	maxNodesPerStep = 16
)

// notifier tells watchers that a term has ended. This only saves them the wait for the next report, so it sends
// nothing twice. During a drain it waits until no further terms end, because their handovers go first.
type notifier struct {
	endpoint *wire.Endpoint
	// queue has the keys of ended, oldest first.
	queue []watcher
	ended map[watcher][]*registeredTerm
	// endedCount counts the terms that have ended in the period until periodEndsAt.
	endedCount   int
	periodEndsAt clock.Instant
	lastEndedAt  clock.Instant
	// postponedUntil is the end of the period in which queue was last empty. A drain postpones no notification beyond it.
	postponedUntil clock.Instant
	// sendAt is the earliest time of the next step.
	sendAt clock.Instant
}

func newNotifier(endpoint *wire.Endpoint) *notifier {
	return &notifier{endpoint: endpoint, ended: map[watcher][]*registeredTerm{}}
}

// add counts the end of a term. registered is nil if it has no watchers.
func (n *notifier) add(now clock.Instant, registered *registeredTerm) {
	if now >= n.periodEndsAt {
		n.periodEndsAt = now.Add(timing.DrainDelay)
		n.endedCount = 0
	}
	n.endedCount++
	n.lastEndedAt = now
	if len(n.queue) == 0 {
		n.postponedUntil = n.periodEndsAt
	}
	if registered == nil {
		return
	}
	for _, r := range registered.watchers {
		switch terms, isQueued := n.ended[r.watcher]; {
		case !isQueued && len(n.queue) < maxNotifiedNodes:
			n.queue = append(n.queue, r.watcher)
			n.ended[r.watcher] = []*registeredTerm{registered}
		case isQueued && len(terms) < maxNotificationsPerNode:
			n.ended[r.watcher] = append(terms, registered)
		}
	}
}

// findDrainEnd returns an instant after now only while this process is draining.
func (n *notifier) findDrainEnd(now clock.Instant) clock.Instant {
	if n.endedCount > maxPromptTerms {
		return max(now, min(n.periodEndsAt, n.lastEndedAt.Add(timing.NotificationDelay)))
	}
	return now
}

func (n *notifier) advance(now clock.Instant, hasLeaseBacklog bool) clock.Instant {
	if len(n.queue) == 0 {
		return clock.Never
	}
	if hasLeaseBacklog {
		return now.Add(timing.SlotRoundTrip)
	}
	if sendAt := max(n.sendAt, min(n.findDrainEnd(now), n.postponedUntil)); sendAt > now {
		return sendAt
	}
	count := min(len(n.queue), maxNodesPerStep)
	for _, w := range n.queue[:count] {
		n.notifyWatcher(now, w)
	}
	n.queue = n.queue[count:]
	if len(n.queue) == 0 {
		return clock.Never
	}
	n.sendAt = now.Add(timing.NotificationSpacing)
	return n.sendAt
}

func (n *notifier) notifyWatcher(now clock.Instant, w watcher) {
	header := wire.Header{Class: transport.ClassLookup, Layer: wire.LayerLookup, ReaderID: w.readerID, Receiver: w.node, SentAt: now}
	header.ServerID = w.serverID
	batch := n.endpoint.BeginRequest(w.address, header)
	for index, ended := range n.ended[w] {
		batch.Append(&wire.Entry{Kind: wire.KindEnded, Flags: wire.FlagAllTerms.If(index == maxNotificationsPerNode-1), Key: ended.key, Value: ended.token})
	}
	batch.Finish()
	delete(n.ended, w)
}
