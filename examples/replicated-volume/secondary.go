package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/replica"
)

// addSecondaryMethods adds the methods that the other copy calls.
func (s *server) addSecondaryMethods(mux *http.ServeMux) {
	s.addMethod(mux, "get-generation", func(ctx context.Context, _ message, result *message) (err error) {
		result.Generation, err = s.local.GetGeneration(ctx)
		return err
	})
	s.addMethod(mux, "open-session", func(ctx context.Context, argument message, result *message) (err error) {
		result.Session, err = s.local.OpenSession(ctx, argument.Token)
		return err
	})
	s.addMethod(mux, "adopt-generation", func(ctx context.Context, argument message, _ *message) error {
		return s.local.AdoptGeneration(ctx, argument.Session, argument.Generation)
	})
	s.addMethod(mux, "mirror-write", func(_ context.Context, argument message, _ *message) error {
		return s.local.ApplyWrite(argument.Session, func() error { return s.writeData(argument.Data, argument.Offset) })
	})
	s.addMethod(mux, "read-block", func(_ context.Context, argument message, result *message) error {
		result.Data = make([]byte, max(0, min(argument.Size, replica.BlockSize)))
		return s.local.ApplyWrite(argument.Session, func() error { return s.readData(result.Data, argument.Offset) })
	})
	s.addMethod(mux, "set-size", func(_ context.Context, argument message, _ *message) error {
		// A checksum of the last session may have kept the page of a failed write in the cache.
		return s.local.ApplyWrite(argument.Session, func() error { return errors.Join(s.setSize(argument.Size), s.dropPageCache()) })
	})
	s.addMethod(mux, "get-checksum", func(_ context.Context, argument message, result *message) error {
		hash := sha256.New()
		// An unreadable extent has no checksum, so the primary overwrites it, which usually repairs it.
		if _, err := io.Copy(hash, io.NewSectionReader(s.data, argument.Offset, argument.Size)); err == nil {
			result.Data = hash.Sum(nil)
		}
		return nil
	})
}

// peerClient calls those methods. It implements replica.Peer.
type peerClient struct {
	volume volease.VolumeID
	// callerID is random, and not empty.
	callerID  string
	address   string
	timeout   time.Duration
	transport *http.Transport
	// checkIntegrity is that of the calling copy, which may advance its generation because of the outcome of a call.
	checkIntegrity func() error
}

func (p *peerClient) call(ctx context.Context, method string, argument message) (message, error) {
	ctx, cancel := context.WithTimeout(ctx, p.timeout)
	defer cancel()
	return p.sendRequest(ctx, method, argument)
}

// sendRequest has no timeout other than the deadline of ctx.
func (p *peerClient) sendRequest(ctx context.Context, method string, argument message) (message, error) {
	argument.Volume, argument.Caller = p.volume.String(), p.callerID
	result, err := callMethod(ctx, p.transport, p.address, method, argument)
	return result, cmp.Or(p.checkIntegrity(), err)
}

func (p *peerClient) GetGeneration(ctx context.Context) (volease.Generation, error) {
	result, err := p.call(ctx, "get-generation", message{})
	return result.Generation, err
}

func (p *peerClient) OpenSession(ctx context.Context, token uint64) (replica.Session, error) {
	result, err := p.call(ctx, "open-session", message{Token: token})
	return result.Session, err
}

func (p *peerClient) AdoptGeneration(ctx context.Context, session replica.Session, generation volease.Generation) error {
	_, err := p.sendRequest(ctx, "adopt-generation", message{Session: session, Generation: generation})
	return err
}

// setSize allows p.timeout for each synchronous disk operation, as a mirrored write does. No write waits for it.
func (p *peerClient) setSize(ctx context.Context, session replica.Session, size int64) error {
	ctx, cancel := context.WithTimeout(ctx, syncsPerSetSize*p.timeout)
	defer cancel()
	_, err := p.sendRequest(ctx, "set-size", message{Session: session, Size: size})
	return err
}

func (p *peerClient) mirrorWrite(ctx context.Context, session replica.Session, data []byte, offset int64) error {
	_, err := p.call(ctx, "mirror-write", message{Session: session, Data: data, Offset: offset})
	return err
}

func (p *peerClient) readData(ctx context.Context, session replica.Session, block []byte, offset int64) error {
	result, err := p.call(ctx, "read-block", message{Session: session, Offset: offset, Size: int64(len(block))})
	if err == nil && copy(block, result.Data) != len(block) {
		return io.ErrUnexpectedEOF
	}
	return err
}
