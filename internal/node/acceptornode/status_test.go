package acceptornode

import (
	"testing"
	"time"
)

func TestReadyForStartsAfterRefill(t *testing.T) {
	c := startCluster(t)
	requireNoError(t, c.operator.CreateCluster(t.Context(), c.first))
	initial := getStatus(t, c.nodes[0])
	c.clock.advance(initial.RefillLeft + time.Second)
	status := getStatus(t, c.nodes[0])
	if expected := status.Uptime - initial.Uptime - initial.RefillLeft; initial.ReadyFor != 0 || status.ReadyFor != expected {
		t.Fatalf("ReadyFor = %v in the restart wait and %v after the refill, expected 0 and %v", initial.ReadyFor, status.ReadyFor, expected)
	}
}
