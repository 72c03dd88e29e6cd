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

	"connectrpc.com/connect"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
)

// responseControllerKey is the context key of a Watch call's *http.ResponseController.
type responseControllerKey struct{}

// connectionKey is the context key of a request's *connection.
type connectionKey struct{}

// Serve runs the API on the listeners until ctx ends or a listener fails. It then calls
// Close, and closes the listeners afterwards, so that clients can confirm their stop.
func (a *Agent) Serve(ctx context.Context, listeners []net.Listener) (err error) {
	requestContext, cancelRequests := context.WithCancel(context.Background())
	server := &http.Server{
		Handler:           a.buildHandler(),
		Protocols:         &http.Protocols{},
		ReadHeaderTimeout: ioTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(serverLogHandler{a.config.Logger.Handler()}, slog.LevelWarn),
		BaseContext:       func(net.Listener) context.Context { return requestContext },
	}
	a.trackConnections(server)
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	failures := make(chan error, len(listeners))
	for _, listener := range listeners {
		go func() { failures <- server.Serve(listener) }()
	}
	select {
	case <-ctx.Done():
	case err = <-failures:
	}
	a.Close()

	// The last Release calls get their responses. Watch calls never end by themselves.
	flushContext, cancel := context.WithTimeout(context.Background(), flushTimeout)
	defer cancel()
	_ = server.Shutdown(flushContext)
	cancelRequests()
	return errors.Join(err, server.Close())
}

// trackConnections gives each request its connection, and tells the table when one closes.
func (a *Agent) trackConnections(server *http.Server) {
	var connections sync.Map // From net.Conn to *connection.
	server.ConnContext = func(ctx context.Context, socket net.Conn) context.Context {
		opened := &connection{openedAt: a.table.readRawTime()}
		connections.Store(socket, opened)
		return context.WithValue(ctx, connectionKey{}, opened)
	}
	server.ConnState = func(socket net.Conn, state http.ConnState) {
		if state != http.StateClosed {
			return
		}
		if closed, isKnown := connections.LoadAndDelete(socket); isKnown {
			a.table.recordClose(closed.(*connection))
		}
	}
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
	path, service := voleasev1.NewAgentServiceHandler(a,
		connect.WithReadMaxBytes(maxMessageBytes),
		connect.WithCodec(jsonCodec{"json"}),
		connect.WithCodec(jsonCodec{"json; charset=utf-8"}),
		// Compressing a response takes longer than sending it over a local socket.
		connect.WithCompressMinBytes(maxMessageBytes),
	)
	mux.Handle(path, service)
	mux.HandleFunc("POST "+voleasev1.AgentServiceWatchProcedure, func(response http.ResponseWriter, request *http.Request) {
		controller := http.NewResponseController(response)
		request = request.WithContext(context.WithValue(request.Context(), responseControllerKey{}, controller))
		if mediaType, _, _ := mime.ParseMediaType(request.Header.Get("Content-Type")); mediaType != "application/json" {
			service.ServeHTTP(response, request)
		} else if err := a.serveWatchAsJSONLines(response, request); err != nil {
			_ = connect.NewErrorWriter().Write(response, request, err) // The client may be gone.
		}
	})
	handleReflection(mux)
	return mux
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
