package monitoring

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func newConfig() Config {
	return Config{
		Logger:     slog.New(slog.DiscardHandler),
		CheckLive:  func(context.Context) error { return nil },
		CheckReady: func(context.Context) error { return errors.New("restart wait\nMAINPID=1") },
	}
}

func startServer(t *testing.T, config Config) *Server {
	t.Helper()
	server, err := Start(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Close() })
	return server
}

func TestEndpoints(t *testing.T) {
	config := newConfig()
	config.Listen = testenv.FindFreeAddress(t).String()
	config.StatusPage = http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(response, "status page")
	})
	startServer(t, config)
	for _, test := range []struct {
		method, path, expectedBody string
		expectedCode               int
	}{
		{"GET", "/livez", "ok", 200},
		{"GET", "/readyz", "restart wait", 503},
		{"GET", "/metrics", "process_cpu_seconds_total", 200},
		{"GET", "/", "status page", 200},
		{"GET", "/other", "not found", 404},
		{"POST", "/", "Not Allowed", 405},
	} {
		request, err := http.NewRequestWithContext(t.Context(), test.method, "http://"+config.Listen+test.path, nil)
		if err != nil {
			t.Fatal(err)
		}
		response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
		if err != nil {
			t.Fatal(err)
		}
		body, err := io.ReadAll(response.Body)
		if err := errors.Join(err, response.Body.Close()); err != nil {
			t.Fatal(err)
		}
		if response.StatusCode != test.expectedCode || !strings.Contains(string(body), test.expectedBody) {
			t.Errorf("%s %s = %d %q, expected %d %q", test.method, test.path, response.StatusCode, body, test.expectedCode, test.expectedBody)
		}
	}
	if _, err := Start(config); err == nil || !strings.Contains(err.Error(), "metrics_listen") {
		t.Errorf("second Start on %s returned %v, expected an error that names metrics_listen", config.Listen, err)
	}
}

func TestWatchdogFollowsEventLoop(t *testing.T) {
	path := filepath.Join(t.TempDir(), "notify")
	socket, err := net.ListenPacket("unixgram", path)
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	t.Setenv("NOTIFY_SOCKET", path)
	t.Setenv("WATCHDOG_USEC", "3000")

	// The loop responds to the first two checks and fails all later ones.
	checkCount := 0
	failedRepeatedly := make(chan struct{})
	config := newConfig()
	config.CheckLive = func(context.Context) error {
		checkCount++
		if checkCount <= 2 {
			return nil
		}
		if checkCount == 5 {
			close(failedRepeatedly)
		}
		return context.DeadlineExceeded
	}
	server := startServer(t, config)
	<-failedRepeatedly
	if err := server.Close(); err != nil {
		t.Fatal(err)
	}

	const alive = "READY=1\nWATCHDOG=1\nSTATUS=not ready: restart wait MAINPID=1"
	if err := socket.SetDeadline(time.Now().Add(time.Minute)); err != nil {
		t.Fatal(err)
	}
	buffer := make([]byte, 1024)
	for index, expected := range []string{alive, alive, "STOPPING=1"} {
		size, _, err := socket.ReadFrom(buffer)
		if err != nil || string(buffer[:size]) != expected {
			t.Fatalf("notification %d = %q, %v; expected %q", index, buffer[:size], err, expected)
		}
	}
}
