package acceptor

import (
	"net/netip"
	"slices"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
	"github.com/jinhae-cloud/volease/internal/transport"
	"github.com/jinhae-cloud/volease/internal/wire"
)

// These bound one subscriberTable.
const (
	maxSubscribers   = 1 << 17
	maxSubscriptions = 1 << 19
)

// subscriberTable reports to its subscribers in passes. A pass sends each one batch, on all its feeds.
type subscriberTable struct {
	subscribers       []subscriber
	indexes           map[subscriberKey]int
	subscriptionCount int
	// remainingCount is the number of subscribers that the current pass has yet to visit.
	remainingCount int
}

type subscriberKey struct {
	node     wire.NodeID
	readerID uint64
	// incarnation tells apart the runs of a relay, whose node stays the same.
	incarnation uint32
	isRelay     bool
}

func makeSubscriberKey(header *wire.Header) subscriberKey {
	return subscriberKey{node: wire.GetNodeID(header.Sender), readerID: header.ReaderID}
}

type subscriber struct {
	subscriberKey
	address       netip.AddrPort
	subscriptions []subscription
	// The subscriber's latest message was sent at sentAt on its clock, and arrived at arrivedAt.
	sentAt, arrivedAt clock.Instant
}

type subscription struct {
	feed *feed
	// previous serves a round that started before latest arrived.
	latest, previous subscribeRequest
}

type subscribeRequest struct {
	// firstRound is the first round whose log the next report needs.
	nonce, firstRound uint64
	arrivedAt         clock.Instant
	// reportCount is the number of reports still due.
	reportCount uint8
	isStanding  bool
}

// add keeps each node's two latest subscribes to f, and of their duplicates the first to arrive.
func (t *subscriberTable) add(now clock.Instant, key subscriberKey, address netip.AddrPort, f *feed, entry *wire.Entry) {
	request := subscribeRequest{nonce: entry.Counter, firstRound: entry.Relay.Round, arrivedAt: now, reportCount: 1}
	if entry.Flags&wire.FlagStanding != 0 {
		request.reportCount, request.isStanding = wire.StandingRounds, true
	}
	index, found := t.indexes[key]
	if !found {
		if index = len(t.subscribers); index == maxSubscribers {
			return
		}
		t.indexes[key], t.subscribers = index, append(t.subscribers, subscriber{subscriberKey: key, address: address})
	}
	s := &t.subscribers[index]
	switch index = slices.IndexFunc(s.subscriptions, func(other subscription) bool { return other.feed == f }); {
	case index >= 0 && request.nonce > s.subscriptions[index].latest.nonce:
		s.address, s.subscriptions[index] = address, subscription{f, request, s.subscriptions[index].latest}
	case index < 0 && t.subscriptionCount < maxSubscriptions:
		s.subscriptions = append(s.subscriptions, subscription{feed: f, latest: request})
		t.subscriptionCount++
	}
}

// observeClock records that a message arrived which the subscriber sent at sentAt on its clock.
func (t *subscriberTable) observeClock(now clock.Instant, header *wire.Header, sentAt clock.Instant) {
	if index, found := t.indexes[makeSubscriberKey(header)]; found && sentAt > t.subscribers[index].sentAt {
		t.subscribers[index].sentAt, t.subscribers[index].arrivedAt = sentAt, now
	}
}

// computeClockBound returns a reading that the subscriber's clock had reached at the given instant. It only
// counts backwards from the latest message, so it holds even if that clock has stopped at any time.
func (s *subscriber) computeClockBound(at clock.Instant) clock.Instant {
	if s.arrivedAt <= at {
		return s.sentAt
	}
	return max(0, s.sentAt.Add(-paxoslease.MultiplyByDrift(s.arrivedAt.Sub(at))))
}

// findDueRequest returns the subscribe that the feed's latest round answers, or nil. R11 needs a round
// that started after the subscribe arrived.
func (s *subscription) findDueRequest() *subscribeRequest {
	request := &s.latest
	if request.arrivedAt > s.feed.startedAt {
		request = &s.previous
	}
	if s.feed.vouches == nil || request.reportCount == 0 || request.arrivedAt > s.feed.startedAt || request.firstRound > s.feed.ref.Round {
		return nil
	}
	return request
}

func (t *subscriberTable) beginPass() { t.remainingCount = len(t.subscribers) }

// continuePass visits up to relayBudget subscribers of t, and removes those whose subscriptions have ended.
func (r *relay) continuePass(now clock.Instant, t *subscriberTable) {
	hasRoom := now >= r.pacer.idleAt
	for end := max(0, t.remainingCount-relayBudget); hasRoom && t.remainingCount > end; {
		t.remainingCount--
		s := &t.subscribers[t.remainingCount]
		hasRoom = r.pacer.observeBatch(now, r.sendReports(now, s))
		t.subscriptionCount -= len(s.subscriptions)
		s.subscriptions = slices.DeleteFunc(s.subscriptions, func(ended subscription) bool {
			return ended.latest.reportCount == 0 || now.Sub(ended.latest.arrivedAt) > r.computeSubscriptionLifetime()
		})
		if t.subscriptionCount += len(s.subscriptions); len(s.subscriptions) == 0 {
			t.remove(t.remainingCount)
		}
	}
}

func (t *subscriberTable) remove(index int) {
	key, last := t.subscribers[index].subscriberKey, len(t.subscribers)-1
	t.subscribers[index], t.indexes[t.subscribers[last].subscriberKey] = t.subscribers[last], index
	t.subscribers = slices.Delete(t.subscribers, last, last+1)
	delete(t.indexes, key)
}

// sendReports returns about how many bytes it has sent.
func (r *relay) sendReports(now clock.Instant, s *subscriber) int {
	header := wire.Header{Class: relayClass, ReaderID: s.readerID, Receiver: s.node, SentAt: now}
	if s.readerID != 0 {
		header.Class = transport.ClassLookup
	}
	header.Stamp.Clock = s.sentAt
	batch := r.endpoint.BeginRequest(s.address, header)
	for index := range s.subscriptions {
		if request := s.subscriptions[index].findDueRequest(); request != nil {
			f := s.subscriptions[index].feed
			batch.Header.Stamp.Clock = min(batch.Header.Stamp.Clock, s.computeClockBound(f.startedAt))
			r.appendReport(batch, s, f, request)
		}
	}
	defer batch.Finish()
	return batch.EstimateSize()
}

func (r *relay) appendReport(batch *wire.Batch, s *subscriber, f *feed, request *subscribeRequest) {
	entry := wire.Entry{Kind: wire.KindReport, Relay: f.ref, Counter: request.nonce, Duration: f.minTimeLeft, Value: uint64(f.startedAt.Sub(request.arrivedAt))}
	if f != &r.feed {
		entry.Kind = wire.KindForwardedReport
	}
	if request.isStanding {
		entry.Handle = uint32(f.ref.Round + 1 - request.firstRound)
	}
	r.report = f.buildReport(r.report[:0], request.firstRound, s)
	// An empty report tells the subscriber to start over.
	for report := r.report; entry.Flags == 0; entry.Position++ {
		size := min(len(report), wire.MaxDataSize)
		if entry.Data, report = report[:size], report[size:]; len(report) == 0 {
			entry.Flags = wire.FlagLastPart
		}
		batch.Append(&entry)
	}
	request.firstRound, request.reportCount = f.ref.Round+1, request.reportCount-1
}
