package director

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario"
)

// Lists of hosts and volumes in this file are sorted and have no duplicates.

// fixSets fixes every set that event names, and records the empty ones.
func (d *Director) fixSets(event *scenario.Event) {
	if event.Volumes != "" && event.Volumes != scenario.SetAll && len(d.getVolumeSet(event.Volumes)) == 0 {
		d.recordEmptySet(event.Volumes, string(event.Do))
	}
	for _, name := range slices.Concat(event.Hosts, event.From, event.To, slices.Concat(event.Sides.Sets...)) {
		if _, isDefined := d.scenario.HostSets[name]; isDefined && len(d.getHostSet(name)) == 0 {
			d.recordEmptySet(name, string(event.Do))
		}
	}
}

func (d *Director) recordEmptySet(name, user string) {
	now := d.origin.Add(max(d.now, time.Nanosecond)) // The recorder reads an end of 0 as absent.
	d.recorder.BeginFault(history.Fault{
		Kind: history.FaultEmptySet, Start: now, End: now, Label: fmt.Sprintf("the set %q of the %s at %g s is empty", name, user, d.now.Seconds()),
	})
}

// listHosts returns the union of the named host sets, in a new slice.
func (d *Director) listHosts(names scenario.Names) []int32 {
	var hosts []int32
	for _, name := range names {
		hosts = mergeHosts(hosts, d.getHostSet(name))
	}
	return hosts
}

func (d *Director) getHostSet(name string) []int32 {
	if name == scenario.SetAll {
		return d.filterHosts(func(host int32) bool { return d.hasRole(host, scenario.RoleServer) })
	}
	hosts, isFixed := d.hostSets[name]
	if !isFixed {
		hosts = d.resolveHostSet(d.scenario.HostSets[name], d.newRandom("host set "+name, 0))
		d.hostSets[name] = hosts
	}
	return hosts
}

// hasRole reports whether host is part of the fleet now and has role.
func (d *Director) hasRole(host int32, role scenario.Role) bool {
	return d.hosts[host].isPresent && !d.hosts[host].isRetiring && d.layout.Hosts[host].Role == role
}

func (d *Director) resolveHostSet(set scenario.HostSet, random *rand.Rand) []int32 {
	hosts := subtractHosts(d.listHostsIn(set), d.listHosts(set.Except))
	if set.HasAcceptor != nil {
		hosts = slices.DeleteFunc(hosts, func(host int32) bool { return d.layout.Hosts[host].HasAcceptor != *set.HasAcceptor })
	}
	if set.HolderOf != "" {
		hosts = intersectHosts(hosts, d.listReplicaHosts(set.HolderOf, true))
	}
	if set.OtherReplicaOf != "" {
		hosts = intersectHosts(hosts, d.listReplicaHosts(set.OtherReplicaOf, false))
	}
	if set.CellOf != "" {
		hosts = d.selectCellPart(d.listVolumes(set.CellOf), set.Part, hosts, random)
	}
	switch {
	case set.Share > 0:
		hosts = selectRandomly(hosts, scenario.RoundShare(set.Share, len(hosts)), random)
	case set.Count > 0:
		hosts = d.selectHostCount(hosts, set.Count, random)
	case set.Busiest > 0:
		hosts = d.selectBusiest(hosts, set.Busiest)
	}
	slices.Sort(hosts)
	return hosts
}

// listHostsIn applies the filters in and role. Without a role, a host set that in names
// contributes its VM hosts too.
func (d *Director) listHostsIn(set scenario.HostSet) []int32 {
	role := set.Role
	if role == "" {
		role = scenario.RoleServer
	}
	if len(set.In) == 0 || slices.Contains(set.In, scenario.SetAll) {
		return d.filterHosts(func(host int32) bool { return d.hasRole(host, role) })
	}
	var hosts []int32
	for _, entry := range set.In {
		inLocation := d.filterHosts(func(host int32) bool { return d.layout.Hosts[host].IsIn(entry) })
		if len(inLocation) > 0 {
			hosts = mergeHosts(hosts, slices.DeleteFunc(inLocation, func(host int32) bool { return !d.hasRole(host, role) }))
		} else {
			hosts = mergeHosts(hosts, d.getHostSet(entry))
		}
	}
	return slices.DeleteFunc(hosts, func(host int32) bool { return set.Role != "" && !d.hasRole(host, role) })
}

// listReplicaHosts returns the holders of a volume set, or its replicas that do not hold.
func (d *Director) listReplicaHosts(volumeSet string, selectsHolders bool) []int32 {
	isSelected := make([]bool, len(d.hosts))
	for _, volume := range d.listVolumes(volumeSet) {
		holder := d.fleet.FindHolder(volume)
		if selectsHolders && holder != NoHost {
			isSelected[holder] = true
		}
		for _, host := range d.volumes.entries[volume].Candidates {
			isSelected[host] = isSelected[host] || !selectsHolders && host != holder
		}
	}
	return d.filterHosts(func(host int32) bool { return isSelected[host] })
}

// selectCellPart picks members of the volumes' cells among allowed. A minority stays a minority
// in every one of the cells. Members without a replica of the volumes are picked first, so that
// a fault on part of a cell is not also a fault on a candidate.
func (d *Director) selectCellPart(volumes []int32, part string, allowed []int32, random *rand.Rand) []int32 {
	var cells [][]int32
	hasReplica := make([]int, len(d.hosts))
	// Cached member lists are told apart by address. Sorting one per volume would delay the event.
	isListed := map[*int32]bool{}
	for _, volume := range volumes {
		if cell := d.fleet.ListCellMembers(volume); !isListed[&cell[0]] {
			cells, isListed[&cell[0]] = append(cells, cell), true
		}
		for _, host := range d.volumes.entries[volume].Candidates {
			hasReplica[host] = 1
		}
	}
	slices.SortFunc(cells, slices.Compare)
	cells = slices.CompactFunc(cells, slices.Equal)
	members := intersectHosts(allowed, mergeHosts(nil, slices.Concat(cells...)))
	members = selectRandomly(members, len(members), random)
	slices.SortStableFunc(members, func(a, b int32) int { return hasReplica[a] - hasReplica[b] })

	isSelected := make([]bool, len(d.hosts))
	for _, host := range members {
		exceedsMinority, lacksMajority := false, false
		for _, cell := range cells {
			if slices.Contains(cell, host) {
				count := countMarked(cell, isSelected)
				exceedsMinority = exceedsMinority || count >= (len(cell)-1)/2
				lacksMajority = lacksMajority || count <= len(cell)/2
			}
		}
		isSelected[host] = part == scenario.PartAll ||
			part == scenario.PartMinority && !exceedsMinority || part == scenario.PartMajority && lacksMajority
	}
	return d.filterHosts(func(host int32) bool { return isSelected[host] })
}

// selectHostCount returns count random servers, or enough VM hosts for count VMs.
func (d *Director) selectHostCount(hosts []int32, count int, random *rand.Rand) []int32 {
	hosts = selectRandomly(hosts, len(hosts), random)
	for index, host := range hosts {
		if count -= max(1, d.layout.Hosts[host].VMCount); count <= 0 {
			return hosts[:index+1]
		}
	}
	return hosts
}

func (d *Director) selectBusiest(hosts []int32, count int) []int32 {
	leaseCounts := make([]int, len(d.hosts))
	for _, volume := range d.listVolumes(scenario.SetAll) {
		if holder := d.fleet.FindHolder(volume); holder != NoHost {
			leaseCounts[holder]++
		}
	}
	slices.SortStableFunc(hosts, func(a, b int32) int { return leaseCounts[b] - leaseCounts[a] })
	return hosts[:min(count, len(hosts))]
}

// listVolumes returns the existing volumes of a set. A recreated volume stands in for the one
// that it replaces.
func (d *Director) listVolumes(name string) []int32 {
	var volumes []int32
	if name == scenario.SetAll {
		for index := range d.volumes.entries {
			if !d.volumes.entries[index].isDeleted {
				volumes = append(volumes, int32(index))
			}
		}
		return volumes
	}
	for _, volume := range d.getVolumeSet(name) {
		for d.volumes.entries[volume].successor != NoVolume {
			volume = d.volumes.entries[volume].successor
		}
		if !d.volumes.entries[volume].isDeleted {
			volumes = append(volumes, volume)
		}
	}
	slices.Sort(volumes)
	return volumes
}

func (d *Director) getVolumeSet(name string) []int32 {
	if volumes, isFixed := d.volumeSets[name]; isFixed {
		return volumes
	}
	volumes := d.resolveVolumeSet(d.scenario.VolumeSets[name], d.newRandom("volume set "+name, 0))
	d.volumeSets[name] = volumes
	for _, hostSetName := range slices.Sorted(maps.Keys(d.scenario.HostSets)) {
		if set := d.scenario.HostSets[hostSetName]; set.HolderOf == name || set.OtherReplicaOf == name || set.CellOf == name {
			d.getHostSet(hostSetName)
		}
	}
	return volumes
}

func (d *Director) resolveVolumeSet(set scenario.VolumeSet, random *rand.Rand) []int32 {
	heldIn, heldOutside := d.markHosts(d.listHosts(set.HeldIn)), d.markHosts(d.listHosts(set.HeldOutside))
	replicaIn, bothIn := d.markHosts(d.listHosts(set.ReplicaIn)), d.markHosts(d.listHosts(set.BothReplicasIn))
	volumes := slices.DeleteFunc(d.listVolumes(scenario.SetAll), func(volume int32) bool {
		entry := &d.volumes.entries[volume]
		if set.Hot != nil && *set.Hot != entry.isHot ||
			set.ReplicaIn != nil && countMarked(entry.Candidates, replicaIn) == 0 ||
			set.BothReplicasIn != nil && countMarked(entry.Candidates, bothIn) < len(entry.Candidates) {
			return true
		}
		if set.HeldIn == nil && set.HeldOutside == nil {
			return false
		}
		holder := d.fleet.FindHolder(volume)
		return holder == NoHost || set.HeldIn != nil && !heldIn[holder] || heldOutside[holder]
	})
	if set.Share > 0 {
		volumes = selectRandomly(volumes, scenario.RoundShare(set.Share, len(volumes)), random)
	}
	if set.Count > 0 {
		volumes = selectRandomly(volumes, set.Count, random)
		for _, volume := range volumes {
			d.volumes.entries[volume].isExemptFromChurn = true
		}
	}
	return volumes
}

func (d *Director) filterHosts(isSelected func(host int32) bool) []int32 {
	var hosts []int32
	for host := range int32(len(d.hosts)) {
		if isSelected(host) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

func (d *Director) markHosts(hosts []int32) []bool {
	isMarked := make([]bool, len(d.hosts))
	for _, host := range hosts {
		isMarked[host] = true
	}
	return isMarked
}

func countMarked(hosts []int32, isMarked []bool) int {
	count := 0
	for _, host := range hosts {
		if isMarked[host] {
			count++
		}
	}
	return count
}

// selectRandomly returns at most count of items, in random order, in a new slice.
func selectRandomly(items []int32, count int, random *rand.Rand) []int32 {
	items = slices.Clone(items)
	count = min(count, len(items))
	for index := range count {
		other := index + random.IntN(len(items)-index)
		items[index], items[other] = items[other], items[index]
	}
	return items[:count:count]
}

func mergeHosts(a, b []int32) []int32 {
	union := slices.Concat(a, b)
	slices.Sort(union)
	return slices.Compact(union)
}

func subtractHosts(a, b []int32) []int32 {
	return slices.DeleteFunc(slices.Clone(a), func(host int32) bool {
		_, isFound := slices.BinarySearch(b, host)
		return isFound
	})
}

func intersectHosts(a, b []int32) []int32 {
	return slices.DeleteFunc(slices.Clone(a), func(host int32) bool {
		_, isFound := slices.BinarySearch(b, host)
		return !isFound
	})
}
