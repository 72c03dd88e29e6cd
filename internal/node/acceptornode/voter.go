package acceptornode

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/acceptor"
	"github.com/jinhae-cloud/volease/internal/engine/tokenfloor"
	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// refillSlack is added to one renewal interval for the time that holders need to give a
// restarted acceptor their records. It covers a refusal with a fresh clock sample (R8) and
// several retransmissions.
const refillSlack = time.Second

// voter is the state of the loop goroutine. The engine is created with the first map, which
// gives the length of the restart wait; until then datagrams are dropped.
type voter struct {
	node      *Node
	startedAt clock.Instant
	engine    *acceptor.Engine
	// keeper drives engine, and is created with it.
	keeper     *tokenfloor.Keeper
	clusterMap *placement.Map
	// enrolledCells has the cells in which M2 allows votes, and votingCells those of them in which M10 does. Both are in ascending order.
	enrolledCells, votingCells []placement.CellID
	// requiredVersion is the latest version that a peer has announced during the restart wait.
	requiredVersion uint64
	// unchangedCells has the cells that are known to be equal in requiredVersion and in clusterMap.
	unchangedCells map[placement.CellID]bool
	refilledAt     clock.Instant
	drain          consensus.Drain
}

// Receive implements transport.Handler.
func (v *voter) Receive(now clock.Instant, datagram transport.Datagram) {
	if v.engine != nil {
		v.keeper.Receive(now, datagram)
	}
}

// Advance implements transport.Handler.
func (v *voter) Advance(now clock.Instant) clock.Instant {
	if v.engine == nil {
		return clock.Never
	}
	return v.keeper.Advance(now)
}

// configure makes the engine enforce m and vote in enrolledCells.
func (v *voter) configure(now clock.Instant, m *placement.Map, enrolledCells []placement.CellID) {
	if v.engine == nil {
		v.engine = acceptor.New(acceptor.Config{
			ID: v.node.id, Incarnation: v.node.incarnation, MaxLeaseDuration: m.Timing.MaxLeaseDuration,
			Keyring: v.node.keyring.Load(), Sender: v.node.loop, ReadPeer: v.node.readPeer,
			OnNewerMap: v.observeNewerMap, OnReport: v.logReport, OnEarlyExpiry: v.logEarlyExpiry,
		}, v.startedAt)
		v.keeper = tokenfloor.NewKeeper(tokenfloor.Config{
			ID: v.node.id, Engine: v.engine, StartedAt: v.startedAt,
			ReadWallClock: v.node.readWallClock, AskPeer: v.node.requestFloorReport,
		})
	}
	v.clusterMap, v.enrolledCells = m, enrolledCells
	v.updateVotingCells(now)
	v.drain.ObserveMap(v.node.config.Platform.Clock.Now(), m) // M4: now can precede a vote under the previous map.
}

// requireVersion postpones the first vote in all cells but unchanged until the acceptor has version, because its disk may have
// been rolled back (M10). After the restart wait it only allows further cells, so it ends no lease.
func (v *voter) requireVersion(now clock.Instant, version uint64, unchanged control.CellRanges) {
	if v.engine == nil || version <= v.clusterMap.Version || version < v.requiredVersion {
		return
	}
	if version > v.requiredVersion && v.engine.GetStatus(now).RestartWaitLeft > 0 {
		v.requiredVersion, v.unchangedCells = version, map[placement.CellID]bool{}
	} else if v.getMissingVersion() == 0 {
		return
	}
	for _, cell := range v.enrolledCells {
		if unchanged.Has(cell) {
			v.unchangedCells[cell] = true
		}
	}
	v.updateVotingCells(now)
}

// getMissingVersion returns requiredVersion while the acceptor withholds a vote for lack of it, and otherwise 0.
func (v *voter) getMissingVersion() uint64 {
	if len(v.votingCells) < len(v.enrolledCells) {
		return v.requiredVersion
	}
	return 0
}

// getChainStatus takes the engine's current status.
func (v *voter) getChainStatus(engine acceptor.Status) control.ChainStatus {
	status := control.ChainStatus{MissingVersion: v.getMissingVersion()}
	for _, unknown := range engine.UnknownMaps {
		unknown.Server = control.SanitizeName(unknown.Server)
		status.UnknownMaps = append(status.UnknownMaps, control.UnknownMap(unknown))
	}
	return status
}

func (v *voter) updateVotingCells(now clock.Instant) {
	m, votingCells := v.clusterMap, v.enrolledCells
	if v.requiredVersion > m.Version {
		votingCells = slices.DeleteFunc(slices.Clone(votingCells), func(cell placement.CellID) bool { return !v.unchangedCells[cell] })
	}
	if slices.ContainsFunc(votingCells, func(cell placement.CellID) bool { return !v.isVotingCell(cell) }) {
		refillTime := v.engine.GetStatus(now).RestartWaitLeft + m.Timing.RenewInterval + refillSlack
		v.refilledAt = max(v.refilledAt, now.Add(refillTime))
	}
	v.votingCells = votingCells
	v.keeper.Configure(now, m, votingCells)
}

func (v *voter) observeNewerMap(version uint64) {
	v.node.requestMap(mapHint{version: version})
}

func (v *voter) isVotingCell(cell placement.CellID) bool {
	_, found := slices.BinarySearch(v.votingCells, cell)
	return found
}

func (v *voter) setKeyring(keys *keyring.Keyring) {
	if v.engine != nil {
		v.engine.SetKeyring(keys)
	}
}

func (v *voter) logReport(server string) {
	v.node.logger.Warn("reported a server whose liveness lease has lapsed", "server", server)
}

func (v *voter) logEarlyExpiry(server string, recordCount int) {
	v.node.logger.Warn("expired the records of a lapsed server early", "server", server, "record_count", recordCount)
}
