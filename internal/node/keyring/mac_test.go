package keyring_test

import (
	"crypto/hmac"
	"crypto/sha256"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

func TestComputeMACEqualsHMAC(t *testing.T) {
	text := []byte(strings.Repeat("0123456789", 30))
	for keySize := range sha256.BlockSize + 1 {
		key, message := text[1:1+keySize], text[:4*keySize]
		expected := hmac.New(sha256.New, key)
		expected.Write(message)
		if sum := keyring.ComputeMAC(key, message); !hmac.Equal(sum[:], expected.Sum(nil)) {
			t.Errorf("the MAC under a key of %d bytes is %x, expected %x", keySize, sum, expected.Sum(nil))
		}
	}
}
