package multimachine

import (
	"slices"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario"
	"github.com/jinhae-cloud/volease/bench/scenario/director"
	"github.com/jinhae-cloud/volease/bench/scenario/netfault"
)

// isHarmless reports whether two hosts can still talk over link.
func isHarmless(link *netfault.Impairment) bool {
	const maxLoss = 0.1
	return link.Loss+link.Corrupt <= maxLoss && link.Delay.Max == 0 && link.MaxPacketBytes == 0 && link.BitsPerSecond == 0
}

func listFirstPrimaries(layout *scenario.Fleet) []history.HostID {
	if layout.Scenario.Start == scenario.StartCold {
		return nil
	}
	hosts := make([]history.HostID, len(layout.Volumes))
	for index, volume := range layout.Volumes {
		hosts[index] = history.HostID(volume.Candidates[0])
	}
	return hosts
}

// describeDisturbance returns the hosts and volumes that command may affect. One that it misses
// costs a second packing of the histories, never a wrong verdict on a lookup.
func describeDisturbance(command *director.Command, hostCount int) history.Disturbance {
	disturbance := history.Disturbance{At: command.At}
	switch command.Kind {
	case director.StopHost, director.PauseHost, director.LimitCPU, director.SetClockRate:
		disturbance.Hosts = []history.HostID{history.HostID(command.Host)}
	case director.SetReplicas:
		for _, replica := range command.Replicas {
			disturbance.Volumes = append(disturbance.Volumes, history.VolumeIndex(replica.Volume))
		}
	case director.HandOver:
		for _, volume := range command.Volumes {
			disturbance.Volumes = append(disturbance.Volumes, history.VolumeIndex(volume))
		}
	case director.AddNetworkRule:
		isImpaired := selectImpairedHosts(command.Rule)
		for host := range int32(hostCount) {
			if isImpaired(host) {
				disturbance.Hosts = append(disturbance.Hosts, history.HostID(host))
			}
		}
	default:
	}
	return disturbance
}

// selectImpairedHosts selects all sides of a partition but the largest, and the impaired end of a link.
func selectImpairedHosts(rule *netfault.Rule) func(host int32) bool {
	switch {
	case rule.Kind == netfault.KindPartition:
		sizes := make([]int, slices.Max(rule.Sides)+1)
		for _, side := range rule.Sides {
			if side != netfault.NoSide {
				sizes[side]++
			}
		}
		largest := int32(slices.Index(sizes, slices.Max(sizes)))
		return func(host int32) bool { return rule.Sides[host] != largest && rule.Sides[host] != netfault.NoSide }
	case rule.Kind == netfault.KindLink && isHarmless(&rule.Link):
		return func(int32) bool { return false }
	case rule.ImpairsTo:
		return rule.To.Contains
	default:
		return rule.From.Contains
	}
}
