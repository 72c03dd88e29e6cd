package volease

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

const (
	// firstCheckTimeout bounds the delay that addCause adds, once per client, to a failing call.
	firstCheckTimeout = 500 * time.Millisecond
	// recheckInterval separates the map searches of a client whose key is rejected.
	recheckInterval = 5 * time.Second
)

// CheckKey asks some acceptors whether they accept the client's key, and returns KeyError when they have
// answered or ctx has ended.
func (c *Client) CheckKey(ctx context.Context) error {
	c.maps.refresh(ctx)
	return c.KeyError()
}

// KeyError returns an error that matches ErrKeyRejected if, at the last check, an acceptor rejected the
// client's key and none accepted it. The client checks by itself when a cell does not answer. The error
// also matches ErrDenied if the client's map excludes this server.
func (c *Client) KeyError() error {
	if err := c.keyError.Load(); err != nil {
		return *err
	}
	return nil
}

// updateKeyError takes the result of a map search. Unlike a datagram, its requests get an answer if their key is unknown.
func (c *Client) updateKeyError(searchError error) {
	var err error
	switch clusterMap := c.maps.getMap(); {
	case errors.Is(searchError, control.ErrUnauthenticated):
		err = fmt.Errorf("%w in keyring_file %s: %w", ErrKeyRejected, c.config.KeyringFile, searchError)
	case clusterMap.IsServerDenied(c.config.Name) && !c.keys.Load().IsReadOnly():
		err = fmt.Errorf("%w of %q under map version %d: %w", ErrKeyRejected, c.config.Name, clusterMap.Version, ErrDenied)
	default:
		c.keyError.Store(nil)
		return
	}
	if c.keyError.Swap(&err) == nil {
		c.config.Logger.Error("no lease or lookup can succeed while the key is rejected", "error", err)
	}
}

// addCause adds KeyError, if any, to the error of a call that got no answer.
func (c *Client) addCause(ctx context.Context, err error) error {
	if c.isFirstUnansweredCall() {
		ctx, cancel := context.WithTimeout(ctx, firstCheckTimeout)
		defer cancel()
		c.maps.refresh(ctx)
	}
	return c.addKnownCause(err)
}

// addKnownCause is addCause without the first check, so it does not block.
func (c *Client) addKnownCause(err error) error {
	if cause := c.KeyError(); cause != nil {
		return fmt.Errorf("%w: %w", err, cause)
	}
	return err
}

// isFirstUnansweredCall returns true at most once, and only if the client has never received a datagram.
func (c *Client) isFirstUnansweredCall() bool {
	if c.hasFailedCall.Swap(true) {
		return false
	}
	classes := c.loop.Stats().Classes
	return !slices.ContainsFunc(classes[:], func(class transport.ClassStats) bool { return class.ReceivedDatagrams > 0 })
}

// checkHolders returns holders, or an error if all are unknown because the client's key is rejected.
func (c *Client) checkHolders(ctx context.Context, holders []Holder) ([]Holder, error) {
	if slices.ContainsFunc(holders, func(holder Holder) bool { return holder.Server != "" }) {
		return holders, nil
	}
	err := c.addCause(ctx, ErrUnknown)
	if errors.Is(err, ErrKeyRejected) {
		return nil, err
	}
	return holders, nil
}
