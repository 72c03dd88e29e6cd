package wire

import (
	"crypto/hmac"
	"crypto/sha256"
	"hash"

	"github.com/jinhae-cloud/volease/internal/node/keyring"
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

// authenticator caches the keyed hash states of this node and of authenticated peers. The zero value is ready for use.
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

// verifyTag checks a received tag. The sender chooses name, so a wrong tag must allocate nothing and evict no state.
func (e *Endpoint) verifyTag(name keyName, content, tag []byte) bool {
	if e.workspace.authenticator.findState(cacheKey{e.keys, name}) != nil {
		return hmac.Equal(tag, e.computeTag(name, content))
	}
	key, found := e.deriveKey(name)
	if !found {
		return false
	}
	if expected := keyring.ComputeMAC(key[:], content); !hmac.Equal(tag, expected[:tagSize]) {
		return false
	}
	e.workspace.authenticator.addState(cacheKey{e.keys, name}, key)
	return true
}

// findKeyState returns nil if this node lacks the named key.
func (e *Endpoint) findKeyState(name keyName) *keyState {
	a := &e.workspace.authenticator
	if state := a.findState(cacheKey{e.keys, name}); state != nil {
		return state
	}
	key, found := e.deriveKey(name)
	if !found {
		return nil
	}
	return a.addState(cacheKey{e.keys, name}, key)
}

func (a *authenticator) findState(key cacheKey) *keyState {
	if key == a.lastKey {
		return a.lastState
	}
	state := a.states[key]
	if state != nil {
		a.lastKey = key
		a.lastState = state
	}
	return state
}

// addState evicts one arbitrary state at the limit, so that most peers of a larger fleet still find theirs.
func (a *authenticator) addState(key cacheKey, macKey [sha256.Size]byte) *keyState {
	if a.states == nil {
		a.states = map[cacheKey]*keyState{}
	}
	if len(a.states) >= maxCachedKeys {
		for evicted := range a.states {
			delete(a.states, evicted)
			break
		}
	}
	state := &keyState{mac: hmac.New(sha256.New, macKey[:])}
	a.states[key] = state
	return state
}

// deriveKey returns the key of the tags under name, unless this node can neither derive its secret nor has a ticket for it.
func (e *Endpoint) deriveKey(name keyName) (macKey [sha256.Size]byte, found bool) {
	keys := e.keys
	key, found := keys.FindKey(name.keyID)
	secret := key.Secret[:]
	switch {
	case !found:
		return macKey, false
	case name.serverID == keys.ServerID && name.readerID == keys.ReaderID:
	case keys.IsMember() && name.serverID == 0:
		key.Secret = keyring.DeriveReaderSecret(key.Secret, name.readerID)
	case keys.IsMember() && name.readerID == 0:
		key.Secret = keyring.DeriveServerSecret(key.Secret, name.serverID)
	case keys.ServerID != 0 && name.serverID == keys.ServerID:
		pair := e.derivePairSecret(name)
		secret = pair[:]
	case e.hasTicket(name):
		pair := e.tickets[name]
		secret = pair[:]
	default:
		return macKey, false
	}
	message := append(append(make([]byte, 0, sha256.BlockSize), keyContext...), keys.ClusterID[:]...)
	return keyring.ComputeMAC(secret, message), true
}
