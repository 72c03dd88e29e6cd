// Package monitoring serves a daemon's read-only HTTP endpoints (/livez, /readyz, /metrics and
// the status page) and reports its state to systemd.
//
// The endpoints have no authentication and change nothing. Connections, request sizes and
// request durations are bounded. Callers supply checks that return when their context ends.
package monitoring

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/support/connlimit"
)

const (
	// checkTimeout bounds one liveness or readiness check.
	checkTimeout = 2 * time.Second
	readTimeout  = 10 * time.Second
	// writeTimeout leaves the status page time to survey a cluster with many dead acceptors.
	writeTimeout       = 40 * time.Second
	minConnectionCount = 64
	maxConnectionCount = 512
	// maxRunningRequestCount applies to /metrics and to the status page, each.
	maxRunningRequestCount = 32
	maxHeaderBytes         = 16 << 10
)

// Config describes one daemon.
type Config struct {
	// Listen is the TCP address of the HTTP endpoints. If it is empty, there are none.
	Listen string
	Logger *slog.Logger
	// CheckLive returns nil after the event loop has run a task. It drives /livez and the
	// systemd watchdog.
	CheckLive func(context.Context) error
	// CheckReady returns the reason why the daemon cannot serve yet, or nil.
	CheckReady func(context.Context) error
	Collectors []prometheus.Collector
	// StatusPage is served at "/" if it is not nil.
	StatusPage http.Handler
}

// Server is the running monitoring of one daemon.
type Server struct {
	cancel     context.CancelFunc
	httpServer *http.Server
	goroutines sync.WaitGroup
}

// Start binds config.Listen and begins to report to systemd, if systemd started the process.
func Start(config Config) (*Server, error) {
	notifier, err := newSystemdNotifier(config)
	if err != nil {
		return nil, err
	}
	server := &Server{}
	if config.Listen != "" {
		if err := server.startHTTP(config); err != nil {
			return nil, err
		}
	}
	var ctx context.Context
	ctx, server.cancel = context.WithCancel(context.Background())
	if notifier != nil {
		server.goroutines.Go(func() { notifier.run(ctx) })
	}
	return server, nil
}

// Close closes all connections and tells systemd that the daemon is stopping.
func (s *Server) Close() error {
	defer s.goroutines.Wait()
	s.cancel()
	if s.httpServer == nil {
		return nil
	}
	return s.httpServer.Close()
}

func (s *Server) startHTTP(config Config) error {
	listener, err := net.Listen("tcp", config.Listen)
	if err != nil {
		return fmt.Errorf("bind metrics_listen: %w", err)
	}
	errorLog := slog.NewLogLogger(config.Logger.Handler(), slog.LevelWarn)
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(config.Collectors...)

	mux := http.NewServeMux()
	mux.Handle("GET /livez", newCheckHandler(config.CheckLive))
	mux.Handle("GET /readyz", newCheckHandler(config.CheckReady))
	mux.Handle("GET /metrics", limitConcurrency(promhttp.HandlerFor(registry, promhttp.HandlerOpts{ErrorLog: errorLog})))
	if config.StatusPage != nil {
		mux.Handle("GET /{$}", limitConcurrency(config.StatusPage))
	}
	s.httpServer = &http.Server{
		Handler:        mux,
		ReadTimeout:    readTimeout,
		WriteTimeout:   writeTimeout,
		MaxHeaderBytes: maxHeaderBytes,
		ErrorLog:       errorLog,
	}
	s.goroutines.Go(func() {
		err := connlimit.Serve(s.httpServer, listener, computeConnectionLimit())
		if !errors.Is(err, http.ErrServerClosed) {
			config.Logger.Error("monitoring endpoints stopped", "error", err)
		}
	})
	return nil
}

// computeConnectionLimit leaves nearly all file descriptors to the daemon's own work.
func computeConnectionLimit() int {
	var descriptors unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &descriptors) // It fails only for invalid arguments.
	return int(min(maxConnectionCount, max(minConnectionCount, descriptors.Cur/128)))
}

// limitConcurrency keeps the requests of evicted connections from accumulating in handler.
func limitConcurrency(handler http.Handler) http.HandlerFunc {
	slots := semaphore.NewWeighted(maxRunningRequestCount)
	return func(response http.ResponseWriter, request *http.Request) {
		if err := slots.Acquire(request.Context(), 1); err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		}
		defer slots.Release(1)
		handler.ServeHTTP(response, request)
	}
}

func runCheck(ctx context.Context, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	return check(ctx)
}

func newCheckHandler(check func(context.Context) error) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		if err := runCheck(request.Context(), check); err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(response, "ok")
	}
}
