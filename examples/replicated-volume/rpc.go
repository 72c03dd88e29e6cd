package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/replica"
)

const (
	// maxDataSize is nbdkit's limit for one request.
	maxDataSize    = 64 << 20
	maxMessageSize = maxDataSize + 4096
)

// errInvalidRequest is the only error after which a call is not repeated.
var errInvalidRequest = errors.New("invalid request")

// message is the argument and the result of every method. Each uses a few of the fields.
type message struct {
	// Volume keeps a wrong or reused address from reaching the copy of another volume.
	Volume string
	// Caller is the peerClient.callerID of a copy. It keeps a wrong --peer from letting a copy confirm itself.
	Caller string
	// Token names the term for which the connector means a request.
	Token        uint64
	Session      replica.Session
	Generation   volease.Generation
	Offset, Size int64
	Data         []byte
}

func callMethod(ctx context.Context, transport *http.Transport, address, method string, argument message) (message, error) {
	var body bytes.Buffer
	if err := gob.NewEncoder(&body).Encode(argument); err != nil {
		return message{}, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address+"/"+method, &body)
	if err != nil {
		return message{}, err
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return message{}, err
	}
	defer response.Body.Close()
	encoded, err := io.ReadAll(io.LimitReader(response.Body, maxMessageSize))
	var result message
	switch {
	case err != nil:
	case response.StatusCode == http.StatusOK:
		err = gob.NewDecoder(bytes.NewReader(encoded)).Decode(&result)
	case response.StatusCode == http.StatusBadRequest:
		err = fmt.Errorf("%w: %s", errInvalidRequest, bytes.TrimSpace(encoded))
	default:
		err = fmt.Errorf("%s at %s: %s", method, address, bytes.TrimSpace(encoded))
	}
	return result, err
}

func (s *server) addMethod(mux *http.ServeMux, method string, handle func(ctx context.Context, argument message, result *message) error) {
	mux.HandleFunc("POST /"+method, func(writer http.ResponseWriter, request *http.Request) {
		var argument, result message
		if err := gob.NewDecoder(http.MaxBytesReader(writer, request.Body, maxMessageSize)).Decode(&argument); err != nil {
			writeError(writer, err)
			return
		}
		if volume := s.peer.volume.String(); argument.Volume != volume {
			writeError(writer, fmt.Errorf("this is a copy of %s, not of %s", volume, argument.Volume))
			return
		}
		if argument.Caller == s.peer.callerID {
			writeError(writer, errors.New("--peer is the address of this copy itself"))
			return
		}
		err := handle(request.Context(), argument, &result)
		if err := cmp.Or(s.checkIntegrity(), err); err != nil {
			writeError(writer, err)
			return
		}
		_ = gob.NewEncoder(writer).Encode(result) // The caller sees the failure of its connection.
	})
}

func writeError(writer http.ResponseWriter, err error) {
	status := http.StatusServiceUnavailable
	if errors.Is(err, errInvalidRequest) {
		status = http.StatusBadRequest
	}
	http.Error(writer, err.Error(), status)
}

// serveWhileRunning serves handler until run returns. If the listener fails, the context of run ends.
func serveWhileRunning(ctx context.Context, listener net.Listener, handler http.Handler, run func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	httpServer := &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute}
	defer httpServer.Close()
	go func() { cancel(httpServer.Serve(listener)) }()
	cancel(run(ctx))
	return context.Cause(ctx)
}
