package monitor

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

type report struct {
	// sequence numbers the reports of one monitor, from 1.
	sequence uint64
	owner    paxoslease.Owner
	lapsedAt clock.Instant
}

// recipient is another acceptor that is in a cell.
type recipient struct {
	*placement.Acceptor
	// acknowledged is the sequence number up to which it has all reports.
	acknowledged uint64
	// sendAt is when the reports after that are due. timeoutCount counts the datagrams since the last acknowledgement.
	sendAt       clock.Instant
	timeoutCount int
}

// reporter delivers reports. A datagram has the oldest ones that its recipient lacks, and the last one's sequence
// number as its packet number, so the empty reply is a cumulative acknowledgement.
type reporter struct {
	endpoint *wire.Endpoint
	// reports is ordered by sequence number, and has at most one per owner.
	reports      []report
	lastSequence uint64
	// recipients is ordered like the map.
	recipients    []*recipient
	recipientByID map[wire.NodeID]*recipient
	// sendAt is at most that of each recipient that lacks a report.
	sendAt        clock.Instant
	datagramCount uint64
}

// configure keeps the acknowledgements of the recipients that remain.
func (r *reporter) configure(self placement.MemberID, clusterMap *placement.Map) {
	previous := r.recipientByID
	r.recipients, r.recipientByID, r.sendAt = nil, map[wire.NodeID]*recipient{}, 0
	for index := range clusterMap.Acceptors {
		acceptor := &clusterMap.Acceptors[index]
		if acceptor.ID == self || !clusterMap.IsCellMember(acceptor.ID) {
			continue
		}
		to := previous[wire.NodeID(acceptor.ID)]
		if to == nil {
			to = &recipient{}
		}
		to.Acceptor = acceptor
		r.recipients, r.recipientByID[wire.NodeID(acceptor.ID)] = append(r.recipients, to), to
	}
}

// add makes a report due at once, except for the recipients that have a timeout running.
func (r *reporter) add(owner paxoslease.Owner, lapsedAt clock.Instant) {
	r.lastSequence++
	r.reports = append(r.reports, report{r.lastSequence, owner, lapsedAt})
	r.sendAt = 0
}

// withdraw ends the retransmissions of the report on owner, if there is one.
func (r *reporter) withdraw(owner paxoslease.Owner) {
	r.reports = slices.DeleteFunc(r.reports, func(pending report) bool { return pending.owner == owner })
}

// observeAck makes the remaining reports due for the sender of reply.
func (r *reporter) observeAck(reply *wire.Header) {
	to := r.recipientByID[wire.GetNodeID(reply.Sender)]
	if to == nil || reply.Packet <= to.acknowledged || reply.Packet > r.lastSequence {
		return
	}
	to.acknowledged, to.sendAt, to.timeoutCount = reply.Packet, 0, 0
	if len(r.listMissing(to)) > 0 {
		r.sendAt = 0
	}
}

func (r *reporter) listMissing(to *recipient) []report {
	index := len(r.reports)
	for index > 0 && r.reports[index-1].sequence > to.acknowledged {
		index--
	}
	return r.reports[index:]
}

// advance sends the datagrams that are due, and returns when the next one is.
func (r *reporter) advance(now clock.Instant) clock.Instant {
	if now < r.sendAt {
		return r.sendAt
	}
	r.sendAt = clock.Never
	for _, to := range r.recipients {
		missing := r.listMissing(to)
		if len(missing) == 0 {
			continue
		}
		if now >= to.sendAt {
			r.send(now, to, missing)
		}
		r.sendAt = min(r.sendAt, to.sendAt)
	}
	return r.sendAt
}

// send uses a datagram that every path carries (N8). Every second one has the other port, whose path may differ.
func (r *reporter) send(now clock.Instant, to *recipient, missing []report) {
	class := [...]transport.Class{transport.ClassRenewal, transport.ClassAcquisition}[to.timeoutCount%2]
	batch := r.endpoint.BeginRequest(to.Address, wire.Header{
		Class: class, Layer: wire.LayerLiveness, Receiver: wire.NodeID(to.ID), SentAt: now, IsSizeLimited: true,
	})
	capacity := batch.LimitToOneDatagram()
	for _, pending := range missing {
		size := batch.Len()
		batch.Append(&wire.Entry{Kind: wire.KindLapse, Ballot: paxoslease.Ballot{Owner: pending.owner}, Value: uint64(pending.lapsedAt)})
		if batch.Len() > capacity {
			batch.Truncate(size)
			break
		}
		batch.Header.Packet = pending.sequence
	}
	batch.Finish()
	r.datagramCount++
	to.timeoutCount++
	to.sendAt = now.Add(min(time.Duration(to.timeoutCount)*timing.ReportTimeout, timing.MaxReportTimeout))
}
