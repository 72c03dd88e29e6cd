package agent

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
)

// ListLeases implements voleasev1.AgentServiceHandler. It omits lease IDs, because whoever has one can release
// a lease that another client is using.
func (a *Agent) ListLeases(_ context.Context, request *voleasev1.ListLeasesRequest) (*voleasev1.ListLeasesResponse, error) {
	if request.PageSize > maxBatchSize {
		return nil, newArgumentError("page_size %d exceeds the limit of %d", request.PageSize, maxBatchSize)
	}
	return a.table.listPage(request.PageToken, cmp.Or(int(request.PageSize), maxBatchSize)), nil
}

// listPage describes the first pageSize claims that sort after pageToken. It sorts without the mutex.
func (t *table) listPage(pageToken string, pageSize int) *voleasev1.ListLeasesResponse {
	volume, suffix, _ := strings.Cut(pageToken, " ")
	sequenceNumber, _ := strconv.ParseUint(suffix, 10, 64) // Any text is a valid position.
	claims := slices.DeleteFunc(t.listClaims(), func(c *claim) bool { return c.comparePosition(volume, sequenceNumber) <= 0 })
	slices.SortFunc(claims, func(a, b *claim) int { return a.comparePosition(b.volume.String(), b.sequenceNumber) })
	leases, described := t.describeClaims(claims[:min(len(claims), pageSize)])
	count := countFittingElements(leases, estimateListedLeaseSize)
	response := &voleasev1.ListLeasesResponse{Leases: leases[:count]}
	if count < len(leases) {
		response.NextPageToken = described[count-1].formatPageToken()
	} else if len(claims) > pageSize {
		response.NextPageToken = claims[pageSize-1].formatPageToken()
	}
	return response
}

func (t *table) listClaims() []*claim {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	claims := make([]*claim, 0, len(t.byID))
	for _, c := range iterateMap(t, t.byID) {
		if !c.hasEnded() {
			claims = append(claims, c)
		}
	}
	return claims
}

func (t *table) describeClaims(claims []*claim) (leases []*voleasev1.ListedLease, described []*claim) {
	storage := make([]voleasev1.ListedLease, len(claims))
	leases = make([]*voleasev1.ListedLease, 0, len(claims))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index, c := range iterateSlice(t, claims) {
		if c.hasEnded() {
			continue
		}
		listed := &storage[index]
		listed.VolumeId = c.volume.String()
		listed.State = voleasev1.State_STATE_STANDBY
		if c.lease != nil {
			listed.State = voleasev1.State_STATE_HELD
			listed.Token = c.lease.Token()
			listed.HasStandby = c.lease.HasStandby()
		}
		if c.isStopping {
			listed.State = voleasev1.State_STATE_STOPPING
		}
		leases, described = append(leases, listed), append(described, c)
	}
	return leases, described
}

// comparePosition is a total order: a volume can have suspended claims besides its active one.
func (c *claim) comparePosition(volume string, sequenceNumber uint64) int {
	return cmp.Or(cmp.Compare(c.volume.String(), volume), cmp.Compare(c.sequenceNumber, sequenceNumber))
}

func (c *claim) formatPageToken() string {
	return c.volume.String() + " " + strconv.FormatUint(c.sequenceNumber, 10)
}
