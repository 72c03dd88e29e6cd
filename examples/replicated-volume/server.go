package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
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

// dataFile is an *os.File. Tests inject disk faults through it.
type dataFile interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Name() string
	Fd() uintptr
	Sync() error
	Truncate(size int64) error
}

// server is one copy of the volume.
type server struct {
	name    string
	address netip.AddrPort
	peer    peerClient

	local *replica.Copy
	// openFile is local.OpenFile.
	openFile func(name string, flag int) (*os.File, error)
	// cancel stops the server.
	cancel       context.CancelCauseFunc
	data         dataFile
	statusAtOpen fileStatus
	// size is the volume's size, or 0 while it is unknown.
	size atomic.Int64
	// integrityMutex guards integrityError, and makes a change of size atomic with that of data.
	integrityMutex sync.Mutex
	integrityError error
	// term is the latest term, or nil.
	term atomic.Pointer[replica.Term]
	// writeMutex gives both copies the same order of writes. A real store would lock ranges.
	writeMutex sync.Mutex
}

func (s *server) openAndRun(ctx context.Context, shared *options, directory string, run func(context.Context) error) error {
	if directory == "" {
		return errors.New("DIRECTORY is an empty string")
	}
	directory = filepath.Clean(directory) // MkdirAll must create the directory that replica.Open locks.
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
	s.peer.checkIntegrity = s.checkIntegrity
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
	s.openFile = s.local.OpenFile
	if err := s.checkStateFiles(); err != nil {
		return err
	}
	// The data file may be a symbolic link: it is opened once, and the stored identity refuses another target.
	s.data, err = s.openFile("data", os.O_RDWR|os.O_CREATE|syscall.O_DSYNC)
	if err != nil {
		return err
	}
	defer s.closeData()
	// A write that a crash interrupted, or that failed, may be readable without being durable.
	if err := errors.Join(s.data.Sync(), s.dropPageCache()); err != nil {
		return err
	}
	s.statusAtOpen, err = getFileStatus(int(s.data.Fd()), "")
	if err != nil {
		return err
	}
	ctx, s.cancel = context.WithCancelCause(ctx)
	defer s.cancel(nil)
	return run(ctx)
}

// createVolume checks for a generation before setSize, after which an empty data file would pass for that generation's.
func (s *server) createVolume(ctx context.Context, size int64) error {
	if currentSize := s.statusAtOpen.size; currentSize != 0 {
		return fmt.Errorf("%s already has %d bytes", s.data.Name(), currentSize)
	}
	if generation, err := s.local.GetGeneration(ctx); !errors.Is(err, replica.ErrNoGeneration) {
		return cmp.Or(err, fmt.Errorf("%s is empty, but the copy already has generation %s; unless the original file exists, %s",
			s.data.Name(), generation, recoveryHint))
	}
	if err := s.setSize(size); err != nil {
		return err
	}
	return s.local.Initialize()
}

func (s *server) promoteCopy(ctx context.Context) error {
	if err := s.loadSize(ctx); err != nil {
		return err
	}
	if err := s.adoptFileSize(cmp.Or(s.size.Load(), s.statusAtOpen.size)); err != nil {
		return err
	}
	return s.local.Promote(ctx)
}

// writeData is durable when it returns.
func (s *server) writeData(data []byte, offset int64) error {
	if size := s.size.Load(); offset > size-int64(len(data)) {
		return fmt.Errorf("a write of %d bytes at offset %d exceeds the volume's %d bytes", len(data), offset, size)
	}
	_, err := s.data.WriteAt(data, offset)
	err = cmp.Or(s.checkIntegrityOnDisk(), err)
	if err != nil {
		err = errors.Join(err, s.dropPageCache())
	}
	return err
}

// dropPageCache makes later reads see the disk. Linux keeps the data of a failed write in clean pages, which a
// resynchronization would take for stored.
func (s *server) dropPageCache() error {
	return unix.Fadvise(int(s.data.Fd()), 0, 0, unix.FADV_DONTNEED)
}

func (s *server) readData(buffer []byte, offset int64) error {
	_, err := s.data.ReadAt(buffer, offset)
	return cmp.Or(s.checkIntegrityOnDisk(), err)
}

func (s *server) serve(ctx context.Context) error {
	if err := s.loadSize(ctx); err != nil {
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
			s.term.Store(term)
			<-ctx.Done()
			return nil
		})
	})
}
