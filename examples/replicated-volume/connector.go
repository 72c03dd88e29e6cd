package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/jinhae-cloud/volease"
)

// retryInterval separates the attempts of a request while the primary stays the same.
const retryInterval = 20 * time.Millisecond

// route is a primary, with a context that ends when the next one is known.
type route struct {
	volease.Holder
	ctx    context.Context
	cancel context.CancelFunc
}

func newRoute(holder volease.Holder) *route {
	ctx, cancel := context.WithCancel(context.Background())
	return &route{holder, ctx, cancel}
}

// connector runs on the VM host. nbdkit implements NBD, and its curl plugin turns each request into an HTTP
// range request, which the connector repeats until a primary has served it.
type connector struct {
	client    *volease.Client
	volume    volease.VolumeID
	transport http.Transport
	route     atomic.Pointer[route]
	// routeMutex serializes the changes of route.
	routeMutex sync.Mutex
	// size is set by the HEAD request with which nbdkit begins each connection.
	size atomic.Int64
}

func runConnector(ctx context.Context, shared *options, nbdSocket string) error {
	client, err := shared.openClient(volease.Config{})
	if err != nil {
		return err
	}
	defer client.Close()
	directory, err := os.MkdirTemp("", "connector")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(directory) }() // It holds only a socket.
	httpSocket := filepath.Join(directory, "http.sock")
	listener, err := net.Listen("unix", httpSocket)
	if err != nil {
		return err
	}
	c := &connector{client: client, volume: shared.volume, transport: http.Transport{MaxIdleConnsPerHost: 16}}
	c.route.Store(newRoute(volease.Holder{}))
	return serveWhileRunning(ctx, listener, c, func(ctx context.Context) error {
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() error { return c.followPrimary(ctx) })
		group.Go(func() error { return runNBDServer(ctx, nbdSocket, httpSocket) })
		return group.Wait()
	})
}

func runNBDServer(ctx context.Context, nbdSocket, httpSocket string) error {
	command := exec.CommandContext(ctx, "nbdkit", "--exit-with-parent", "--unix", nbdSocket, "curl", "url=http://localhost/", "unix-socket-path="+httpSocket, "proxy=")
	command.Stderr = os.Stderr
	err := command.Run()
	if ctx.Err() != nil {
		return errors.Join(ctx.Err(), os.Remove(nbdSocket))
	}
	return errors.Join(errors.New("nbdkit has stopped"), err)
}

func (c *connector) followPrimary(ctx context.Context) error {
	for {
		holder, err := c.client.WaitForHolder(ctx, c.volume, c.route.Load().Token)
		if err != nil {
			return err
		}
		c.updateRoute(holder)
	}
}

// lookUpPrimary follows a failed attempt. A process that has exited notifies no watcher, so followPrimary
// alone would find its successor up to one renewal interval later.
func (c *connector) lookUpPrimary(ctx context.Context) {
	holder, err := c.client.Lookup(ctx, c.volume)
	if err == nil {
		c.updateRoute(holder)
	}
}

// updateRoute ignores holder unless its token is the highest so far.
func (c *connector) updateRoute(holder volease.Holder) {
	c.routeMutex.Lock()
	defer c.routeMutex.Unlock()
	if holder.Token > c.route.Load().Token {
		slog.Info("following a new primary", "server", holder.Server, "token", holder.Token)
		c.route.Swap(newRoute(holder)).cancel()
	}
}

// callPrimary abandons an attempt only when its term has ended, so that it cannot take effect after its repetition.
func (c *connector) callPrimary(ctx context.Context, method string, argument message) (message, error) {
	for ctx.Err() == nil {
		current := c.route.Load()
		argument.Token = current.Token
		if current.Token != 0 {
			result, err := callMethod(current.ctx, &c.transport, current.ServiceAddress, method, argument)
			if err == nil || errors.Is(err, errInvalidRequest) {
				return result, err
			}
			c.lookUpPrimary(current.ctx)
		}
		select {
		case <-current.ctx.Done():
		case <-time.After(retryInterval):
		}
	}
	return message{}, ctx.Err()
}

func (c *connector) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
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
		writeError(writer, err)
	}
}

func (c *connector) serveSize(writer http.ResponseWriter, request *http.Request) error {
	result, err := c.callPrimary(request.Context(), "read", message{})
	if err == nil {
		c.size.Store(result.Size)
		writer.Header().Set("Accept-Ranges", "bytes")
		writer.Header().Set("Content-Length", strconv.FormatInt(result.Size, 10))
	}
	return err
}

func (c *connector) serveRead(writer http.ResponseWriter, request *http.Request) error {
	var first, last int64
	if _, err := fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-%d", &first, &last); err != nil {
		return fmt.Errorf("%w: Range header: %w", errInvalidRequest, err)
	}
	last = min(last, c.size.Load()-1)
	result, err := c.callPrimary(request.Context(), "read", message{Offset: first, Size: last - first + 1})
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", first, last, result.Size))
	writer.Header().Set("Content-Length", strconv.Itoa(len(result.Data)))
	writer.WriteHeader(http.StatusPartialContent)
	_, _ = writer.Write(result.Data) // nbdkit sees the failure of its connection.
	return nil
}

func (c *connector) serveWrite(writer http.ResponseWriter, request *http.Request) error {
	var offset int64
	if _, err := fmt.Sscanf(request.Header.Get("Content-Range"), "bytes %d-", &offset); err != nil {
		return fmt.Errorf("%w: Content-Range header: %w", errInvalidRequest, err)
	}
	data, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxDataSize))
	if err == nil {
		_, err = c.callPrimary(request.Context(), "write", message{Offset: offset, Data: data})
	}
	return err
}
