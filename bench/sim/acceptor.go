package sim

import (
	"net/netip"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/internal/engine/acceptor"
	"github.com/jinhae-cloud/volease/internal/engine/tokenfloor"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/controller"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

const (
	// diskWriteDuration is the time to store a map durably. A process that stops earlier leaves
	// the previous map.
	diskWriteDuration = 10 * time.Millisecond
	// blockageInterval is how often an acceptor that casts no vote checks whether it is blocked.
	blockageInterval = 500 * time.Millisecond
	// blockageTimeout is how long a blockage outlasts its cause: one step of the controller that waits for an unreachable
	// acceptor, and its pause.
	blockageTimeout = exchangeTimeout + stepInterval
)

// acceptorProcess is one incarnation of an acceptor. It drives its host's consensus.State in world context.
type acceptorProcess struct {
	host        *host
	id          placement.MemberID
	incarnation uint64
	engine      *acceptor.Engine
	keeper      *tokenfloor.Keeper
	fetcher     mapFetcher
	current     consensus.MapID
	drain       consensus.Drain

	hasVoted bool
	// blockage is the open history.FaultCatchUp, or nil.
	blockage *history.FaultID
	// failureCount counts the exchanges that began or prolonged a blockage.
	failureCount int
}

func startAcceptor(h *host) *acceptorProcess {
	s := h.sim
	id := s.cluster.GetAcceptor(h.index).ID
	p := &acceptorProcess{host: h, id: id, incarnation: h.random.Uint64() | 1}
	p.fetcher = mapFetcher{
		host: h, node: h.acceptorNode, isRunning: p.isRunning, seeds: h.listSeeds(),
		getMap: p.getMap, setMap: p.observeMap, onFailure: p.beginBlockage,
	}
	h.recorder.RecordStart(h.getTime(), history.HostID(h.index), history.RoleAcceptor)
	p.engine = acceptor.New(acceptor.Config{
		ID: id, Incarnation: p.incarnation, MaxLeaseDuration: s.cluster.InitialMap.Timing.MaxLeaseDuration,
		Keyring: s.cluster.Keyring, Sender: p, ReadPeer: p.readPeer, OnNewerMap: p.observeNewerMap,
	}, h.machine.Now())
	p.keeper = tokenfloor.NewKeeper(tokenfloor.Config{
		ID: id, Engine: p.engine, StartedAt: h.machine.Now(), ReadWallClock: h.readWallClock, AskPeer: p.requestFloorReport,
	})
	h.acceptorNode.Start(p.keeper)
	if p.getMap() == nil {
		p.fetcher.policy.RequestSearch()
		p.fetcher.runSearch()
	} else {
		p.enforceMap()
	}
	p.watchEnrolment()
	return p
}

func (p *acceptorProcess) getMap() *placement.Map { return p.host.acceptorState.Current.Map }

func (p *acceptorProcess) isEnrolled() bool { return p.host.acceptorState.IsEnrolled(p.id) }

func (p *acceptorProcess) isRunning() bool { return p.host.acceptor == p }

func (p *acceptorProcess) getRestartWaitLeft() time.Duration {
	return p.engine.GetStatus(p.host.machine.Now()).RestartWaitLeft
}

// GetWorkspace implements wire.WorkspaceProvider.
func (p *acceptorProcess) GetWorkspace() *wire.Workspace { return p.host.acceptorNode.GetWorkspace() }

// GetHandledUntil implements transport.ProgressReporter.
func (p *acceptorProcess) GetHandledUntil() clock.Instant {
	return p.host.acceptorNode.GetHandledUntil()
}

// Send implements transport.Sender, and records the first vote.
func (p *acceptorProcess) Send(class transport.Class, to netip.AddrPort, payload []byte) {
	if !p.hasVoted && wire.ContainsVote(payload) {
		p.hasVoted = true
		p.host.recorder.RecordFirstVote(p.host.getTime(), history.HostID(p.host.index))
	}
	p.host.acceptorNode.Send(class, to, payload)
}

// observeNewerMap implements acceptor.Config.OnNewerMap.
func (p *acceptorProcess) observeNewerMap(version uint64) {
	p.fetcher.requestSearch(version)
}

func (p *acceptorProcess) observeMap(m *placement.Map) {
	p.host.runWhenActive(diskWriteDuration, p.isRunning, func() {
		next, _, err := p.host.acceptorState.AdoptMap(p.host.sim.operator.chain[m.Version])
		p.host.sim.fail(err)
		p.storeState(next)
	})
}

func (p *acceptorProcess) handleRequest(request consensus.Request) consensus.Reply {
	next, _, reply := p.host.acceptorState.HandleRequest(p.id, p.host.sim.cluster.PublicKey, request)
	p.storeState(next)
	return reply
}

func (p *acceptorProcess) storeState(next consensus.State) {
	operator, previous := p.host.sim.operator, p.getMap()
	next.Current = operator.chain[getVersion(next.Current.Map)] // All nodes share one copy of each version.
	if p.host.acceptorState = next; p.getMap() != previous {
		p.enforceMap()
		operator.recordPublishedCells()
	}
}

func (p *acceptorProcess) enforceMap() {
	m, now := p.getMap(), p.host.machine.Now()
	var votingCells []placement.CellID
	for cell := range placement.CellID(len(m.Cells)) {
		if p.votesIn(cell) {
			votingCells = append(votingCells, cell)
		}
	}
	p.keeper.Configure(now, m, votingCells)
	p.host.acceptorNode.Submit(func(clock.Instant) {}) // Advance follows every task.
	p.current = consensus.ComputeMapID(m)
	p.drain.ObserveMap(now, m)
	if p.blockage != nil && !p.lacksVote() {
		p.endBlockage()
	}
}

func (p *acceptorProcess) votesIn(cell placement.CellID) bool {
	return p.isEnrolled() && int(cell) < len(p.getMap().Cells) && p.getMap().Cells[cell].HasMember(p.id)
}

// lacksVote reports whether the newest map has the acceptor in a cell in which its own map gives it no vote.
func (p *acceptorProcess) lacksVote() bool {
	for index, cell := range p.host.sim.operator.head.Cells {
		if cell.HasMember(p.id) && !p.votesIn(placement.CellID(index)) {
			return true
		}
	}
	return false
}

func (p *acceptorProcess) watchEnrolment() {
	p.host.runWhenActive(blockageInterval, p.isRunning, func() {
		if !p.isEnrolled() {
			p.beginBlockage()
			p.watchEnrolment()
		}
	})
}

// isBlocked reports whether faults keep the acceptor from a vote. Its enrolment needs the controller to reach it and a majority
// of all acceptors (M2). An enrolled one that lacks a map is blocked in the cells of which it reaches no majority.
func (p *acceptorProcess) isBlocked() bool {
	s := p.host.sim
	if !p.isEnrolled() {
		return !s.operator.canEnrol(p)
	}
	isAvailable := func(member placement.MemberID) bool {
		return s.connectToAcceptor(p.host.index, s.cluster.ListMemberHosts([]placement.MemberID{member})[0]) != nil
	}
	for index, cell := range s.operator.head.Cells {
		if cell.HasMember(p.id) && !p.votesIn(placement.CellID(index)) && !consensus.HasQuorum(cell, isAvailable) {
			return true
		}
	}
	return false
}

// beginBlockage records that the acceptor is blocked, if it is. The rules forbid a vote then, so the
// checker must not count on one.
func (p *acceptorProcess) beginBlockage() {
	s := p.host.sim
	if !p.isBlocked() {
		return
	}
	p.failureCount++
	failureCount := p.failureCount
	p.host.runWhenActive(blockageTimeout, p.isRunning, func() {
		if p.failureCount == failureCount {
			p.endBlockage()
		}
	})
	if p.blockage == nil {
		id := s.recorders[0].BeginFault(history.Fault{Kind: history.FaultCatchUp, Start: s.getTime(), Hosts: []history.HostID{history.HostID(p.host.index)}})
		p.blockage = &id
	}
}

func (p *acceptorProcess) endBlockage() {
	if s := p.host.sim; p.blockage != nil {
		s.recorders[0].EndFault(s.getTime(), *p.blockage)
		p.blockage = nil
	}
}

func (p *acceptorProcess) buildReport() controller.Report {
	report := controller.Report{DirectoryID: p.host.acceptorState.DirectoryID, Current: p.current, Drained: p.drain.GetDrained(p.host.machine.Now())}
	if p.getRestartWaitLeft() > 0 {
		report.Problem = "is in its restart wait"
	}
	return report
}

func (p *acceptorProcess) isReadyIn(m *placement.Map, cell placement.CellID) bool {
	status := p.engine.GetStatus(p.host.machine.Now())
	return p.votesIn(cell) && p.current.Version >= m.Cells[cell].Epoch && status.RestartWaitLeft == 0 && !slices.Contains(status.UnrecoveredCells, cell)
}
