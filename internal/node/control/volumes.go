package control

import (
	"context"
	"fmt"
	"iter"
	"net/http"
	"slices"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

const (
	liveKeysPath  = "/v1/live-keys"
	idleKeysPath  = "/v1/idle-keys"
	deletionsPath = "/v1/deletions"
	cancelPath    = "/v1/deletions/cancel"

	volumeKeySize = len(placement.VolumeKey{})
	liveKeySize   = volumeKeySize + 1
	// maxLiveKeysSize admits all records of an acceptor.
	maxLiveKeysSize = int64(liveKeySize) << 25
)

// MaxRequestKeyCount bounds the keys in one call of SelectIdleKeys, DeleteVolumes or CancelDeletions.
const MaxRequestKeyCount = maxMessageSize / volumeKeySize

// VolumeBackend is the part of Backend that the inventory uses. Client describes its methods.
type VolumeBackend interface {
	ListLiveKeys(ctx context.Context) (LiveKeys, error)
	ListCandidates(ctx context.Context, server string) (Candidates, error)
	SelectIdleKeys(ctx context.Context, keys []placement.VolumeKey) ([]placement.VolumeKey, error)
	DeleteVolumes(ctx context.Context, keys []placement.VolumeKey) error
	CancelDeletions(ctx context.Context, keys []placement.VolumeKey) error
	SetInventoryCheck(check InventoryCheck)
}

// RecordState describes the holder of a live record.
type RecordState byte

// The values of RecordState.
const (
	RecordLive    RecordState = iota // it is responsive, but has not renewed the record or gets no replies
	RecordRenewed                    // it renews the record
	RecordOverdue                    // it has missed a heartbeat
)

// LiveKeys has the key and the RecordState of each live record of an acceptor.
type LiveKeys []byte

// AppendKey returns k with one more record.
func (k LiveKeys) AppendKey(key placement.VolumeKey, state RecordState) LiveKeys {
	return append(append(k, key[:]...), byte(state))
}

// All yields the arguments of each call of AppendKey.
func (k LiveKeys) All() iter.Seq2[placement.VolumeKey, RecordState] {
	return func(yield func(placement.VolumeKey, RecordState) bool) {
		for rest := k; len(rest) >= liveKeySize && yield(placement.VolumeKey(rest), RecordState(rest[volumeKeySize])); {
			rest = rest[liveKeySize:]
		}
	}
}

// ListLiveKeys returns the live records of member.
func (c Client) ListLiveKeys(ctx context.Context, member placement.Acceptor) (LiveKeys, error) {
	return c.send(ctx, call{method: http.MethodGet, address: member.Address.String(), path: liveKeysPath, timeout: documentTimeout, maxResponseSize: maxLiveKeysSize})
}

// SelectIdleKeys returns those of keys that have neither a live record nor a responsive standby at member.
func (c Client) SelectIdleKeys(ctx context.Context, member placement.Acceptor, keys []placement.VolumeKey) ([]placement.VolumeKey, error) {
	body, err := c.postKeys(ctx, member, idleKeysPath, keys)
	if err != nil {
		return nil, err
	}
	return decodeKeys(body)
}

// DeleteVolumes makes member free the generations of keys.
func (c Client) DeleteVolumes(ctx context.Context, member placement.Acceptor, keys []placement.VolumeKey) error {
	_, err := c.postKeys(ctx, member, deletionsPath, keys)
	return err
}

// CancelDeletions undoes DeleteVolumes, unless member has freed the generations already.
func (c Client) CancelDeletions(ctx context.Context, member placement.Acceptor, keys []placement.VolumeKey) error {
	_, err := c.postKeys(ctx, member, cancelPath, keys)
	return err
}

func (c Client) postKeys(ctx context.Context, member placement.Acceptor, path string, keys []placement.VolumeKey) ([]byte, error) {
	return c.send(ctx, call{
		method: http.MethodPost, address: member.Address.String(), path: path, body: encodeKeys(keys), timeout: documentTimeout, maxResponseSize: maxMessageSize,
	})
}

func (h *Handler) serveKeys(ctx context.Context, path string, body []byte) ([]byte, error) {
	keys, err := decodeKeys(body)
	if err != nil {
		return nil, err
	}
	switch path {
	case deletionsPath:
		return nil, h.backend.DeleteVolumes(ctx, keys)
	case cancelPath:
		return nil, h.backend.CancelDeletions(ctx, keys)
	}
	keys, err = h.backend.SelectIdleKeys(ctx, keys)
	return encodeKeys(keys), err
}

func encodeKeys(keys []placement.VolumeKey) []byte {
	body := make([]byte, 0, len(keys)*volumeKeySize)
	for _, key := range keys {
		body = append(body, key[:]...)
	}
	return body
}

func decodeKeys(body []byte) ([]placement.VolumeKey, error) {
	if len(body)%volumeKeySize != 0 {
		return nil, fmt.Errorf("a list of volume keys has %d bytes, expected a multiple of %d", len(body), volumeKeySize)
	}
	keys := make([]placement.VolumeKey, 0, len(body)/volumeKeySize)
	for encoded := range slices.Chunk(body, volumeKeySize) {
		keys = append(keys, placement.VolumeKey(encoded))
	}
	return keys, nil
}
