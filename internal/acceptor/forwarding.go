package acceptor

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/wire"
)

// A relay forwards the rounds of other relays to its holders, so that a server gets one datagram per
// interval however many pods it follows. To make that cost no time, it runs its rounds in phase with theirs.

// maxUpstreams bounds the relay incarnations whose rounds one relay forwards.
const maxUpstreams = 1024

// upstream is this relay's subscription to another one.
type upstream struct {
	feed
	// subscribedAt is the send time of the latest subscribe, and requestedAt the arrival of a follower's.
	subscribedAt, requestedAt clock.Instant
	// phase is the estimated start of the latest round, without the margin of startedAt.
	phase clock.Instant
	parts wire.ReportAssembler
}

func (r *relay) findUpstream(ref wire.RelayRef) *upstream {
	for _, u := range r.upstreams {
		if u.ref.Incarnation == ref.Incarnation && u.ref.Acceptor == ref.Acceptor {
			return u
		}
	}
	return nil
}

// requestUpstream returns the feed of the other relay that ref names, or nil if it cannot be forwarded.
func (r *relay) requestUpstream(now clock.Instant, ref wire.RelayRef) *feed {
	u := r.findUpstream(ref)
	if u == nil {
		if _, found := r.clusterMap.FindAcceptor(placement.MemberID(ref.Acceptor)); !found || len(r.upstreams) == maxUpstreams {
			return nil
		}
		u = &upstream{feed: feed{ref: wire.RelayRef{Acceptor: ref.Acceptor, Incarnation: ref.Incarnation, Round: max(ref.Round, 1) - 1}, oldestRound: ref.Round}}
		r.upstreams = append(r.upstreams, u)
		r.subscribeUpstream(now, u)
	}
	u.requestedAt = now
	return &u.feed
}

// getNonceOffset is added to a subscribe's send time to give its nonce. A report for an earlier run of this
// acceptor, whose clock may have read the same, is then not taken for an answer (R11).
func (r *relay) getNonceOffset() uint64 { return r.feed.ref.Incarnation % (paxoslease.MaxCounter / 2) }

func (r *relay) subscribeUpstream(now clock.Instant, u *upstream) {
	description, found := r.clusterMap.FindAcceptor(placement.MemberID(u.ref.Acceptor))
	if !found {
		return
	}
	entry := wire.Entry{Kind: wire.KindSubscribe, Flags: wire.FlagStanding, Relay: u.ref, Handle: uint32(r.feed.ref.Incarnation), Counter: r.getNonceOffset() + uint64(now)}
	if entry.Relay.Round++; u.vouches == nil {
		entry.Relay.Round = u.oldestRound
	}
	batch := r.endpoint.BeginRequest(description.Address, wire.Header{Class: relayClass, Receiver: u.ref.Acceptor, SentAt: now})
	batch.Append(&entry)
	batch.Finish()
	u.subscribedAt = now
}

// maintainUpstreams removes the upstreams that nobody needs, and subscribes again to the silent ones.
func (r *relay) maintainUpstreams(now clock.Instant) {
	r.upstreams = slices.DeleteFunc(r.upstreams, func(u *upstream) bool { return now.Sub(u.requestedAt) > r.computeSubscriptionLifetime() })
	for _, u := range r.upstreams {
		if now.Sub(u.subscribedAt) > r.interval*3/2 {
			r.subscribeUpstream(now, u)
		}
	}
}

// handleUpstreamReport handles a part of another relay's report.
func (r *relay) handleUpstreamReport(now clock.Instant, entry *wire.Entry) {
	u, subscribedAt := r.findUpstream(entry.Relay), clock.Instant(entry.Counter-r.getNonceOffset())
	isAnswer := subscribedAt <= now && now.Sub(subscribedAt) <= r.computeSubscriptionLifetime()
	if u == nil || !isAnswer || entry.Relay.Round <= u.ref.Round || !u.parts.Add(entry, wire.GetMaxReportParts(true)) {
		return
	}
	waited := time.Duration(min(entry.Value, uint64(time.Hour)))
	startedAt, firstRound := paxoslease.ComputeSupport(subscribedAt, waited), entry.Relay.Round+1-uint64(entry.Handle)
	vouches, log, isComplete := u.parts.Report.SplitAddressed()
	if !isComplete || startedAt > now {
		startedAt, firstRound, vouches, log = min(startedAt, now), entry.Relay.Round+1, wire.NewReport(0), nil
	}
	u.publish(firstRound, entry.Relay.Round, startedAt, vouches.Compact(), log)
	u.minTimeLeft, u.phase, u.parts = entry.Duration, subscribedAt.Add(waited), wire.ReportAssembler{}
	r.scheduleReports()
	// The margin for drift in startedAt grows with the age of the subscribe.
	r.subscribeUpstream(now, u)
}

// scheduleReports must follow each finished round. The followers' reports wait for the rounds of the other
// feeds, for as long as a round waits for a dead holder.
func (r *relay) scheduleReports() {
	earliest, latestSent := clock.Never, clock.Instant(0)
	observe := func(f *feed) {
		if f.isUnsent {
			earliest = min(earliest, f.startedAt)
		} else if f.vouches != nil {
			latestSent = max(latestSent, f.startedAt)
		}
	}
	observe(&r.feed)
	for _, u := range r.upstreams {
		observe(&u.feed)
	}
	if r.reportAt = earliest; latestSent != 0 && earliest.Sub(latestSent) < r.interval*3/2 {
		r.reportAt = earliest.Add(2 * wire.ComputeQuietPeriod(r.interval))
	}
}

// findNextRoundStart moves the rounds into phase with the upstream relay with the lowest ID, unless this
// relay's is lower. Rounds are at least half an interval apart, and never so far that a holder would join again.
func (r *relay) findNextRoundStart() clock.Instant {
	leader, offset := r.feed.ref.Acceptor, time.Duration(0)
	for _, u := range r.upstreams {
		if u.ref.Acceptor < leader && u.vouches != nil && r.startedAt.Sub(u.phase) < 2*r.interval {
			leader, offset = u.ref.Acceptor, (u.phase.Sub(r.startedAt)+2*r.interval)%r.interval
		}
	}
	if offset < r.interval/16 {
		return r.startedAt.Add(r.interval + min(offset, r.interval/40))
	}
	return r.startedAt.Add(max(offset, r.interval/2))
}
