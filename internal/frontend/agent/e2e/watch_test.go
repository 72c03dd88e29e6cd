//nolint:thelper // Functions that take a cluster are subtests, not helpers.
package e2e

import (
	"cmp"
	"io"
	"path/filepath"
	"testing"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/jinhae-cloud/volease"
	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

func TestWatch(t *testing.T) {
	runSubtests(t, map[string]func(*testing.T, *cluster){
		"too many calls": testTooManyWatchCalls,
		"rejected key":   testWatchWithRejectedKey,
	})
}

func testTooManyWatchCalls(t *testing.T, c *cluster) {
	const maxCallCount = 1024
	a, ctx, request := c.startAgent(t, "a"), newContext(t), &voleasev1.WatchRequest{VolumeIds: c.createVolumes(t, 1)}
	receiveFirstReport := func() error {
		stream, err := a.Watch(ctx, request)
		if err == nil && !stream.Receive() {
			err = cmp.Or(stream.Err(), io.EOF)
		}
		return err
	}
	var calls errgroup.Group
	for range maxCallCount {
		calls.Go(receiveFirstReport)
	}
	requireNoError(t, calls.Wait())
	expectCode(t, receiveFirstReport(), connect.CodeResourceExhausted, "too many Watch calls")
}

func testWatchWithRejectedKey(t *testing.T, c *cluster) {
	keys, err := keyring.Load(filepath.Join(c.directory, "keyring.yaml"))
	requireNoError(t, err)
	keys.Keys[0].Secret[0]++
	path := filepath.Join(t.TempDir(), "keyring.yaml")
	requireNoError(t, keys.Save(path))
	stream, err := c.startAgent(t, "a", "--keyring-file", path).Watch(newContext(t), &voleasev1.WatchRequest{VolumeIds: c.createVolumes(t, 1)})
	requireNoError(t, err)
	for stream.Receive() {
		if cause := stream.Msg().Observations[0].Error; cause != "" {
			expectSubstrings(t, cause, volease.ErrKeyRejected.Error())
			return
		}
	}
	t.Fatalf("Watch ended with error %v before an observation named the key", stream.Err())
}
