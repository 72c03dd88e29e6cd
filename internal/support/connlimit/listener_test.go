package connlimit

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"time"
)

const (
	testLimit   = 4
	testTimeout = 30 * time.Second
)

type testServer struct {
	t       *testing.T
	address string
}

// startServer starts a server that protects the connections that request /protect.
func startServer(t *testing.T) testServer {
	t.Helper()
	t.Parallel()
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/protect" {
			TryProtect(request.Context())
		}
	})}
	go func() { _ = Serve(server, inner, testLimit) }() // Close ends it.
	t.Cleanup(func() { _ = server.Close() })
	return testServer{t, inner.Addr().String()}
}

// connectAndRequest returns a connection from host that has completed a request for path.
func (s testServer) connectAndRequest(host, path string) net.Conn {
	s.t.Helper()
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(host)}}
	stream, err := dialer.Dial("tcp", s.address)
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { _ = stream.Close() })
	if err := errors.Join(stream.SetDeadline(time.Now().Add(testTimeout)), sendRequest(stream, path)); err != nil {
		s.t.Fatal(err)
	}
	return stream
}

func sendRequest(stream net.Conn, path string) error {
	fmt.Fprintf(stream, "GET %s HTTP/1.1\r\nHost: test\r\n\r\n", path)
	response, err := http.ReadResponse(bufio.NewReader(stream), nil)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func requireEvicted(t *testing.T, stream net.Conn) {
	t.Helper()
	if _, err := io.ReadAll(stream); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the connection is still open")
	}
}

func TestBusiestHostLosesItsOldestConnection(t *testing.T) {
	s := startServer(t)
	otherHost := s.connectAndRequest("127.0.0.2", "/")
	oldest := s.connectAndRequest("127.0.0.1", "/")
	for range 3 * testLimit {
		s.connectAndRequest("127.0.0.1", "/")
	}
	requireEvicted(t, oldest)
	if err := sendRequest(otherHost, "/"); err != nil {
		t.Errorf("the only connection of another host has failed: %v", err)
	}
}

func TestProtectedConnectionsAreLimitedAndStayOpen(t *testing.T) {
	s := startServer(t)
	var streams []net.Conn
	for range 4 * testLimit {
		streams = append(streams, s.connectAndRequest("127.0.0.1", "/protect"))
	}
	requireEvicted(t, streams[testLimit])
	for index, stream := range streams[:testLimit] {
		if err := sendRequest(stream, "/"); err != nil {
			t.Errorf("protected connection %d has failed: %v", index, err)
		}
	}
}
