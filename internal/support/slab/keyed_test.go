package slab

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

type keyedObject struct {
	key    [12]byte
	handle uint32
}

func TestKeyedBehavesAsMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		actual := NewKeyed(rapid.Uint64().Draw(t, "seed"), func(object *keyedObject) [12]byte { return object.key })
		expected := map[[12]byte]*keyedObject{}
		for _, keyByte := range rapid.SliceOfN(rapid.Byte(), 200, 400).Draw(t, "keys") {
			object := &keyedObject{key: [12]byte{0: keyByte >> 4, 11: keyByte & 15}}
			actual.Remove(object) // Another object with this key stays.
			if stored := expected[object.key]; stored == nil {
				object.handle, expected[object.key] = actual.Add(object), object
			} else {
				actual.Remove(stored)
				delete(expected, object.key)
			}
			if actual.Find(object.key) != expected[object.key] || actual.Len() != len(expected) || len(slices.Collect(actual.All)) != len(expected) {
				t.Fatalf("Find(%x) = %v and Len = %d, expected %v and %d", object.key, actual.Find(object.key), actual.Len(), expected[object.key], len(expected))
			}
			for key, stored := range expected {
				if actual.Find(key) != stored || actual.FindByHandle(stored.handle) != stored {
					t.Fatalf("key %x or handle %d is missing after a change of key %x", key, stored.handle, object.key)
				}
			}
		}
	})
}
