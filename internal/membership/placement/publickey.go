package placement

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
)

const (
	publicKeyPrefix   = "ed25519:"
	maxPublicKeyCount = 4
)

// ClusterPublicKey is the setting cluster_public_key: one key, or several while the signing key is being replaced.
type ClusterPublicKey []ed25519.PublicKey

// DerivePublicKey returns the ClusterPublicKey that trusts only signingKey.
func DerivePublicKey(signingKey ed25519.PrivateKey) ClusterPublicKey {
	return ClusterPublicKey{signingKey.Public().(ed25519.PublicKey)}
}

// Verify reports whether signature is valid for message under any of the keys.
func (c ClusterPublicKey) Verify(message, signature []byte) bool {
	return slices.ContainsFunc(c, func(key ed25519.PublicKey) bool { return ed25519.Verify(key, message, signature) })
}

// String returns the text of the setting, in which commas separate the keys.
func (c ClusterPublicKey) String() string {
	var texts []string
	for _, key := range c {
		texts = append(texts, publicKeyPrefix+base64.RawURLEncoding.EncodeToString(key))
	}
	return strings.Join(texts, ",")
}

// ParsePublicKey is the inverse of ClusterPublicKey.String.
func ParsePublicKey(setting string) (ClusterPublicKey, error) {
	if keyCount := strings.Count(setting, ",") + 1; keyCount > maxPublicKeyCount {
		return nil, fmt.Errorf("found %d public keys, the limit is %d", keyCount, maxPublicKeyCount)
	}
	var keys ClusterPublicKey
	for text := range strings.SplitSeq(setting, ",") {
		encoded, hasPrefix := strings.CutPrefix(strings.TrimSpace(text), publicKeyPrefix)
		key, err := base64.RawURLEncoding.DecodeString(encoded)
		if !hasPrefix || err != nil || len(key) != ed25519.PublicKeySize {
			return nil, fmt.Errorf("public key %.80q is not %q followed by %d bytes in base64url", text, publicKeyPrefix, ed25519.PublicKeySize)
		}
		keys = append(keys, key)
	}
	return keys, nil
}
