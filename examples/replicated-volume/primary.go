package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"

	"github.com/jinhae-cloud/volease/replica"
)

// extentSize is the unit of resynchronization.
const extentSize = 256 << 10

// addPrimaryMethods adds the methods that the connector calls.
func (s *server) addPrimaryMethods(mux *http.ServeMux) {
	s.addMethod(mux, "attach", func(_ context.Context, argument message, result *message) error {
		term, volumeSize, err := s.checkRequest(argument.Token, 0, 0)
		if err != nil {
			return err
		}
		result.Size = volumeSize
		result.Session, err = term.OpenSession()
		return err
	})
	s.addMethod(mux, "read", func(ctx context.Context, argument message, result *message) error {
		term, volumeSize, err := s.checkRequest(argument.Token, argument.Offset, argument.Size)
		if err != nil {
			return err
		}
		result.Size = volumeSize
		result.Data = make([]byte, argument.Size)
		return s.readWithRepair(ctx, term, result.Data, argument.Offset)
	})
	s.addMethod(mux, "write", func(ctx context.Context, argument message, _ *message) error {
		term, _, err := s.checkRequest(argument.Token, argument.Offset, int64(len(argument.Data)))
		if err != nil {
			return err
		}
		s.writeMutex.Lock()
		defer s.writeMutex.Unlock()
		writeLocal := func() error { return s.writeData(argument.Data, argument.Offset) }
		extent := replica.Extent{Offset: argument.Offset, Size: int64(len(argument.Data))}
		return term.Write(ctx, argument.Session, extent, writeLocal, func(ctx context.Context, session replica.Session) error {
			return s.peer.mirrorWrite(ctx, session, argument.Data, argument.Offset)
		})
	})
}

// checkRequest returns the term with token, and the volume's size.
func (s *server) checkRequest(token uint64, offset, size int64) (*replica.Term, int64, error) {
	term := s.term.Load()
	if term == nil || term.Lease().Token() != token {
		return nil, 0, replica.ErrNotPrimary
	}
	volumeSize := s.size.Load()
	if offset < 0 || size < 0 || size > min(maxDataSize, volumeSize-offset) {
		return nil, 0, fmt.Errorf("%w: %d bytes at offset %d of a volume of %d bytes", errInvalidRequest, size, offset, volumeSize)
	}
	return term, volumeSize, nil
}

// resynchronizePeer copies the extents whose checksums differ. A real store would keep a bitmap of dirty extents.
func (s *server) resynchronizePeer(ctx context.Context, session replica.Session) error {
	size := s.size.Load()
	err := s.peer.setSize(ctx, session, size)
	buffer := make([]byte, extentSize)
	for offset := int64(0); offset < size && err == nil; offset += extentSize {
		err = s.resynchronizeExtent(ctx, session, buffer[:min(extentSize, size-offset)], offset)
	}
	return err
}

// resynchronizeExtent compares without writeMutex, so that a slow read on either copy delays no write. That is
// sound because a concurrent write reaches both copies or ends the session.
func (s *server) resynchronizeExtent(ctx context.Context, session replica.Session, buffer []byte, offset int64) error {
	if err := s.readExtent(ctx, buffer, offset, s.lockAndRepairBlock); err != nil {
		return err
	}
	checksum := sha256.Sum256(buffer)
	other, err := s.peer.call(ctx, "get-checksum", message{Offset: offset, Size: int64(len(buffer))})
	if err == nil && bytes.Equal(other.Data, checksum[:]) {
		return nil
	}
	// A timeout counts as a difference, because a disk can take many seconds to fail a read.
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if err := s.readExtent(ctx, buffer, offset, s.repairBlock); err != nil {
		return err
	}
	return s.peer.mirrorWrite(ctx, session, buffer, offset)
}

func (s *server) readExtent(ctx context.Context, buffer []byte, offset int64, repair repairFunc) error {
	if s.local.ReadLocal(func() error { return s.readData(buffer, offset) }) == nil {
		return nil
	}
	return s.repairBlocks(ctx, buffer, offset, repair)
}
