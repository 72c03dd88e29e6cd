package relay

import (
	"slices"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

const (
	// candidateCount bounds the relays of one pod. Like a cell, they survive the loss of two racks.
	candidateCount = 3
	// maxKnownStarts bounds the acceptor incarnations whose repeated announcements a relay recognizes.
	maxKnownStarts = 1 << 16
)

// ListCandidates returns the first acceptors near location, in different racks if possible.
func ListCandidates(clusterMap *placement.Map, location string) []placement.MemberID {
	var firstInRack, others []placement.MemberID
	racks := map[string]bool{}
	for _, id := range clusterMap.ListNearbyAcceptors(location) {
		described, _ := clusterMap.FindAcceptor(id)
		if racks[described.Location] {
			others = append(others, id)
		} else {
			firstInRack = append(firstInRack, id)
		}
		racks[described.Location] = true
	}
	candidates := slices.Concat(firstInRack, others)
	return candidates[:min(candidateCount, len(candidates))]
}

// startAnnouncer tells all relays that this acceptor has started, and so has no standing waits. Their logs pass that
// on to the watchers. The announcement is repeated at doubling intervals, until every watcher has renewed its waits anyway.
type startAnnouncer struct {
	startedAt, dueAt clock.Instant
}

func (a *startAnnouncer) advance(now clock.Instant, endpoint *wire.Endpoint, own wire.RelayRef, clusterMap *placement.Map) clock.Instant {
	if clusterMap == nil {
		return clock.Never
	}
	if now < a.dueAt {
		return a.dueAt
	}
	if a.dueAt == 0 {
		a.startedAt = now
	}
	a.dueAt = now.Add(max(now.Sub(a.startedAt), clusterMap.Timing.RenewInterval))
	if a.dueAt.Sub(a.startedAt) > timing.WaitRenewInterval {
		a.dueAt = clock.Never
	}
	for _, id := range listAllCandidates(clusterMap) {
		described, _ := clusterMap.FindAcceptor(id)
		if wire.NodeID(id) != own.Acceptor {
			header := wire.Header{Class: transport.ClassRenewal, Layer: wire.LayerLookup, Receiver: wire.NodeID(id), SentAt: now}
			batch := endpoint.BeginRequest(described.Address, header)
			batch.Append(&wire.Entry{Kind: wire.KindPoll, Flags: wire.FlagStarted, Counter: own.Incarnation % paxoslease.MaxCounter})
			batch.Finish()
		}
	}
	return a.dueAt
}

func listAllCandidates(clusterMap *placement.Map) (candidates []placement.MemberID) {
	isListed := map[string]bool{}
	for _, acceptor := range clusterMap.Acceptors {
		if pod := placement.GetPod(acceptor.Location); !isListed[pod] {
			isListed[pod] = true
			candidates = append(candidates, ListCandidates(clusterMap, acceptor.Location)...)
		}
	}
	slices.Sort(candidates)
	return slices.Compact(candidates)
}

// logStart adds the start of an acceptor incarnation to the next round's log, once.
func (c *collector) logStart(started wire.RelayRef) {
	if c.knownStarts[started] {
		return
	}
	if c.knownStarts == nil || len(c.knownStarts) == maxKnownStarts {
		c.knownStarts = map[wire.RelayRef]bool{}
	}
	c.knownStarts[started] = true
	if len(c.byNode) > 0 {
		c.invalidations = append(c.invalidations, wire.NewStartInvalidation(started.Acceptor))
	}
}
