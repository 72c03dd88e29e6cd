package keyring

import (
	"crypto/sha256"
	"crypto/subtle"
	"strings"
)

var (
	innerPad = []byte(strings.Repeat("\x36", sha256.BlockSize))
	outerPad = []byte(strings.Repeat("\x5c", sha256.BlockSize))
)

// ComputeMAC returns the HMAC-SHA256 of message under key, which has at most 64 bytes. Unlike package hmac it
// allocates nothing, so it suits keys that an unauthenticated sender names.
func ComputeMAC(key, message []byte) (sum [sha256.Size]byte) {
	var paddedKey, block [sha256.BlockSize]byte
	copy(paddedKey[:len(key)], key)
	hash := sha256.New()
	subtle.XORBytes(block[:], paddedKey[:], innerPad)
	hash.Write(block[:])
	hash.Write(message)
	hash.Sum(sum[:0])
	hash.Reset()
	subtle.XORBytes(block[:], paddedKey[:], outerPad)
	hash.Write(block[:])
	hash.Write(sum[:])
	hash.Sum(sum[:0])
	return sum
}
