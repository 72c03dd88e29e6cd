package slab

import (
	"encoding/binary"
	"math/bits"
)

const minBucketCount = 16

// HashKey returns the hash of a volume key under seed.
func HashKey(seed uint64, key *[12]byte) uint64 {
	high, low := bits.Mul64(binary.LittleEndian.Uint64(key[:])^seed, 0x9e3779b97f4a7c15)
	return (high ^ low ^ uint64(binary.LittleEndian.Uint32(key[8:]))) * 0xd6e8feb86659fd93
}

// Keyed is Handles for objects that are also found by a key, which each object stores. Its index takes a
// third of the memory of a Go map.
type Keyed[K ~[12]byte, T any] struct {
	handles Handles[T]
	getKey  func(*T) K
	seed    uint64
	// buckets is an open-addressing index with linear probing. Its length is a power of two.
	buckets []bucket
}

// bucket is empty if hash is 0.
type bucket struct{ hash, handle uint32 }

// NewKeyed returns an empty table. seed must be unknown to whoever chooses the keys.
func NewKeyed[K ~[12]byte, T any](seed uint64, getKey func(*T) K) Keyed[K, T] {
	return Keyed[K, T]{getKey: getKey, seed: seed, buckets: make([]bucket, minBucketCount)}
}

// Len returns the number of objects.
func (t *Keyed[K, T]) Len() int { return t.handles.Len() }

// All iterates in handle order.
func (t *Keyed[K, T]) All(yield func(*T) bool) { t.handles.All(yield) }

// CountHandles returns a number above every handle in use.
func (t *Keyed[K, T]) CountHandles() int { return len(t.handles.Values) }

// FindByHandle returns the object with handle, or nil.
func (t *Keyed[K, T]) FindByHandle(handle uint32) *T { return t.handles.Find(handle) }

func (t *Keyed[K, T]) hashKey(key [12]byte) uint32 { return max(uint32(HashKey(t.seed, &key)>>32), 1) }

// search returns the object with key and the position of its bucket, or nil.
func (t *Keyed[K, T]) search(key K) (*T, uint32) {
	hash, mask := t.hashKey(key), uint32(len(t.buckets)-1)
	for position := hash & mask; t.buckets[position].hash != 0; position = (position + 1) & mask {
		if current := t.buckets[position]; current.hash == hash && t.getKey(t.handles.Values[current.handle]) == key {
			return t.handles.Values[current.handle], position
		}
	}
	return nil, 0
}

// Find returns the object with key, or nil.
func (t *Keyed[K, T]) Find(key K) *T {
	object, _ := t.search(key)
	return object
}

// Add stores object, whose key must be absent and stay unchanged, and returns its handle.
func (t *Keyed[K, T]) Add(object *T) uint32 {
	if previous := t.buckets; 4*t.Len() >= 3*len(previous) {
		t.buckets = make([]bucket, 2*len(previous))
		clear(t.buckets) // A new page that is read before it is written takes two page faults.
		for _, moved := range previous {
			if moved.hash != 0 {
				t.insertBucket(moved)
			}
		}
	}
	handle := t.handles.Add(object)
	t.insertBucket(bucket{t.hashKey(t.getKey(object)), handle})
	return handle
}

func (t *Keyed[K, T]) insertBucket(inserted bucket) {
	mask := uint32(len(t.buckets) - 1)
	position := inserted.hash & mask
	for t.buckets[position].hash != 0 {
		position = (position + 1) & mask
	}
	t.buckets[position] = inserted
}

// Remove removes object and frees its handle, if the table holds that very object.
func (t *Keyed[K, T]) Remove(object *T) {
	found, hole := t.search(t.getKey(object))
	if found != object {
		return
	}
	t.handles.Remove(t.buckets[hole].handle)
	mask := uint32(len(t.buckets) - 1)
	for position := (hole + 1) & mask; t.buckets[position].hash != 0; position = (position + 1) & mask {
		// A bucket may move back as far as its home.
		if (position-t.buckets[position].hash)&mask >= (position-hole)&mask {
			t.buckets[hole], hole = t.buckets[position], position
		}
	}
	t.buckets[hole] = bucket{}
}
