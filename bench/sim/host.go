package sim

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario"
	"github.com/jinhae-cloud/volease/bench/scenario/cluster"
	"github.com/jinhae-cloud/volease/bench/scenario/director"
	"github.com/jinhae-cloud/volease/bench/sim/kernel"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/node/ownerfile"
)

// Clocks begin at a random uptime below maxUptime, and at bootUptime after a power cycle.
const (
	maxUptime  = 1000 * time.Hour
	bootUptime = time.Second
)

// host is a machine with its disk and its processes.
type host struct {
	sim      *simulation
	index    int32
	layout   *scenario.Host
	machine  *kernel.Host
	recorder *history.Recorder
	// random is for world context.
	random *rand.Rand
	// clockChanges holds the clock's segments since power-on.
	clockChanges []history.ClockChange
	// wallOffset is the error of the wall clock.
	wallOffset time.Duration

	// acceptorState is the content of the acceptor's state directory, and directoryCount the number of those that it has had.
	acceptorState  consensus.State
	directoryCount uint32
	// owners is the content of the server's owner file.
	owners        []paxoslease.Owner
	clientKeyring *keyring.Keyring
	// isDecommissioned is set once the operator has stated that the acceptor is lost (M7).
	isDecommissioned bool

	// A process is nil while it is not running. acceptorNode is nil without an acceptor.
	acceptorNode, clientNode *kernel.Node
	acceptor                 *acceptorProcess
	server                   *server
	vms                      *vmGroup

	acceptorBaseline, clientBaseline kernel.Stats
	skippedLookupCount               int64
}

func newHost(s *simulation, index int32, shard int) *host {
	h := &host{
		sim: s, index: index, layout: &s.layout.Hosts[index], machine: s.world.AddHost(shard), recorder: s.recorders[shard],
		random: scenario.NewRandom(s.scenario.Seed, "simulated host", uint64(index)), clientKeyring: s.cluster.Keyring,
	}
	h.wallOffset = h.layout.WallOffset
	h.wipeDirectory()
	h.clientNode = h.machine.AddNode(getAddress(index, clientPort))
	if h.layout.HasAcceptor {
		h.acceptorNode = h.machine.AddNode(getAddress(index, acceptorPort))
	}
	if h.layout.Role == scenario.RoleVM {
		var err error
		h.clientKeyring, err = s.cluster.Keyring.DeriveReader(uint64(index))
		s.fail(err)
	}
	h.machine.SetClock(clock.Instant(bootUptime).Add(time.Duration(h.random.Int64N(int64(maxUptime)))))
	h.machine.SetClockRate(h.layout.ClockPPM)
	h.recordClock()
	return h
}

func (h *host) wipeDirectory() {
	h.directoryCount++
	h.acceptorState = consensus.State{}
	binary.BigEndian.PutUint64(h.acceptorState.DirectoryID[:], uint64(h.index)<<32|uint64(h.directoryCount))
}

func (h *host) getTime() history.Time { return history.Time(h.machine.GetTime()) }

func (h *host) readClocks() history.Instant {
	return history.Instant{Reference: h.getTime(), Local: int64(h.machine.Now())}
}

func (h *host) listSeeds() []string { return cluster.ListSeeds(h.sim.operator.head, h.layout.Location) }

func (h *host) recordClock() {
	change := history.ClockChange{Host: history.HostID(h.index), At: h.getTime(), Local: int64(h.machine.Now()), Rate: h.machine.GetClockRate()}
	h.clockChanges = append(h.clockChanges, change)
	h.recorder.RecordClock(change)
}

// convertPastReading returns the reference time at which the clock first showed reading, rounded down.
func (h *host) convertPastReading(reading clock.Instant) history.Time {
	index := len(h.clockChanges) - 1
	for index > 0 && h.clockChanges[index].Local >= int64(reading) {
		index--
	}
	segment := &h.clockChanges[index]
	if segment.Rate == 0 {
		return segment.At
	}
	return segment.At + history.Time(float64(int64(reading)-segment.Local)/segment.Rate) - 1
}

func (h *host) start(command director.Command) {
	if command.IsPowerCycle {
		h.machine.SetClock(clock.Instant(bootUptime))
		h.clockChanges = nil
		h.recordClock()
	}
	if command.WipesDisk {
		h.wipeDirectory()
	}
	if h.acceptorNode != nil && !h.isDecommissioned {
		h.acceptor = startAcceptor(h)
	}
	if h.layout.Role == scenario.RoleServer {
		h.server = startServer(h)
		h.reportExits(command.ProvesExit)
		h.server.submitReplicas(command.Replicas)
		return
	}
	h.vms = startVMs(h)
	h.vms.submitWatches(command.Volumes)
}

// reportExits does for a new server what volease.Config.SoleWriterFile does.
func (h *host) reportExits(isProven bool) {
	engine := h.server.engine
	if isProven {
		exited := h.owners[max(0, len(h.owners)-ownerfile.MaxExitedCount):]
		h.recorder.RecordProvenExit(h.getTime(), history.HostID(h.index))
		h.clientNode.Submit(func(now clock.Instant) { engine.ReportExits(now, exited, nil) })
	} else {
		h.owners = nil
	}
	h.owners = append(h.owners, engine.Owner)
}

func (h *host) stop() {
	if h.acceptor != nil {
		h.recorder.RecordStop(h.getTime(), history.HostID(h.index), history.RoleAcceptor)
		h.acceptorNode.Stop()
		h.acceptor.endBlockage()
	}
	if h.server != nil {
		h.recorder.RecordStop(h.getTime(), history.HostID(h.index), history.RoleServer)
	}
	h.clientNode.Stop()
	h.acceptor, h.server, h.vms = nil, nil, nil
}

// resetUsage starts the interval that visitUsage reports.
func (h *host) resetUsage() {
	h.clientBaseline = h.clientNode.GetStats()
	if h.acceptorNode != nil {
		h.acceptorBaseline = h.acceptorNode.GetStats()
	}
}

func (h *host) visitUsage(visit func(history.Role, kernel.Stats)) {
	clientRole := history.RoleServer
	if h.layout.Role == scenario.RoleVM {
		clientRole = history.RoleVM
	}
	visit(clientRole, h.clientNode.GetStats().Subtract(h.clientBaseline))
	if h.acceptorNode != nil {
		visit(history.RoleAcceptor, h.acceptorNode.GetStats().Subtract(h.acceptorBaseline))
	}
}
