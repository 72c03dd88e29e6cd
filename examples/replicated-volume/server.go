package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/replica"
)

// server is one copy of the volume.
type server struct {
	name    string
	address netip.AddrPort
	peer    peerClient

	local *replica.Copy
	data  *os.File
	// size is that of data. A term must not ask the file system for it, which could hang without a timeout.
	size atomic.Int64
	// term is the latest term, or nil.
	term atomic.Pointer[replica.Term]
	// writeMutex gives both copies the same order of writes. A real store would lock ranges.
	writeMutex sync.Mutex
}

func (s *server) openAndRun(ctx context.Context, shared *options, directory string, run func(context.Context) error) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	// This process is the sole writer: its disk writes are synchronous, and the other copy fences those in transit.
	config := volease.Config{Name: s.name, SoleWriterFile: filepath.Join(directory, "volease.owner")}
	var dialer net.Dialer
	if s.address.IsValid() {
		anyPort := netip.AddrPortFrom(s.address.Addr(), 0)
		config.ServiceAddress = s.address.String()
		config.Listen = anyPort.String()
		dialer.LocalAddr = net.TCPAddrFromAddrPort(anyPort)
	}
	s.peer.volume, s.peer.callerID = shared.volume, rand.Text()
	s.peer.transport = &http.Transport{DialContext: dialer.DialContext}
	client, err := shared.openClient(config)
	if err != nil {
		return err
	}
	defer client.Close()
	s.local, err = replica.Open(replica.Config{
		Client: client, Volume: shared.volume, Directory: directory, Logger: slog.Default(),
		Peer: &s.peer, PeerTimeout: s.peer.timeout, Resynchronize: s.resynchronizePeer,
	})
	if err != nil {
		return err
	}
	defer s.local.Close()
	s.data, err = os.OpenFile(filepath.Join(directory, "data"), os.O_RDWR|os.O_CREATE|syscall.O_DSYNC, 0o600)
	if err != nil {
		return err
	}
	defer s.data.Close()
	// A write that a crash interrupted, or that failed, may be readable without being durable.
	if err := errors.Join(s.data.Sync(), s.dropPageCache()); err != nil {
		return err
	}
	info, err := s.data.Stat()
	if err != nil {
		return err
	}
	s.size.Store(info.Size())
	return run(ctx)
}

func (s *server) createVolume(size int64) error {
	if currentSize := s.size.Load(); currentSize != 0 {
		return fmt.Errorf("%s already has %d bytes", s.data.Name(), currentSize)
	}
	if err := s.setSize(size); err != nil {
		return err
	}
	return s.local.Initialize()
}

func (s *server) promoteCopy(ctx context.Context) error {
	if s.size.Load() == 0 {
		return fmt.Errorf("%s is empty, so it is not a copy of the volume", s.data.Name())
	}
	if err := s.checkDataFile(ctx); err != nil {
		return err
	}
	if err := s.setSize(s.size.Load()); err != nil { // A data file without a generation may have no size file.
		return err
	}
	return s.local.Promote(ctx)
}

// writeData is durable when it returns. It leaves no hole in a file that has been truncated, because that would read as zeros.
func (s *server) writeData(data []byte, offset int64) error {
	if err := s.checkMinSize(offset); err != nil {
		return err
	}
	if _, err := s.data.WriteAt(data, offset); err != nil {
		return errors.Join(err, s.dropPageCache())
	}
	return nil
}

// dropPageCache makes later reads see the disk. Linux keeps the data of a failed write in clean pages, which a
// resynchronization would take for stored.
func (s *server) dropPageCache() error {
	return unix.Fadvise(int(s.data.Fd()), 0, 0, unix.FADV_DONTNEED)
}

func (s *server) readData(buffer []byte, offset int64) error {
	_, err := s.data.ReadAt(buffer, offset)
	return err
}

func (s *server) serve(ctx context.Context) error {
	if err := s.checkDataFile(ctx); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", s.address.String())
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	s.addPrimaryMethods(mux)
	s.addSecondaryMethods(mux)
	return serveWhileRunning(ctx, listener, mux, func(ctx context.Context) error {
		return s.local.Run(ctx, func(ctx context.Context, term *replica.Term) error {
			if err := s.checkMinSize(s.size.Load()); err != nil { // The first request could make the intact copy stale.
				return err
			}
			s.term.Store(term)
			<-ctx.Done()
			return nil
		})
	})
}
