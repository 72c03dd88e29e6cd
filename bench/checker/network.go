package checker

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
)

// The limits of "can talk", each way.
const (
	maxLoss           = 0.10 + 1e-9 // the margin absorbs rounding in sums of shares
	minKbitPerSecond  = 1000
	minPacketSize     = 1280
	maxPromptDelay    = 50 * time.Millisecond
	maxToleratedDelay = 250 * time.Millisecond
)

// linkQuality selects the delay limit of "can talk".
type linkQuality uint8

const (
	qualityPrompt    linkQuality = iota // the time limits of P4 and P5 apply
	qualityTolerated                    // leases must still be won and kept
	// qualityPromptWithoutCatchUp is qualityPrompt, but also counts the members that M2 keeps from voting.
	qualityPromptWithoutCatchUp
)

func (q linkQuality) getMaxDelay() time.Duration {
	if q == qualityTolerated {
		return maxToleratedDelay
	}
	return maxPromptDelay
}

// hostSet is one end of a link fault.
type hostSet struct {
	isAll bool
	hosts bitSet
}

func (s *hostSet) contains(host history.HostID) bool { return s.isAll || s.hosts.contains(int32(host)) }

// linkRule is a link or hold fault. A packet that matches in both directions of a
// two-way rule is impaired once.
type linkRule struct {
	interval
	from, to   hostSet
	isBothWays bool
	impairment history.Impairment
}

func (r *linkRule) matches(from, to history.HostID) bool {
	return r.from.contains(from) && r.to.contains(to) || r.isBothWays && r.from.contains(to) && r.to.contains(from)
}

// partitionRule holds each host's side, counted from 1; 0 is no side.
type partitionRule struct {
	interval
	sides []int32
}

func (r *partitionRule) separates(first, second history.HostID) bool {
	return r.sides[first] != r.sides[second] && r.sides[first] != 0 && r.sides[second] != 0
}

// network answers whether the link between two hosts is within the limits of "can talk".
type network struct {
	manifest   *history.Manifest
	partitions []partitionRule
	// A rule with a single host on one end is listed under that host only, because an
	// event with `spread` has one such rule per host.
	sharedRules []linkRule
	hostRules   [][]linkRule
}

func newNetwork(h *history.History) *network {
	hostCount := len(h.Manifest.Hosts)
	n := &network{manifest: &h.Manifest, hostRules: make([][]linkRule, hostCount)}
	for index := range h.Faults {
		switch fault := &h.Faults[index]; fault.Kind {
		case history.FaultPartition:
			rule := partitionRule{interval{fault.Start, fault.End}, make([]int32, hostCount)}
			for sideIndex, side := range fault.Sides {
				for _, host := range side {
					rule.sides[host] = int32(sideIndex + 1)
				}
			}
			n.partitions = append(n.partitions, rule)
		case history.FaultLink:
			n.addLinkRule(fault, fault.Impairment)
		case history.FaultHold:
			n.addLinkRule(fault, history.Impairment{Loss: 1})
		default:
		}
	}
	return n
}

func (n *network) addLinkRule(fault *history.Fault, impairment history.Impairment) {
	rules := &n.sharedRules
	if len(fault.From) == 1 && !fault.FromAll {
		rules = &n.hostRules[fault.From[0]]
	} else if len(fault.To) == 1 && !fault.ToAll {
		rules = &n.hostRules[fault.To[0]]
	}
	*rules = append(*rules, linkRule{
		interval{fault.Start, fault.End},
		hostSet{fault.FromAll, newBitSet(fault.From)}, hostSet{fault.ToAll, newBitSet(fault.To)}, fault.BothWays, impairment,
	})
}

func (n *network) listRules(first, second history.HostID) [3][]linkRule {
	return [3][]linkRule{n.sharedRules, n.hostRules[first], n.hostRules[second]}
}

func (n *network) getBaseDelay(first, second history.HostID) time.Duration {
	a, b, roundTrips := &n.manifest.Hosts[first], &n.manifest.Hosts[second], &n.manifest.RoundTrips
	switch {
	case a.Zone != b.Zone:
		return roundTrips.Region / 2
	case a.Pod != b.Pod:
		return roundTrips.Zone / 2
	case a.Rack != b.Rack || a.IsVM || b.IsVM:
		return roundTrips.Pod / 2
	}
	return roundTrips.Rack / 2
}

// isLinkUsable reports whether the link is within the limits both ways, under the sum of
// all faults that touch the closed interval window.
func (n *network) isLinkUsable(first, second history.HostID, quality linkQuality, window interval) bool {
	if first == second {
		return true
	}
	if n.isPartitioned(first, second, window) {
		return false
	}
	maxAddedDelay := quality.getMaxDelay() - n.getBaseDelay(first, second)
	return n.isDirectionUsable(first, second, maxAddedDelay, window) && n.isDirectionUsable(second, first, maxAddedDelay, window)
}

func (n *network) isPartitioned(first, second history.HostID, window interval) bool {
	for index := range n.partitions {
		if rule := &n.partitions[index]; rule.touches(window) && rule.separates(first, second) {
			return true
		}
	}
	return false
}

// isDirectionBlocked reports whether one fault lets no packet pass in that direction throughout window.
func (n *network) isDirectionBlocked(from, to history.HostID, window interval) bool {
	if from == to {
		return false
	}
	for _, rules := range n.listRules(from, to) {
		if slices.ContainsFunc(rules, func(r linkRule) bool {
			return r.intersect(window) == window && r.matches(from, to) && r.impairment.Loss >= 1 && !r.impairment.SparesFlows
		}) {
			return true
		}
	}
	return slices.ContainsFunc(n.partitions, func(r partitionRule) bool { return r.intersect(window) == window && r.separates(from, to) })
}

func (n *network) isDirectionUsable(from, to history.HostID, maxAddedDelay time.Duration, window interval) bool {
	deliveredShare, delay := 1.0, time.Duration(0)
	for _, rules := range n.listRules(from, to) {
		for index := range rules {
			rule := &rules[index]
			if !rule.touches(window) || !rule.matches(from, to) {
				continue
			}
			effect := &rule.impairment
			if effect.KbitPerSecond > 0 && effect.KbitPerSecond < minKbitPerSecond ||
				effect.MaxPacketBytes > 0 && effect.MaxPacketBytes < minPacketSize {
				return false
			}
			deliveredShare *= (1 - effect.Loss) * (1 - effect.Corrupt)
			delay += effect.MaxDelay
		}
	}
	return 1-deliveredShare <= maxLoss && delay <= maxAddedDelay
}

// findUsableTimes returns the times at which the link is within the limits both ways.
func (n *network) findUsableTimes(first, second history.HostID, quality linkQuality) intervalSet {
	edges := []history.Time{history.NoTime, history.Never}
	for index := range n.partitions {
		if rule := &n.partitions[index]; rule.separates(first, second) {
			edges = append(edges, rule.start, rule.end)
		}
	}
	for _, rules := range n.listRules(first, second) {
		for index := range rules {
			if rule := &rules[index]; rule.matches(first, second) || rule.matches(second, first) {
				edges = append(edges, rule.start, rule.end)
			}
		}
	}
	slices.Sort(edges)
	var usable intervalSet
	for index, start := range edges[:len(edges)-1] {
		if n.isLinkUsable(first, second, quality, interval{start, start}) {
			usable = usable.add(interval{start, edges[index+1]})
		}
	}
	return usable
}
