package director

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/jinhae-cloud/volease/bench/scenario"
)

// maxDrawAttempts bounds rejection sampling.
const maxDrawAttempts = 64

type replicaKey struct{ volume, host int32 }

type volumeEntry struct {
	scenario.Volume
	// successor is the volume that was recreated under this name, or NoVolume.
	successor                                      int32
	isDeleted, isHot, isExemptFromChurn, isWatched bool
	// mayHaveMoved is set once a command or a fault may have taken the lease from the first primary.
	mayHaveMoved bool
}

// volumeTable is the director's view of the replicas.
type volumeTable struct {
	entries []volumeEntry
	// states holds every replica whose state has ever been set. All other candidates are asking.
	states map[replicaKey]ReplicaState
	// formerCandidates holds the replaced candidates of each volume.
	formerCandidates map[int32][]int32
	// releasedBy holds the holder of each volume at its last release or abandon event.
	releasedBy map[int32]int32
	// pending holds, by host, the changes that flushReplicas has yet to send.
	pending map[int32][]Replica
}

func (d *Director) initializeVolumes() {
	d.volumes = volumeTable{
		entries: make([]volumeEntry, 0, len(d.layout.Volumes)), states: map[replicaKey]ReplicaState{},
		formerCandidates: map[int32][]int32{}, releasedBy: map[int32]int32{}, pending: map[int32][]Replica{},
	}
	for index, volume := range d.layout.Volumes {
		isHot := index < d.scenario.Lookups.Hot.Count
		d.appendVolume(volumeEntry{Volume: volume, isHot: isHot, isExemptFromChurn: isHot})
	}
}

func (d *Director) appendVolume(entry volumeEntry) int32 {
	volume := int32(len(d.volumes.entries))
	entry.successor = NoVolume
	d.volumes.entries = append(d.volumes.entries, entry)
	for _, host := range entry.Candidates {
		d.hosts[host].volumes = append(d.hosts[host].volumes, volume)
	}
	return volume
}

// ListReplicas returns the current replicas of a server, in a new slice. A VM host has none.
func (d *Director) ListReplicas(host int32) []Replica {
	if d.layout.Hosts[host].Role != scenario.RoleServer {
		return nil
	}
	replicas := make([]Replica, 0, len(d.hosts[host].volumes))
	for _, volume := range d.hosts[host].volumes {
		if replica := d.getReplica(volume, host); replica.State != ReplicaRemoved {
			replicas = append(replicas, replica)
		}
	}
	return replicas
}

// ListCandidates returns the current candidates of volume. The result must not be changed.
func (d *Director) ListCandidates(volume int32) []int32 { return d.volumes.entries[volume].Candidates }

// getReplicaState returns the state of a present or former candidate.
func (d *Director) getReplicaState(volume, host int32) ReplicaState {
	if d.volumes.entries[volume].isDeleted {
		return ReplicaRemoved
	}
	if state, isSet := d.volumes.states[replicaKey{volume, host}]; isSet {
		return state
	}
	return ReplicaAsking
}

// getReplica is getReplicaState as the server is to see it: a draining server asks for nothing.
func (d *Director) getReplica(volume, host int32) Replica {
	candidates := d.volumes.entries[volume].Candidates
	replica := Replica{Volume: volume, State: d.getReplicaState(volume, host), Rank: uint8(len(candidates))}
	if rank := slices.Index(candidates, host); rank >= 0 {
		replica.Rank = uint8(rank)
	}
	if releaser, isReleased := d.volumes.releasedBy[volume]; isReleased && releaser == host {
		replica.Rank = max(replica.Rank, MinRankAfterHandOver)
	}
	if replica.State == ReplicaAsking && d.hosts[host].drainCount > 0 {
		replica.State = ReplicaIdle
	}
	return replica
}

// setReplicaState changes the state of a replica that has not been removed.
func (d *Director) setReplicaState(volume, host int32, state ReplicaState) {
	if old := d.getReplicaState(volume, host); old != state && old != ReplicaRemoved {
		d.volumes.states[replicaKey{volume, host}] = state
		d.queueReplica(volume, host)
	}
}

func (d *Director) queueReplica(volume, host int32) {
	if d.getReplicaState(volume, host) != ReplicaAsking {
		d.volumes.entries[volume].mayHaveMoved = true
	}
	if d.hosts[host].isStarted {
		d.volumes.pending[host] = append(d.volumes.pending[host], d.getReplica(volume, host))
	}
}

// flushReplicas sends the queued changes, with one command per server.
func (d *Director) flushReplicas() { d.sendPendingReplicas(false) }

func (d *Director) sendPendingReplicas(isOrderedLast bool) {
	if len(d.volumes.pending) == 0 {
		return
	}
	for _, host := range slices.Sorted(maps.Keys(d.volumes.pending)) {
		d.execute(Command{Kind: SetReplicas, Host: host, Replicas: d.volumes.pending[host], IsOrderedLast: isOrderedLast})
	}
	d.volumes.pending = map[int32][]Replica{}
}

// listReplicaServers returns the candidates of volume and the former ones that still ask.
func (d *Director) listReplicaServers(volume int32) []int32 {
	servers := slices.Concat(d.volumes.entries[volume].Candidates, d.volumes.formerCandidates[volume])
	return slices.DeleteFunc(servers, func(host int32) bool { return d.getReplicaState(volume, host) == ReplicaRemoved })
}

// createVolume creates a volume with a new name on running servers. It returns NoVolume if
// too few of them are running.
func (d *Director) createVolume() int32 {
	volume, err := d.layout.Generator.GenerateVolume(d.isRunning)
	if err != nil {
		if !errors.Is(err, scenario.ErrNoPlacement) {
			d.err = err
		}
		return NoVolume
	}
	return d.announceVolume(volumeEntry{Volume: volume}, NoVolume)
}

// recreateVolume creates the name of a deleted volume again, on other servers if enough of
// them are running.
func (d *Director) recreateVolume(old int32) {
	entry := d.volumes.entries[old]
	candidates, err := d.layout.Generator.DrawCandidates(func(host int32) bool {
		return d.isRunning(host) && d.layout.AcceptsReplicas(host) && !slices.Contains(entry.Candidates, host)
	})
	if err != nil {
		candidates, err = d.layout.Generator.DrawCandidates(d.isRunning)
	}
	if err != nil {
		return
	}
	entry.Candidates, entry.isDeleted, entry.isWatched = candidates, false, false
	successor := d.announceVolume(entry, old)
	d.volumes.entries[old].successor = successor
}

func (d *Director) announceVolume(entry volumeEntry, replaces int32) int32 {
	volume := d.appendVolume(entry)
	d.execute(Command{Kind: CreateVolume, Host: NoHost, Volume: volume, Name: entry.Name, Hosts: entry.Candidates, Replaces: replaces})
	for _, host := range entry.Candidates {
		d.queueReplica(volume, host)
	}
	return volume
}

// deleteVolumes deletes those of volumes that exist, and returns them.
func (d *Director) deleteVolumes(volumes []int32) []int32 {
	var deleted []int32
	for _, volume := range volumes {
		if d.volumes.entries[volume].isDeleted {
			continue
		}
		servers := d.listReplicaServers(volume)
		d.volumes.entries[volume].isDeleted = true
		for _, host := range servers {
			d.queueReplica(volume, host)
		}
		deleted = append(deleted, volume)
	}
	d.flushReplicas()
	for _, volume := range deleted {
		d.execute(Command{Kind: DeleteVolume, Host: NoHost, Volume: volume})
	}
	return deleted
}

// replaceCandidate makes another server a candidate instead of old, whose state is unchanged. It
// returns false if no server is eligible.
func (d *Director) replaceCandidate(volume, old int32, random *rand.Rand) bool {
	replacement := d.drawReplacement(volume, old, random)
	if replacement == NoHost {
		return false
	}
	entry := &d.volumes.entries[volume]
	entry.Candidates = slices.Clone(entry.Candidates)
	entry.Candidates[slices.Index(entry.Candidates, old)] = replacement
	former := d.volumes.formerCandidates[volume]
	if index := slices.Index(former, replacement); index >= 0 {
		former = slices.Delete(former, index, index+1)
	} else {
		d.hosts[replacement].volumes = append(d.hosts[replacement].volumes, volume)
	}
	d.volumes.formerCandidates[volume] = append(former, old)
	state := ReplicaAsking
	if d.getReplicaState(volume, old) == ReplicaIdle {
		state = ReplicaIdle
	}
	d.volumes.states[replicaKey{volume, replacement}] = state
	d.queueReplica(volume, replacement)
	return true
}

// drawReplacement returns a running server without a replica of volume, or NoHost. It prefers the
// zone of old and a rack without another candidate, then that zone alone, then any server.
func (d *Director) drawReplacement(volume, old int32, random *rand.Rand) int32 {
	hosts, replicas := d.layout.Hosts, d.listReplicaServers(volume)
	isFree := func(host int32) bool { return d.isRunning(host) && !slices.Contains(replicas, host) }
	isInZone := func(host int32) bool { return hosts[host].Zone == hosts[old].Zone && isFree(host) }
	isInOtherRack := func(host int32) bool {
		return isInZone(host) && !slices.ContainsFunc(replicas, func(other int32) bool {
			return other != old && hosts[other].Rack == hosts[host].Rack
		})
	}
	serverCount := int32(d.layout.ServerCount)
	for _, isEligible := range []func(int32) bool{isInOtherRack, isInZone, isFree} {
		for range maxDrawAttempts {
			if host := random.Int32N(serverCount); isEligible(host) {
				return host
			}
		}
		offset := random.Int32N(serverCount)
		for step := range serverCount {
			if host := (offset + step) % serverCount; isEligible(host) {
				return host
			}
		}
	}
	return NoHost
}

// watchAffectedVolumes has VMs watch the volumes that can lose their holder to a fault on hosts. With fast
// failover, stallRequests takes its place.
func (d *Director) watchAffectedVolumes(hosts []int32) {
	if d.scenario.Topology.VMCount > 0 && !d.usesHolderWaits() {
		d.watchVolumesAtRisk(hosts, true)
	}
}

// watchVolumesAtRisk selects the volumes with a majority of their cell on hosts, and with includesCandidates
// also those with a candidate there.
func (d *Director) watchVolumesAtRisk(hosts []int32, includesCandidates bool) {
	isFaulty := d.markHosts(hosts)
	// A cell can lose its majority to this fault and an earlier one together.
	for host := range d.hosts {
		isFaulty[host] = isFaulty[host] || d.hosts[host].downCount > 0 || d.hosts[host].pauseCount > 0
	}
	var volumes []int32
	for index := range d.volumes.entries {
		entry := &d.volumes.entries[index]
		if entry.isDeleted || entry.isWatched {
			continue
		}
		members := d.fleet.ListCellMembers(int32(index))
		if (includesCandidates && countMarked(entry.Candidates, isFaulty) > 0) || countMarked(members, isFaulty) > len(members)/2 {
			volumes = append(volumes, int32(index))
		}
	}
	d.watchVolumes(volumes, isFaulty)
}

// selectVMHost returns a VM host in the pod of the volume's first candidate that is not faulty, or NoHost.
func (d *Director) selectVMHost(volume int32, isFaulty []bool) int32 {
	candidates := d.volumes.entries[volume].Candidates
	rank := max(0, slices.IndexFunc(candidates, func(host int32) bool { return !isFaulty[host] }))
	vmHosts := d.layout.Pods[d.layout.Hosts[candidates[rank]].Pod].VMHosts
	if len(vmHosts) == 0 {
		vmHosts = d.layout.Pods[0].VMHosts
	}
	if len(vmHosts) == 0 {
		return NoHost
	}
	return vmHosts[int(volume)%len(vmHosts)]
}

func (d *Director) watchVolumes(volumes []int32, isFaulty []bool) {
	added := map[int32][]int32{}
	for _, volume := range volumes {
		entry := &d.volumes.entries[volume]
		if host := d.selectVMHost(volume, isFaulty); host != NoHost && !entry.isWatched {
			entry.isWatched = true
			added[host] = append(added[host], volume)
		}
	}
	for _, host := range slices.Sorted(maps.Keys(added)) {
		d.hosts[host].volumes = append(d.hosts[host].volumes, added[host]...)
		if d.hosts[host].isStarted {
			d.execute(Command{Kind: WatchVolumes, Host: host, Volumes: added[host]})
		}
	}
}
