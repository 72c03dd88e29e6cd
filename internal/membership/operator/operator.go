// Package operator runs the procedures of package reconfig against a real map store and real
// acceptors. Every method may be interrupted at any point and called again, by any operator
// who has the same store and signing key.
package operator

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/mapstore"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

// pushRetryInterval is the pause between two attempts of PushToAll.
const pushRetryInterval = 100 * time.Millisecond

// Operator holds what a change of the map needs.
type Operator struct {
	Store      mapstore.Store
	SigningKey ed25519.PrivateKey
	Keyring    *keyring.Keyring
	// KeyringFile is optional. Keyring is reloaded from it before each pass over the acceptors.
	KeyringFile string
	// SigningKeyFile is optional. PushContinuously reloads SigningKey from it before each pass.
	SigningKeyFile string
	// MapFile and Seeds are optional. A version from either that the store lacks stops a commit (C1).
	MapFile string
	Seeds   []string
	// IsStoreCurrent is the operator's statement that no other store has a later version (C1).
	IsStoreCurrent bool
	// TrustedKeys, if not nil, verifies an acceptor's map that SigningKey has not signed, for the comparison with the store's chain.
	TrustedKeys *placement.ClusterPublicKey
	// IsPreviousKeyLost is the operator's statement that the stored map's signing key cannot end the change in progress.
	// It permits ReplaceSigningKey during that change (C2).
	IsPreviousKeyLost bool
	// ChecksLeasePaths makes the procedures probe the acceptors' UDP ports, start a change only if the servers
	// reach its new members (C2), and ask acceptors whether they reach those that are declared off (C3).
	ChecksLeasePaths bool
	// DialContext is optional.
	DialContext control.DialFunc
	// OnProgress is optional.
	OnProgress func(reconfig.Progress)
	// OnAcceptorError is optional. It receives the cause of every failed call to an acceptor.
	OnAcceptorError func(placement.Acceptor, error)
}

// CreateCluster commits first to the empty store, and waits until every acceptor has stored
// it (C4). The acceptors may start before or during the call.
func (o Operator) CreateCluster(ctx context.Context, first *placement.Map) error {
	if err := o.Store.Swap(ctx, nil, placement.SignMap(first, o.SigningKey)); err != nil {
		return fmt.Errorf("commit the first map: %w", err)
	}
	_, err := o.PushToAll(ctx)
	return err
}

// PushToAll repeats Push until every acceptor has confirmed it. If ctx ends first, it returns
// the last complete result together with the error.
func (o Operator) PushToAll(ctx context.Context) (reconfig.Result, error) {
	environment := o.newEnvironment(ctx)
	var last reconfig.Result
	for {
		result, err := environment.push(reconfig.Push)
		if err == nil {
			if last = result; len(result.Lagging) == 0 {
				return result, nil
			}
			err = environment.Sleep(pushRetryInterval)
		}
		if err != nil && len(last.Lagging) > 0 && ctx.Err() != nil {
			first := last.Lagging[0]
			return last, fmt.Errorf("%d acceptors have not confirmed map version %d, among them %q at %v (%s): %w",
				len(last.Lagging), last.Map.Version, first.Acceptor.Name, first.Acceptor.Address, first.Reason, err)
		}
		if err != nil && !errors.Is(err, reconfig.ErrConflict) {
			return last, err
		}
	}
}

// PushContinuously repeats reconfig.PushUnattended until ctx ends, so that acceptors with empty state directories vote
// again by themselves (C4). It never changes the map. onPass receives the outcome of each pass.
func (o Operator) PushContinuously(ctx context.Context, onPass func(reconfig.Result, error)) {
	o.ChecksLeasePaths = false // It starts no change.
	environment := o.newEnvironment(ctx)
	for {
		environment.reloadSigningKey()
		result, err := environment.push(reconfig.PushUnattended)
		if ctx.Err() == nil && !errors.Is(err, reconfig.ErrConflict) {
			onPass(result, err)
		}
		if environment.Sleep(reconfig.PushInterval) != nil {
			return
		}
	}
}

// Push runs reconfig.Push.
func (o Operator) Push(ctx context.Context) (reconfig.Result, error) {
	return o.newEnvironment(ctx).push(reconfig.Push)
}

// Apply runs reconfig.Apply. It waits for acceptors until ctx ends.
func (o Operator) Apply(ctx context.Context, request reconfig.Request) (reconfig.Result, error) {
	e := o.newEnvironment(ctx)
	if o.ChecksLeasePaths {
		e.probesUDP, e.off = true, request.Off
		defer e.monitorOffAddresses()()
	}
	return reconfig.Apply(e.addHolderMonitor(), request)
}

// Abort runs reconfig.Abort.
func (o Operator) Abort(ctx context.Context) (reconfig.Result, error) {
	return reconfig.Abort(o.newEnvironment(ctx))
}

// SetServersDenied runs reconfig.SetServersDenied.
func (o Operator) SetServersDenied(ctx context.Context, names []string, isDenied bool) (reconfig.Result, error) {
	return reconfig.SetServersDenied(o.newEnvironment(ctx).addHolderMonitor(), names, isDenied)
}

// LoadPublished runs reconfig.LoadPublished.
func (o Operator) LoadPublished(ctx context.Context) (*placement.Map, error) {
	e := o.newEnvironment(ctx)
	m, err := reconfig.LoadPublished(e)
	// C1: the last changed cells may have missed later versions. Version 1 needs no acceptor's confirmation, so any signer counts against it.
	if err == nil {
		err = e.compareWithMapFile(m.Version > 1)
	}
	return m, err
}

// LoadMap returns the newest map in the store.
func (o Operator) LoadMap(ctx context.Context) (*placement.Map, error) {
	return o.newEnvironment(ctx).LoadMap()
}
