package control

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// servePipe returns a connection on which handler answers one request.
func servePipe(handler http.Handler) net.Conn {
	clientEnd, serverEnd := net.Pipe()
	go func() {
		defer serverEnd.Close()
		request, err := http.ReadRequest(bufio.NewReader(serverEnd))
		if err != nil {
			return
		}
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, request)
		_ = recorder.Result().Write(serverEnd) // The client reports an incomplete response.
	}()
	return clientEnd
}

// Each pass of `map apply` asks the same acceptors again, and its documented duration has 1.5 s for all passes.
func TestRepeatedRequestsDoNotWaitForSYNRetransmissions(t *testing.T) {
	const passCount, synLossInterval, synTimeout, maxDuration = 10, 3, time.Second, 1500 * time.Millisecond
	cluster := newTestCluster(t)
	synctest.Test(t, func(t *testing.T) {
		backend := &fakeBackend{keys: cluster.client.Keyring, member: cluster.versions[1].Map.Acceptors[0], signedMap: cluster.versions[1]}
		handler := NewHandler(backend)
		var dialCount atomic.Int32
		cluster.client.DialContext = func(context.Context, string, string) (net.Conn, error) {
			if dialCount.Add(1)%synLossInterval == 0 {
				time.Sleep(synTimeout)
			}
			return servePipe(handler), nil
		}
		startedAt := time.Now()
		for range passCount {
			_, err := cluster.client.GetStatus(t.Context(), backend.member)
			requireNoError(t, err)
		}
		var err error
		if duration := time.Since(startedAt); duration > maxDuration {
			err = fmt.Errorf("%d requests took %s and %d connections, expected at most %s", passCount, duration, dialCount.Load(), maxDuration)
		}
		testenv.ExpectFailure(t, 254, err)
	})
}
