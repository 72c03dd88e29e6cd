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

// keyName names the key of a datagram within a keyring.
type keyName struct {
	keys     *keyring.Keyring
	keyID    uint32
	readerID uint64
}

// authenticator computes tags. The zero value is ready for use.
type authenticator struct {
	states map[keyName]hash.Hash
	// lastState belongs to lastName. A reply has the key of its request, so it saves most map accesses.
	lastName  keyName
	lastState hash.Hash
	sum       [sha256.Size]byte
}

// computeTag returns the tag of content, valid until the next call, or nil if the keyring
// lacks the named key.
func (a *authenticator) computeTag(name keyName, content []byte) []byte {
	if name != a.lastName {
		a.lastName, a.lastState = name, a.findOrCreateState(name)
	}
	state := a.lastState
	if state == nil {
		return nil
	}
	state.Reset()
	state.Write(content)
	return state.Sum(a.sum[:0])[:tagSize]
}

func (a *authenticator) findOrCreateState(name keyName) hash.Hash {
	state := a.states[name]
	if state == nil {
		if state = createState(name); state == nil {
			return nil
		}
		if a.states == nil || len(a.states) >= maxCachedKeys {
			a.states = map[keyName]hash.Hash{}
		}
		a.states[name] = state
	}
	return state
}

func createState(name keyName) hash.Hash {
	if name.keys.ReaderID != 0 && name.readerID != name.keys.ReaderID {
		return nil
	}
	for _, key := range name.keys.Keys {
		if key.ID != name.keyID {
			continue
		}
		secret := key.Secret
		if name.readerID != name.keys.ReaderID {
			secret = keyring.DeriveReaderSecret(secret, name.readerID)
		}
		derivation := hmac.New(sha256.New, secret[:])
		derivation.Write([]byte(keyContext))
		derivation.Write(name.keys.ClusterID[:])
		return hmac.New(sha256.New, derivation.Sum(nil))
	}
	return nil
}
