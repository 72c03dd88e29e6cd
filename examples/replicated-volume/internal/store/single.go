package store

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/replica"
)

// Single is a server with one copy, whose directory is self-contained.
type Single struct {
	Config
	Volume volease.VolumeID
	// Peers has the addresses of the other copies.
	Peers []string
}

// Create makes the empty directory one of the first copies of a volume of size bytes.
func (s Single) Create(ctx context.Context, size int64) error {
	return s.openAndRun(ctx, func(c *volumeCopy) error {
		if c.hasGeneration() {
			return fmt.Errorf("%s already has generation %s", c.directory, c.local.GetStatus().Generation)
		}
		if err := c.data.Create(size); err != nil {
			return err
		}
		return c.local.Initialize()
	})
}

// Promote makes the copy the sole copy, without proof that it is current. The data file may be a raw image.
func (s Single) Promote(ctx context.Context) error {
	return s.openAndRun(ctx, func(c *volumeCopy) error {
		if c.local.GetStatus().Role == replica.RoleEmpty {
			if err := c.data.Import(); err != nil {
				return err
			}
		}
		return c.local.Promote(ctx)
	})
}

// Serve runs the copy until ctx ends or the copy fails.
func (s Single) Serve(ctx context.Context) error {
	return s.openAndRun(ctx, func(c *volumeCopy) error {
		return c.server.serveWhileRunning(c.ctx, http.NewServeMux(), func(ctx context.Context) error {
			defer context.AfterFunc(ctx, func() { c.stop(context.Cause(ctx)) })()
			return c.compete()
		})
	})
}

func (s Single) openAndRun(ctx context.Context, run func(*volumeCopy) error) error {
	server, err := openServer(s.Config, "")
	if err != nil {
		return err
	}
	defer server.Close()
	c := server.newCopy(ctx, s.Volume, server.directory)
	c.placement.current.Servers = append([]string{server.address}, s.Peers...)
	if len(c.listPeers(c.placement.current)) != len(s.Peers) {
		return errOwnAddress
	}
	if err := c.openFiles(); err != nil {
		return err
	}
	server.copies[s.Volume.String()] = c
	return errors.Join(run(c), c.closeFiles((*replica.Copy).Close))
}
