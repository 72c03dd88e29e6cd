package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/rpc"
	"github.com/jinhae-cloud/volease/replica"
)

const (
	stateLogName = "state.db"
	// volumeDirectoryName has one directory for each copy, named by the volume's ID.
	volumeDirectoryName = "volumes"
	// maxConcurrentOpenCount copies share each commit of the state log at the start.
	maxConcurrentOpenCount = 128
)

// multiServer is a server whose copies are added and deleted while it runs. The failure of a copy stops only that copy.
type multiServer struct {
	*server
	// ctx is that of all copies.
	ctx context.Context
}

// RunHost runs every copy in config.Directory until ctx ends, and then hands their terms over.
func RunHost(ctx context.Context, config Config) error {
	if config.Address.Addr().IsUnspecified() || config.Address.Port() == 0 {
		return fmt.Errorf("--listen is %s, expected an address at which other servers reach this one", config.Address)
	}
	server, err := openServer(config, stateLogName)
	if err != nil {
		return err
	}
	defer server.Close()
	ctx, stopCopies := context.WithCancel(ctx)
	defer stopCopies()
	s := &multiServer{server: server, ctx: ctx}
	mux := http.NewServeMux()
	s.addPlacementMethods(mux)
	return s.serveWhileRunning(ctx, mux, func(ctx context.Context) error {
		err := s.startStoredCopies()
		if err == nil {
			<-ctx.Done()
		}
		stopCopies()
		for _, c := range s.listCopies() {
			err = errors.Join(err, c.closeFiles((*replica.Copy).Close))
		}
		return err
	})
}

func (s *multiServer) startStoredCopies() error {
	parent := filepath.Join(s.directory, volumeDirectoryName)
	if err := createDirectory(parent); err != nil {
		return err
	}
	entries, err := os.ReadDir(parent)
	var group errgroup.Group
	group.SetLimit(maxConcurrentOpenCount)
	for _, entry := range entries {
		group.Go(func() error {
			if err := s.startStoredCopy(filepath.Join(parent, entry.Name())); err != nil {
				slog.Error("cannot open a copy", "directory", entry.Name(), "error", err)
			}
			return nil
		})
	}
	return errors.Join(err, group.Wait())
}

func (s *multiServer) startStoredCopy(directory string) error {
	file, err := readPlacementFile(directory)
	if err != nil {
		return err
	}
	c, err := s.openCopy(file.Volume, file.Placement)
	if err == nil {
		startCopy(c)
	}
	return err
}

// formatDirectoryName shortens an ID that is too long for a file name. The end of an ID is unique.
func formatDirectoryName(id string) string { return id[max(0, len(id)-unix.NAME_MAX):] }

// openCopy returns the server's copy of volume. If there is none, it creates an empty one with placement.
func (s *multiServer) openCopy(volume string, placement rpc.Placement) (*volumeCopy, error) {
	id, err := volease.ParseVolumeID(volume)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", rpc.ErrInvalidRequest, err)
	}
	s.mutex.Lock()
	if c := s.copies[id.String()]; c != nil || s.ctx.Err() != nil {
		s.mutex.Unlock()
		return c, s.ctx.Err()
	}
	c := s.newCopy(s.ctx, id, filepath.Join(s.directory, volumeDirectoryName, formatDirectoryName(id.String())))
	c.openMutex.Lock()
	defer c.openMutex.Unlock()
	s.copies[id.String()] = c
	s.mutex.Unlock()
	if err = c.placement.load(c.directory, id.String(), placement); err == nil {
		err = c.openFiles()
	}
	if err != nil {
		c.stop(err)
	}
	return c, err
}

// startCopy lets c compete, unless it already does. A failed copy stays in the server's status.
func startCopy(c *volumeCopy) {
	if c.runWhileOpen(c.ctx.Err) != nil || c.hasStarted.Swap(true) {
		return
	}
	go func() {
		if err := c.compete(); !errors.Is(err, context.Canceled) {
			slog.Error("the copy has failed", "volume", c.volume, "error", errors.Join(err, c.closeFiles((*replica.Copy).Close)))
		}
	}()
}

// deleteCopy deletes a copy that argument.Placement has removed, unless a later placement has added it again.
func (s *multiServer) deleteCopy(_ context.Context, argument rpc.Message) (rpc.Message, error) {
	c, _ := s.getCopy(argument.Volume) // Without a copy there is nothing to delete.
	if c == nil {
		return rpc.Message{}, nil
	}
	if own := c.placement.get(); isNewer(own, argument.Placement) {
		return rpc.Message{}, fmt.Errorf("%w: the copy has the later placement %v", rpc.ErrInvalidRequest, own.Servers)
	}
	// The operator may have named this server by another address than the placement does.
	if slices.Contains(argument.Placement.Servers, s.address) || slices.Contains(argument.Members, c.getStatus().ID) {
		return rpc.Message{}, fmt.Errorf("%w: the volume still uses the copy on %s; name the server as its placement %v does",
			rpc.ErrInvalidRequest, s.address, argument.Placement.Servers)
	}
	err := errors.Join(c.closeFiles((*replica.Copy).Delete), os.RemoveAll(c.directory), syncDirectory(filepath.Dir(c.directory)))
	if err == nil {
		s.removeCopy(c)
	}
	return rpc.Message{}, err
}

// promoteCopy reopens the copy, because it must not compete during its promotion.
func (s *multiServer) promoteCopy(ctx context.Context, argument rpc.Message) (rpc.Message, error) {
	c, err := s.getCopy(argument.Volume)
	if err != nil {
		return rpc.Message{}, err
	}
	closeError := c.closeFiles((*replica.Copy).Close)
	s.removeCopy(c)
	if c, err = s.openCopy(argument.Volume, c.placement.get()); err != nil {
		return rpc.Message{}, errors.Join(closeError, err)
	}
	defer startCopy(c)
	return rpc.Message{}, c.runWhileOpen(func() error {
		if c.local.GetStatus().Role == replica.RoleEmpty {
			return fmt.Errorf("%w: the copy is empty", rpc.ErrInvalidRequest)
		}
		return c.local.Promote(ctx)
	})
}

func (s *multiServer) removeCopy(c *volumeCopy) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if volume := c.volume.String(); s.copies[volume] == c {
		delete(s.copies, volume)
	}
}
