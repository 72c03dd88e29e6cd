package keyring

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"fmt"

	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
	"github.com/jinhae-cloud/volease/internal/support/yamlfile"
)

// SaveSigningKey writes the operator's key to path as PKCS #8 in PEM.
func SaveSigningKey(path string, key ed25519.PrivateKey) error {
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return atomicfile.Write(path, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded}), secretFileMode)
}

// LoadSigningKey reads a file that SaveSigningKey wrote.
func LoadSigningKey(path string) (ed25519.PrivateKey, error) {
	data, err := yamlfile.ReadFile(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(data)
	if block == nil {
		return nil, fmt.Errorf("%s: file contains no PEM block", path)
	}
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	key, ok := parsed.(ed25519.PrivateKey)
	if !ok {
		return nil, fmt.Errorf("%s: key has the type %T, expected Ed25519", path, parsed)
	}
	return key, nil
}
