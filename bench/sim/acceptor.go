package sim

import (
	"net/netip"
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/internal/engine/acceptor"
	"github.com/jinhae-cloud/volease/internal/engine/tokenfloor"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

const (
	// diskWriteDuration is the time to store a map durably. A process that stops earlier leaves
	// the previous map.
	diskWriteDuration = 10 * time.Millisecond
	// maxCompareInterval is the longest pause between two rounds of the catch-up.
	maxCompareInterval = time.Second
	// maxPushDelay is one pass of `map push --follow` that waits for an unreachable acceptor, and its pause.
	maxPushDelay = exchangeTimeout + reconfig.PushInterval
	// blockageTimeout ends a blockage without a further failed exchange, so that it cannot excuse an
	// acceptor that has stopped trying.
	blockageTimeout = exchangeTimeout + maxCompareInterval
)

// acceptorProcess is one incarnation of an acceptor. It drives reconfig.CatchUp in world context.
type acceptorProcess struct {
	host        *host
	incarnation uint64
	engine      *acceptor.Engine
	keeper      *tokenfloor.Keeper
	catchUp     *reconfig.CatchUp
	fetcher     mapFetcher

	hasVoted, isComparing, isWriting bool
	// blockage is the open history.FaultCatchUp, or nil.
	blockage *history.FaultID
	// failureCount counts the exchanges that began or prolonged a blockage.
	failureCount int
}

func startAcceptor(h *host) *acceptorProcess {
	s := h.sim
	id := s.cluster.GetAcceptor(h.index).ID
	p := &acceptorProcess{host: h, incarnation: h.random.Uint64() | 1, catchUp: reconfig.NewCatchUp(id, h.acceptorMap, h.isMapProvisional)}
	p.fetcher = mapFetcher{
		host: h, node: h.acceptorNode, isRunning: p.isRunning, seeds: h.listSeeds(),
		getMap: p.catchUp.GetMap, setMap: p.observeMap, onFailure: p.beginBlockage,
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
	if h.acceptorMap == nil {
		p.fetcher.policy.RequestSearch()
		p.fetcher.runSearch()
	} else {
		p.applyCatchUp()
	}
	if p.catchUp.IsProvisional() {
		h.runWhenActive(maxPushDelay, p.isRunning, p.receivePush)
	}
	return p
}

func (p *acceptorProcess) isRunning() bool { return p.host.acceptor == p }

func (p *acceptorProcess) getRestartWaitLeft() time.Duration {
	return p.engine.GetStatus(p.host.machine.Now()).RestartWaitLeft
}

// GetWorkspace implements wire.WorkspaceProvider.
func (p *acceptorProcess) GetWorkspace() *wire.Workspace { return p.host.acceptorNode.GetWorkspace() }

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
	p.host.sim.fail(p.catchUp.ObserveMap(m))
	p.applyCatchUp()
}

// receivePush models a repeated `map push` for a wiped acceptor. The others get no push, so that their
// catch-up is tested without it.
func (p *acceptorProcess) receivePush() {
	s := p.host.sim
	if s.operator.connectToAcceptor(p.host.index) == nil {
		p.host.runWhenActive(maxPushDelay, p.isRunning, p.receivePush)
		return
	}
	s.fail(p.catchUp.ObservePush(s.operator.head))
	p.applyCatchUp()
}

// applyCatchUp configures the engine, and then starts what the catch-up still needs.
func (p *acceptorProcess) applyCatchUp() {
	p.keeper.Configure(p.host.machine.Now(), p.catchUp.GetMap(), p.catchUp.ListVotingCells())
	p.host.acceptorNode.Submit(func(clock.Instant) {}) // Advance follows every task.
	p.storeMap()
	if p.blockage != nil && !p.isBlocked() {
		p.endBlockage()
	}
	if !p.isComparing && len(p.catchUp.ListPendingPeers()) > 0 {
		p.isComparing = true
		p.scheduleComparison(0)
	}
}

func (p *acceptorProcess) storeMap() {
	m := p.catchUp.GetMapToStore()
	if p.isWriting {
		return
	}
	if m == nil || p.catchUp.IsProvisional() {
		p.host.isMapProvisional = p.catchUp.IsProvisional()
	}
	if m == nil {
		return
	}
	p.isWriting = true
	p.host.runWhenActive(diskWriteDuration, p.isRunning, func() {
		p.host.acceptorMap, p.isWriting = m, false
		p.catchUp.MarkStored(m)
		p.host.sim.operator.recordPublishedCells()
		p.applyCatchUp()
	})
}

// scheduleComparison asks the pending peers for their versions after pause (C4).
func (p *acceptorProcess) scheduleComparison(pause time.Duration) {
	s := p.host.sim
	p.host.runWhenActive(pause+s.getExchangeDuration(), p.isRunning, func() {
		for _, index := range s.cluster.ListMemberHosts(p.catchUp.ListPendingPeers()) {
			peer := s.connectToAcceptor(p.host.index, index)
			if peer == nil || peer.catchUp.GetStoredMap() == nil {
				continue
			}
			// Whichever of the two has the older map fetches the other's.
			if own := p.catchUp.GetMap(); getVersion(own) > getVersion(peer.catchUp.GetMap()) {
				peer.host.runWhenActive(s.getExchangeDuration(), peer.isRunning, func() { peer.observeMap(own) })
			}
			s.fail(p.catchUp.ObserveMap(peer.catchUp.GetMap()))
			p.catchUp.ObserveReport(s.cluster.GetAcceptor(index).ID, peer.catchUp.GetStoredMap().Version)
		}
		p.applyCatchUp()
		p.beginBlockage()
		if p.isComparing = len(p.catchUp.ListPendingPeers()) > 0; p.isComparing {
			p.scheduleComparison(min(2*pause+maxCompareInterval/10, maxCompareInterval))
		}
	})
}

// isBlocked reports whether the acceptor cannot vote in a cell that has no available majority. A
// member is unavailable while it is unreachable, and after a wipe until receivePush.
func (p *acceptorProcess) isBlocked() bool {
	s := p.host.sim
	id := s.cluster.GetAcceptor(p.host.index).ID
	isAvailable := func(member placement.MemberID) bool {
		host := s.cluster.ListMemberHosts([]placement.MemberID{member})[0]
		peer := s.connectToAcceptor(p.host.index, host)
		return peer != nil && !peer.catchUp.IsProvisional()
	}
	for index, cell := range s.operator.head.Cells {
		if cell.HasMember(id) && !p.catchUp.CanVote(placement.CellID(index)) && !reconfig.HasQuorum(cell, isAvailable) {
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

func (p *acceptorProcess) buildReport() reconfig.Report {
	status := p.engine.GetStatus(p.host.machine.Now())
	report := reconfig.Report{
		Incarnation: p.incarnation, IsPushed: p.catchUp.IsPushed(), RestartWaitLeft: status.RestartWaitLeft, UnrecoveredCells: status.UnrecoveredCells,
	}
	if stored := p.catchUp.GetStoredMap(); stored != nil {
		report.StoredVersion, report.StoredHash = stored.Version, p.host.sim.operator.hashes[stored.Version]
	}
	return report
}
