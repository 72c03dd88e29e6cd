package wire

import (
	"crypto/hmac"
	"crypto/sha256"
	"hash"

	"github.com/jinhae-cloud/volease/internal/keyring"
)

const (
	tagSize = 16
	// maxCachedKeys bounds the keyed hash states; each read-only credential needs one.
	maxCachedKeys = 8192
	keyContext    = "volease datagram key v1"
)

type keyName struct {
	keyID    uint32
	readerID uint64
}

// authenticator computes tags with the keys of one keyring.
type authenticator struct {
	keys   *keyring.Keyring
	states map[keyName]hash.Hash
	sum    [sha256.Size]byte
}

func newAuthenticator(keys *keyring.Keyring) *authenticator {
	return &authenticator{keys: keys, states: map[keyName]hash.Hash{}}
}

// computeTag returns the tag of content, valid until the next call, or nil if the keyring
// lacks the named key.
func (a *authenticator) computeTag(name keyName, content []byte) []byte {
	state := a.states[name]
	if state == nil {
		if state = a.createState(name); state == nil {
			return nil
		}
		if len(a.states) >= maxCachedKeys {
			clear(a.states)
		}
		a.states[name] = state
	}
	state.Reset()
	state.Write(content)
	return state.Sum(a.sum[:0])[:tagSize]
}

func (a *authenticator) createState(name keyName) hash.Hash {
	if a.keys.ReaderID != 0 && name.readerID != a.keys.ReaderID {
		return nil
	}
	for _, key := range a.keys.Keys {
		if key.ID != name.keyID {
			continue
		}
		secret := key.Secret
		if name.readerID != a.keys.ReaderID {
			secret = keyring.DeriveReaderSecret(secret, name.readerID)
		}
		derivation := hmac.New(sha256.New, secret[:])
		derivation.Write([]byte(keyContext))
		derivation.Write(a.keys.ClusterID[:])
		return hmac.New(sha256.New, derivation.Sum(nil))
	}
	return nil
}
