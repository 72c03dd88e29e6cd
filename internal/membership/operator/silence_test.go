package operator

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jinhae-cloud/volease/internal/node/control"
)

func TestDialFailsAtOnceOnlyWhileAddressIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isAnswering atomic.Bool
		client := control.Client{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			if isAnswering.Load() {
				connection, _ := net.Pipe()
				return connection, nil
			}
			<-ctx.Done()
			return nil, ctx.Err()
		}}
		dial, stopMonitor := startSilenceMonitor(t.Context(), client.GetDialFunc(), []string{"off:1"})
		defer stopMonitor()
		requireDial := func(address string, expectsConnection, expectsWait bool) {
			t.Helper()
			synctest.Wait()
			startTime := time.Now()
			_, err := dial(t.Context(), "tcp", address)
			if elapsed := time.Since(startTime); (err == nil) != expectsConnection || (elapsed > 0) != expectsWait {
				t.Fatalf("dial of %s took %v with error %v; expectsConnection is %t, expectsWait is %t", address, elapsed, err, expectsConnection, expectsWait)
			}
		}
		requireDial("off:1", false, true)
		requireDial("off:1", false, false)
		requireDial("other:1", false, true)

		isAnswering.Store(true)
		time.Sleep(silenceDialInterval)
		requireDial("off:1", true, false)
		// The timeouts of earlier attempts do not make the address silent again.
		isAnswering.Store(false)
		time.Sleep(time.Minute)
		requireDial("off:1", false, true)
	})
}
