package agent

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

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

// listPage describes the first pageSize claims whose volume IDs sort after pageToken. It sorts without the mutex.
func (t *table) listPage(pageToken string, pageSize int) *voleasev1.ListLeasesResponse {
	claims := slices.DeleteFunc(t.listClaims(), func(c *claim) bool { return c.volume.String() <= pageToken })
	slices.SortFunc(claims, func(a, b *claim) int { return cmp.Compare(a.volume.String(), b.volume.String()) })
	leases := t.describeClaims(claims[:min(len(claims), pageSize)])
	count := countFittingElements(leases, func(lease *voleasev1.ListedLease) int { return proto.Size(lease) })
	response := &voleasev1.ListLeasesResponse{Leases: leases[:count]}
	if count < len(leases) {
		response.NextPageToken = leases[count-1].VolumeId
	} else if len(claims) > pageSize {
		response.NextPageToken = claims[pageSize-1].volume.String()
	}
	return response
}

func (t *table) listClaims() []*claim {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	claims := make([]*claim, 0, len(t.byID))
	for _, c := range t.byID {
		if !c.hasEnded() {
			claims = append(claims, c)
		}
	}
	return claims
}

func (t *table) describeClaims(claims []*claim) []*voleasev1.ListedLease {
	storage := make([]voleasev1.ListedLease, len(claims))
	leases := make([]*voleasev1.ListedLease, 0, len(claims))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index, c := range claims {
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
		if c.isStopping() {
			listed.State = voleasev1.State_STATE_STOPPING
		}
		leases = append(leases, listed)
	}
	return leases
}
