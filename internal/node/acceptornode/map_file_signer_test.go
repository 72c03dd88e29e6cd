package acceptornode

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
)

func TestStoreIsComparedWithMapFileOfAnySigner(t *testing.T) {
	t.Parallel()
	c := startActiveCluster(t)
	c.operator.MapFile = filepath.Join(t.TempDir(), "cluster.map")
	former := c.copyStore()
	firstDocument := placement.SignMap(c.first, former.SigningKey)
	requireNoError(t, former.Store.MarkOriginal(t.Context(), firstDocument))

	// An ancestor with the previous signer prevents no commit.
	requireNoError(t, os.WriteFile(former.MapFile, firstDocument, 0o600))
	newOperator, trusted := c.trustNewSigningKey(len(c.first.Acceptors))
	_, err := newOperator.ReplaceSigningKey(t.Context(), trusted)
	requireNoError(t, err)
	latest, err := newOperator.SetServersDenied(t.Context(), []string{"s1"}, true)
	requireNoError(t, err)

	requireNoError(t, os.WriteFile(former.MapFile, placement.SignMap(latest.Map, newOperator.SigningKey), 0o600))
	c.wipeAllNodes()
	for _, former.TrustedKeys = range []*placement.ClusterPublicKey{&trusted, nil} {
		_, err = former.Push(t.Context())
		requireErrorIs(t, err, placement.ErrForkedChain)
		_, err = former.LoadPublished(t.Context())
		requireErrorIs(t, err, placement.ErrForkedChain)
	}
	_, err = newOperator.Push(t.Context())
	requireNoError(t, err)
}

func TestDamagedMapFileDoesNotStopContinuousPush(t *testing.T) {
	t.Parallel()
	c := startActiveCluster(t)
	c.operator.MapFile = filepath.Join(t.TempDir(), "cluster.map")
	// The location of the last acceptor changes by one bit.
	document := placement.SignMap(c.first, c.operator.SigningKey)
	requireNoError(t, os.WriteFile(c.operator.MapFile, bytes.Replace(document, []byte("\x02r4"), []byte("\x02r5"), 1), 0o600))
	_, err := c.operator.SetServersDenied(t.Context(), []string{"s1"}, true)
	requireErrorIs(t, err, placement.ErrForkedChain)

	c.wipeNodes(0, 1, 2)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	c.operator.PushContinuously(ctx, func(result reconfig.Result, err error) {
		if err != nil || len(result.Lagging) > 0 {
			t.Errorf("the pass returned %v and the lagging acceptors %v, expected neither", err, result.Lagging)
		}
		cancel()
	})
}
