package runbooks

import (
	"context"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func TestRefillAwaitsSuccessorOfReleaser(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3})
	f.runVolease(0, "", "status", "--wait", "1m")
	readyAt := time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), commandTimeout)
	defer cancel()
	lease, err := f.openClient("s1", "server.yaml", "p0/r0", nil).Acquire(ctx, f.createVolume(), volease.WithReplica(volease.Replica{IsSoleCopy: true}))
	requireNoError(t, err)
	var renewedAt time.Time
	testenv.WaitUntil(t, commandTimeout, "the lease has a renewal from after readyAt", func() bool {
		renewedAt = time.Now().Add(lease.TimeLeft() - testTiming.LeaseDuration)
		return renewedAt.Sub(readyAt) > testTiming.LeaseDuration
	})
	f.killAcceptors("p0r0")
	requireNoError(t, lease.Release(ctx))
	f.startService("p0r0")
	f.runVolease(0, "", "status", "--wait", "1m")
	elapsed := time.Since(renewedAt)
	const roundingTolerance = 200 * time.Millisecond
	if expected := control.ComputeSuccessorRenewalDelay(&placement.Map{Timing: testTiming.ApplyDefaults()}) - roundingTolerance; elapsed < expected {
		t.Fatalf("status succeeded %v after the last renewal, expected at least %v", elapsed, expected)
	}
}
