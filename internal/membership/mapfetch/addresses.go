package mapfetch

import (
	"math/rand/v2"
	"net/netip"
	"slices"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// A search asks at most these numbers of the current map's acceptors.
const (
	maxNearbyCount = 4
	maxSampleCount = 16
)

// maxEarlySeedCount bounds the seeds that go ahead of the map's acceptors.
const maxEarlySeedCount = 2

// ListAddresses returns the addresses of a search, each once and in the order in which to try them:
// random acceptors of the pod at location, which answer even if the pod is cut off, then random
// acceptors of the whole map, and then all seeds. A seed that the map lacks may have replaced all of them, so
// the first few of those go second. current is nil before the first map.
func ListAddresses(current *placement.Map, location string, seeds []string, random *rand.Rand) []string {
	var addresses []string
	addSample := func(count, limit int, getAddress func(index int) string) {
		earlier := addresses
		for _, index := range random.Perm(count)[:min(count, limit)] {
			if address := getAddress(index); !slices.Contains(earlier, address) {
				addresses = append(addresses, address)
			}
		}
	}
	if current != nil {
		nearby := current.ListNearbyAcceptors(location)
		addSample(len(nearby), maxNearbyCount, func(index int) string {
			acceptor, _ := current.FindAcceptor(nearby[index])
			return acceptor.Address.String()
		})
		addSample(len(current.Acceptors), maxSampleCount, func(index int) string { return current.Acceptors[index].Address.String() })
	}
	firstSeedIndex := len(addresses)
	addSample(len(seeds), len(seeds), func(index int) string { return seeds[index] })
	for index, earlyCount := firstSeedIndex, 0; firstSeedIndex > 0 && index < len(addresses) && earlyCount < maxEarlySeedCount; index++ {
		seed := addresses[index]
		if !IsListed(current, seed) {
			earlyCount++
			addresses = slices.Insert(slices.Delete(addresses, index, index+1), earlyCount, seed)
		}
	}
	return addresses
}

// ListSilentCellAddresses is ListAddresses for a search that reaches only MaxSilentCellReachedCount acceptors. The pods take
// turns, and the seeds that the map lacks count as one pod. Hung acceptors accept connections, and would otherwise end every
// search in the same pod.
func ListSilentCellAddresses(current *placement.Map, location string, seeds []string, random *rand.Rand) []string {
	addresses := ListAddresses(current, location, seeds, random)
	turnByAddress, countByPod := map[string]int{}, map[string]int{}
	for _, address := range addresses {
		pod := "/" // No pod has this name.
		if acceptor, isListed := findAcceptor(current, address); isListed {
			pod = placement.GetPod(acceptor.Location)
		}
		turnByAddress[address] = countByPod[pod]
		countByPod[pod]++
	}
	slices.SortStableFunc(addresses, func(a, b string) int { return turnByAddress[a] - turnByAddress[b] })
	return addresses
}

// IsListed reports whether an acceptor of m has address. It is false for a host name.
func IsListed(m *placement.Map, address string) bool {
	_, isListed := findAcceptor(m, address)
	return isListed
}

func findAcceptor(m *placement.Map, address string) (acceptor placement.Acceptor, isListed bool) {
	parsed, _ := netip.ParseAddrPort(address) // A host name gives the zero value, which no acceptor has.
	if index := slices.IndexFunc(m.Acceptors, func(acceptor placement.Acceptor) bool { return acceptor.Address == parsed }); index >= 0 {
		return m.Acceptors[index], true
	}
	return acceptor, false
}
