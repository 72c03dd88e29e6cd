package control

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// slowLink serves a map to in-memory connections, which share one link. Use it in a synctest bubble.
type slowLink struct {
	handler http.Handler
	// transferTime is the time that one response takes alone.
	transferTime time.Duration
	// busy is full while a part of a response is on the link.
	busy    chan struct{}
	servers sync.WaitGroup
}

func newSlowLink(cluster *testCluster, transferTime time.Duration) *slowLink {
	backend := &fakeBackend{keys: cluster.client.Keyring, signedMap: cluster.versions[2]}
	return &slowLink{handler: NewHandler(backend), transferTime: transferTime, busy: make(chan struct{}, 1)}
}

func (l *slowLink) dial(_ context.Context, _, address string) (net.Conn, error) {
	client, server := net.Pipe()
	l.servers.Go(func() {
		defer server.Close()
		if address == "paused:1" {
			_, _ = io.Copy(io.Discard, server)
			return
		}
		l.serve(server)
	})
	return client, nil
}

func (l *slowLink) serve(connection net.Conn) {
	request, err := http.ReadRequest(bufio.NewReader(connection))
	if err != nil {
		return
	}
	recorder := httptest.NewRecorder()
	l.handler.ServeHTTP(recorder, request)
	var response bytes.Buffer
	_ = recorder.Result().Write(&response)
	for byteTime := l.transferTime / time.Duration(response.Len()); response.Len() > 0 && err == nil; {
		// The header fits the first packet.
		part := response.Next(max(16, bytes.Index(response.Bytes(), []byte("\r\n\r\n"))+4))
		_, err = connection.Write(part)
		l.busy <- struct{}{}
		time.Sleep(time.Duration(len(part)) * byteTime)
		<-l.busy
	}
}

func (l *slowLink) fetch(t *testing.T, cluster *testCluster, addresses ...string) (time.Duration, error) {
	t.Helper()
	startedAt := time.Now()
	_, err := FetchMap(t.Context(), FetchOptions{
		Addresses: addresses, PublicKey: cluster.client.PublicKey, Keyring: cluster.client.Keyring, DialContext: l.dial, IdleTimeout: 4 * time.Second,
	})
	elapsed := time.Since(startedAt)
	l.servers.Wait()
	return elapsed, err
}

func TestFetchDownloadsOneMapAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newTestCluster(t)
		const transferTime = 2 * time.Second
		elapsed, err := newSlowLink(cluster, transferTime).fetch(t, cluster, append([]string{"paused:1"}, slices.Repeat([]string{"acceptor:1"}, 20)...)...)
		if limit := transferTime + 2*fetchStagger; err != nil || elapsed > limit {
			t.Errorf("the fetch took %s and returned error %v, expected nil within %s", elapsed, err, limit)
		}
	})
}

func TestFetchTimesOutOnlyWithoutData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newTestCluster(t)
		link := newSlowLink(cluster, 8*time.Second)
		if elapsed, err := link.fetch(t, cluster, "acceptor:1"); err != nil {
			t.Errorf("a download of 8 s failed after %s: %v", elapsed, err)
		}
		if elapsed, err := link.fetch(t, cluster, "paused:1"); !errors.Is(err, context.DeadlineExceeded) || elapsed != 4*time.Second {
			t.Errorf("a fetch without data took %s and returned error %v, expected a timeout after 4 s", elapsed, err)
		}
	})
}
