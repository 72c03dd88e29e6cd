//go:build long

package runbooks

import (
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/bootstrap"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// The test commits the version of the step announce itself, because that step reports no progress unless it has to wait.
func TestAbortAfterAnnouncementIgnoresEarlierChange(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{5})
	f.prepareChange("p0r5", "p0r0")
	f.finishChange("p0r0")
	f.runVolease(1, "nothing was aborted", "map", "abort")

	f.prepareChange("p1r0 p1r1 p1r2", "")
	cluster, err := bootstrap.OpenCluster(t.Context(), f.getPath("cluster"))
	requireNoError(t, err)
	defer cluster.Close()
	head, err := cluster.Operator.LoadMap(t.Context())
	requireNoError(t, err)
	target, _, err := placement.PlanMap(head, f.topology)
	requireNoError(t, err)
	next, err := head.DeriveNext(func(next *placement.Map) { next.Acceptors = target.Acceptors })
	requireNoError(t, err)
	key := cluster.Operator.SigningKey
	requireNoError(t, cluster.Operator.Store.Swap(t.Context(), placement.SignMap(head, key), placement.SignMap(next, key)))
	f.runVolease(0, "No change is in progress", "map", "abort")
}
