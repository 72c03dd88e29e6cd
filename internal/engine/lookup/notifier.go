package lookup

import (
	"slices"

	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

const (
	// maxPromptTerms is the number of ended terms per timing.DrainDelay whose watchers are notified at once.
	maxPromptTerms = 8
	// maxNotifiedNodes and maxNotificationsPerNode bound one burst of notifications.
	maxNotifiedNodes        = 16
	maxNotificationsPerNode = 64
	// maxNotifiedTerms bounds the work of selecting those nodes, however many watchers have registered.
	maxNotifiedTerms = maxNotifiedNodes * maxNotificationsPerNode
)

// notifier tells watchers that a term has ended. This only saves them the wait for the next report, so it sends
// nothing twice, and during a drain little and late.
type notifier struct {
	endpoint *wire.Endpoint
	ended    []*registeredTerm
	// endedCount counts the terms that have ended in the period until periodEndsAt.
	endedCount   int
	periodEndsAt clock.Instant
}

// add counts the end of a term. registered is nil if it has no watchers.
func (n *notifier) add(now clock.Instant, registered *registeredTerm) {
	if now >= n.periodEndsAt {
		n.flush(now)
		n.periodEndsAt = now.Add(timing.DrainDelay)
		n.endedCount = 0
	}
	n.endedCount++
	if registered != nil && len(n.ended) < maxNotifiedTerms {
		n.ended = append(n.ended, registered)
	}
}

// findDrainEnd returns an instant after now only while this process is draining.
func (n *notifier) findDrainEnd(now clock.Instant) clock.Instant {
	if n.endedCount > maxPromptTerms {
		return max(now, n.periodEndsAt)
	}
	return now
}

func (n *notifier) advance(now clock.Instant, isYielding bool) clock.Instant {
	if isYielding && n.endedCount > maxPromptTerms {
		n.ended = nil
	}
	if len(n.ended) == 0 {
		return clock.Never
	}
	if isYielding {
		return now.Add(timing.SlotRoundTrip) // Even one release can fill the window for a moment.
	}
	if sendAt := n.findDrainEnd(now); sendAt > now {
		return sendAt
	}
	n.flush(now)
	return clock.Never
}

// flush notifies the watchers with the most ended terms.
func (n *notifier) flush(now clock.Instant) {
	var watchers []watcher
	terms := map[watcher][]*registeredTerm{}
	for _, ended := range n.ended {
		for _, registered := range ended.watchers {
			w := registered.watcher
			if terms[w] == nil {
				watchers = append(watchers, w)
			}
			terms[w] = append(terms[w], ended)
		}
	}
	n.ended = nil
	slices.SortStableFunc(watchers, func(a, b watcher) int { return len(terms[b]) - len(terms[a]) })
	for _, w := range watchers[:min(len(watchers), maxNotifiedNodes)] {
		header := wire.Header{Class: transport.ClassLookup, Layer: wire.LayerLookup, ReaderID: w.readerID, Receiver: w.node, SentAt: now}
		header.ServerID = w.serverID
		batch := n.endpoint.BeginRequest(w.address, header)
		for _, ended := range terms[w][:min(len(terms[w]), maxNotificationsPerNode)] {
			batch.Append(&wire.Entry{Kind: wire.KindEnded, Key: ended.key, Value: ended.token})
		}
		batch.Finish()
	}
}
