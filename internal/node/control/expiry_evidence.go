package control

import (
	"context"
	"encoding/binary"
	"fmt"
	"net/http"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

const (
	expiriesPath = "/v1/expiries"
	// MaxExpiryQueryTerms keeps an exchange at 0.1 s of a link of 1 Mbit/s.
	MaxExpiryQueryTerms = 512
	mapVersionSize      = 8
	encodedTermSize     = len(placement.VolumeKey{}) + 8
)

// ExpiryQuery asks what an acceptor knows about terms that the requester has logged as expired. Its encoding is
// MapVersion followed by the key and the token of each term, in big-endian order. The response has one byte per term.
type ExpiryQuery struct {
	MapVersion uint64
	Terms      []wire.Term
}

// ComputeExchangeSize returns the size of the bodies of q and of its response.
func (q ExpiryQuery) ComputeExchangeSize() int {
	return mapVersionSize + len(q.Terms)*(encodedTermSize+1)
}

// GetExpiryEvidence returns the evidence of peer for each element of query.Terms.
func (c Client) GetExpiryEvidence(ctx context.Context, peer placement.Acceptor, query ExpiryQuery) ([]wire.ExpiryEvidence, error) {
	body := binary.BigEndian.AppendUint64(make([]byte, 0, mapVersionSize+len(query.Terms)*encodedTermSize), query.MapVersion)
	for _, term := range query.Terms {
		body = binary.BigEndian.AppendUint64(append(body, term.Key[:]...), term.Token)
	}
	response, err := c.send(ctx, call{
		method: http.MethodPost, address: peer.Address.String(), path: expiriesPath, body: body,
		timeout: messageTimeout, maxResponseSize: maxMessageSize,
	})
	if err != nil {
		return nil, err
	}
	if len(response) != len(query.Terms) {
		return nil, fmt.Errorf("response from %v has evidence for %d terms, expected %d", peer.Address, len(response), len(query.Terms))
	}
	return convertBytes[wire.ExpiryEvidence](response), nil
}

func (h *Handler) serveExpiries(ctx context.Context, body []byte) ([]byte, error) {
	termCount := (len(body) - mapVersionSize) / encodedTermSize
	if len(body) != mapVersionSize+termCount*encodedTermSize || termCount > MaxExpiryQueryTerms {
		return nil, fmt.Errorf("expiry query has %d bytes, expected a map version and at most %d terms", len(body), MaxExpiryQueryTerms)
	}
	query := ExpiryQuery{MapVersion: binary.BigEndian.Uint64(body), Terms: make([]wire.Term, termCount)}
	for index := range query.Terms {
		term, encoded := &query.Terms[index], body[mapVersionSize+index*encodedTermSize:]
		keySize := copy(term.Key[:], encoded)
		term.Token = binary.BigEndian.Uint64(encoded[keySize:])
	}
	evidence, err := h.backend.GetExpiryEvidence(ctx, query)
	return convertBytes[byte](evidence), err
}

func convertBytes[To, From ~uint8](values []From) []To {
	converted := make([]To, len(values))
	for index, value := range values {
		converted[index] = To(value)
	}
	return converted
}
