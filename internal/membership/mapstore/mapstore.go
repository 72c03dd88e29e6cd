// Package mapstore holds the newest signed map of a cluster and replaces it by
// compare-and-swap (C1). Only operator commands use it; no lease depends on it.
//
// A cluster has exactly one store. Reads are linearizable, and a version is durable before
// Swap returns and before any Load sees it. The store treats documents as opaque: callers
// verify signatures and the hash chain.
package mapstore

import (
	"context"
	"errors"

	"github.com/jinhae-cloud/volease/internal/node/config"
)

// Errors of a Store.
var (
	ErrEmpty    = errors.New("the map store holds no map")
	ErrConflict = errors.New("the map store holds another map than expected")
)

// Store is a register for one map document.
type Store interface {
	// Load returns the newest document, or ErrEmpty.
	Load(ctx context.Context) ([]byte, error)
	// Swap stores next if the store holds previous, or is empty and previous is nil.
	// Otherwise it returns ErrConflict. After any other error the outcome is unknown.
	Swap(ctx context.Context, previous, next []byte) error
	// GetOrigin tells whether the store was copied or restored since the last commit or MarkOriginal.
	GetOrigin(ctx context.Context) (Origin, error)
	// MarkOriginal records that the acceptors have confirmed a document. The mark holds while the store has that one.
	MarkOriginal(ctx context.Context, confirmed []byte) error
	Close() error
}

// Open returns the store that settings name.
func Open(settings config.MapStore) (Store, error) {
	switch {
	case len(settings.Etcd.Endpoints) > 0:
		return OpenEtcd(settings.Etcd)
	case settings.File != "":
		return NewFile(settings.File), nil
	}
	return nil, errors.New("map_store has neither file nor etcd.endpoints")
}
