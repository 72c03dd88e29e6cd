package store

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/rpc"
	"github.com/jinhae-cloud/volease/replica"
)

const testTimeout = 30 * time.Second

// Bug 730.
func TestChunkExceedsPeerTimeoutOnlyWhileNoRequestWaits(t *testing.T) {
	c := (&server{peerTimeout: time.Millisecond, diskTimeout: time.Hour}).newCopy(t.Context(), volease.VolumeID{}, "")
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	ctx, cancel := c.limitChunkWrite(t.Context())
	defer cancel()
	if !sleep(ctx, 100*time.Millisecond) {
		t.Fatalf("the call has ended with %v, although no request waits", context.Cause(ctx))
	}
	go c.writeMutex.Lock()
	if sleep(ctx, testTimeout) || !errors.Is(context.Cause(ctx), replica.ErrNoProgress) {
		t.Fatalf("the call has the cause %v while a request waits, expected ErrNoProgress", context.Cause(ctx))
	}
}

// Bug 730.
func TestExchangeEndsAlthoughHungServerSendsHeartbeats(t *testing.T) {
	hang := rpc.Method(func(ctx context.Context, _ rpc.Message) (rpc.Message, error) {
		<-ctx.Done()
		return rpc.Message{}, io.EOF
	})
	mux := http.NewServeMux()
	mux.Handle("POST /start-copy", hang.WithHeartbeats())
	peer := httptest.NewServer(mux)
	defer peer.Close()
	c := (&server{diskTimeout: 100 * time.Millisecond, transport: rpc.NewClient(netip.Addr{})}).newCopy(t.Context(), volease.VolumeID{}, "")
	c.placement.path = placementFileName
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	if err := c.exchangePlacement(ctx, peer.Listener.Addr().String()); !errors.Is(err, rpc.ErrNoResponse) || ctx.Err() != nil {
		t.Fatalf("exchangePlacement returned %v, and the test's timeout has the error %v; expected an earlier ErrNoResponse", err, ctx.Err())
	}
}
