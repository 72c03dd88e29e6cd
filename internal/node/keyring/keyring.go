// Package keyring holds the secrets that authenticate datagrams, and the operator's key
// that signs maps.
//
// A node sends with the primary key and accepts every key of its keyring. A rotation loses
// no datagram if each of its steps reaches every node before the next one starts:
// [Keyring.AddKey], [Keyring.UseKey], [Keyring.RemoveKey].
//
// A read-only credential holds secrets derived one way from the member secrets and a reader
// ID. Members can compute them; a reader can compute neither a member's secret nor another
// reader's. The receiver of a datagram must restrict a reader to lookups.
//
// A server credential is derived likewise from a server's name. The receiver of a datagram must
// restrict it to that server's own leases.
package keyring

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// MaxKeyCount bounds the keys in one keyring.
const MaxKeyCount = 8

// ErrNotMember means that an operation needs a member's keyring.
var ErrNotMember = errors.New("the keyring is a read-only credential or a server credential")

// Key is one shared secret. ID is never 0.
type Key struct {
	ID     uint32
	Secret [32]byte
}

// Keyring is an immutable set of keys.
type Keyring struct {
	ClusterID placement.ClusterID
	Keys      []Key
	// PrimaryID is the ID of the key to send with.
	PrimaryID uint32
	// ReaderID is non-zero in a read-only credential, whose secrets are derived.
	ReaderID uint64
	// ServerName and ServerID, which is ComputeServerID(ServerName), are set in a server credential.
	ServerName string
	ServerID   uint64
}

// Generate returns a member's keyring with one random key.
func Generate(clusterID placement.ClusterID) *Keyring {
	return &Keyring{ClusterID: clusterID, Keys: []Key{generateKey(1)}, PrimaryID: 1}
}

// GenerateAfter is Generate with the key ID that follows highestID.
func GenerateAfter(clusterID placement.ClusterID, highestID uint32) (*Keyring, error) {
	if highestID == math.MaxUint32 {
		return nil, fmt.Errorf("the keyring has a key with the maximum ID %d", highestID)
	}
	return &Keyring{ClusterID: clusterID, Keys: []Key{generateKey(highestID + 1)}, PrimaryID: highestID + 1}, nil
}

func generateKey(id uint32) Key {
	key := Key{ID: id}
	rand.Read(key.Secret[:])
	return key
}

// IsReadOnly reports whether k is a read-only credential.
func (k *Keyring) IsReadOnly() bool { return k.ReaderID != 0 }

// FindKey returns the key with the given ID.
func (k *Keyring) FindKey(id uint32) (Key, bool) {
	for _, key := range k.Keys {
		if key.ID == id {
			return key, true
		}
	}
	return Key{}, false
}

// FindHighestID returns the ID of the newest key.
func (k *Keyring) FindHighestID() uint32 {
	highestID := uint32(0)
	for _, key := range k.Keys {
		highestID = max(highestID, key.ID)
	}
	return highestID
}

// AddKey returns k with a new random key, and that key's ID. The primary key is unchanged.
func (k *Keyring) AddKey() (*Keyring, uint32, error) {
	generated, err := GenerateAfter(k.ClusterID, k.FindHighestID())
	switch {
	case !k.IsMember():
		return nil, 0, ErrNotMember
	case len(k.Keys) >= MaxKeyCount:
		return nil, 0, fmt.Errorf("the keyring has the maximum of %d keys; remove one first", MaxKeyCount)
	case err != nil:
		return nil, 0, err
	}
	next := *k
	next.Keys = slices.Concat(k.Keys, generated.Keys)
	return &next, generated.PrimaryID, nil
}

// UseKey returns k with the key id as its primary key.
func (k *Keyring) UseKey(id uint32) (*Keyring, error) {
	if _, found := k.FindKey(id); !found {
		return nil, fmt.Errorf("the keyring has no key %d", id)
	}
	next := *k
	next.PrimaryID = id
	return &next, nil
}

// RemoveKey returns k without the key id, which must not be the primary key. The key with the
// highest ID stays too, because it is the only record of the IDs that have been issued.
func (k *Keyring) RemoveKey(id uint32) (*Keyring, error) {
	if _, found := k.FindKey(id); !found {
		return nil, fmt.Errorf("the keyring has no key %d", id)
	}
	if id == k.PrimaryID {
		return nil, fmt.Errorf("key %d is the primary key; use another key first", id)
	}
	if id == k.FindHighestID() {
		return nil, fmt.Errorf("key %d has the highest ID, which the next key would reuse with another secret; add a key first", id)
	}
	next := *k
	next.Keys = slices.DeleteFunc(slices.Clone(k.Keys), func(key Key) bool { return key.ID == id })
	return &next, nil
}

// DeriveReader returns the read-only credential of the non-zero readerID.
func (k *Keyring) DeriveReader(readerID uint64) (*Keyring, error) {
	if !k.IsMember() {
		return nil, ErrNotMember
	}
	if readerID == 0 {
		return nil, errors.New("reader ID 0 is reserved for members")
	}
	reader := &Keyring{ClusterID: k.ClusterID, PrimaryID: k.PrimaryID, ReaderID: readerID}
	for _, key := range k.Keys {
		reader.Keys = append(reader.Keys, Key{ID: key.ID, Secret: DeriveReaderSecret(key.Secret, readerID)})
	}
	return reader, nil
}

// ComputeReaderID returns the non-zero reader ID for a reader's name.
func ComputeReaderID(name string) uint64 {
	digest := sha256.Sum256([]byte(name))
	return max(1, binary.BigEndian.Uint64(digest[:]))
}

// DeriveReaderSecret returns the secret that readerID uses instead of the member secret.
func DeriveReaderSecret(secret [32]byte, readerID uint64) [32]byte {
	return deriveSecret("volease reader secret v1", secret, readerID)
}

func deriveSecret(context string, secret [32]byte, id uint64) [32]byte {
	// The MAC key differs from secret, so no datagram's tag can equal a derived secret.
	key := append(append(make([]byte, 0, sha256.BlockSize), context...), secret[:]...)
	return ComputeMAC(key, binary.BigEndian.AppendUint64(make([]byte, 0, 8), id))
}
