package agent

import (
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"
)

// requestQuota bounds the bytes in the running requests of a group of methods. It refuses a request
// instead of delaying it, because an unread HTTP/2 stream would block the others on its connection.
type requestQuota struct{ bytes *semaphore.Weighted }

func newRequestQuota() requestQuota {
	return requestQuota{semaphore.NewWeighted(maxRunningRequestBytes)}
}

// reservation is the part of a requestQuota that one request uses.
type reservation struct {
	quota         requestQuota
	readBytes     int64
	reservedBytes int64
}

// reservationKey is the context key of a request's *reservation.
type reservationKey struct{}

func (r *reservation) readFrom(source io.Reader, buffer []byte) (int, error) {
	count, err := source.Read(buffer)
	r.readBytes += int64(count)
	missingBytes := r.readBytes - quotaExemptBytes - r.reservedBytes
	if missingBytes <= 0 {
		return count, err
	}
	if !r.quota.bytes.TryAcquire(missingBytes) {
		// The other requests would be refused too if this one kept its bytes until it has been answered.
		r.release()
		return 0, connect.NewError(connect.CodeResourceExhausted,
			fmt.Errorf("running requests would exceed the limit of %d bytes; retry, or send smaller batches", maxRunningRequestBytes))
	}
	r.reservedBytes += missingBytes
	return count, err
}

func (r *reservation) release() {
	r.quota.bytes.Release(r.reservedBytes)
	*r = reservation{quota: r.quota}
}

// limitBodies counts each request's body against the quota until next returns.
func (q requestQuota) limitBodies(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		body := &meteredBody{ReadCloser: request.Body, reservation: reservation{quota: q}, response: response}
		defer body.reservation.release()
		request = request.WithContext(context.WithValue(request.Context(), reservationKey{}, &body.reservation))
		request.Body = body
		next.ServeHTTP(response, request)
	})
}

type meteredBody struct {
	io.ReadCloser
	reservation reservation
	response    http.ResponseWriter
	hasDeadline bool
}

func (b *meteredBody) Read(buffer []byte) (int, error) {
	count, err := b.reservation.readFrom(b.ReadCloser, buffer)
	if err == nil && b.reservation.reservedBytes > 0 && !b.hasDeadline {
		// A stalled client must not keep its reservation. The deadline has no effect after the body's end.
		b.hasDeadline = true
		err = http.NewResponseController(b.response).SetReadDeadline(time.Now().Add(bodyTimeout))
	}
	return count, err
}

// limitDecompression counts the output of each running decompression against the quota.
func (q requestQuota) limitDecompression() connect.HandlerOption {
	return connect.WithCompression("gzip",
		func() connect.Decompressor { return &meteredDecompressor{reservation: reservation{quota: q}} },
		func() connect.Compressor { return gzip.NewWriter(io.Discard) })
}

type meteredDecompressor struct {
	gzip.Reader
	reservation reservation
}

func (d *meteredDecompressor) Read(buffer []byte) (int, error) {
	return d.reservation.readFrom(&d.Reader, buffer)
}

func (d *meteredDecompressor) Close() error {
	d.reservation.release()
	return d.Reader.Close()
}
