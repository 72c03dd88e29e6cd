package runbooks

import (
	"context"
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func TestVolumeOutlivesThePodThatItsReplicasLeft(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3, 3})
	server := f.openClient("s1", "server.yaml", "p1/r0", nil)
	migrated, err := server.GenerateVolumeID("migrated", []string{"p0/r0", "p0/r1"})
	requireNoError(t, err)
	local, err := server.GenerateVolumeID("local", []string{"p1/r0", "p1/r1"})
	requireNoError(t, err)
	f.killAcceptors("p0r0", "p0r1", "p0r2")

	ctx, cancel := context.WithTimeout(t.Context(), commandTimeout)
	defer cancel()
	_, err = server.Acquire(ctx, local)
	requireNoError(t, err)
	_, err = server.TryAcquire(ctx, migrated)
	testenv.ExpectFailure(t, 78, err)
}
