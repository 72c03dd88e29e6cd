package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/replica"
)

// retryInterval separates the attempts of a request while the primary stays the same.
const retryInterval = 20 * time.Millisecond

// sectorSize is the smallest unit in which a disk can be unreadable.
const sectorSize = 512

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
	// writeSemaphore admits one write at a time, in order of arrival, so that a repeated write cannot follow a
	// newer one. A real store would order ranges. It guards session.
	writeSemaphore *semaphore.Weighted
	// session is the zero value unless the outcome of each of its writes is known.
	session replica.Session
}

func newConnector(client *volease.Client, volume volease.VolumeID) *connector {
	c := &connector{client: client, volume: volume, transport: http.Transport{MaxIdleConnsPerHost: 16}, writeSemaphore: semaphore.NewWeighted(1)}
	c.route.Store(newRoute(volease.Holder{}))
	return c
}

func runConnector(ctx context.Context, shared *options, nbdSocket string) error {
	client, err := shared.openClient(volease.Config{})
	if err != nil {
		return err
	}
	defer client.Close()
	c := newConnector(client, shared.volume)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return c.followPrimary(ctx) })
	group.Go(func() error { return runNBDServer(ctx, nbdSocket, c) })
	return group.Wait()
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
		c.route.Swap(newRoute(holder)).cancel()
		go slog.Info("following a new primary", "server", holder.Server, "token", holder.Token) // The log may block.
	}
}

// repeatAttempt calls attempt with the current primary until it succeeds or is invalid.
func (c *connector) repeatAttempt(ctx context.Context, attempt func(*route) error) error {
	for ctx.Err() == nil {
		current := c.route.Load()
		if current.Token != 0 {
			if err := attempt(current); err == nil || errors.Is(err, errInvalidRequest) {
				return err
			}
			c.lookUpPrimary(current.ctx)
		}
		select {
		case <-current.ctx.Done():
		case <-time.After(retryInterval):
		}
	}
	return ctx.Err()
}

// repeatInOrder is repeatAttempt after the earlier writes.
func (c *connector) repeatInOrder(ctx context.Context, attempt func(*route) error) error {
	if err := c.writeSemaphore.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.writeSemaphore.Release(1)
	return c.repeatAttempt(ctx, attempt)
}

func (c *connector) callPrimary(primary *route, method string, argument message) (message, error) {
	argument.Volume, argument.Token = c.volume.String(), primary.Token
	return callMethod(primary.ctx, &c.transport, primary.ServiceAddress, method, argument)
}

// openSession fences every write that is still in transit, also those of an earlier connector.
func (c *connector) openSession(primary *route) error {
	result, err := c.callPrimary(primary, "attach", message{})
	c.session = result.Session
	if err == nil {
		c.size.Store(result.Size)
	}
	return err
}

// sendWrite sends nothing once its client has ended: a session that opened late may have replaced that of the VM's next host.
func (c *connector) sendWrite(ctx context.Context, primary *route, offset int64, data []byte) error {
	if c.session.Token != primary.Token {
		if err := c.openSession(primary); err != nil {
			return err
		}
	}
	if err := checkClient(ctx); err != nil {
		return err
	}
	_, err := c.callPrimary(primary, "write", message{Session: c.session, Offset: offset, Data: data})
	if err != nil {
		c.session = replica.Session{}
	}
	return err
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
	err := c.repeatInOrder(request.Context(), c.openSession)
	if err == nil {
		writer.Header().Set("Accept-Ranges", "bytes")
		writer.Header().Set("Content-Length", strconv.FormatInt(c.size.Load(), 10))
	}
	return err
}

func (c *connector) serveRead(writer http.ResponseWriter, request *http.Request) error {
	var first, last int64
	if _, err := fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-%d", &first, &last); err != nil {
		return fmt.Errorf("%w: Range header: %w", errInvalidRequest, err)
	}
	// nbdkit asks for one byte more than it needs. That byte must not exceed a limit or touch another sector.
	if last > first && last%sectorSize == 0 {
		last--
	}
	last = min(last, first+maxDataSize-1, c.size.Load()-1)
	var result message
	err := c.repeatAttempt(request.Context(), func(primary *route) (err error) {
		result, err = c.callPrimary(primary, "read", message{Offset: first, Size: last - first + 1})
		return err
	})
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
	if err != nil {
		return err
	}
	return c.repeatInOrder(request.Context(), func(primary *route) error { return c.sendWrite(request.Context(), primary, offset, data) })
}
