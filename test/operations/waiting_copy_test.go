package operations

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/membership/bootstrap"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func TestCopyThatWaitsForItsPeerIsNeitherHolderNorSilent(t *testing.T) {
	t.Parallel()
	cluster, acceptors := startCluster(t)
	server := openServer(t, cluster, "copy")
	id, err := server.GenerateVolumeID("disk", []string{"a/p0/r0"})
	requireNoError(t, err)
	askStoppedPeer := func(ctx context.Context) (volease.Generation, error) {
		<-ctx.Done()
		return volease.Generation{}, ctx.Err()
	}
	go func() {
		_, _ = server.Acquire(t.Context(), id, volease.WithReplica(volease.Replica{AskPeer: askStoppedPeer})) // It ends with the test.
	}()
	acceptors[0].waitForResponse(t, "/?volume="+id.String(), http.StatusOK, "waits for the other copies")
	testenv.WaitUntil(t, testTimeout, "explain reports the waiting copy", func() bool {
		return strings.Contains(requireResult(t, startVolease(t, cluster, bootstrap.LookupFile, "explain", id.String(), "--json"), 3), `"awaiting_copy"`)
	})
}
