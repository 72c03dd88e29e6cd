package controller_test

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/kernel"
	"github.com/jinhae-cloud/volease/internal/engine/acceptor"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/controller"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

const (
	maxDiskDelay = 20 * time.Millisecond
	// fetchInterval limits how often a node reacts to a peer's newer map version.
	fetchInterval = 50 * time.Millisecond
)

// simAcceptor drives an engine and a consensus.State as package acceptornode does.
type simAcceptor struct {
	placement.Acceptor
	cluster     *cluster
	node        *kernel.Node
	trustedKeys placement.ClusterPublicKey
	// state is the state file. A write is atomic, so a crash during it equals the loss of the request or of the reply.
	state consensus.State

	incarnation uint64
	engine      *acceptor.Engine
	drain       consensus.Drain
	current     consensus.MapID
	nextFetchAt time.Duration
}

// startAcceptors starts those of acceptors that do not exist yet.
func (c *cluster) startAcceptors(acceptors []placement.Acceptor) {
	for _, entry := range acceptors {
		if c.findAcceptor(entry.ID) == nil {
			a := &simAcceptor{Acceptor: entry, cluster: c, node: c.addNode(entry.Address), trustedKeys: bothKeys}
			c.acceptors = append(c.acceptors, a)
			a.wipeDirectory()
		}
	}
}

func (c *cluster) stopAcceptors(names string) {
	for _, a := range c.selectAcceptors(names) {
		a.node.Stop()
	}
}

func (c *cluster) restartAcceptors(names string) {
	for _, a := range c.selectAcceptors(names) {
		a.restartWith(a.state)
	}
}

func (c *cluster) wipeAcceptors(names string) { c.restoreAcceptors(names, c.chain[0]) }

func (c *cluster) restoreAcceptors(names string, backup placement.SignedMap) {
	for _, a := range c.selectAcceptors(names) {
		a.restoreFiles(backup)
	}
}

// stopRetired stops the acceptors that the newest map does not list.
func (c *cluster) stopRetired() {
	for _, a := range c.acceptors {
		if _, isListed := c.getHead().FindAcceptor(a.ID); !isListed {
			a.node.Stop()
		}
	}
}

// wipeDirectory restarts the acceptor with only the first map, as in a configuration that was never updated.
func (a *simAcceptor) wipeDirectory() { a.restoreFiles(a.cluster.chain[0]) }

// restoreFiles restarts the acceptor from a copy of a state file that had the map backup (M1).
func (a *simAcceptor) restoreFiles(backup placement.SignedMap) {
	state := consensus.State{Current: backup}
	binary.BigEndian.PutUint64(state.DirectoryID[:], a.cluster.random.Uint64())
	a.restartWith(state)
}

func (a *simAcceptor) restartWith(state consensus.State) {
	a.incarnation++
	a.state, a.drain = state, consensus.Drain{}
	a.engine = acceptor.New(acceptor.Config{
		ID: a.ID, Incarnation: a.incarnation, MaxLeaseDuration: state.Current.Map.Timing.MaxLeaseDuration,
		Keyring: a.cluster.keys, Sender: a.node, ReadPeer: a.readPeer,
		OnNewerMap: func(uint64) { a.node.ScheduleAction(0, a.guard(a.fetchMap)) },
	}, a.node.Host().Now())
	a.node.Start(a.engine)
	a.enforceMap()
}

func (a *simAcceptor) storeState(next consensus.State) {
	previous := a.state
	if a.state = next; next.Current.Map != previous.Current.Map {
		a.enforceMap()
	}
}

func (a *simAcceptor) enforceMap() {
	m, isEnrolled := a.state.Current.Map, a.state.IsEnrolled(a.ID)
	a.engine.Configure(m, func(cell placement.CellID) bool { return isEnrolled && m.Cells[cell].HasMember(a.ID) })
	a.node.Submit(func(clock.Instant) {}) // Advance follows every task.
	a.current = consensus.ComputeMapID(m)
	a.drain.ObserveMap(a.node.Host().Now(), m)
	a.cluster.checkRetiredSets()
}

// handleRequest sends the base only on demand, as the production transport does.
func (a *simAcceptor) handleRequest(request consensus.Request) consensus.Reply {
	short := request
	short.BaseBody = nil
	next, isChanged, reply := a.state.HandleRequest(a.ID, a.trustedKeys, short)
	if reply.Refusal == consensus.RefusalNeedsBase {
		next, isChanged, reply = a.state.HandleRequest(a.ID, a.trustedKeys, request)
	}
	if isChanged {
		a.storeState(next)
	}
	return reply
}

// readPeer implements acceptor.Config.ReadPeer.
func (a *simAcceptor) readPeer(member placement.Acceptor, request wire.RecoveryRequest) {
	a.node.ScheduleAction(maxDelay, a.guard(func() {
		deliver := func(now clock.Instant) { a.engine.ObserveRecoveryFailure(now, member.ID) }
		if peer := a.cluster.connectToAcceptor(a.Address, member.ID); peer != nil {
			page := peer.engine.ReadRecoveryPage(request)
			deliver = func(now clock.Instant) { a.engine.ObserveRecoveryPage(now, member.ID, page) }
		}
		a.cluster.runAfter(maxDelay, a.guard(func() { a.node.Submit(deliver) }))
	}))
}

// guard returns action restricted to the current incarnation.
func (a *simAcceptor) guard(action func()) func() {
	incarnation := a.incarnation
	return func() {
		if a.node.IsRunning() && a.incarnation == incarnation {
			action()
		}
	}
}

func (a *simAcceptor) fetchMap() {
	now := a.cluster.world.Now()
	if now < a.nextFetchAt {
		return
	}
	a.nextFetchAt = now + fetchInterval
	a.cluster.fetchMap(a.Address, a.state.Current.Map, func(signed placement.SignedMap) {
		if next, isChanged, _ := a.state.AdoptMap(signed); isChanged && a.node.IsRunning() {
			a.storeState(next)
		}
	})
}

func (a *simAcceptor) getStatus() acceptor.Status { return a.engine.GetStatus(a.node.Host().Now()) }

func (a *simAcceptor) makeReport() controller.Report {
	report := controller.Report{
		DirectoryID: a.state.DirectoryID, Current: a.current, Drained: a.drain.GetDrained(a.node.Host().Now()), IsUpgraded: a.state.IsUpgraded,
	}
	if a.getStatus().RestartWaitLeft > 0 {
		report.Problem, report.IsInRestartWait = "is in its restart wait", true
	}
	return report
}

func (a *simAcceptor) isReadyIn(m *placement.Map, cell placement.CellID) bool {
	status := a.getStatus()
	return a.state.IsEnrolled(a.ID) && a.current.Version >= m.Cells[cell].Epoch && status.RestartWaitLeft == 0 && !slices.Contains(status.UnrecoveredCells, cell)
}
