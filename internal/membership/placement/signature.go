package placement

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"os"
)

// MaxMapSize bounds a signed map, in bytes. A map at every other limit is smaller.
const MaxMapSize = 16 << 20

// ErrBadSignature means that a map is damaged or was signed with another key.
var ErrBadSignature = errors.New("map signature does not match cluster_public_key")

// SignedMap is a map with the document from which it was decoded. The zero value means no map.
type SignedMap struct {
	Map      *Map
	Document []byte
}

// GetBody returns the Document without its signature.
func (s SignedMap) GetBody() []byte { return s.Document[:len(s.Document)-ed25519.SignatureSize] }

// EncodeBody returns the encoding of m without a signature, as acceptors vote on it (M3).
func EncodeBody(m *Map) []byte { return m.encode() }

// SignMap returns the document that nodes store and exchange: the encoding of m followed by
// its Ed25519 signature. Equal maps give equal documents.
func SignMap(m *Map, key ed25519.PrivateKey) []byte {
	body := m.encode()
	return append(body, ed25519.Sign(key, body)...)
}

// VerifyMap checks the signature of a document from SignMap and decodes it.
func VerifyMap(document []byte, key ClusterPublicKey) (*Map, error) {
	if len(document) > MaxMapSize {
		return nil, fmt.Errorf("map exceeds the limit of %d bytes", MaxMapSize)
	}
	if err := checkMapHeader(document); err != nil {
		return nil, err
	}
	bodySize := len(document) - ed25519.SignatureSize
	if bodySize <= len(mapMagic) || !key.Verify(document[:bodySize], document[bodySize:]) {
		return nil, ErrBadSignature
	}
	return decodeMap(document[:bodySize])
}

// LoadMap reads and verifies the signed map at path.
func LoadMap(path string, key ClusterPublicKey) (*Map, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	document, err := io.ReadAll(io.LimitReader(file, MaxMapSize+1))
	if err != nil {
		return nil, err
	}
	m, err := VerifyMap(document, key)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return m, nil
}
