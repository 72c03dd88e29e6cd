package acceptor

import (
	"cmp"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// The backoff after a peer has failed to answer, or has enforced another epoch, doubles between these limits.
const (
	minRecoveryBackoff = 50 * time.Millisecond
	maxRecoveryBackoff = 2 * time.Second
)

// recoveryPass is the progress of G6 in one epoch of one of the acceptor's cells. Its sets index cell.Members.
type recoveryPass struct {
	id   placement.CellID
	cell placement.Cell
	// due has the members whose next read has not begun, and reading those whose read has begun.
	due, reading paxoslease.MemberSet
	// streaming has the members that answered their latest request, and have more pages.
	streaming paxoslease.MemberSet
	// answered has the acceptor itself, and the members of which a read has ended.
	answered paxoslease.MemberSet
	// tallies has the volumes that need recovery, and so far have a minority of sources.
	tallies map[placement.VolumeKey]paxoslease.RecoveryTally
}

func (p *recoveryPass) getOldSet() paxoslease.MemberSet { return 1<<len(p.cell.Members) - 1 }

// selectMember returns the set of id, which is empty for a joining member.
func (p *recoveryPass) selectMember(id placement.MemberID) (member paxoslease.MemberSet) {
	if index := slices.Index(p.cell.Members, id); index >= 0 {
		member.Add(index)
	}
	return member
}

// isComplete reports whether a majority has answered, and no other member is in the middle of its first answer.
func (p *recoveryPass) isComplete() bool {
	return paxoslease.Quorum{Members: p.getOldSet()}.HasMajority(p.answered) && p.streaming&^p.answered == 0
}

// recoveryPeer is the read of one peer, which covers many cells and takes one request per page.
type recoveryPeer struct {
	placement.Acceptor
	// request is the current or next one. It has no cells between two reads.
	request wire.RecoveryRequest
	// incarnation has answered the earlier pages of the read.
	incarnation uint64
	// sentAt is clock.Never unless request is in flight.
	sentAt  clock.Instant
	retryAt clock.Instant
	backoff time.Duration
}

// recoveryScheduler decides which pages to read from which peers (G6). Each peer has at most one request in flight.
type recoveryScheduler struct {
	id          placement.MemberID
	voter       *voter
	generations *generationTable
	readPeer    func(placement.Acceptor, wire.RecoveryRequest)
	// passes is sorted by cell, and peers by ID.
	passes []*recoveryPass
	peers  []*recoveryPeer
	nextAt clock.Instant
}

// configure begins a pass in each of the acceptor's cells whose epoch is new.
func (s *recoveryScheduler) configure(clusterMap *placement.Map) {
	var passes []*recoveryPass
	isSource := map[placement.MemberID]bool{}
	for index, cell := range clusterMap.Cells {
		if !cell.HasMember(s.id) {
			continue
		}
		pass := s.findPass(wire.CellEpoch{Cell: placement.CellID(index), Epoch: cell.Epoch})
		if pass == nil {
			pass = &recoveryPass{id: placement.CellID(index), cell: cell}
			pass.answered = pass.selectMember(s.id)
			s.requestReads(pass, 0)
		}
		passes = append(passes, pass)
		for _, member := range cell.Members {
			isSource[member] = member != s.id
		}
	}
	s.passes = passes
	s.peers = slices.DeleteFunc(s.peers, func(peer *recoveryPeer) bool { return !isSource[peer.ID] && peer.sentAt == clock.Never })
	for _, acceptor := range clusterMap.Acceptors {
		if index, found := s.searchPeers(acceptor.ID); isSource[acceptor.ID] && !found {
			s.peers = slices.Insert(s.peers, index, &recoveryPeer{Acceptor: acceptor, sentAt: clock.Never})
		}
	}
	s.resetBackoffs()
}

// findPass returns nil unless the acceptor is a member of that configuration, and enforces it.
func (s *recoveryScheduler) findPass(configuration wire.CellEpoch) *recoveryPass {
	index, found := slices.BinarySearchFunc(s.passes, configuration.Cell, func(pass *recoveryPass, id placement.CellID) int { return cmp.Compare(pass.id, id) })
	if !found || s.passes[index].cell.Epoch != configuration.Epoch {
		return nil
	}
	return s.passes[index]
}

func (s *recoveryScheduler) searchPeers(id placement.MemberID) (int, bool) {
	return slices.BinarySearchFunc(s.peers, id, func(peer *recoveryPeer, id placement.MemberID) int { return cmp.Compare(peer.ID, id) })
}

// findPeer returns a peer that has a request in flight.
func (s *recoveryScheduler) findPeer(id placement.MemberID) *recoveryPeer {
	index, _ := s.searchPeers(id)
	return s.peers[index]
}

// requestReads makes all sources of pass due, no later than at.
func (s *recoveryScheduler) requestReads(pass *recoveryPass, at clock.Instant) {
	pass.due = pass.getOldSet() &^ pass.selectMember(s.id)
	s.nextAt = min(s.nextAt, at)
}

func (s *recoveryScheduler) resetBackoffs() {
	for _, peer := range s.peers {
		peer.retryAt, peer.backoff = 0, 0
	}
	s.nextAt = 0
}

// advance sends the requests that are due, and returns when it must be called again.
func (s *recoveryScheduler) advance(now clock.Instant) clock.Instant {
	// G6: an advance that an earlier incarnation has accepted can complete until the restart wait ends.
	if startAt := max(s.nextAt, s.voter.gate.ComputeWaitEnd()); now < startAt {
		return startAt
	}
	s.nextAt = clock.Never
	for _, peer := range s.peers {
		switch {
		case peer.sentAt != clock.Never || s.readPeer == nil:
		case now < peer.retryAt:
			s.nextAt = min(s.nextAt, peer.retryAt)
		case len(peer.request.Cells) > 0 || s.beginRead(peer):
			s.sendRequest(now, peer)
		}
	}
	return s.nextAt
}

func (s *recoveryScheduler) sendRequest(now clock.Instant, peer *recoveryPeer) {
	request := peer.request
	for _, requested := range request.Cells {
		request.Digests = append(request.Digests, s.generations.cells[requested.Cell].GetCompleteDigest())
	}
	peer.sentAt = now
	s.readPeer(peer.Acceptor, request)
}

// beginRead reports whether peer is due in any cell in which the acceptor votes.
func (s *recoveryScheduler) beginRead(peer *recoveryPeer) bool {
	for _, pass := range s.passes {
		member := pass.selectMember(peer.ID)
		if pass.due&member != 0 && s.voter.getCell(pass.id).canVote && len(peer.request.Cells) < wire.MaxRecoveryCellCount {
			pass.due &^= member
			pass.reading |= member
			peer.request.Cells = append(peer.request.Cells, wire.CellEpoch{Cell: pass.id, Epoch: pass.cell.Epoch})
		}
	}
	return len(peer.request.Cells) > 0
}

// observeFailure keeps the progress of a read, so that a long one also ends on a lossy path.
func (s *recoveryScheduler) observeFailure(now clock.Instant, peer *recoveryPeer) {
	s.visitPasses(peer, peer.request.Cells, func(pass *recoveryPass, member paxoslease.MemberSet) { pass.streaming &^= member })
	if peer.request.PageIndex == 0 {
		s.endRead(peer, nil)
	}
	s.endRequest(now, peer, false)
}

func (s *recoveryScheduler) observePage(now clock.Instant, peer *recoveryPeer, page wire.RecoveryPage) {
	served := page.Cells
	if peer.request.PageIndex > 0 && page.Incarnation != peer.incarnation {
		served = nil // The positions of another incarnation are unrelated.
	}
	s.endRequest(now, peer, len(served) == len(peer.request.Cells))
	nextIndex := peer.request.PageIndex + 1
	if len(served) == 0 || nextIndex >= page.PageCount {
		s.endRead(peer, served)
		return
	}
	s.abandonUnserved(peer, served)
	s.visitPasses(peer, served, func(pass *recoveryPass, member paxoslease.MemberSet) { pass.streaming |= member })
	peer.incarnation, peer.request = page.Incarnation, wire.RecoveryRequest{Cells: served, PageIndex: nextIndex}
}

func (s *recoveryScheduler) endRequest(now clock.Instant, peer *recoveryPeer, hasSucceeded bool) {
	if peer.backoff = min(max(2*peer.backoff, minRecoveryBackoff), maxRecoveryBackoff); hasSucceeded {
		peer.backoff = 0
	}
	peer.sentAt, peer.retryAt = clock.Never, now.Add(peer.backoff)
	s.nextAt = min(s.nextAt, peer.retryAt)
}

// endRead ends the read of peer, all of whose pages have covered the cells in served.
func (s *recoveryScheduler) endRead(peer *recoveryPeer, served []wire.CellEpoch) {
	s.abandonUnserved(peer, served)
	s.visitPasses(peer, served, func(pass *recoveryPass, member paxoslease.MemberSet) {
		pass.reading &^= member
		pass.streaming &^= member
		if pass.answered |= member; pass.due|pass.reading == 0 {
			pass.tallies = nil
		}
	})
	peer.request = wire.RecoveryRequest{}
}

// abandonUnserved makes peer due again in the requested cells that are not in served.
func (s *recoveryScheduler) abandonUnserved(peer *recoveryPeer, served []wire.CellEpoch) {
	unserved := slices.DeleteFunc(slices.Clone(peer.request.Cells), func(requested wire.CellEpoch) bool { return slices.Contains(served, requested) })
	s.visitPasses(peer, unserved, func(pass *recoveryPass, member paxoslease.MemberSet) {
		pass.reading &^= member
		pass.streaming &^= member
		pass.due |= member
	})
}

// visitPasses calls visit with the pass of each of configurations that is current, and with the set of peer in it.
func (s *recoveryScheduler) visitPasses(peer *recoveryPeer, configurations []wire.CellEpoch, visit func(*recoveryPass, paxoslease.MemberSet)) {
	for _, configuration := range configurations {
		if pass := s.findPass(configuration); pass != nil {
			visit(pass, pass.selectMember(peer.ID))
		}
	}
}

// findOldestRequest returns the send time of the oldest request in flight, or clock.Never.
func (s *recoveryScheduler) findOldestRequest() clock.Instant {
	oldest := clock.Never
	for _, peer := range s.peers {
		oldest = min(oldest, peer.sentAt)
	}
	return oldest
}

// describeProgress sets the fields of status that concern recovery.
func (s *recoveryScheduler) describeProgress(status *Status) {
	for _, pass := range s.passes {
		if !pass.isComplete() {
			status.UnrecoveredCells = append(status.UnrecoveredCells, pass.id)
		}
		for index, member := range pass.cell.Members {
			if (pass.due | pass.reading).Has(index) {
				status.UnreadPeers = append(status.UnreadPeers, member)
			}
		}
	}
	slices.Sort(status.UnreadPeers)
	status.UnreadPeers = slices.Compact(status.UnreadPeers)
}
