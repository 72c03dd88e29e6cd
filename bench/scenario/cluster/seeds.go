package cluster

import "github.com/jinhae-cloud/volease/internal/membership/placement"

// maxSeedCount bounds the acceptor addresses in the configuration of a node.
const maxSeedCount = 16

// ListSeeds returns addresses of acceptors near location in the current map, as an operator
// configures them for a process that starts there.
func ListSeeds(current *placement.Map, location string) []string {
	members := current.ListNearbyAcceptors(location)
	var seeds []string
	for _, id := range members[:min(len(members), maxSeedCount)] {
		acceptor, _ := current.FindAcceptor(id)
		seeds = append(seeds, acceptor.Address.String())
	}
	return seeds
}
