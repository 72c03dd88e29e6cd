package rpc

import (
	"context"
	"errors"
	"net"
	"net/http"
	"strconv"
	"time"
)

// HeartbeatTimeout is a timeout for a method with heartbeats. It expires only if the server or the network has failed.
const HeartbeatTimeout = time.Second

const heartbeatInterval = HeartbeatTimeout / 4

// Method implements one call, and is its HTTP handler.
type Method func(ctx context.Context, argument Message) (Message, error)

type writerKey struct{}

// ReportSlowStep restarts the caller's timeout after a step that began at startTime, unless that was too short to matter.
// Only the goroutine of a method without heartbeats may call it, with the ctx of that method.
func ReportSlowStep(ctx context.Context, startTime time.Time) {
	if writer, exists := ctx.Value(writerKey{}).(http.ResponseWriter); exists && time.Since(startTime) > progressPollInterval {
		writer.WriteHeader(http.StatusProcessing)
	}
}

func (m Method) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	result, err := m.handleRequest(context.WithValue(request.Context(), writerKey{}, writer), request)
	if err == nil {
		err = encodeMessage(writer.Header(), result)
	}
	if err != nil {
		WriteError(writer, err)
		return
	}
	writeResponse(writer, http.StatusOK, result.Data)
}

func (m Method) handleRequest(ctx context.Context, request *http.Request) (Message, error) {
	body, err := readBody(request.Body, request.ContentLength)
	if err != nil {
		return Message{}, err
	}
	argument, err := decodeMessage(request.Header, body)
	if err != nil {
		return Message{}, err
	}
	return m(ctx, argument)
}

// WithHeartbeats returns a handler that sends interim responses while m runs. The caller's timeout then covers the
// delivery of the call, and not its duration.
func (m Method) WithHeartbeats() http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		Method(func(ctx context.Context, argument Message) (Message, error) {
			finished := make(chan struct{})
			timer := time.AfterFunc(heartbeatInterval, func() { sendHeartbeats(writer, finished) })
			defer func() {
				if !timer.Stop() {
					finished <- struct{}{}
				}
			}()
			return m(ctx, argument)
		}).ServeHTTP(writer, request)
	})
}

func sendHeartbeats(writer http.ResponseWriter, finished <-chan struct{}) {
	for {
		writer.WriteHeader(http.StatusProcessing)
		select {
		case <-finished:
			return
		case <-time.After(heartbeatInterval):
		}
	}
}

// WriteError sends err as the response.
func WriteError(writer http.ResponseWriter, err error) {
	statusCode := http.StatusServiceUnavailable
	if errors.Is(err, ErrInvalidRequest) {
		statusCode = http.StatusBadRequest
	}
	writer.Header().Set("Content-Type", "text/plain; charset=utf-8")
	writeResponse(writer, statusCode, []byte(err.Error()))
}

func writeResponse(writer http.ResponseWriter, statusCode int, body []byte) {
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	writer.WriteHeader(statusCode)
	_, _ = writer.Write(body) // The caller sees the failure of its connection.
}

// ServeWhileRunning serves handler until run returns. If the listener fails, the context of run ends.
func ServeWhileRunning(ctx context.Context, listener net.Listener, handler http.Handler, run func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	httpServer := &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute}
	defer httpServer.Close()
	go func() { cancel(httpServer.Serve(listener)) }()
	cancel(run(ctx))
	return context.Cause(ctx)
}
