package replica

import (
	"context"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
	"github.com/jinhae-cloud/volease/voleasetest"
)

func TestFailedServeLeavesVolumeReportedAsVacant(t *testing.T) {
	testenv.BuildBinary(t, "cmd/volease")
	server, _ := createPair(t, modePair)
	cluster, a := server.cluster, server.getCopy()
	requireError(t, a.Run(t.Context(), func(context.Context, *Term) error { return syscall.EIO }), syscall.EIO)
	waitForVacancy(t, cluster)
}

func TestFailureCauseDuringTermLeavesVolumeReportedAsVacant(t *testing.T) {
	server, _ := createPair(t, modePair)
	cluster, a := server.cluster, server.getCopy()
	ctx, cancel := context.WithCancelCause(t.Context())
	defer cancel(nil)
	requireError(t, a.Run(ctx, func(context.Context, *Term) error {
		cancel(syscall.EIO)
		return nil
	}), context.Canceled)
	waitForVacancy(t, cluster)
}

func TestFailureCauseBeforeTermLeavesVolumeReportedAsVacant(t *testing.T) {
	server, _ := createPair(t, modePair)
	cluster, a := server.cluster, server.getCopy()
	ctx, cancel := context.WithCancelCause(t.Context())
	result := make(chan error, 1)
	a.fence.mutex.RLock()
	go func() { result <- a.Run(ctx, nil) }()
	testenv.WaitUntil(t, testTimeout, "the copy has the lease and waits for the fence", func() bool {
		if !a.fence.mutex.TryRLock() {
			return true
		}
		a.fence.mutex.RUnlock()
		return false
	})
	cancel(syscall.EIO)
	a.fence.mutex.RUnlock()
	requireError(t, <-result, context.Canceled)
	waitForVacancy(t, cluster)
}

// racingContext is cancelled with EIO once Acquire waits, and then blocks context.Cause until waitForGrant returns.
type racingContext struct {
	context.Context
	cancel       context.CancelCauseFunc
	waitForGrant func()
}

func (c racingContext) Done() <-chan struct{} {
	c.cancel(syscall.EIO)
	return c.Context.Done()
}

func (c racingContext) Value(key any) any {
	if c.Err() != nil {
		c.waitForGrant()
	}
	return c.Context.Value(key)
}

func TestFailureCauseDuringGrantLeavesVolumeReportedAsVacant(t *testing.T) {
	server, _ := createPair(t, modePair)
	cluster, a := server.cluster, server.getCopy()
	client, volume := a.host.config.Client, a.config.Volume
	_, err := client.Acquire(t.Context(), cluster.GenerateVolumeID("other")) // The next call does not wait for the map.
	requireError(t, err, nil)
	ctx, cancel := context.WithCancelCause(t.Context())
	defer cancel(nil)
	peerContext, answerPeer := context.WithCancel(t.Context())
	defer answerPeer()
	askPeer := func(context.Context) (volease.Generation, error) {
		<-peerContext.Done()
		return volease.Generation{}, nil
	}
	_, err = client.Acquire(racingContext{ctx, cancel, func() {
		answerPeer()
		testenv.WaitUntil(t, testTimeout, "the client holds both leases", func() bool {
			leases, err := client.ListLeases(t.Context())
			return err == nil && len(leases) == 2
		})
	}}, volume, volease.WithReplica(volease.Replica{AskPeer: askPeer}))
	requireError(t, err, context.Canceled)
	waitForVacancy(t, cluster)
}

func waitForVacancy(t *testing.T, cluster *voleasetest.Cluster) {
	t.Helper()
	binary := testenv.BuildBinary(t, "cmd/volease")
	testenv.WaitUntil(t, testTimeout, "a majority counts the lease as failed", func() bool {
		output, err := exec.CommandContext(t.Context(), binary, "status", "--json", "--config", cluster.ReadOnlyConfigFile()).Output()
		return err == nil && strings.Count(string(output), `"failed_lease_count":1,`) >= 2
	})
}
