package agent

import (
	"errors"
	"fmt"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
)

var errTableFull = errors.New("too many leases")

// checkCapacity refuses addedCount further claims only for claims that are in use, or for a backlog of releases.
func (t *table) checkCapacity(addedCount int) error {
	activeCount := len(t.byID) - len(t.endedByID) - len(t.suspendedByID)
	if count := max(activeCount, len(t.byVolume)-maxLeaseCount) + addedCount; count > maxLeaseCount {
		return fmt.Errorf("%w: the request needs %d, the limit is %d", errTableFull, count, maxLeaseCount)
	}
	return nil
}

// evictClaims frees capacity for addedCount claims. It forgets ended claims first, and then the standbys of absent clients.
// A client that names one of them gets REASON_UNKNOWN_LEASE.
func (t *table) evictClaims(addedCount int) {
	for _, claims := range []map[uint64]*claim{t.endedByID, t.suspendedByID} {
		for id, c := range iterateMap(t, claims) {
			if len(t.byID)+addedCount <= maxLeaseCount {
				return
			}
			t.releaseClaim(c, voleasev1.Reason_REASON_UNKNOWN_LEASE)
			t.forgetClaim(id)
		}
	}
}

// forgetClaim removes the ID of an ended claim.
func (t *table) forgetClaim(id uint64) {
	delete(t.byID, id)
	delete(t.endedByID, id)
}
