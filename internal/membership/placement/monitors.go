package placement

import (
	"cmp"
	"slices"
)

// ListMonitors returns the acceptors that may monitor a server at location, best first, and at least one. They are in
// its pod, in service and in another rack, as far as the map has such acceptors. seed spreads the servers evenly, and
// the order for one seed does not depend on the map version.
//
// Acceptors in no cell come first, because a stall of the cells' members then suspends no lease. That needs half as
// many of them as members: a single spare must not monitor a whole pod.
func (m *Map) ListMonitors(location string, seed uint64) []*Acceptor {
	candidates := make([]*Acceptor, len(m.Acceptors))
	for index := range m.Acceptors {
		candidates[index] = &m.Acceptors[index]
	}
	if pod, isKnown := m.findServingPod(location); isKnown {
		candidates = narrowCandidates(candidates, func(a *Acceptor) bool { return GetPod(a.Location) == pod })
	}
	candidates = narrowCandidates(candidates, func(a *Acceptor) bool {
		state := m.GetState(a.ID)
		return !state.IsRetiring && !state.IsExcluded && !state.IsLost()
	})
	candidates = narrowCandidates(candidates, func(a *Acceptor) bool { return a.Location != location })
	slices.SortFunc(candidates, func(a, b *Acceptor) int {
		return cmp.Compare(computeRendezvousHash(seed, a.ID), computeRendezvousHash(seed, b.ID))
	})
	members := slices.DeleteFunc(slices.Clone(candidates), func(a *Acceptor) bool { return !m.IsCellMember(a.ID) })
	if spareCount := len(candidates) - len(members); 2*spareCount < len(members) {
		return candidates
	}
	return append(slices.DeleteFunc(candidates, func(a *Acceptor) bool { return m.IsCellMember(a.ID) }), members...)
}

// narrowCandidates removes the candidates that are not preferred, unless that would remove all.
func narrowCandidates(candidates []*Acceptor, isPreferred func(*Acceptor) bool) []*Acceptor {
	if !slices.ContainsFunc(candidates, isPreferred) {
		return candidates
	}
	return slices.DeleteFunc(candidates, func(a *Acceptor) bool { return !isPreferred(a) })
}

// computeRendezvousHash is the finalizer of SplitMix64.
func computeRendezvousHash(seed uint64, id MemberID) uint64 {
	hash := seed ^ uint64(id)
	hash = (hash ^ hash>>30) * 0xbf58476d1ce4e5b9
	hash = (hash ^ hash>>27) * 0x94d049bb133111eb
	return hash ^ hash>>31
}
