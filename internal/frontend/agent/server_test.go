package agent

import (
	"context"
	"log/slog"
	"net"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

type closeRecorder struct {
	net.Listener
	isClosed atomic.Bool
}

func (r *closeRecorder) Close() error {
	defer r.isClosed.Store(true)
	return r.Listener.Close()
}

// Bug 670: SIGTERM arrives before the goroutine of a listener has started.
func TestServeClosesListenersBeforeItReturns(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for range 100 {
		socket, err := ListenUnix(filepath.Join(testenv.CreateShortDirectory(t), "agent.sock"), -1)
		if err != nil {
			t.Fatal(err)
		}
		listener, a := &closeRecorder{Listener: socket}, newFixture().newAgent()
		a.config.Logger, a.leases, a.cancel = slog.New(slog.DiscardHandler), new(volease.Client).NewLeaseSet(), cancel
		if err := a.Serve(ctx, []net.Listener{listener}); err != nil || !listener.isClosed.Load() {
			t.Fatalf("Serve() = %v with isClosed %t, expected nil and true", err, listener.isClosed.Load())
		}
	}
}
