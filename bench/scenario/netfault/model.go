// Package netfault decides what the network does to each datagram: its base delay, and the
// scenario faults partition, link, hold and replay. Process mode and the simulator share it.
//
// The package reads no clock and performs no I/O. Equal seeds and equal call sequences give
// equal results. Overlapping rules add up: losses compound and delays are summed.
//
// The caller creates one Endpoint per host (or per process), passes each outgoing datagram
// to Send and each incoming one to Receive, and carries out the result. Endpoints of one
// Model may be used concurrently, but not concurrently with AddRule.
package netfault

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"
)

// NoRack is the Rack of a host that is outside the storage racks of its pod.
const NoRack int32 = -1

// Location identifies the network domains of a host. Each index is unique in the topology,
// not only within its parent domain.
type Location struct{ Zone, Pod, Rack int32 }

// RoundTrips gives the round-trip time by the smallest domain that two hosts share.
type RoundTrips struct{ Rack, Pod, Zone, Region time.Duration }

// Model is the topology and the current rules.
type Model struct {
	locations  []Location
	roundTrips RoundTrips
	rules      []*Rule
}

// NewModel returns a model without rules. locations is indexed by host.
func NewModel(locations []Location, roundTrips RoundTrips) *Model {
	return &Model{locations: locations, roundTrips: roundTrips}
}

// AddRule adds rule, and discards the rules that ended before now.
func (m *Model) AddRule(now time.Duration, rule *Rule) {
	m.rules = slices.DeleteFunc(m.rules, func(old *Rule) bool { return old.End <= now })
	m.rules = append(m.rules, rule)
}

// GetBaseDelay returns the one-way delay between two hosts in the absence of faults.
func (m *Model) GetBaseDelay(from, to int32) time.Duration {
	source, destination := m.locations[from], m.locations[to]
	switch {
	case from == to:
		return 0
	case source.Zone != destination.Zone:
		return m.roundTrips.Region / 2
	case source.Pod != destination.Pod:
		return m.roundTrips.Zone / 2
	case source.Rack != destination.Rack || source.Rack == NoRack:
		return m.roundTrips.Pod / 2
	default:
		return m.roundTrips.Rack / 2
	}
}

// CanConnect reports whether a TCP exchange between two hosts completes at now. TCP
// retransmits through partial loss, so only a rule that blocks a direction prevents it.
func (m *Model) CanConnect(now time.Duration, from, to int32) bool {
	for _, rule := range m.rules {
		if !rule.isSelected(now, from, to) && !rule.isSelected(now, to, from) {
			continue
		}
		blocksAllFlows := rule.Link.FlowShare == 0 || rule.Link.FlowShare >= 1
		dropsEverything := rule.Link.Loss >= 1 || rule.Link.Corrupt >= 1
		if rule.Kind == KindPartition || rule.Kind == KindHold || dropsEverything && blocksAllFlows {
			return false
		}
	}
	return true
}

// HashFlow returns the flow identifier of datagrams between two UDP sockets.
func HashFlow(from, to netip.AddrPort) uint64 {
	var hash uint64
	for _, socket := range [2]netip.AddrPort{from, to} {
		address := socket.Addr().As16()
		hash = mixBits(hash ^ binary.BigEndian.Uint64(address[:8]) ^ uint64(socket.Port()))
		hash = mixBits(hash ^ binary.BigEndian.Uint64(address[8:]))
	}
	return hash
}
