package control

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

const (
	requestAuthHeader  = "Volease-Request-Auth"
	responseAuthHeader = "Volease-Response-Auth"
	// clusterHeader names the cluster of an acceptor that rejects a request. It is not authenticated.
	clusterHeader = "Volease-Cluster"
)

// ErrUnauthenticated means that a request or a response failed authentication.
var ErrUnauthenticated = errors.New("authentication failed")

// ErrKeyRejected is the case of ErrUnauthenticated in which an acceptor of the caller's cluster seems to have answered.
var ErrKeyRejected = fmt.Errorf("%w", ErrUnauthenticated)

// requestAuth is the content of requestAuthHeader, in big-endian order and base64.
type requestAuth struct {
	KeyID uint32
	// CredentialID is a reader ID or a server ID, or 0 for a member.
	CredentialID uint64
	Nonce        [16]byte
	BodyHash     [sha256.Size]byte
	MAC          [sha256.Size]byte
}

// exchange is the state that authenticates one request and its response.
type exchange struct {
	auth   requestAuth
	secret [32]byte
	// sender is set by verifyRequest.
	sender credential
}

// signRequest sets requestAuthHeader, using the primary key of keys.
func signRequest(request *http.Request, body []byte, keys *keyring.Keyring) (exchange, error) {
	key, found := keys.FindKey(keys.PrimaryID)
	if !found {
		return exchange{}, fmt.Errorf("keyring lacks its primary key %d", keys.PrimaryID)
	}
	signed := exchange{
		auth:   requestAuth{KeyID: keys.PrimaryID, CredentialID: keys.GetCredentialID(), BodyHash: sha256.Sum256(body)},
		secret: key.Secret,
	}
	rand.Read(signed.auth.Nonce[:])
	signed.auth.MAC = signed.computeRequestMAC(request, keys.ClusterID)
	encoded, err := binary.Append(nil, binary.BigEndian, signed.auth)
	if err != nil {
		return exchange{}, fmt.Errorf("encode %s: %w", requestAuthHeader, err)
	}
	request.Header.Set(requestAuthHeader, base64.StdEncoding.EncodeToString(encoded))
	return signed, nil
}

// verifyRequest authenticates the method, the URI and the declared body hash. The caller
// must compare the body with auth.BodyHash.
func verifyRequest(request *http.Request, keys *keyring.Keyring) (exchange, error) {
	var received exchange
	encoded, err := base64.StdEncoding.DecodeString(request.Header.Get(requestAuthHeader))
	if err != nil {
		return exchange{}, ErrUnauthenticated
	}
	if size, err := binary.Decode(encoded, binary.BigEndian, &received.auth); err != nil || size != len(encoded) {
		return exchange{}, ErrUnauthenticated
	}
	key, found := keys.FindKey(received.auth.KeyID)
	if !found {
		return exchange{}, ErrUnauthenticated
	}
	id := received.auth.CredentialID
	secrets := map[credential][32]byte{{}: key.Secret}
	if id != 0 { // Only the MAC tells the two kinds of credential apart.
		secrets = map[credential][32]byte{{id, false}: keyring.DeriveReaderSecret(key.Secret, id), {id, true}: keyring.DeriveServerSecret(key.Secret, id)}
	}
	for sender, secret := range secrets {
		received.sender, received.secret = sender, secret
		expected := received.computeRequestMAC(request, keys.ClusterID)
		if hmac.Equal(expected[:], received.auth.MAC[:]) {
			return received, nil
		}
	}
	return exchange{}, ErrUnauthenticated
}

func (e exchange) computeRequestMAC(request *http.Request, cluster placement.ClusterID) [sha256.Size]byte {
	return e.computeMAC(fmt.Appendf(nil, "volease control request 1\n%x\n%d\n%d\n%x\n%x\n%s\n%s",
		cluster[:], e.auth.KeyID, e.auth.CredentialID, e.auth.Nonce, e.auth.BodyHash, request.Method, request.URL.RequestURI()))
}

// computeResponseAuth returns the value of responseAuthHeader for a response.
func (e exchange) computeResponseAuth(statusCode int, body []byte) string {
	mac := e.computeMAC(fmt.Appendf(nil, "volease control response 1\n%x\n%d\n%x", e.auth.MAC, statusCode, sha256.Sum256(body)))
	return base64.StdEncoding.EncodeToString(mac[:])
}

func (e exchange) computeMAC(message []byte) [sha256.Size]byte {
	mac := hmac.New(sha256.New, e.secret[:])
	mac.Write(message)
	return [sha256.Size]byte(mac.Sum(nil))
}
