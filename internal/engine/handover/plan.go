package handover

import "github.com/jinhae-cloud/volease/internal/membership/placement"

// RebalancePlan merges the standbys that the members of the cells report. The zero value is empty.
type RebalancePlan struct {
	// Requests has a GoalRebalance for the best-ranked standby of each volume.
	Requests []Request
	indexes  map[placement.VolumeKey]int
}

// AddStandby records that server waits for volume with rank.
func (p *RebalancePlan) AddStandby(volume placement.VolumeRef, server string, rank uint8) {
	if p.indexes == nil {
		p.indexes = map[placement.VolumeKey]int{}
	}
	request := Request{Volume: volume, Server: server, Goal: GoalRebalance, Rank: rank}
	if index, isKnown := p.indexes[volume.Key]; !isKnown {
		p.indexes[volume.Key] = len(p.Requests)
		p.Requests = append(p.Requests, request)
	} else if rank < p.Requests[index].Rank {
		p.Requests[index] = request
	}
}
