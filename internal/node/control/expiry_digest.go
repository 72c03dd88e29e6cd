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
	expiryDigestsPath = "/v1/expiry-digests"
	// MaxDigestQueryCells keeps an exchange below 0.1 s at 1 Mbit/s.
	MaxDigestQueryCells = 512
)

// RepairMapVersion is the MapVersion of a repair's DigestQuery. Unlike a check's query, that starts no repair pass
// at the receiver, so the passes end with the last check.
const RepairMapVersion = 0

// DigestQuery asks for the digests of an acceptor's expiry log. Its encoding is MapVersion followed by Cells,
// in big-endian order. The response has one wire.ExpiryDigest per cell.
type DigestQuery struct {
	MapVersion uint64
	Cells      []placement.CellID
}

// ComputeExchangeSize returns the size of the bodies of q and of its response.
func (q DigestQuery) ComputeExchangeSize() int {
	return mapVersionSize + binary.Size(q.Cells) + len(q.Cells)*binary.Size(wire.ExpiryDigest{})
}

// GetExpiryDigests returns the digest of peer for each element of query.Cells.
func (c Client) GetExpiryDigests(ctx context.Context, peer placement.Acceptor, query DigestQuery) ([]wire.ExpiryDigest, error) {
	body, err := binary.Append(binary.BigEndian.AppendUint64(nil, query.MapVersion), binary.BigEndian, query.Cells)
	if err != nil {
		return nil, fmt.Errorf("encode the digest query: %w", err)
	}
	response, err := c.send(ctx, call{
		method: http.MethodPost, address: peer.Address.String(), path: expiryDigestsPath, body: body,
		timeout: messageTimeout, maxResponseSize: maxMessageSize,
	})
	if err != nil {
		return nil, err
	}
	digests := make([]wire.ExpiryDigest, len(query.Cells))
	if _, err := binary.Decode(response, binary.BigEndian, digests); err != nil {
		return nil, fmt.Errorf("decode %d digests from %v: %w", len(digests), peer.Address, err)
	}
	return digests, nil
}

func (h *Handler) serveExpiryDigests(ctx context.Context, body []byte) ([]byte, error) {
	cellSize := binary.Size(placement.CellID(0))
	cellCount := (len(body) - mapVersionSize) / cellSize
	if cellCount < 0 || cellCount > MaxDigestQueryCells || len(body) != mapVersionSize+cellCount*cellSize {
		return nil, fmt.Errorf("digest query has %d bytes, expected a map version and at most %d cells", len(body), MaxDigestQueryCells)
	}
	query := DigestQuery{MapVersion: binary.BigEndian.Uint64(body), Cells: make([]placement.CellID, cellCount)}
	if _, err := binary.Decode(body[mapVersionSize:], binary.BigEndian, query.Cells); err != nil {
		return nil, fmt.Errorf("decode the digest query: %w", err)
	}
	digests, err := h.backend.GetExpiryDigests(ctx, query)
	if err != nil {
		return nil, err
	}
	return binary.Append(nil, binary.BigEndian, digests)
}
