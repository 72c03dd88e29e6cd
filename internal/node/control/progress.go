package control

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"slices"
	"time"
)

const (
	// writeStallTimeout exceeds documentTimeout, because the kernel wakes a writer only after a third of the send buffer has drained.
	writeStallTimeout = 10 * documentTimeout
	responseChunkSize = 16 << 10
)

// progressReader calls onProgress after each read that returns data.
type progressReader struct {
	io.ReadCloser
	onProgress func()
}

func (r progressReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.ReadCloser.Read(buffer)
	if byteCount > 0 {
		r.onProgress()
	}
	return byteCount, err
}

// withIdleTimeout returns a context that ends after timeout without a 1xx response or a call of resetTimer.
func withIdleTimeout(parent context.Context, timeout time.Duration) (ctx context.Context, resetTimer, cancel func()) {
	ctx, cancelWithCause := context.WithCancelCause(parent)
	timer := time.AfterFunc(timeout, func() { cancelWithCause(fmt.Errorf("no progress for %v: %w", timeout, context.DeadlineExceeded)) })
	resetTimer = func() { timer.Reset(timeout) }
	trace := &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error { resetTimer(); return nil }}
	return httptrace.WithClientTrace(ctx, trace), resetTimer, func() { timer.Stop(); cancelWithCause(nil) }
}

// progressWriter extends the deadlines of a server's connection whenever the request or the response makes progress.
type progressWriter struct{ http.ResponseWriter }

// trackProgress replaces the total timeouts of one exchange with idle timeouts. It acknowledges each part of the request body
// with status 102, because the client cannot observe how its send buffer drains.
func trackProgress(writer http.ResponseWriter, request *http.Request) (http.ResponseWriter, *http.Request) {
	tracked, trackedRequest := progressWriter{writer}, request.WithContext(request.Context())
	trackedRequest.Body = progressReader{request.Body, func() {
		tracked.extendDeadlines()
		writer.WriteHeader(http.StatusProcessing)
	}}
	return tracked, trackedRequest
}

// extendDeadlines ignores errors: on a closed connection, the next read or write fails.
func (w progressWriter) extendDeadlines() {
	controller := http.NewResponseController(w.ResponseWriter)
	_ = controller.SetReadDeadline(time.Now().Add(documentTimeout))
	_ = controller.SetWriteDeadline(time.Now().Add(writeStallTimeout))
}

func (w progressWriter) Write(response []byte) (int, error) {
	writtenCount := 0
	for chunk := range slices.Chunk(response, responseChunkSize) {
		w.extendDeadlines()
		byteCount, err := w.ResponseWriter.Write(chunk)
		if writtenCount += byteCount; err != nil {
			return writtenCount, err
		}
	}
	return writtenCount, nil
}
