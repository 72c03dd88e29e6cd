package clientengine

import (
	"net/netip"
	"slices"

	"github.com/jinhae-cloud/volease/internal/engine/channel"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// exitReportSlotCount lets the first transmission reach all acceptors of a pod.
const exitReportSlotCount = 32

// exitReporter tells the acceptors that owners have exited (R13). Nothing records which cells those used, so
// it tells all acceptors, the nearest first.
type exitReporter struct {
	endpoint   *wire.Endpoint
	location   string
	clusterMap *placement.Map
	onNewerMap func(netip.AddrPort)

	// channel is nil unless a report is in progress.
	channel   *channel.Channel
	sendQueue *channel.SendQueue
	peers     map[placement.MemberID]*channel.Peer
	// highestMapVersion is the highest in any reply.
	highestMapVersion uint64
	// acknowledgedCellCount is the length of the prefix of the map's cells in which majorities have replied.
	acknowledgedCellCount int
	// endsAt is when the owners' records have expired anyway.
	endsAt     clock.Instant
	onComplete func()
}

// ReportExits releases all leases of owners, whose processes are proven to have exited. onComplete, if set, is
// called once when a majority of every cell has replied, or the owners' records have expired. A call replaces the report
// in progress.
func (e *Engine) ReportExits(now clock.Instant, owners []paxoslease.Owner, onComplete func()) {
	r := &e.exits
	r.channel = channel.New(channel.Config{
		Endpoint: r.endpoint, SlotCount: exitReportSlotCount, CompleteHeader: func(clock.Instant, *channel.Peer, *wire.Header) {},
	})
	r.sendQueue = r.channel.AddSendQueue(channel.PriorityHigh, transport.ClassRenewal, func(_ clock.Instant, _ *channel.Peer, _ uint32, batch *wire.Batch) {
		for _, owner := range owners {
			batch.Append(&wire.Entry{Kind: wire.KindOwnerExited, Ballot: paxoslease.Ballot{Owner: owner}})
		}
	})
	r.peers = map[placement.MemberID]*channel.Peer{}
	r.endsAt = now.Add(paxoslease.MultiplyByDrift(r.clusterMap.Timing.MaxLeaseDuration))
	r.onComplete = onComplete
	r.setMap(r.clusterMap)
}

func (r *exitReporter) setMap(clusterMap *placement.Map) {
	r.clusterMap = clusterMap
	r.acknowledgedCellCount = 0
	if r.channel == nil {
		return
	}
	for _, id := range clusterMap.ListNearbyAcceptors(r.location) {
		r.addAcceptor(id)
	}
	for _, acceptor := range clusterMap.Acceptors {
		r.addAcceptor(acceptor.ID)
	}
	r.checkAcknowledgements()
}

func (r *exitReporter) addAcceptor(id placement.MemberID) {
	if r.peers[id] == nil {
		acceptor, _ := r.clusterMap.FindAcceptor(id)
		r.peers[id] = r.channel.NewPeer(wire.Contact{Node: wire.NodeID(id), Address: acceptor.Address})
		r.sendQueue.Mark(r.peers[id], 0)
	}
}

// expectsMessage reports whether message answers the report. All other replies of wire.LayerLease name a session.
func (r *exitReporter) expectsMessage(message *wire.Message) bool {
	return r.peers != nil && message.FromAcceptor && message.IsReply && message.Session == 0
}

func (r *exitReporter) receiveReply(now clock.Instant, reply *wire.Header) {
	peer := r.peers[placement.MemberID(wire.GetNodeID(reply.Sender))]
	if peer == nil {
		return
	}
	r.channel.ObserveReply(now, peer, reply)
	r.highestMapVersion = max(r.highestMapVersion, reply.MapVersion)
	if reply.MapVersion > r.clusterMap.Version && r.onNewerMap != nil {
		r.onNewerMap(peer.Address)
	}
	r.checkAcknowledgements()
}

func (r *exitReporter) checkAcknowledgements() {
	if r.onComplete == nil || r.highestMapVersion > r.clusterMap.Version {
		return
	}
	for _, cell := range r.clusterMap.Cells[r.acknowledgedCellCount:] {
		if !r.hasMajority(cell.Members) || !r.hasMajority(cell.NextMembers) {
			return
		}
		r.acknowledgedCellCount++
	}
	r.complete()
}

func (r *exitReporter) complete() {
	if r.onComplete != nil {
		r.onComplete()
		r.onComplete = nil
	}
}

func (r *exitReporter) hasMajority(members []placement.MemberID) bool {
	pending := slices.DeleteFunc(slices.Clone(members), func(id placement.MemberID) bool { return r.sendQueue.IsIdle(r.peers[id]) })
	return len(members) == 0 || 2*len(pending) < len(members)
}

func (r *exitReporter) advance(now clock.Instant) clock.Instant {
	if r.channel == nil {
		return clock.Never
	}
	if now < r.endsAt {
		return min(r.channel.Advance(now), r.endsAt)
	}
	r.complete()
	r.channel = nil
	r.sendQueue = nil
	clear(r.peers)
	return clock.Never
}
