package control

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func TestTruncatedRequestsKeepNoCallerOut(t *testing.T) {
	cluster := newTestCluster(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	member := placement.Acceptor{ID: 1, Name: "acceptor", Address: netip.MustParseAddrPort(listener.Addr().String())}
	server := NewHandler(&fakeBackend{keys: cluster.client.Keyring, member: member}).NewServer(slog.New(slog.DiscardHandler))
	go func() { _ = Serve(server, listener) }() // Close ends it.
	defer server.Close()
	for range maxConnectionCount + 100 {
		stream, err := net.Dial("tcp", member.Address.String())
		requireNoError(t, err)
		defer stream.Close()
		_, err = io.WriteString(stream, "POST /v1/compare HTTP/1.1\r\nHost: acceptor\r\nContent-Length: 10\r\n\r\n")
		requireNoError(t, err)
	}
	testenv.WaitUntil(t, documentTimeout/2, "the acceptor answers", func() bool {
		_, err := cluster.client.CompareVersions(t.Context(), member, Versions{})
		return err == nil
	})
}

// countingReader counts the reads of a request's body.
type countingReader struct{ readCount int }

func (r *countingReader) Read([]byte) (int, error) {
	r.readCount++
	return 0, errors.New("the body is withheld")
}

func TestReplayedHeaderIsRefusedBeforeItsBody(t *testing.T) {
	cluster := newTestCluster(t)
	var handler http.Handler
	requests := make(chan *http.Request, 1)
	backend := cluster.startServer(t, 1, func(next http.Handler) http.Handler {
		handler = next
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			requests <- request.Clone(context.WithoutCancel(request.Context()))
			next.ServeHTTP(writer, request)
		})
	})
	requireRefusal := func(name string, handler http.Handler, request *http.Request) {
		body, recorder := &countingReader{}, httptest.NewRecorder()
		request.Body = io.NopCloser(body)
		if handler.ServeHTTP(recorder, request); recorder.Code == http.StatusOK || body.readCount > 0 {
			t.Errorf("%s got status %d after %d reads, expected a refusal before any", name, recorder.Code, body.readCount)
		}
	}

	_, err := cluster.client.SendCommitRequest(t.Context(), backend.member, NewCommitRequest(consensus.Request{}))
	requireNoError(t, err)
	commit := <-requests
	requireRefusal("a repeated commit", handler, commit)
	other := &fakeBackend{keys: cluster.client.Keyring, member: placement.Acceptor{ID: 2}}
	requireRefusal("a commit for another acceptor", NewHandler(other), commit)

	_, err = cluster.client.CompareVersions(t.Context(), backend.member, Versions{})
	requireNoError(t, err)
	requireRefusal("a repeated comparison", handler, <-requests)
}

func TestNonceSetIsBounded(t *testing.T) {
	var set nonceSet
	getNonce := func(index int) [16]byte { return [16]byte{byte(index), byte(index >> 8), byte(index >> 16)} }
	for index := range 3 * minNonceCount {
		if !set.addNonce(getNonce(index)) || set.addNonce(getNonce(max(0, index-minNonceCount))) {
			t.Fatalf("nonce %d counts as a repetition, or the one %d before it as new", index, minNonceCount)
		}
	}
	if count := len(set.current) + len(set.previous); count > 2*minNonceCount {
		t.Errorf("the set has %d nonces, expected at most %d", count, 2*minNonceCount)
	}
}
