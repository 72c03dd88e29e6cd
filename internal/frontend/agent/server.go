package agent

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"mime"
	"net"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
)

// responseControllerKey is the context key of a Watch call's *http.ResponseController.
type responseControllerKey struct{}

// leaseIDProcedures are the methods whose requests name lease IDs or a session. They have a requestQuota of their
// own, so that large requests of other methods cannot cost a lease.
var leaseIDProcedures = []string{
	voleasev1.AgentServiceKeepAliveProcedure, voleasev1.AgentServiceReleaseProcedure, voleasev1.AgentServiceTransferProcedure,
	voleasev1.AgentServiceAnswerPeerQuestionProcedure, voleasev1.AgentServicePublishGenerationProcedure, voleasev1.AgentServiceUpdateReplicaProcedure,
	voleasev1.AgentServiceHeartbeatProcedure,
}

// Serve runs the API on the listeners until ctx ends or a listener fails. It then calls
// Close, and closes the listeners afterwards, so that clients can confirm their stop.
func (a *Agent) Serve(ctx context.Context, listeners []net.Listener) (err error) {
	requestContext, cancelRequests := context.WithCancel(context.Background())
	defer cancelRequests()
	handler := a.buildHandler()
	failures := make(chan error, len(listeners))
	var servers []*http.Server
	// Server.Close does not wait for a Server.Serve that has yet to start, which then closes its listener.
	var serving sync.WaitGroup
	defer serving.Wait()
	for _, listener := range listeners {
		server := a.newServer(requestContext, handler, computeConnectionLimit(len(listeners)))
		servers = append(servers, server)
		serving.Go(func() { failures <- server.Serve(listener) })
	}
	select {
	case <-ctx.Done():
	case err = <-failures:
	}
	a.Close()

	// The last Release calls get their responses. Watch calls never end by themselves.
	flushTimer := time.AfterFunc(flushTimeout, cancelRequests)
	defer flushTimer.Stop()
	for _, server := range servers {
		_ = server.Shutdown(requestContext)
		err = errors.Join(err, server.Close())
	}
	return err
}

// serverLogHandler moves the text of net/http's log lines into an attribute, because the
// rate limit of the log applies per message.
type serverLogHandler struct{ slog.Handler }

func (h serverLogHandler) Handle(ctx context.Context, record slog.Record) error {
	record.AddAttrs(slog.String("error", record.Message))
	record.Message = "API connection failed"
	return h.Handler.Handle(ctx, record)
}

func (a *Agent) buildHandler() http.Handler {
	mux := http.NewServeMux()
	volumeQuota := newRequestQuota()
	path, service := a.buildService(volumeQuota, maxMessageBytes)
	mux.Handle(path, volumeQuota.limitBodies(service))
	mux.Handle("POST "+voleasev1.AgentServiceWatchProcedure, volumeQuota.limitBodies(a.buildWatchHandler(service)))

	leaseQuota := newRequestQuota()
	_, leaseService := a.buildService(leaseQuota, maxLeaseIDMessageBytes)
	for _, procedure := range leaseIDProcedures {
		mux.Handle(procedure, leaseQuota.limitBodies(leaseService))
	}
	handleReflection(mux)
	return mux
}

func (a *Agent) buildService(quota requestQuota, maxRequestBytes int) (path string, service http.Handler) {
	return voleasev1.NewAgentServiceHandler(a,
		connect.WithReadMaxBytes(maxRequestBytes),
		connect.WithCodec(protoCodec{}),
		connect.WithCodec(jsonCodec{"json"}),
		connect.WithCodec(jsonCodec{"json; charset=utf-8"}),
		quota.limitDecompression(),
		// Compressing a response takes longer than sending it over a local socket.
		connect.WithCompressMinBytes(maxMessageBytes),
	)
}

func (a *Agent) buildWatchHandler(service http.Handler) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		controller := http.NewResponseController(response)
		request = request.WithContext(context.WithValue(request.Context(), responseControllerKey{}, controller))
		if mediaType, _, _ := mime.ParseMediaType(request.Header.Get("Content-Type")); mediaType != "application/json" {
			service.ServeHTTP(response, request)
			return
		}
		err := a.serveWatchAsJSONLines(response, request)
		if err != nil {
			_ = connect.NewErrorWriter().Write(response, request, err) // The client may be gone.
		}
	}
}

// serveWatchAsJSONLines serves Watch to plain HTTP clients, which cannot read Connect's binary
// stream framing. It returns an error only if it has written nothing.
func (a *Agent) serveWatchAsJSONLines(response http.ResponseWriter, request *http.Request) error {
	var message voleasev1.WatchRequest
	body, err := io.ReadAll(http.MaxBytesReader(response, request.Body, maxMessageBytes))
	if err == nil {
		err = jsonCodec{}.Unmarshal(body, &message)
	}
	if err != nil {
		return newArgumentError("read the request: %w", err)
	}
	hasStarted := false
	err = a.streamObservations(request.Context(), &message, func(message *voleasev1.WatchResponse) error {
		line, err := jsonCodec{}.Marshal(message)
		if err != nil {
			return err
		}
		hasStarted = true
		response.Header().Set("Content-Type", "application/jsonl")
		if _, err := response.Write(append(line, '\n')); err != nil {
			return err
		}
		return http.NewResponseController(response).Flush()
	})
	if hasStarted {
		return nil
	}
	return err
}
