package e2e

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/google/go-cmp/cmp"
	"google.golang.org/protobuf/testing/protocmp"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
)

func TestListLeasesPagesThroughLeasesAndStandbys(t *testing.T) {
	t.Parallel()
	c := startCluster(t, leaseDuration)
	a := c.startContest(t)
	a.acquireLease(t, a.volume, true)
	heldVolume := c.createVolume(t)
	expected := map[string]*voleasev1.ListedLease{
		a.volume:   {VolumeId: a.volume, State: voleasev1.State_STATE_STANDBY},
		heldVolume: {VolumeId: heldVolume, State: voleasev1.State_STATE_HELD, Token: a.holdLease(t, heldVolume).Token},
	}
	listed := map[string]*voleasev1.ListedLease{}
	request := &voleasev1.ListLeasesRequest{PageSize: 1}
	for pageIndex := range 2 {
		response, err := a.ListLeases(newContext(t), request)
		requireNoError(t, err)
		if len(response.Leases) != 1 || (response.NextPageToken == "") != (pageIndex == 1) {
			t.Fatalf("page %d of 2 = {%v}", pageIndex, response)
		}
		listed[response.Leases[0].VolumeId] = response.Leases[0]
		request.PageToken = response.NextPageToken
	}
	if difference := cmp.Diff(expected, listed, protocmp.Transform()); difference != "" {
		t.Errorf("leases (-expected +actual):\n%s", difference)
	}
	_, err := a.ListLeases(newContext(t), &voleasev1.ListLeasesRequest{PageSize: 20_001})
	if connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("page_size 20001 returned %v, expected invalid_argument", err)
	}
}
