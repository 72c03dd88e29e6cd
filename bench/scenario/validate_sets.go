package scenario

import (
	"maps"
	"slices"
	"strings"
)

// checkHostSetNames checks references to host sets. It defines a set for each location that
// stands in for one.
func (v *validator) checkHostSetNames(path string, names Names) {
	for _, name := range names {
		if _, isDefined := v.scenario.HostSets[name]; isDefined || name == SetAll {
			continue
		}
		v.require(v.locations[name], path, "names %q, which is neither a host set nor a location", name)
		v.scenario.HostSets[name] = HostSet{In: Names{name}}
	}
}

func (v *validator) checkVolumeSetName(path, name string) {
	_, isDefined := v.scenario.VolumeSets[name]
	v.require(isDefined || name == SetAll || name == "", path, "names %q, which is not a volume set", name)
}

func (v *validator) checkSets() {
	for _, name := range slices.Sorted(maps.Keys(v.scenario.HostSets)) {
		v.checkHostSet(name, v.scenario.HostSets[name])
	}
	for _, name := range slices.Sorted(maps.Keys(v.scenario.VolumeSets)) {
		v.checkVolumeSet(name, v.scenario.VolumeSets[name])
	}
	isComplete := map[setReference]bool{}
	for _, name := range slices.Sorted(maps.Keys(v.scenario.HostSets)) {
		// Volume sets refer only to host sets, so every cycle contains a host set.
		v.checkAcyclic(setReference{"host_sets", name}, isComplete)
	}
}

func (v *validator) checkHostSet(name string, set HostSet) {
	path := "host_sets." + name
	v.require(name != SetAll && name != SetRest, path, "redefines a built-in set")
	for _, entry := range set.In {
		if !v.locations[entry] {
			v.checkHostSetNames(path+".in", Names{entry})
		}
	}
	if set.Role != "" {
		v.checkChoice(path+".role", string(set.Role), string(RoleServer), string(RoleVM))
	}
	v.checkHostSetNames(path+".except", set.Except)
	v.checkVolumeSetName(path+".holder_of", set.HolderOf)
	v.checkVolumeSetName(path+".other_replica_of", set.OtherReplicaOf)
	v.checkVolumeSetName(path+".cell_of", set.CellOf)
	if set.Part != "" {
		v.require(set.CellOf != "", path+".part", "needs cell_of")
		v.checkChoice(path+".part", set.Part, PartMinority, PartMajority, PartAll)
	}
	checkNumber(v, path+".share", set.Share, 0, 1)
	checkNumber(v, path+".count", set.Count, 0, maxVMCount)
	checkNumber(v, path+".busiest", set.Busiest, 0, maxServerCount)
	v.checkSetSize(path, set.Share > 0, set.Count > 0, set.Busiest > 0)
}

func (v *validator) checkVolumeSet(name string, set VolumeSet) {
	path := "volume_sets." + name
	v.require(name != SetAll, path, "redefines a built-in set")
	v.checkHostSetNames(path+".held_in", set.HeldIn)
	v.checkHostSetNames(path+".held_outside", set.HeldOutside)
	v.checkHostSetNames(path+".replica_in", set.ReplicaIn)
	v.checkHostSetNames(path+".both_replicas_in", set.BothReplicasIn)
	checkNumber(v, path+".share", set.Share, 0, 1)
	checkNumber(v, path+".count", set.Count, 0, maxVolumeCount)
	v.checkSetSize(path, set.Share > 0, set.Count > 0, false)
}

// checkSetSize allows at most one size key. It rejects an explicit zero, which would otherwise
// read as an absent key and select everything.
func (v *validator) checkSetSize(path string, hasShare, hasCount, hasBusiest bool) {
	sizeKeyCount := 0
	section, _, _ := strings.Cut(path, ".")
	if v.findNode(path) == v.findNode(section) {
		return // The set stands for a location, and is not in the file.
	}
	for index, isPositive := range []bool{hasShare, hasCount, hasBusiest} {
		key := []string{"share", "count", "busiest"}[index]
		v.require(isPositive || findValue(v.findNode(path), key) == nil, path+"."+key, "must be positive")
		if isPositive {
			sizeKeyCount++
		}
	}
	v.require(sizeKeyCount <= 1, path, "has more than one of share, count and busiest")
}

type setReference struct{ section, name string }

// checkAcyclic is a depth-first search. isComplete is false for the sets on the current path.
func (v *validator) checkAcyclic(reference setReference, isComplete map[setReference]bool) {
	if complete, isVisited := isComplete[reference]; isVisited {
		v.require(complete, reference.section+"."+reference.name, "depends on itself")
		return
	}
	isComplete[reference] = false
	for _, dependency := range v.listDependencies(reference) {
		v.checkAcyclic(dependency, isComplete)
	}
	isComplete[reference] = true
}

func (v *validator) listDependencies(reference setReference) []setReference {
	var hostSets, volumeSets Names
	if reference.section == "host_sets" {
		set := v.scenario.HostSets[reference.name]
		hostSets = slices.DeleteFunc(slices.Clone(set.In), func(entry string) bool { return v.locations[entry] })
		hostSets = append(hostSets, set.Except...)
		volumeSets = Names{set.HolderOf, set.OtherReplicaOf, set.CellOf}
	} else {
		set := v.scenario.VolumeSets[reference.name]
		hostSets = slices.Concat(set.HeldIn, set.HeldOutside, set.ReplicaIn, set.BothReplicasIn)
	}
	var dependencies []setReference
	for _, name := range hostSets {
		dependencies = append(dependencies, setReference{"host_sets", name})
	}
	for _, name := range volumeSets {
		if name != "" {
			dependencies = append(dependencies, setReference{"volume_sets", name})
		}
	}
	return dependencies
}
