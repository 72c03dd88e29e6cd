// Package connector is the VM host's side of the store. It follows a volume's primary, repeats each request until a
// primary has served it, and exports the volume over NBD.
package connector

import (
	"context"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/rpc"
	"github.com/jinhae-cloud/volease/replica"
)

// Connector reads and writes one volume. Its methods are safe for concurrent use.
type Connector struct {
	router *router
	// size is set by Attach.
	size atomic.Int64
	// writeSemaphore admits one write at a time, in order of arrival, so that a repeated write cannot follow a
	// newer one. A store for deep queues would order ranges. It guards session.
	writeSemaphore *semaphore.Weighted
	// session is the zero value unless the outcome of each of its writes is known.
	session replica.Session
}

// New returns a connector. Many can share leases and transport.
func New(leases *volease.Client, transport *rpc.Client, volume volease.VolumeID) *Connector {
	return &Connector{router: newRouter(leases, transport, volume), writeSemaphore: semaphore.NewWeighted(1)}
}

// Attach fences every write that is still in transit, also those of an earlier connector, and returns the volume's size.
func (c *Connector) Attach(ctx context.Context) (size int64, err error) {
	err = c.repeatInOrder(ctx, c.openSession)
	return c.size.Load(), err
}

// FollowPlacement keeps the volume's servers known while no request is sent, until ctx ends. A failed path to the
// primary is reported through them.
func (c *Connector) FollowPlacement(ctx context.Context, interval time.Duration) {
	c.router.pollServers(ctx, interval, "get-placement", func(result rpc.Message) { c.router.updatePlacement(result.Placement) })
}

// Read fills buffer with the volume's data at offset.
func (c *Connector) Read(ctx context.Context, buffer []byte, offset int64) error {
	for chunk := range slices.Chunk(buffer, rpc.MaxTransferSize) {
		err := c.router.repeatAttempt(ctx, func(primary *route) error {
			result, err := c.router.callPrimary(primary, "read", rpc.Message{Offset: offset, Size: int64(len(chunk))})
			if err == nil && copy(chunk, result.Data) != len(chunk) {
				return io.ErrUnexpectedEOF
			}
			return err
		})
		if err != nil {
			return err
		}
		offset += int64(len(chunk))
	}
	return nil
}

// Write returns nil once data is durable on every current copy.
func (c *Connector) Write(ctx context.Context, data []byte, offset int64) error {
	for chunk := range slices.Chunk(data, rpc.MaxTransferSize) {
		if err := c.repeatInOrder(ctx, func(primary *route) error { return c.sendWrite(ctx, primary, chunk, offset) }); err != nil {
			return err
		}
		offset += int64(len(chunk))
	}
	return nil
}

// repeatInOrder is repeatAttempt after the earlier writes.
func (c *Connector) repeatInOrder(ctx context.Context, attempt func(*route) error) error {
	if err := c.writeSemaphore.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.writeSemaphore.Release(1)
	return c.router.repeatAttempt(ctx, attempt)
}

func (c *Connector) openSession(primary *route) error {
	result, err := c.router.callPrimary(primary, "attach", rpc.Message{})
	c.session = result.Session
	if err == nil {
		c.size.Store(result.Size)
		c.router.placement.Store(&result.Placement)
	}
	return err
}

// sendWrite sends nothing once its client has ended: a session that opened late may have replaced that of the VM's next host.
func (c *Connector) sendWrite(ctx context.Context, primary *route, data []byte, offset int64) error {
	if c.session.Token != primary.Token {
		if err := c.openSession(primary); err != nil {
			return err
		}
	}
	if err := checkClient(ctx); err != nil {
		return err
	}
	_, err := c.router.callPrimary(primary, "write", rpc.Message{Session: c.session, Offset: offset, Data: data})
	if err != nil {
		c.session = replica.Session{}
	}
	return err
}
