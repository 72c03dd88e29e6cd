// Package store is the storage server: it keeps copies of volumes on a replica.Host, serves the volumes of which it is
// primary, and mirrors their writes to the other copies.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/rpc"
	"github.com/jinhae-cloud/volease/replica"
)

// Config describes a server.
type Config struct {
	// Leases configures the server's volease client. Open sets its addresses and its SoleWriterFile.
	Leases    volease.Config
	Directory string
	// Address is where the server listens, and its name in placements.
	Address netip.AddrPort
	// Host may set the timeouts and limits.
	Host replica.HostConfig
	// RemoveCopy, if set, serves `volease evict --remove-copies`.
	RemoveCopy RemoveCopyFunc
}

// server is what the copies of one process share.
type server struct {
	address      string
	directory    string
	peerTimeout  time.Duration
	diskTimeout  time.Duration
	leases       *volease.Client
	transport    *rpc.Client
	host         *replica.Host
	reports      reportQueue
	removeCopyAt RemoveCopyFunc
	removalSlots *semaphore.Weighted

	mutex  sync.Mutex
	copies map[string]*volumeCopy
}

// openServer keeps the state of all copies in the file stateFileName, or that of each in its directory if the name is empty.
func openServer(config Config, stateFileName string) (*server, error) {
	if config.Directory == "" {
		return nil, errors.New("DIRECTORY is an empty string")
	}
	s := &server{
		address:      config.Address.String(),
		directory:    filepath.Clean(config.Directory), // MkdirAll must create the directory that package replica locks.
		peerTimeout:  cmp.Or(config.Host.PeerTimeout, replica.DefaultHostPeerTimeout),
		diskTimeout:  cmp.Or(config.Host.DiskTimeout, replica.DefaultDiskTimeout),
		transport:    rpc.NewClient(config.Address.Addr()),
		copies:       map[string]*volumeCopy{},
		removeCopyAt: config.RemoveCopy,
		removalSlots: semaphore.NewWeighted(maxConcurrentRemovalCount),
	}
	err := createDirectory(s.directory)
	if err != nil {
		return nil, err
	}
	// This process is the sole writer: its disk writes are synchronous, and the other copies fence those in transit.
	config.Leases.SoleWriterFile = filepath.Join(s.directory, "volease.owner")
	config.Leases.ServiceAddress, config.Leases.Listen = "", ""
	if config.Address.IsValid() {
		config.Leases.ServiceAddress, config.Leases.Listen = s.address, netip.AddrPortFrom(config.Address.Addr(), 0).String()
	}
	if s.leases, err = volease.Open(config.Leases); err != nil {
		return nil, err
	}
	config.Host.Client, config.Host.Call, config.Host.Logger = s.leases, s.callHost, slog.Default()
	if stateFileName != "" {
		config.Host.StateFile = filepath.Join(s.directory, stateFileName)
	}
	if s.host, err = replica.OpenHost(config.Host); err != nil {
		return nil, errors.Join(err, s.leases.Close())
	}
	return s, nil
}

func (s *server) Close() error { return errors.Join(s.host.Close(), s.leases.Close()) }

// serveWhileRunning adds the methods of every server to mux, and serves it until run returns.
func (s *server) serveWhileRunning(ctx context.Context, mux *http.ServeMux, run func(context.Context) error) error {
	listener, err := net.Listen("tcp", s.address)
	if err != nil {
		return err
	}
	s.addPrimaryMethods(mux)
	s.addSecondaryMethods(mux)
	s.addHandoverMethods(mux)
	s.addStatusMethods(mux)
	return rpc.ServeWhileRunning(ctx, listener, mux, func(ctx context.Context) error {
		go s.pollPeers(ctx)
		go s.checkCopies(ctx)
		go s.scrubCopies(ctx)
		return run(ctx)
	})
}

// callHost is the transport of the replica.Host.
func (s *server) callHost(ctx context.Context, address string, message []byte) ([]byte, error) {
	result, err := s.transport.Call(ctx, address, "call-host", rpc.Message{Data: message})
	return result.Data, err
}

func (s *server) getCopy(volume string) (*volumeCopy, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if c := s.copies[volume]; c != nil {
		return c, nil
	}
	return nil, fmt.Errorf("this server has no copy of %s", volume)
}

func (s *server) listCopies() []*volumeCopy {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Values(s.copies))
}

// copyMethod is a method of one copy.
type copyMethod func(c *volumeCopy, ctx context.Context, argument rpc.Message) (rpc.Message, error)

// routeToCopy returns a method that calls method on the copy that its argument names.
func (s *server) routeToCopy(method copyMethod) rpc.Method {
	return func(ctx context.Context, argument rpc.Message) (result rpc.Message, err error) {
		c, err := s.getCopy(argument.Volume)
		if err == nil {
			err = c.runWhileOpen(func() error {
				result, err = method(c, ctx, argument)
				return cmp.Or(c.data.Check(), err)
			})
		}
		return result, err
	}
}

// createDirectory is os.MkdirAll, and makes the directory's entry durable.
func createDirectory(path string) error {
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return syncDirectory(filepath.Dir(path))
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// sleep reports whether ctx has lasted for duration.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
