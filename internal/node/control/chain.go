package control

import (
	"context"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// UnknownMap is a server's map that an acceptor does not find in its own chain. Its fields are those of acceptor.UnknownMap.
type UnknownMap struct {
	Server       string `json:"server"`
	Version      uint64 `json:"version"`
	IsForked     bool   `json:"forked,omitempty"`
	IsPersistent bool   `json:"persistent,omitempty"`
}

// ChainStatus is what an acceptor knows about the maps of other nodes (C1).
type ChainStatus struct {
	// UnknownMaps has a limited number of servers.
	UnknownMaps []UnknownMap `json:"unknown_server_maps,omitempty"`
	// RequesterMap is zero unless its version is above the acceptor's. Only the control API sets it.
	RequesterMap RequesterMap `json:"requester_map,omitzero"`
	// VersionReportCount counts the calls of Client.ReportVersion that confirm its map. Only the control API sets it.
	VersionReportCount uint64 `json:"version_report_count,omitempty"`
	// MissingVersion, unless 0, is a peer's later version, without which the acceptor casts no vote in some of its cells (M10).
	MissingVersion uint64 `json:"missing_version,omitempty"`
}

// describeUnknownMaps returns the clause of Status.Describe for the maps that need an operator, or "".
func (s ChainStatus) describeUnknownMaps() (description string) {
	var forked, later []string
	for _, unknown := range s.UnknownMaps {
		if server := fmt.Sprintf("%s (version %d)", unknown.Server, unknown.Version); unknown.IsForked {
			forked = append(forked, server)
		} else if unknown.IsPersistent {
			later = append(later, server)
		}
	}
	if len(forked) > 0 {
		description += ", but refuses the maps of another chain on " + JoinLimited(forked) + "; restart those servers"
	}
	if len(later) > 0 {
		description += ", but cannot fetch the maps of " + JoinLimited(later) + "; if no acceptor has them, restart those servers"
	}
	return description
}

// IsMapInUse reports whether most of a sample of the enrolled acceptors of m vote under m or one of its ancestors.
func (c Client) IsMapInUse(ctx context.Context, m *placement.Map) bool {
	sample := slices.DeleteFunc(slices.Clone(m.Acceptors), func(acceptor placement.Acceptor) bool {
		return !m.IsLegacy() && !m.GetState(acceptor.ID).IsEnrolled()
	})
	rand.Shuffle(len(sample), func(i, j int) { sample[i], sample[j] = sample[j], sample[i] })
	sample = sample[:min(len(sample), maxConcurrentFetches)]
	userCount := 0
	for _, result := range CallEach(sample, func(acceptor placement.Acceptor) (Status, error) { return c.GetStatus(ctx, acceptor) }) {
		if status := result.Value; status.IsEnrolled && status.MapVersion <= m.Version && !ContradictsHash(m, status.MapVersion, status.MapHash) {
			userCount++
		}
	}
	return userCount > len(sample)/2
}

// ContradictsHash is m.Contradicts for a hash in hexadecimal. It is false for a malformed one.
func ContradictsHash(m *placement.Map, version uint64, hexHash string) bool {
	hash, err := hex.DecodeString(hexHash)
	return err == nil && len(hash) == len(m.PreviousHash) && m.Contradicts(version, [32]byte(hash))
}
