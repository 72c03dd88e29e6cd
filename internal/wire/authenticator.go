package wire

import (
	"crypto/hmac"
	"crypto/sha256"
	"hash"

	"github.com/jinhae-cloud/volease/internal/keyring"
)

const (
	tagSize = 16
	// maxCachedKeys bounds the keyed hash states; each peer's credential needs one.
	maxCachedKeys = 32768
	keyContext    = "volease datagram key v1"
)

// keyName names the key of a datagram. It is the members' if both IDs are 0, a credential's if one is, and
// otherwise that of a ticket.
type keyName struct {
	keyID              uint32
	serverID, readerID uint64
}

func (h *Header) getKeyName() keyName { return keyName{h.KeyID, h.ServerID, h.ReaderID} }

type cacheKey struct {
	keys *keyring.Keyring
	name keyName
}

type keyState struct {
	mac hash.Hash
	// serverName is the name that belongs to the key's server ID, once a datagram has had it.
	serverName string
}

// authenticator caches keyed hash states. The zero value is ready for use.
type authenticator struct {
	states map[cacheKey]*keyState
	// lastState belongs to lastKey. A reply has the key of its request, so it saves most map accesses.
	lastKey   cacheKey
	lastState *keyState
	sum       [sha256.Size]byte
}

// computeTag returns the tag of content, valid until the next call, or nil if this node lacks the named key.
func (e *Endpoint) computeTag(name keyName, content []byte) []byte {
	state := e.findKeyState(name)
	if state == nil {
		return nil
	}
	state.mac.Reset()
	state.mac.Write(content)
	return state.mac.Sum(e.workspace.authenticator.sum[:0])[:tagSize]
}

func (e *Endpoint) findKeyState(name keyName) *keyState {
	a := &e.workspace.authenticator
	key := cacheKey{e.keys, name}
	if key == a.lastKey {
		return a.lastState
	}
	state := a.states[key]
	if state == nil {
		secret := e.findSecret(name)
		if secret == nil {
			return nil
		}
		state = a.addState(key, secret)
	}
	a.lastKey = key
	a.lastState = state
	return state
}

func (a *authenticator) addState(key cacheKey, secret []byte) *keyState {
	if a.states == nil || len(a.states) >= maxCachedKeys {
		a.states = map[cacheKey]*keyState{}
	}
	derivation := hmac.New(sha256.New, secret)
	derivation.Write([]byte(keyContext))
	derivation.Write(key.keys.ClusterID[:])
	state := &keyState{mac: hmac.New(sha256.New, derivation.Sum(nil))}
	a.states[key] = state
	return state
}

// findSecret returns nil if this node can neither derive the named secret nor has a ticket for it.
func (e *Endpoint) findSecret(name keyName) []byte {
	keys := e.keys
	key, found := keys.FindKey(name.keyID)
	switch {
	case !found:
		return nil
	case name.serverID == keys.ServerID && name.readerID == keys.ReaderID:
	case keys.IsMember() && name.serverID == 0:
		key.Secret = keyring.DeriveReaderSecret(key.Secret, name.readerID)
	case keys.IsMember() && name.readerID == 0:
		key.Secret = keyring.DeriveServerSecret(key.Secret, name.serverID)
	case keys.ServerID != 0 && name.serverID == keys.ServerID:
		secret := e.derivePairSecret(name)
		return secret[:]
	case e.hasTicket(name):
		secret := e.tickets[name]
		return secret[:]
	default:
		return nil
	}
	return key.Secret[:]
}
