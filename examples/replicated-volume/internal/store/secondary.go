package store

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"net/http"
	"time"

	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/rpc"
)

// syncsPerResize is the number of synchronous disk operations with which a copy gets its size.
const syncsPerResize = 7

var errOwnAddress = errors.New("--peer is the address of this copy itself")

// addSecondaryMethods adds the methods that other servers call. They send no heartbeats, so a hung disk is a timeout.
func (s *server) addSecondaryMethods(mux *http.ServeMux) {
	mux.Handle("POST /call-host", rpc.Method(s.serveHostCall))
	for name, method := range map[string]copyMethod{
		"mirror-write":            (*volumeCopy).serveMirrorWrite,
		"begin-resynchronization": (*volumeCopy).serveBeginResynchronization,
		"get-checksum":            (*volumeCopy).serveGetChecksum,
		"read-in-session":         (*volumeCopy).serveReadInSession,
		"read-copy":               (*volumeCopy).serveReadCopy,
	} {
		mux.Handle("POST /"+name, s.routeToCopy(method))
	}
}

func (s *server) serveHostCall(ctx context.Context, argument rpc.Message) (result rpc.Message, err error) {
	if argument.Caller == s.transport.ID {
		return result, errOwnAddress
	}
	result.Data, err = s.host.HandleCall(ctx, argument.Data)
	return result, err
}

// serveMirrorWrite gives the sync of the write counter, which follows the data, a peer timeout of its own.
func (c *volumeCopy) serveMirrorWrite(ctx context.Context, argument rpc.Message) (rpc.Message, error) {
	startTime := time.Now()
	return rpc.Message{}, c.local.ApplyWrite(argument.Session, func() error {
		defer rpc.ReportSlowStep(ctx, startTime)
		return c.data.Write(argument.Data, argument.Offset)
	})
}

// serveBeginResynchronization gets a size only if the whole volume will be compared, because a change of size loses the data.
func (c *volumeCopy) serveBeginResynchronization(_ context.Context, argument rpc.Message) (rpc.Message, error) {
	currentSize := c.data.Size()
	size := cmp.Or(argument.Size, currentSize)
	if size > 0 && size == currentSize { // After ApplyWrite, a copy that has only lost power could not be promoted.
		return rpc.Message{}, c.data.PrepareComparison()
	}
	return rpc.Message{}, c.local.ApplyWrite(argument.Session, func() error { return c.data.SetSize(size) })
}

func (c *volumeCopy) serveGetChecksum(ctx context.Context, argument rpc.Message) (rpc.Message, error) {
	result, err := c.serveReadCopy(ctx, argument)
	hash := sha256.Sum256(result.Data)
	return rpc.Message{Data: hash[:]}, err
}

func (c *volumeCopy) serveReadInSession(ctx context.Context, argument rpc.Message) (result rpc.Message, err error) {
	err = c.local.ApplyWrite(argument.Session, func() error {
		result, err = c.serveReadCopy(ctx, argument)
		return err
	})
	return result, err
}

// serveReadCopy returns this copy's data, which may be outdated.
func (c *volumeCopy) serveReadCopy(_ context.Context, argument rpc.Message) (rpc.Message, error) {
	data := make([]byte, max(0, min(argument.Size, 2*rpc.MaxTransferSize))) // A repair covers whole sectors, and so can exceed its read.
	return rpc.Message{Data: data}, c.data.Read(data, argument.Offset)
}
