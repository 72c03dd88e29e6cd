package reconfig_test

import (
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/kernel"
	"github.com/jinhae-cloud/volease/internal/engine/acceptor"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

const (
	maxDiskDelay    = 20 * time.Millisecond
	compareInterval = 500 * time.Millisecond
	// fetchInterval limits how often a node reacts to a peer's newer map version.
	fetchInterval = 50 * time.Millisecond
)

// simAcceptor drives an engine and a CatchUp as package acceptornode does.
type simAcceptor struct {
	placement.Acceptor
	cluster *cluster
	node    *kernel.Node
	// disk is the map in the state directory. A write that is in flight at a crash is lost.
	disk          *placement.Map
	isProvisional bool

	incarnation uint64
	engine      *acceptor.Engine
	catchUp     *reconfig.CatchUp
	isWriting   bool
	nextFetchAt time.Duration
}

// startAcceptors starts the acceptors of topology that do not exist yet.
func (c *cluster) startAcceptors(topology placement.Topology) {
	for _, entry := range topology.Acceptors {
		if c.findAcceptor(entry.ID) == nil {
			a := &simAcceptor{Acceptor: entry, cluster: c, node: c.addNode(entry.Address)}
			c.acceptors = append(c.acceptors, a)
			a.restartWith(nil)
		}
	}
}

// restartWith starts a new incarnation whose state directory holds disk. nil is a wiped one.
func (a *simAcceptor) restartWith(disk *placement.Map) {
	a.incarnation++
	a.disk, a.catchUp, a.isWriting = disk, reconfig.NewCatchUp(a.ID, disk, a.isProvisional), false
	a.engine = acceptor.New(acceptor.Config{
		ID: a.ID, Incarnation: a.incarnation, MaxLeaseDuration: a.cluster.chain[0].Timing.MaxLeaseDuration,
		Keyring: a.cluster.keys, Sender: a.node, ReadPeer: a.readPeer,
		OnNewerMap: func(uint64) { a.node.ScheduleAction(0, a.guard(a.fetchMap)) },
	}, a.node.Host().Now())
	a.node.Start(a.engine)
	// The seed map, as in a configuration that was never updated.
	a.observeMap(a.cluster.chain[0])
	a.compareVersions()
}

// readPeer implements acceptor.Config.ReadPeer.
func (a *simAcceptor) readPeer(member placement.Acceptor, request wire.RecoveryRequest) {
	a.node.ScheduleAction(0, a.guard(func() {
		deliver := func(now clock.Instant) { a.engine.ObserveRecoveryFailure(now, member.ID) }
		a.cluster.callAcceptor(a.Address, member.ID, func(peer *simAcceptor) func() {
			page := peer.engine.ReadRecoveryPage(request)
			deliver = func(now clock.Instant) { a.engine.ObserveRecoveryPage(now, member.ID, page) }
			return nil
		})
		a.cluster.runAfter(2*maxDelay, a.guard(func() { a.node.Submit(deliver) }))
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

func (a *simAcceptor) observeMap(m *placement.Map) {
	requireNoError(a.cluster.t, a.catchUp.ObserveMap(m))
	a.applyCatchUp()
}

func (a *simAcceptor) applyCatchUp() {
	a.engine.Configure(a.catchUp.GetMap(), a.catchUp.CanVote)
	a.node.Submit(func(clock.Instant) {})
	a.cluster.checkRetiredSets()
	if a.catchUp.IsProvisional() || a.catchUp.GetMapToStore() == nil {
		a.isProvisional = a.catchUp.IsProvisional()
	}
	if m := a.catchUp.GetMapToStore(); m != nil && !a.isWriting {
		a.isWriting = true
		a.cluster.runAfter(a.cluster.drawDuration(maxDiskDelay), a.guard(func() {
			a.disk, a.isWriting = m, false
			a.catchUp.MarkStored(m)
			a.applyCatchUp()
		}))
	}
}

// compareVersions asks the pending peers, now and every compareInterval.
func (a *simAcceptor) compareVersions() {
	catchUp, ownMap := a.catchUp, a.catchUp.GetMap()
	for _, member := range catchUp.ListPendingPeers() {
		a.cluster.callAcceptor(a.Address, member, func(peer *simAcceptor) func() {
			peer.observeMap(ownMap)
			report, peerMap := peer.makeReport(), peer.catchUp.GetMap()
			return func() {
				if a.catchUp == catchUp && a.node.IsRunning() {
					catchUp.ObserveReport(member, report.StoredVersion)
					a.applyCatchUp()
					a.cluster.runAfter(a.cluster.drawDelay(), a.guard(func() { a.observeMap(peerMap) }))
				}
			}
		})
	}
	a.cluster.runAfter(compareInterval, a.guard(a.compareVersions))
}

func (a *simAcceptor) fetchMap() {
	if now := a.cluster.world.Now(); now >= a.nextFetchAt {
		a.nextFetchAt = now + fetchInterval
		a.cluster.fetchMap(a.Address, a.catchUp.GetMap(), func(m *placement.Map) { a.guard(func() { a.observeMap(m) })() })
	}
}

func (a *simAcceptor) makeReport() reconfig.Report {
	report := reconfig.Report{
		Incarnation: a.incarnation, IsPushed: a.catchUp.IsPushed(), RestartWaitLeft: a.engine.GetStatus(a.node.Host().Now()).RestartWaitLeft,
		UnrecoveredCells: a.engine.GetStatus(a.node.Host().Now()).UnrecoveredCells,
	}
	if stored := a.catchUp.GetStoredMap(); stored != nil {
		report.StoredVersion, report.StoredHash = stored.Version, stored.ComputeHash()
	}
	return report
}

func (a *simAcceptor) readProcessStates() reconfig.ProcessStates {
	states := reconfig.ProcessStates{}
	rows, _ := a.engine.AppendCensusPage(a.node.Host().Now(), 0, nil)
	for _, row := range rows {
		if process := (reconfig.Process{Server: row.Server, ID: uint64(row.Process)}); row.IsActive() {
			states[process] = reconfig.ProcessState{ConfirmedVersion: row.ConfirmedVersion, MapHash: row.MapHash, NeedsQuorum: row.NeedsQuorum || states[process].NeedsQuorum}
		}
	}
	return states
}
