package director

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario"
	"github.com/jinhae-cloud/volease/bench/scenario/netfault"
)

// maxRulesPerEvent limits the distinct start times of a network fault with a spread, because
// every datagram is compared with every rule.
const maxRulesPerEvent = 32

// NewNetworkModel returns the fault-free network of layout.
func NewNetworkModel(layout *scenario.Fleet) *netfault.Model {
	return netfault.NewModel(DescribeNetwork(layout))
}

// DescribeNetwork returns the arguments of netfault.NewModel for layout.
func DescribeNetwork(layout *scenario.Fleet) ([]netfault.Location, netfault.RoundTrips) {
	locations := make([]netfault.Location, len(layout.Hosts))
	for index, host := range layout.Hosts {
		locations[index] = netfault.Location{Zone: int32(host.Zone), Pod: int32(host.Pod), Rack: int32(host.Rack)}
	}
	roundTrips := layout.Scenario.Topology.RoundTrips
	return locations, netfault.RoundTrips{
		Rack: roundTrips.Rack.Duration(), Pod: roundTrips.Pod.Duration(),
		Zone: roundTrips.Zone.Duration(), Region: roundTrips.Region.Duration(),
	}
}

// addRule starts rule now, and records fault as its description.
func (d *Director) addRule(rule netfault.Rule, fault history.Fault, duration time.Duration) {
	d.ruleCount++
	rule.ID, rule.Start, rule.End = d.ruleCount, d.now, min(d.now+duration, Never)
	d.recorder.BeginFault(fault)
	d.execute(Command{Kind: AddNetworkRule, Host: NoHost, Rule: &rule})
}

func (d *Director) runPartition(event occurrence) {
	sides := d.listPartitionSides(event.Sides)
	if len(sides) < 2 {
		d.recordEmptySet("second side", string(event.Do))
		return
	}
	// The hosts outside the largest side are the ones that the fault affects.
	slices.SortStableFunc(sides, func(a, b []int32) int { return len(b) - len(a) })
	affected := slices.Concat(sides[1:]...)
	d.watchAffectedVolumes(affected)
	if event.isUniform() {
		d.addPartitionRule(event, sides, affected, event.drawDuration())
		return
	}
	for index := 1; index < len(sides); index++ {
		others := slices.Concat(slices.Concat(sides[:index]...), slices.Concat(sides[index+1:]...))
		for _, group := range event.splitHosts(sides[index], max(1, maxRulesPerEvent/(len(sides)-1))) {
			duration := event.drawDuration()
			d.scheduleAfter(event.drawStartDelay(), func() { d.addPartitionRule(event, [][]int32{others, group}, group, duration) })
		}
	}
}

func (d *Director) addPartitionRule(event occurrence, sides [][]int32, affected []int32, duration time.Duration) {
	d.stallRequests(affected, duration)
	rule := netfault.Rule{Kind: netfault.KindPartition, Sides: slices.Repeat([]int32{netfault.NoSide}, len(d.hosts))}
	fault := d.describeFault(event, affected, duration)
	for index, side := range sides {
		fault.Sides = append(fault.Sides, convertIndexes[history.HostID](side))
		for _, host := range side {
			rule.Sides[host] = int32(index)
		}
	}
	d.addRule(rule, fault, duration)
}

// listPartitionSides returns the non-empty sides. A host that is in several sets is on the
// first of their sides. With each_rack, VMs are on no side.
func (d *Director) listPartitionSides(specification scenario.Sides) [][]int32 {
	var sides [][]int32
	switch {
	case specification.EachRack:
		sides = make([][]int32, len(d.layout.Racks))
		for index, rack := range d.layout.Racks {
			sides[index] = rack.Hosts
		}
	case specification.EachZone:
		sides = make([][]int32, len(d.scenario.Topology.Zones))
		for index, host := range d.layout.Hosts {
			sides[host.Zone] = append(sides[host.Zone], int32(index))
		}
	default:
		var assigned []int32
		sides = make([][]int32, len(specification.Sets))
		for index, names := range specification.Sets {
			sides[index] = subtractHosts(mergeHosts(d.listNetworkHosts(names), d.listAccompanyingVMs(names)), assigned)
			assigned = mergeHosts(assigned, sides[index])
		}
		if index := slices.IndexFunc(specification.Sets, isRest); index >= 0 {
			sides[index] = subtractHosts(d.listEveryHost(), assigned)
		}
	}
	return slices.DeleteFunc(sides, func(side []int32) bool { return len(side) == 0 })
}

func isRest(names scenario.Names) bool { return slices.Contains(names, scenario.SetRest) }

// listNetworkHosts is listHosts for a network fault, where all includes the VMs and the hosts
// that are added later. It returns no hosts for rest.
func (d *Director) listNetworkHosts(names scenario.Names) []int32 {
	switch {
	case isRest(names):
		return nil
	case slices.Contains(names, scenario.SetAll):
		return d.listEveryHost()
	default:
		return d.listHosts(names)
	}
}

func (d *Director) listEveryHost() []int32 {
	return d.filterHosts(func(int32) bool { return true })
}

// listAccompanyingVMs returns the VM hosts in the pods and zones of the sets that have no
// filter other than in.
func (d *Director) listAccompanyingVMs(names scenario.Names) []int32 {
	var locations []string
	for _, name := range names {
		set := d.scenario.HostSets[name]
		hasFilter := set.Role != "" || set.HasAcceptor != nil || set.Except != nil || set.HolderOf+set.OtherReplicaOf+set.CellOf != ""
		if !hasFilter && set.Share == 0 && set.Count == 0 && set.Busiest == 0 {
			locations = append(locations, set.In...)
		}
	}
	return d.filterHosts(func(index int32) bool {
		host := &d.layout.Hosts[index]
		return host.Role == scenario.RoleVM && slices.ContainsFunc(locations, host.IsIn)
	})
}

// runLinkFault runs a link or a hold event. Its impaired hosts are the smaller end.
func (d *Director) runLinkFault(event occurrence) {
	from, to := d.listNetworkHosts(event.From), d.listNetworkHosts(event.To)
	if isRest(event.From) {
		from = subtractHosts(d.listEveryHost(), to)
	} else if isRest(event.To) {
		to = subtractHosts(d.listEveryHost(), from)
	}
	isBothWays, impairsTo := event.BothWays && !slices.Equal(from, to), len(to) < len(from)
	impaired := from
	if impairsTo {
		impaired = to
	}
	if canEndLeases(event.Event) {
		d.watchAffectedVolumes(impaired)
	}
	for _, group := range event.splitHosts(impaired, maxRulesPerEvent) {
		groupFrom, groupTo := group, to
		if impairsTo {
			groupFrom, groupTo = from, group
		}
		rule, duration := drawLinkRule(event), event.drawDuration()
		rule.BothWays, rule.ImpairsTo = isBothWays, impairsTo
		rule.From, rule.To = netfault.NewHostSet(groupFrom), netfault.NewHostSet(groupTo)
		d.scheduleAfter(event.drawStartDelay(), func() {
			if canEndLeases(event.Event) {
				d.stallRequests(group, duration)
			}
			fault := d.describeFault(event, group, duration)
			fault.From, fault.To = convertIndexes[history.HostID](groupFrom), convertIndexes[history.HostID](groupTo)
			fault.BothWays = rule.BothWays
			fault.Impairment = history.Impairment{
				Loss: rule.Link.Loss, Corrupt: rule.Link.Corrupt, MaxDelay: rule.Link.Delay.Max,
				KbitPerSecond: rule.Link.BitsPerSecond / 1000, MaxPacketBytes: event.MaxPacketBytes,
				SparesFlows: event.FlowShare < 1,
			}
			d.addRule(rule, fault, duration)
		})
	}
}

func drawLinkRule(event occurrence) netfault.Rule {
	if event.Do == scenario.ActionHold {
		return netfault.Rule{Kind: netfault.KindHold, MaxPackets: event.MaxPackets}
	}
	return netfault.Rule{Kind: netfault.KindLink, Link: netfault.Impairment{
		Loss: event.Loss.Draw(event.random), Duplicate: event.Duplicate.Draw(event.random), Corrupt: event.Corrupt.Draw(event.random),
		Delay:          netfault.Interval{Min: event.Delay.Min.Duration(), Max: event.Delay.Max.Duration()},
		DuplicateDelay: netfault.Interval{Min: event.DuplicateDelay.Min.Duration(), Max: event.DuplicateDelay.Max.Duration()},
		MaxPacketBytes: event.MaxPacketBytes, FlowShare: event.FlowShare,
		BitsPerSecond: event.KbitPerSecond.Draw(event.random) * 1000, MaxQueueDelay: event.Queue.Duration(),
	}}
}

// canEndLeases reports whether a link or hold event exceeds the limits within which leases must be kept.
func canEndLeases(event *scenario.Event) bool {
	return event.Do == scenario.ActionHold || event.Loss.Max+event.Corrupt.Max > 0.1 || event.Delay.Max > 250 ||
		event.KbitPerSecond.Max > 0 || event.MaxPacketBytes > 0
}

func (d *Director) runReplay(event occurrence) {
	everyHost := netfault.NewHostSet(d.listEveryHost())
	duration := event.RecordFor.Duration()
	for _, group := range event.splitHosts(d.listNetworkHosts(event.Hosts), maxRulesPerEvent) {
		rule := netfault.Rule{
			Kind: netfault.KindReplay, From: netfault.NewHostSet(group), To: everyHost, BothWays: true,
			DeliverAfter: netfault.Interval{Min: event.DeliverAfter.Min.Duration(), Max: event.DeliverAfter.Max.Duration()},
		}
		d.scheduleAfter(event.drawStartDelay(), func() {
			d.addRule(rule, d.describeFault(event, group, duration+rule.DeliverAfter.Max), duration)
		})
	}
}
