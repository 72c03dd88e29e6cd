package cli

import (
	"slices"
	"strings"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// selectAcceptors returns the acceptors that selectors match, and the selectors that match
// none. A selector is a name, an address, a host, or a rack, pod or zone.
func selectAcceptors(m *placement.Map, selectors []string) (members []placement.MemberID, unmatched []string) {
	for _, selector := range selectors {
		previousCount := len(members)
		for _, acceptor := range m.Acceptors {
			if matchesSelector(acceptor, selector) {
				members = append(members, acceptor.ID)
			}
		}
		if len(members) == previousCount {
			unmatched = append(unmatched, selector)
		}
	}
	slices.Sort(members)
	return slices.Compact(members), unmatched
}

func matchesSelector(acceptor placement.Acceptor, selector string) bool {
	return slices.Contains([]string{acceptor.Name, acceptor.Address.String(), acceptor.Host}, selector) || strings.HasPrefix(acceptor.Location+"/", selector+"/")
}

// listMemberNames returns the sorted names of members, all of which m must list.
func listMemberNames(m *placement.Map, members []placement.MemberID) []string {
	names := make([]string, len(members))
	for index, member := range members {
		acceptor, _ := m.FindAcceptor(member)
		names[index] = acceptor.Name
	}
	slices.Sort(names)
	return names
}
