package connector

import (
	"fmt"
	"io"
	"net/http"
	"strconv"

	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/datafile"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/rpc"
)

// maxRequestSize is nbdkit's limit for one request.
const maxRequestSize = 64 << 20

// ServeHTTP serves the range requests into which nbdkit's curl plugin turns those of NBD.
func (c *Connector) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var err error
	switch request.Method {
	case http.MethodHead:
		err = c.serveSize(writer, request)
	case http.MethodPut:
		err = c.serveWrite(writer, request)
	default:
		err = c.serveRead(writer, request)
	}
	if err != nil {
		rpc.WriteError(writer, err)
	}
}

// serveSize answers the request with which nbdkit begins each connection.
func (c *Connector) serveSize(writer http.ResponseWriter, request *http.Request) error {
	size, err := c.Attach(request.Context())
	if err == nil {
		writer.Header().Set("Accept-Ranges", "bytes")
		writer.Header().Set("Content-Length", strconv.FormatInt(size, 10))
	}
	return err
}

func (c *Connector) serveRead(writer http.ResponseWriter, request *http.Request) error {
	var first, last int64
	if _, err := fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-%d", &first, &last); err != nil {
		return fmt.Errorf("%w: Range header: %w", rpc.ErrInvalidRequest, err)
	}
	// nbdkit asks for one byte more than it needs. That byte must not exceed a limit or touch another sector.
	if last > first && last%datafile.SectorSize == 0 {
		last--
	}
	last = min(last, first+maxRequestSize-1, c.size.Load()-1)
	if first < 0 || last < first {
		return fmt.Errorf("%w: the range begins at %d, outside the volume's %d bytes", rpc.ErrInvalidRequest, first, c.size.Load())
	}
	data := make([]byte, last-first+1)
	if err := c.Read(request.Context(), data, first); err != nil {
		return err
	}
	writer.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", first, last, c.size.Load()))
	writer.Header().Set("Content-Length", strconv.Itoa(len(data)))
	writer.WriteHeader(http.StatusPartialContent)
	_, _ = writer.Write(data) // nbdkit sees the failure of its connection.
	return nil
}

func (c *Connector) serveWrite(writer http.ResponseWriter, request *http.Request) error {
	var offset int64
	if _, err := fmt.Sscanf(request.Header.Get("Content-Range"), "bytes %d-", &offset); err != nil {
		return fmt.Errorf("%w: Content-Range header: %w", rpc.ErrInvalidRequest, err)
	}
	data, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxRequestSize))
	if err != nil {
		return err
	}
	return c.Write(request.Context(), data, offset)
}
