package acceptornode

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/acceptor"
	"github.com/jinhae-cloud/volease/internal/engine/tokenfloor"
	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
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
	keeper *tokenfloor.Keeper
	// votingCells is in ascending order.
	votingCells []placement.CellID
	refilledAt  clock.Instant
	drain       consensus.Drain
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

// configure makes the engine enforce m and vote in votingCells.
func (v *voter) configure(now clock.Instant, m *placement.Map, votingCells []placement.CellID) {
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
	if slices.ContainsFunc(votingCells, func(cell placement.CellID) bool { return !v.isVotingCell(cell) }) {
		refillTime := v.engine.GetStatus(now).RestartWaitLeft + m.Timing.RenewInterval + refillSlack
		v.refilledAt = max(v.refilledAt, now.Add(refillTime))
	}
	v.votingCells = votingCells
	v.keeper.Configure(now, m, votingCells)
	v.drain.ObserveMap(v.node.config.Platform.Clock.Now(), m) // M4: now can precede a vote under the previous map.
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
