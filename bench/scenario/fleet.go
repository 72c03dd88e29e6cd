package scenario

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

const (
	// minAcceptorsPerPod lets a pod hold a whole five-member cell.
	minAcceptorsPerPod = 5
	// minVMHostsPerPod lets a share of the VMs be selected in a small fleet.
	minVMHostsPerPod = 4
	// NoRack is the Rack of a VM host.
	NoRack = -1
)

// HostIndex is an index in Fleet.Hosts.
type HostIndex = int32

// VolumeIndex is an index in Fleet.Volumes; volumes created later continue the sequence.
type VolumeIndex = int32

// Host is one machine: a storage server, possibly with an acceptor, or a group of VMs that
// share one lookup client.
type Host struct {
	// Name is server-N or vm-N, where N is the host index.
	Name string
	Role Role
	// Location is zone/pN/rN for a server and zone/pN/vms for a VM host.
	Location string
	// Zone, Pod and Rack are indexes in Topology.Zones, Fleet.Pods and Fleet.Racks.
	Zone, Pod, Rack int
	HasAcceptor     bool
	// IsAdded marks a server that does not exist until its add_rack event.
	IsAdded    bool
	VMCount    int
	ClockPPM   float64
	WallOffset time.Duration
}

// IsIn reports whether the host is inside a zone, pod or rack location.
func (h *Host) IsIn(location string) bool {
	rest, hasPrefix := strings.CutPrefix(h.Location, location)
	return hasPrefix && (rest == "" || rest[0] == '/')
}

// Rack is a rack of storage servers.
type Rack struct {
	Location string
	Hosts    []HostIndex
}

// Pod is a group of racks under one aggregation switch.
type Pod struct {
	Location string
	Zone     int
	// Racks holds the initial racks followed by the added ones.
	Racks []int
	// Servers holds only the initial servers.
	Servers []HostIndex
	VMHosts []HostIndex
	VMCount int
}

// Fleet holds the hosts and the initial volumes of a scenario. Hosts are ordered: initial
// servers, added servers, VM hosts.
type Fleet struct {
	Scenario *Scenario
	Hosts    []Host
	Racks    []Rack
	Pods     []Pod
	// InitialServerCount excludes and ServerCount includes the added servers.
	InitialServerCount, ServerCount int
	// AddedRacks maps the index of an add_rack event to its rack index for each repetition.
	AddedRacks map[int][]int
	// Volumes holds the initial volumes. The first lookups.hot.keys of them are hot.
	Volumes []Volume
	// Generator produces the volumes that are created during the run.
	Generator *VolumeGenerator
}

// GenerateFleet derives the hosts and the initial volumes from the scenario and its seed.
func GenerateFleet(scenario *Scenario) (*Fleet, error) {
	fleet := &Fleet{Scenario: scenario, AddedRacks: map[int][]int{}}
	fleet.addInitialRacks()
	fleet.InitialServerCount = len(fleet.Hosts)
	fleet.addEventRacks()
	fleet.ServerCount = len(fleet.Hosts)
	fleet.addVMHosts()
	fleet.drawClocks()
	var err error
	if fleet.Generator, err = newVolumeGenerator(fleet); err != nil {
		return nil, err
	}
	fleet.Volumes = make([]Volume, scenario.Volumes.Count)
	for index := range fleet.Volumes {
		if fleet.Volumes[index], err = fleet.Generator.GenerateVolume(nil); err != nil {
			return nil, err
		}
	}
	return fleet, nil
}

// AcceptsReplicas reports whether a server may get replicas.
func (f *Fleet) AcceptsReplicas(host HostIndex) bool {
	return !f.Hosts[host].HasAcceptor || !f.Scenario.Topology.HasDedicatedAcceptors
}

func formatPodLocation(zone string, index int) string { return fmt.Sprintf("%s/p%d", zone, index) }
func formatRackLocation(pod string, index int) string { return fmt.Sprintf("%s/r%d", pod, index) }

func (f *Fleet) addInitialRacks() {
	for zoneIndex, zone := range f.Scenario.Topology.Zones {
		firstPod := len(f.Pods)
		for _, spec := range zone.Pods {
			for range spec.Count {
				podIndex := len(f.Pods)
				f.Pods = append(f.Pods, Pod{Location: formatPodLocation(zone.Name, podIndex-firstPod), Zone: zoneIndex})
				pod := &f.Pods[podIndex]
				for _, size := range spec.RackSizes {
					pod.Servers = append(pod.Servers, f.addRack(podIndex, size, false).Hosts...)
				}
				f.addMinimumAcceptors(pod)
			}
		}
	}
}

func (f *Fleet) addRack(podIndex, serverCount int, isAdded bool) *Rack {
	pod := &f.Pods[podIndex]
	rack := Rack{Location: formatRackLocation(pod.Location, len(pod.Racks))}
	for position := range serverCount {
		rack.Hosts = append(rack.Hosts, HostIndex(len(f.Hosts)))
		f.Hosts = append(f.Hosts, Host{
			Name: fmt.Sprintf("server-%d", len(f.Hosts)), Role: RoleServer, Location: rack.Location,
			Zone: pod.Zone, Pod: podIndex, Rack: len(f.Racks),
			HasAcceptor: position < f.Scenario.Topology.AcceptorsPerRack, IsAdded: isAdded,
		})
	}
	pod.Racks = append(pod.Racks, len(f.Racks))
	f.Racks = append(f.Racks, rack)
	return &f.Racks[len(f.Racks)-1]
}

// addMinimumAcceptors adds acceptors to the racks in turn until the pod has minAcceptorsPerPod.
func (f *Fleet) addMinimumAcceptors(pod *Pod) {
	acceptorCount := 0
	for position := range max(minAcceptorsPerPod, f.Scenario.Topology.AcceptorsPerRack) {
		for _, rackIndex := range pod.Racks {
			hosts := f.Racks[rackIndex].Hosts
			if position < len(hosts) && (f.Hosts[hosts[position]].HasAcceptor || acceptorCount < minAcceptorsPerPod) {
				f.Hosts[hosts[position]].HasAcceptor = true
				acceptorCount++
			}
		}
	}
}

// addEventRacks adds the racks of the add_rack events, numbered in time order.
func (f *Fleet) addEventRacks() {
	type addition struct {
		at         Seconds
		eventIndex int
	}
	var additions []addition
	for eventIndex, event := range f.Scenario.Events {
		for repetition := 0; event.Do == ActionAddRack && repetition < event.Repeat.Times; repetition++ {
			additions = append(additions, addition{event.At + Seconds(repetition)*event.Repeat.Every, eventIndex})
		}
	}
	slices.SortStableFunc(additions, func(a, b addition) int { return cmp.Compare(a.at, b.at) })
	for _, added := range additions {
		event := &f.Scenario.Events[added.eventIndex]
		f.AddedRacks[added.eventIndex] = append(f.AddedRacks[added.eventIndex], len(f.Racks))
		f.addRack(slices.IndexFunc(f.Pods, func(pod Pod) bool { return pod.Location == event.Pod }), event.ServerCount, true)
	}
}

func (f *Fleet) addVMHosts() {
	topology := &f.Scenario.Topology
	for podIndex := range f.Pods {
		pod := &f.Pods[podIndex]
		pod.VMCount = divideEvenly(topology.VMCount, len(f.Pods), podIndex)
		hostCount := min(pod.VMCount, max(minVMHostsPerPod, (pod.VMCount+topology.VMsPerHost-1)/topology.VMsPerHost))
		for position := range hostCount {
			pod.VMHosts = append(pod.VMHosts, HostIndex(len(f.Hosts)))
			f.Hosts = append(f.Hosts, Host{
				Name: fmt.Sprintf("vm-%d", len(f.Hosts)), Role: RoleVM, Location: pod.Location + "/vms",
				Zone: pod.Zone, Pod: podIndex, Rack: NoRack, VMCount: divideEvenly(pod.VMCount, hostCount, position),
			})
		}
	}
}

// divideEvenly returns the size of part index when total is split into partCount parts.
func divideEvenly(total, partCount, index int) int {
	return (total + partCount - 1 - index) / partCount
}

func (f *Fleet) drawClocks() {
	clocks := f.Scenario.Clocks
	random := NewRandom(f.Scenario.Seed, "clocks", 0)
	for index := range f.Hosts {
		f.Hosts[index].ClockPPM = drawRateError(clocks, random)
		f.Hosts[index].WallOffset = Range[Seconds]{-clocks.WallOffset, clocks.WallOffset}.Draw(random).Duration()
	}
}

func drawRateError(clocks Clocks, random *rand.Rand) float64 {
	if clocks.Drift == DriftExtremes {
		return clocks.PPM * float64(2*random.IntN(2)-1)
	}
	return Range[float64]{-clocks.PPM, clocks.PPM}.Draw(random)
}
