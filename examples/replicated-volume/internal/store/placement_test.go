package store

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/datafile"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/rpc"
	"github.com/jinhae-cloud/volease/replica"
)

// Bugs 995 and 1021. The first byte of the answer takes longer than rpc.HeartbeatTimeout.
func TestDistantCopyGetsPlacementBeforeResynchronization(t *testing.T) {
	t.Parallel()
	methods, mux := make(chan string, 2), http.NewServeMux()
	for name, delay := range map[string]time.Duration{"start-copy": rpc.HeartbeatTimeout * 5 / 4, "begin-resynchronization": 0} {
		mux.Handle("POST /"+name, rpc.Method(func(_ context.Context, argument rpc.Message) (rpc.Message, error) {
			time.Sleep(delay)
			methods <- name
			return argument, nil
		}))
	}
	peer := httptest.NewServer(mux)
	defer peer.Close()
	address := peer.Listener.Addr().String()
	c := (&server{peerTimeout: testTimeout, transport: rpc.NewClient(netip.Addr{})}).newCopy(t.Context(), volease.VolumeID{}, "")
	c.data, c.placement.path, c.placement.current.Servers = &datafile.File{}, placementFileName, []string{address}
	if err := c.resynchronizePeer(t.Context(), replica.Session{Server: address}, nil); err != nil || len(methods) != 2 || <-methods != "start-copy" {
		t.Fatalf("resynchronizePeer returned %v, expected nil after start-copy and begin-resynchronization", err)
	}
}

// Bug 997.
func TestRemovedCopyRefusesTooManyPeers(t *testing.T) {
	c := (&server{address: "removed"}).newCopy(t.Context(), volease.VolumeID{}, "")
	c.placement.path = filepath.Join(t.TempDir(), placementFileName)
	next := rpc.Placement{Version: volease.Generation{}.Next(1), Servers: []string{"a", "b", "c", "d"}}
	if _, err := c.updatePlacement(t.Context(), func(rpc.Placement) rpc.Placement { return next }); err == nil || slices.Equal(c.placement.get().Servers, next.Servers) {
		t.Fatalf("updatePlacement returned %v and left %v, expected an error and no change", err, c.placement.get())
	}
}
