package tokenfloor

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// Engine is the part of acceptor.Engine that a Keeper drives.
type Engine interface {
	transport.Handler
	Configure(m *placement.Map, canVote func(placement.CellID) bool)
	RaiseFloor(floor uint64)
}

// Config describes one acceptor incarnation.
type Config struct {
	ID     placement.MemberID
	Engine Engine
	// StartedAt is the start of Engine's restart wait.
	StartedAt clock.Instant
	// ReadWallClock returns microseconds since 1970.
	ReadWallClock func() int64
	// AskPeer starts one request without blocking. The driver passes its answer, if any, to ObserveReport.
	AskPeer func(placement.Acceptor)
}

// cellState is a cell in which M2 lets the acceptor vote.
type cellState struct {
	id    placement.CellID
	peers []placement.MemberID
}

// Keeper is a transport.Handler that lets its engine vote in a cell only after raising the floor.
// It is single-threaded, and the driver calls Advance after every other call.
type Keeper struct {
	config      Config
	clusterMap  *placement.Map
	restartWait time.Duration
	cells       []cellState
	// isOpen holds the cells in which the engine votes.
	isOpen map[placement.CellID]bool
	survey survey
	// updateAt is when update has work to do.
	updateAt clock.Instant
	// readWaitEnd is the result of GetReadWaitEnd.
	readWaitEnd clock.Instant
}

// NewKeeper returns a Keeper whose engine does not vote before Configure.
func NewKeeper(config Config) *Keeper {
	return &Keeper{config: config, survey: survey{peers: map[placement.MemberID]*peerState{}}, updateAt: clock.Never}
}

// Configure replaces Engine.Configure. votingCells are the cells of m in which M2 allows votes.
func (k *Keeper) Configure(now clock.Instant, m *placement.Map, votingCells []placement.CellID) {
	isOpen := make(map[placement.CellID]bool, len(votingCells))
	hasLeftJoint, staysOpen := false, k.findOpenReboundCells(m)
	k.cells = k.cells[:0]
	for _, id := range votingCells {
		cell := m.Cells[id]
		peers := slices.DeleteFunc(slices.Concat(cell.Members, cell.NextMembers), func(member placement.MemberID) bool { return member == k.config.ID })
		k.cells = append(k.cells, cellState{id, peers})
		if staysOpen[id] {
			isOpen[id] = true
		}
		if !k.isOpen[id] {
			continue
		}
		switch previous := k.clusterMap.Cells[id]; {
		case previous.Epoch == cell.Epoch:
			isOpen[id] = true
		case previous.IsJoint():
			isOpen[id] = true
			hasLeftJoint = true
		case staysOpen[id]:
		default:
			// A joint cell still needs a majority of the previous members, who remember its tokens.
			isOpen[id] = cell.IsJoint() && slices.Equal(cell.Members, previous.Members)
		}
	}
	k.clusterMap = m
	k.restartWait = paxoslease.ComputeRestartWait(m.Timing.MaxLeaseDuration)
	k.isOpen = isOpen
	if hasLeftJoint {
		k.raiseFloor(now)
	}
	k.configureEngine()
	k.updateAt = now
}

// findOpenReboundCells returns the cells that lose or gain a volume in m, if the engine has voted in all its cells under the
// preceding version. It has then voted on all their volumes, with the same peers (V3).
func (k *Keeper) findOpenReboundCells(m *placement.Map) map[placement.CellID]bool {
	hasVoted := len(k.cells) > 0 && !slices.ContainsFunc(k.cells, func(cell cellState) bool { return !k.isOpen[cell.id] })
	if !hasVoted || m.Version != k.clusterMap.Version+1 {
		return nil
	}
	return placement.FindReboundCells(k.clusterMap, m)
}

// ObserveReport takes the answer to Config.AskPeer.
func (k *Keeper) ObserveReport(now clock.Instant, peer placement.MemberID, report Report) {
	isOverdue := k.survey.addReport(now, peer, report)
	if isOverdue {
		k.config.Engine.RaiseFloor(report.HighestCounter)
	}
	k.updateAt = now
}

// BeginVolumeFloors follows the report of a peer that has floors of single volumes. Unless a read of them is in progress, it
// returns true. The driver then passes each page to the engine, and calls EndVolumeFloors, also after a failure.
func (k *Keeper) BeginVolumeFloors(peer placement.MemberID) bool {
	state := k.survey.peers[peer]
	if state.volumeFloors.isInProgress {
		return false
	}
	state.volumeFloors.isInProgress, state.volumeFloors.askedAt = true, state.askedAt
	return true
}

// EndVolumeFloors ends the read that BeginVolumeFloors has begun.
func (k *Keeper) EndVolumeFloors(now clock.Instant, peer placement.MemberID) {
	k.survey.peers[peer].volumeFloors = floorRead{isRepeated: true}
	k.updateAt = now
}

// GetReadWaitEnd returns until when reads of volume floors have delayed a first vote, or 0. While they still do, it is their deadline.
func (k *Keeper) GetReadWaitEnd() clock.Instant { return k.readWaitEnd }

// Receive implements transport.Handler.
func (k *Keeper) Receive(now clock.Instant, datagram transport.Datagram) {
	if now >= k.updateAt {
		k.update(now)
	}
	k.config.Engine.Receive(now, datagram)
}

// Advance implements transport.Handler.
func (k *Keeper) Advance(now clock.Instant) clock.Instant {
	if now >= k.updateAt {
		k.update(now)
	}
	return min(k.config.Engine.Advance(now), k.updateAt)
}

// update asks the peers that are due, and opens the cells that wait for no answer.
func (k *Keeper) update(now clock.Instant) {
	waitEnd := k.config.StartedAt.Add(k.restartWait)
	if firstRequestAt := waitEnd.Add(-k.restartWait / 4); now < firstRequestAt {
		k.updateAt = firstRequestAt
		return
	}
	k.updateAt, k.readWaitEnd = clock.Never, min(k.readWaitEnd, now)
	hasOpened := false
	for _, cell := range k.cells {
		if !k.isOpen[cell.id] || k.clusterMap.Cells[cell.id].IsJoint() {
			k.askPeers(now, cell.peers)
		}
		if k.isOpen[cell.id] {
			continue
		}
		if opensAt := max(waitEnd, k.findAnswerDeadline(cell.peers)); now < opensAt {
			k.updateAt = min(k.updateAt, opensAt)
			continue
		}
		if deadline := k.findReadDeadline(cell.peers, waitEnd); now < deadline {
			k.updateAt, k.readWaitEnd = min(k.updateAt, deadline), max(k.readWaitEnd, deadline)
			continue
		}
		k.isOpen[cell.id] = true
		hasOpened = true
	}
	if hasOpened {
		k.raiseFloor(now)
		k.configureEngine()
	}
}

func (k *Keeper) askPeers(now clock.Instant, peers []placement.MemberID) {
	// The interval exceeds the last quarter of the restart wait, so that no second request prolongs it.
	interval := k.restartWait / 3
	for _, peer := range peers {
		if k.survey.beginRequest(now, peer, interval) {
			member, _ := k.clusterMap.FindAcceptor(peer)
			k.config.AskPeer(*member)
		}
		k.updateAt = min(k.updateAt, k.survey.peers[peer].askedAt.Add(interval))
	}
}

// findAnswerDeadline returns when the last unanswered request to peers times out, or 0.
func (k *Keeper) findAnswerDeadline(peers []placement.MemberID) clock.Instant {
	// Renewals wait too, so the timeout is a small part of a lease.
	timeout := min(k.clusterMap.Timing.LeaseDuration, placement.DefaultLeaseDuration) / 50
	var deadline clock.Instant
	for _, peer := range peers {
		if state := k.survey.peers[peer]; !state.isAnswered {
			deadline = max(deadline, state.askedAt.Add(timeout))
		}
	}
	return deadline
}

// findReadDeadline returns when the last unfinished first read of the volume floors of peers times out, or 0.
func (k *Keeper) findReadDeadline(peers []placement.MemberID, waitEnd clock.Instant) clock.Instant {
	// The timeout is part of the 5 s of P4. Pages that arrive after it still raise their floors.
	timeout := min(k.clusterMap.Timing.LeaseDuration, placement.DefaultLeaseDuration) / 5
	var deadline clock.Instant
	for _, peer := range peers {
		// Repeated reads of several peers can overlap forever.
		if read := k.survey.peers[peer].volumeFloors; read.isInProgress && !read.isRepeated {
			deadline = max(deadline, max(read.askedAt, waitEnd).Add(timeout))
		}
	}
	return deadline
}

func (k *Keeper) raiseFloor(now clock.Instant) {
	k.config.Engine.RaiseFloor(k.survey.computeFloor(now, k.config.ReadWallClock(), k.restartWait))
	k.survey.markUnansweredOverdue()
}

func (k *Keeper) configureEngine() {
	k.config.Engine.Configure(k.clusterMap, func(id placement.CellID) bool { return k.isOpen[id] })
}
