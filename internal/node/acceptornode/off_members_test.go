package acceptornode

import (
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

func TestSigningKeyReplacementNeedsNoStatementForAcceptorsInNoCell(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	var err error
	c.first, _, err = placement.BuildMap(placement.Topology{Timing: testTiming, CellsPerPod: 1, CellSize: 3, Acceptors: c.first.Acceptors}, c.first.ClusterID)
	requireNoError(t, err)
	requireNoError(t, c.operator.CreateCluster(t.Context(), c.first))
	newOperator, trusted := c.trustNewSigningKey(0)
	c.stopNodes(0, 1, 2, 3, 4)
	newOperator.IsStoreCurrent = true
	members := c.first.Cells[0].Members
	if _, err := newOperator.ReplaceSigningKey(t.Context(), trusted, members[1:]...); err == nil {
		t.Fatal("ReplaceSigningKey succeeded, expected an error for the member that is not declared off")
	}
	_, err = newOperator.ReplaceSigningKey(t.Context(), trusted, members...)
	requireNoError(t, err)
}
