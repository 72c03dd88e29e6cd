package control

import (
	"maps"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

type cellMember struct {
	cell   placement.CellID
	member placement.MemberID
}

// ExcludeUnverifiedPaths returns a copy of s, a result of SurveyFleet, in which a member does not count for a
// cell if its evidence about the path of one of that cell's holders precedes minVerifiedAt.
func (s Survey) ExcludeUnverifiedPaths(minVerifiedAt time.Time) Survey {
	unverified := map[placement.CellID][]placement.MemberID{}
	for key, age := range s.unverifiedFor {
		if age > s.censusRequestedAt.Sub(minVerifiedAt) {
			unverified[key.cell] = append(unverified[key.cell], key.member)
		}
	}
	s.unreachedSets = maps.Clone(s.unreachedSets)
	for cell, members := range unverified {
		sets := [][]placement.MemberID{members}
		for _, unreached := range s.unreachedSets[cell] {
			sets = append(sets, slices.Concat(unreached, members))
		}
		s.unreachedSets[cell] = sets
	}
	return s
}
