package launcher

import (
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario"
	"github.com/jinhae-cloud/volease/bench/scenario/director"
	"github.com/jinhae-cloud/volease/bench/scenario/node"
	"github.com/jinhae-cloud/volease/bench/scenario/sharedstate"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// powerOnInstant is the reading of a monotonic clock when its host is powered on.
const powerOnInstant = clock.Instant(time.Second)

// host runs the processes of one host. Apart from queue, its fields and methods belong to the
// tasks of queue.
type host struct {
	queue    serialQueue
	launcher *launcher
	index    int32
	layout   *scenario.Host
	shared   *sharedstate.Host
	// clientRole is RoleServer or RoleVM.
	clientRole history.Role
	children   [history.RoleCount]*child
	startCount uint64
	// isDecommissioned keeps a retired acceptor off.
	isDecommissioned bool

	ppm                      float64
	isPaused, isClockStopped bool
	quota                    *cpuQuota
	// isSuspended is set while the children are in the state that SIGSTOP causes.
	isSuspended bool
	// chargedTraffic is the part of the shared counters that the history already accounts for.
	chargedTraffic [history.RoleCount]struct{ packetCount, byteCount int64 }
}

func newHost(l *launcher, index int32) *host {
	h := &host{launcher: l, index: index, layout: &l.layout.Hosts[index], shared: l.state.GetHost(index)}
	if h.layout.Role == scenario.RoleVM {
		h.clientRole = history.RoleVM
	}
	h.ppm = h.layout.ClockPPM
	h.shared.WallOffset.Store(int64(h.layout.WallOffset))
	// Hosts have been up for different times, so no two clocks read the same.
	uptime := time.Duration(scenario.NewRandom(l.layout.Scenario.Seed, "uptime", uint64(index)).Int64N(int64(30 * 24 * time.Hour)))
	h.recordClock(h.shared.Clock.Restart(powerOnInstant.Add(uptime), h.getClockRate()))
	return h
}

func (h *host) execute(command director.Command) {
	switch command.Kind {
	case director.StartHost:
		h.start(command)
	case director.StopHost:
		h.shared.IsPoweredOff.Store(command.IsPowerCycle)
		h.stop()
	case director.PauseHost, director.ResumeHost:
		h.setPaused(command.Kind == director.PauseHost, command.StopsClock)
	case director.LimitCPU:
		h.limitCPU(command.Cores)
	case director.SetClockRate:
		h.ppm = command.PPM
		h.recordClock(h.shared.Clock.SetRate(h.getClockRate()))
		h.wakeChildren()
	case director.StepWallClock:
		h.shared.WallOffset.Add(int64(command.Step))
	case director.SetReplicas:
		h.sendReplicas(command.Replicas)
	case director.HandOver:
		request := &node.HandOver{Volumes: command.Volumes, HeldBefore: h.launcher.state.GetTimeZero().Add(command.At), IsDrain: command.IsDrain}
		if command.Target != director.NoHost {
			request.Target = h.launcher.layout.Hosts[command.Target].Name
		}
		h.sendCommand(h.clientRole, &node.Command{HandOver: request})
	case director.Rebalance:
		h.sendCommand(h.clientRole, &node.Command{Rebalance: h.launcher.operator.planRebalance()})
	case director.WatchVolumes:
		h.sendCommand(h.clientRole, &node.Command{WatchVolumes: command.Volumes})
	case director.WaitForHolders:
		h.sendCommand(h.clientRole, &node.Command{StartedWaits: command.Waits})
	case director.AcceptAnyHolder:
		h.sendCommand(h.clientRole, &node.Command{RelaxedWaits: command.Waits})
	default:
		panic("launcher: not a command for one host")
	}
}

func (h *host) start(command director.Command) {
	if command.WipesDisk {
		h.launcher.fail(os.RemoveAll(h.launcher.getStateDirectory(h.index)))
	}
	if command.IsPowerCycle {
		h.recordClock(h.shared.Clock.Restart(powerOnInstant, h.getClockRate()))
	}
	if command.ProvesExit {
		h.launcher.recorder.RecordProvenExit(sharedstate.ReadReferenceClock(), history.HostID(h.index))
	} else {
		h.launcher.fail(os.RemoveAll(h.launcher.files.getOwnerPath(h.index)))
	}
	h.shared.IsPoweredOff.Store(false)
	h.startAcceptor()
	h.startChild(h.clientRole)
	h.sendReplicas(command.Replicas)
	if len(command.Volumes) > 0 {
		h.sendCommand(h.clientRole, &node.Command{WatchVolumes: command.Volumes})
	}
}

func (h *host) startAcceptor() {
	if h.layout.HasAcceptor && !h.isDecommissioned {
		h.startChild(history.RoleAcceptor)
	}
}

// startChild does nothing if the process already runs or the run has ended.
func (h *host) startChild(role history.Role) {
	if h.children[role] != nil || h.launcher.ctx.Err() != nil {
		return
	}
	h.startCount++
	spec := h.launcher.buildSpec(h.index, role, h.startCount)
	started, err := h.launcher.startChild(spec.Name, spec)
	if err != nil {
		h.launcher.fail(err)
		return
	}
	h.children[role] = started
	h.launcher.processCount.Add(1)
	if h.isSuspended {
		started.sendSignal(unix.SIGSTOP)
	}
}

// stop kills the host's processes and waits until their addresses are free.
func (h *host) stop() {
	h.recordUsage()
	for role, running := range h.children {
		if running != nil {
			h.launcher.recorder.RecordStop(sharedstate.ReadReferenceClock(), history.HostID(h.index), history.Role(role))
			running.kill()
		}
	}
	for role, running := range h.children {
		if running != nil {
			h.launcher.fail(running.reap(h.launcher.spawner))
			// A process that was still starting may have recorded its start after the stop above.
			h.launcher.recorder.RecordStop(sharedstate.ReadReferenceClock(), history.HostID(h.index), history.Role(role))
			h.launcher.processCount.Add(-1)
			h.children[role] = nil
		}
	}
	h.shared.EndTerms()
}

func (h *host) setPaused(isPaused, stopsClock bool) {
	h.isPaused = isPaused
	if isPaused {
		h.updateSuspension()
	}
	if h.isClockStopped != stopsClock {
		h.isClockStopped = stopsClock
		h.recordClock(h.shared.Clock.SetRate(h.getClockRate()))
	}
	if !isPaused {
		h.wakeChildren()
		h.updateSuspension()
	}
}

func (h *host) updateSuspension() {
	shouldSuspend := h.isPaused || h.quota != nil && h.quota.balance < 0
	if shouldSuspend == h.isSuspended {
		return
	}
	h.isSuspended = shouldSuspend
	signal := unix.SIGCONT
	if shouldSuspend {
		signal = unix.SIGSTOP
	}
	for _, running := range h.children {
		if running != nil {
			running.sendSignal(signal)
		}
	}
}

func (h *host) getClockRate() float64 {
	if h.isClockStopped {
		return 0
	}
	return 1 + h.ppm/1e6
}

func (h *host) recordClock(change history.ClockChange) {
	change.Host = history.HostID(h.index)
	h.launcher.recorder.RecordClock(change)
}

// sendCommand drops command if the process does not run.
func (h *host) sendCommand(role history.Role, command *node.Command) {
	if running := h.children[role]; running != nil {
		running.send(command)
	}
}

func (h *host) wakeChildren() {
	for role := range history.Role(history.RoleCount) {
		h.sendCommand(role, &node.Command{})
	}
}

func (h *host) sendReplicas(replicas []director.Replica) {
	if len(replicas) == 0 {
		return
	}
	command := &node.Command{Replicas: make([]node.Replica, len(replicas))}
	for index, replica := range replicas {
		command.Replicas[index] = node.Replica{Replica: replica, ID: h.launcher.state.GetVolumeID(replica.Volume)}
	}
	h.sendCommand(history.RoleServer, command)
}

// recordUsage records what the processes have used since the last call. Outside the measured
// window it only sets the base of the next call.
func (h *host) recordUsage() {
	for role, running := range h.children {
		if running == nil {
			continue
		}
		traffic, charged := &h.shared.Traffic[role], &h.chargedTraffic[role]
		usage := history.Usage{
			Host: history.HostID(h.index), Role: history.Role(role),
			CPU:         max(0, readCPUTime(running.pid)-running.chargedCPU),
			PacketCount: traffic.PacketCount.Load() - charged.packetCount,
			ByteCount:   traffic.ByteCount.Load() - charged.byteCount,
		}
		running.chargedCPU += usage.CPU
		charged.packetCount += usage.PacketCount
		charged.byteCount += usage.ByteCount
		if h.launcher.isMeasuring.Load() {
			usage.RSSBytes = readPrivateMemory(running.pid)
			h.launcher.recorder.RecordUsage(usage)
		}
	}
}
