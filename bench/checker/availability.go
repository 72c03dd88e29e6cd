package checker

import (
	"cmp"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
)

// clockRatio is k: the largest ratio between the rates of two clocks in the model.
const clockRatio = 1.01 / 0.99

// canDelayReplies reports whether fault can lengthen the round trip that a server measures.
func canDelayReplies(fault *history.Fault) bool {
	if fault.Kind == history.FaultLink {
		return fault.Impairment.MaxDelay > 0 || fault.Impairment.KbitPerSecond > 0
	}
	return fault.Kind == history.FaultPause || fault.Kind == history.FaultCPULimit || fault.Kind == history.FaultHold
}

type quorumKey struct {
	cell    int32
	quality linkQuality
}

// hostAvailability is what the fault timeline says about one host.
type hostAvailability struct {
	// servers is sorted by start.
	servers        []history.Process
	acceptorStarts []history.Time
	// serverActive is when the server runs with no pause and no CPU limit; for a VM, when
	// it has neither. acceptorActive is the same for the acceptor, after its restart wait, and
	// voting is the part of that in which M2 lets it vote.
	serverActive   intervalSet
	acceptorActive intervalSet
	voting         intervalSet
	paused         intervalSet
	// outOfModel is when a fault outside the model, or what it has left behind, can break a promise.
	outOfModel []interval

	mutex   sync.Mutex
	quorums map[quorumKey]*intervalSet
}

// availability derives from the fault timeline when a server can talk to a voting majority.
// Its methods are safe for concurrent use.
type availability struct {
	network *network
	hosts   []hostAvailability
	// cells holds each cell's changes in time order.
	cells map[int32][]history.CellChange
	// volumes is History.Volumes. Each moved volume has a key of its own in cells, with the changes of its successive cells.
	volumes       []history.Volume
	movedCells    map[history.VolumeIndex]int32
	hasOutOfModel bool
	// delayFaults are the faults that can delay a reply.
	delayFaults []*history.Fault
}

func newAvailability(h *history.History) *availability {
	a := &availability{
		network: newNetwork(h),
		hosts:   make([]hostAvailability, len(h.Manifest.Hosts)),
		cells:   map[int32][]history.CellChange{},
		volumes: h.Volumes, movedCells: map[history.VolumeIndex]int32{},
	}
	slices.SortStableFunc(h.Cells, func(a, b history.CellChange) int { return cmp.Compare(a.At, b.At) })
	for _, change := range h.Cells {
		a.cells[change.Cell] = append(a.cells[change.Cell], change)
		for _, volume := range change.MovedVolumes {
			a.movedCells[volume] = history.MaxCellCount + int32(volume)
		}
	}
	for volume, key := range a.movedCells {
		a.cells[key] = listVolumeChanges(h, volume)
	}
	a.addProcesses(h)
	a.addFaults(h)
	return a
}

// listVolumeChanges returns the changes that each cell of volume had while it voted on that volume.
func listVolumeChanges(h *history.History, volume history.VolumeIndex) (changes []history.CellChange) {
	cell := h.Volumes[volume].Cell
	for _, change := range h.Cells {
		if change.Cell == cell || slices.Contains(change.MovedVolumes, volume) {
			cell, changes = change.Cell, append(changes, change)
		}
	}
	return changes
}

// getCell returns the key of volume in a.cells.
func (a *availability) getCell(volume history.VolumeIndex) int32 {
	if key, isMoved := a.movedCells[volume]; isMoved {
		return key
	}
	return a.volumes[volume].Cell
}

func (a *availability) addFaults(h *history.History) {
	type hostFault struct {
		host history.HostID
		kind history.FaultKind
	}
	times := map[hostFault][]interval{}
	for index := range h.Faults {
		fault := &h.Faults[index]
		for _, host := range fault.Hosts {
			times[hostFault{host, fault.Kind}] = append(times[hostFault{host, fault.Kind}], interval{fault.Start, fault.End})
		}
		if canDelayReplies(fault) {
			a.delayFaults = append(a.delayFaults, fault)
		}
		if fault.OutOfModel {
			a.markOutOfModel(fault, h.Manifest.MaxLeaseDuration)
		}
	}
	for index := range a.hosts {
		getTimes := func(kind history.FaultKind) intervalSet {
			return buildUnion(times[hostFault{history.HostID(index), kind}])
		}
		host := &a.hosts[index]
		if h.Manifest.Hosts[index].IsVM && len(host.servers) == 0 {
			host.serverActive = intervalSet{allTime}
		}
		host.paused = getTimes(history.FaultPause)
		unimpaired := host.paused.complement().intersect(getTimes(history.FaultCPULimit).complement())
		host.serverActive, host.acceptorActive = host.serverActive.intersect(unimpaired), host.acceptorActive.intersect(unimpaired)
		host.voting = host.acceptorActive.intersect(getTimes(history.FaultCatchUp).complement())
	}
}

func (a *availability) addProcesses(h *history.History) {
	slices.SortFunc(h.Processes, func(a, b history.Process) int {
		return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.Stop, b.Stop), cmp.Compare(a.Host, b.Host), cmp.Compare(a.Role, b.Role))
	})
	// 1.01 lease periods on a clock that is 1% slow.
	restartWait := time.Duration(float64(h.Manifest.MaxLeaseDuration) * clockRatio)
	for _, process := range h.Processes {
		host := &a.hosts[process.Host]
		if process.Role == history.RoleAcceptor {
			host.acceptorStarts = append(host.acceptorStarts, process.Start)
			waitEnd := min(process.FirstVote, findWaitEnd(h, process, restartWait))
			host.acceptorActive = host.acceptorActive.add(interval{waitEnd, process.Stop})
		} else {
			host.servers = append(host.servers, process)
			host.serverActive = host.serverActive.add(interval{process.Start, process.Stop})
		}
	}
}

// findWaitEnd returns when the restart wait is over at the latest. A pause may stop the
// clock, so paused time does not count.
func findWaitEnd(h *history.History, acceptor history.Process, wait time.Duration) history.Time {
	var pauses []interval
	for index := range h.Faults {
		if fault := &h.Faults[index]; fault.Kind == history.FaultPause && slices.Contains(fault.Hosts, acceptor.Host) {
			pauses = append(pauses, interval{max(fault.Start, acceptor.Start), fault.End})
		}
	}
	end := acceptor.Start.Add(wait)
	for _, pause := range buildUnion(pauses) {
		if pause.start >= end {
			break
		}
		if pause.end == history.Never {
			return history.Never
		}
		end = end.Add(pause.end.Sub(pause.start))
	}
	return end
}

// markOutOfModel extends fault by the time in which its last timer runs out and the next grant is due.
func (a *availability) markOutOfModel(fault *history.Fault, maxLeaseDuration time.Duration) {
	period := interval{fault.Start, fault.End}
	if fault.End != history.Never {
		period.end = fault.End.Add(time.Duration(float64(maxLeaseDuration)*clockRatio) + grantLimit)
	}
	a.hasOutOfModel = true
	hosts := fault.Hosts
	if len(hosts) == 0 {
		// An end of a link that is everyone, or the largest side, is not the fault's subject.
		sides := slices.SortedStableFunc(slices.Values(fault.Sides), func(a, b []history.HostID) int { return len(a) - len(b) })
		hosts = slices.Concat(fault.From, fault.To, slices.Concat(sides[:max(len(sides)-1, 0)]...))
	}
	for _, host := range hosts {
		a.hosts[host].outOfModel = append(a.hosts[host].outOfModel, period)
	}
	if len(hosts) == 0 && fault.FromAll && fault.ToAll {
		for index := range a.hosts {
			a.hosts[index].outOfModel = append(a.hosts[index].outOfModel, period)
		}
	}
}

func (a *availability) isHostOutOfModel(host history.HostID, at history.Time) bool {
	return slices.ContainsFunc(a.hosts[host].outOfModel, func(period interval) bool { return period.start <= at && at <= period.end })
}

func (a *availability) isCellOutOfModel(cell int32, at history.Time) bool {
	isOutOfModel := func(host history.HostID) bool { return a.isHostOutOfModel(host, at) }
	return slices.ContainsFunc(a.cells[cell], func(change history.CellChange) bool {
		return slices.ContainsFunc(change.Members, isOutOfModel) || slices.ContainsFunc(change.NextMembers, isOutOfModel)
	})
}

// findServerStop returns the stop of the last server process on host that started at or
// before at, or Never if there is none.
func (a *availability) findServerStop(host history.HostID, at history.Time) history.Time {
	servers := a.hosts[host].servers
	index := sort.Search(len(servers), func(index int) bool { return servers[index].Start > at })
	if index == 0 {
		return history.Never
	}
	return servers[index-1].Stop
}

// findNextServerStop returns the stop of the first server process on host that started at or after at, or Never.
func (a *availability) findNextServerStop(host history.HostID, at history.Time) history.Time {
	for _, server := range a.hosts[host].servers {
		if server.Start >= at {
			return server.Stop
		}
	}
	return history.Never
}

// getChangePeriod returns when the members of changes[index] are in effect.
func getChangePeriod(changes []history.CellChange, index int) interval {
	period := allTime
	if index > 0 {
		period.start = changes[index].At
	}
	if index+1 < len(changes) {
		period.end = changes[index+1].At
	}
	return period
}

// getQuorumTimes returns when the server on host can talk to a voting majority of each
// member set of cell. The result is shared and must not be changed.
func (a *availability) getQuorumTimes(host history.HostID, cell int32, quality linkQuality) *intervalSet {
	state, key := &a.hosts[host], quorumKey{cell, quality}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if times, isCached := state.quorums[key]; isCached {
		return times
	}
	var times intervalSet
	changes := a.cells[cell]
	for index, change := range changes {
		period := getChangePeriod(changes, index)
		majority := a.findMajorityTimes(host, change.Members, quality)
		if len(change.NextMembers) > 0 {
			majority = majority.intersect(a.findMajorityTimes(host, change.NextMembers, quality))
		}
		for _, next := range majority {
			times = times.add(next.intersect(period))
		}
	}
	times = times.intersect(state.serverActive)
	if state.quorums == nil {
		state.quorums = map[quorumKey]*intervalSet{}
	}
	state.quorums[key] = &times
	return &times
}

func (a *availability) findMajorityTimes(host history.HostID, members []history.HostID, quality linkQuality) intervalSet {
	sets := make([]intervalSet, len(members))
	for index, member := range members {
		voting := a.hosts[member].voting
		if quality == qualityPromptWithoutCatchUp {
			voting = a.hosts[member].acceptorActive
		}
		sets[index] = voting.intersect(a.network.findUsableTimes(host, member, quality))
	}
	return findMajority(sets)
}
