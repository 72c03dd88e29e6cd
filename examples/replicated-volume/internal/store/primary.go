package store

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/rpc"
	"github.com/jinhae-cloud/volease/replica"
)

// termStartTimeout is how long a request waits for a term that its sender has already seen in a lookup.
const termStartTimeout = 200 * time.Millisecond

// addPrimaryMethods adds the methods that need a term.
func (s *server) addPrimaryMethods(mux *http.ServeMux) {
	for name, method := range map[string]copyMethod{
		"attach":        (*volumeCopy).serveAttach,
		"read":          (*volumeCopy).serveRead,
		"write":         (*volumeCopy).serveWrite,
		"rewrite":       (*volumeCopy).serveRewrite,
		"verify":        (*volumeCopy).serveVerify,
		"set-placement": (*volumeCopy).serveSetPlacement,
		"wait":          (*volumeCopy).serveWait,
	} {
		mux.Handle("POST /"+name, s.routeToCopy(method).WithHeartbeats())
	}
}

// getTerm returns the term with token. A lookup shows a term before the copy has stored its token, so it waits for that.
func (c *volumeCopy) getTerm(ctx context.Context, token uint64) (*replica.Term, error) {
	latest := c.term.Load()
	if latest.token < token {
		select {
		case <-latest.replaced:
			latest = c.term.Load()
		case <-ctx.Done():
		case <-time.After(termStartTimeout):
		}
	}
	if latest.term == nil || latest.token != token {
		return nil, replica.ErrNotPrimary
	}
	return latest.term, nil
}

// checkRequest returns the term of a request for size bytes.
func (c *volumeCopy) checkRequest(ctx context.Context, argument rpc.Message, size int64) (*replica.Term, error) {
	term, err := c.getTerm(ctx, argument.Token)
	if err != nil {
		return nil, err
	}
	if offset, volumeSize := argument.Offset, c.data.Size(); offset < 0 || size < 0 || size > min(rpc.MaxTransferSize, volumeSize-offset) {
		return nil, fmt.Errorf("%w: %d bytes at offset %d of a volume of %d bytes", rpc.ErrInvalidRequest, size, offset, volumeSize)
	}
	return term, nil
}

func (c *volumeCopy) serveAttach(ctx context.Context, argument rpc.Message) (rpc.Message, error) {
	term, err := c.getTerm(ctx, argument.Token)
	if err != nil {
		return rpc.Message{}, err
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.session, err = term.OpenSession()
	return rpc.Message{Session: c.session, Size: c.data.Size(), Placement: c.placement.get()}, err
}

// ensureSession keeps the VM host's session of term, which a new one would end. The caller holds writeMutex.
func (c *volumeCopy) ensureSession(term *replica.Term) (err error) {
	if c.session.Token != term.Lease().Token() {
		c.session, err = term.OpenSession()
	}
	return err
}

func (c *volumeCopy) serveRead(ctx context.Context, argument rpc.Message) (rpc.Message, error) {
	term, err := c.checkRequest(ctx, argument, argument.Size)
	if err != nil {
		return rpc.Message{}, err
	}
	data := make([]byte, argument.Size)
	return rpc.Message{Data: data, Placement: c.placement.get()}, c.readData(ctx, term, data, argument.Offset, c.lockAndRepair)
}

func (c *volumeCopy) readData(ctx context.Context, term *replica.Term, buffer []byte, offset int64, repair repairFunc) error {
	var diskError error
	err := term.Read(ctx, replica.Extent{Offset: offset, Size: int64(len(buffer))}, func() error {
		diskError = c.readWithRepair(ctx, buffer, offset, repair)
		return diskError
	})
	if diskError != nil && term.Lease().IsHeld() { // No other copy has taken over, so a repetition would fail too.
		return fmt.Errorf("%w: the sole copy %w", rpc.ErrInvalidRequest, diskError)
	}
	return err
}

func (c *volumeCopy) serveWrite(ctx context.Context, argument rpc.Message) (rpc.Message, error) {
	term, err := c.checkRequest(ctx, argument, int64(len(argument.Data)))
	if err != nil {
		return rpc.Message{}, err
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	// A write of a part of a sector needs the rest of it. If that is damaged, the write must not end the term.
	for _, boundary := range []int64{argument.Offset, argument.Offset + int64(len(argument.Data))} {
		if c.needsReadBeforeWrite(boundary) {
			err = errors.Join(err, c.readData(ctx, term, make([]byte, 1), boundary, c.repairDamage))
		}
	}
	if err != nil {
		return rpc.Message{}, err
	}
	return rpc.Message{Placement: c.placement.get()}, c.writeData(ctx, term, argument.Session, argument.Data, argument.Offset)
}

// writeData writes to all copies. The caller holds writeMutex.
func (c *volumeCopy) writeData(ctx context.Context, term *replica.Term, session replica.Session, data []byte, offset int64) error {
	writeLocal := func() error {
		startTime := time.Now()
		defer func() { c.localWriteDuration.Store(int64(time.Since(startTime))) }()
		return c.data.Write(data, offset)
	}
	writePeer := func(ctx context.Context, session replica.Session) error {
		return c.sendMirrorWrite(ctx, rpc.Message{Session: session, Offset: offset, Data: data})
	}
	return term.Write(ctx, session, replica.Extent{Offset: offset, Size: int64(len(data))}, writeLocal, writePeer)
}

// sendMirrorWrite has no timeout other than that of ctx.
func (c *volumeCopy) sendMirrorWrite(ctx context.Context, argument rpc.Message) error {
	argument.Volume = c.volume.String()
	_, err := c.server.transport.Call(ctx, argument.Session.Server, "mirror-write", argument)
	return err
}
