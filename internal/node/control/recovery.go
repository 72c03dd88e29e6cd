package control

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

const (
	recoveryPagePath = "/v1/recovery/page"
	recoveryPassPath = "/v1/recovery/pass"
	// maxRecoveryPageSize is several times the size of a full page.
	maxRecoveryPageSize = 1 << 20
	// maxRecoveryMemberCount keeps a list of member IDs within maxMessageSize.
	maxRecoveryMemberCount = 2048
)

// ReadRecoveryPage returns one page of the generations and token floors of peer (G6). A peer without the
// endpoint has answered, and knows nothing. Otherwise the first acceptor of a rolling upgrade could not become ready.
func (c Client) ReadRecoveryPage(ctx context.Context, peer placement.Acceptor, request wire.RecoveryRequest) (wire.RecoveryPage, error) {
	response, err := c.postRecoveryRequest(ctx, peer, recoveryPagePath, request)
	switch {
	case errors.Is(err, errUnknownEndpoint):
		return wire.RecoveryPage{Cells: request.Cells}, nil
	case err != nil:
		return wire.RecoveryPage{}, err
	}
	return wire.DecodeRecoveryPage(response)
}

// RequestRecovery makes member begin a pass in each of its cells that has one of stopping (G6). The pass has
// read a peer once Status.UnreadPeers omits it. A member without the endpoint makes no pass, and lists no peer.
func (c Client) RequestRecovery(ctx context.Context, member placement.Acceptor, stopping []placement.MemberID) error {
	for chunk := range slices.Chunk(stopping, maxRecoveryMemberCount) {
		if _, err := c.postRecoveryRequest(ctx, member, recoveryPassPath, chunk); err != nil && !errors.Is(err, errUnknownEndpoint) {
			return err
		}
	}
	return nil
}

func (c Client) postRecoveryRequest(ctx context.Context, member placement.Acceptor, path string, request any) ([]byte, error) {
	body, err := json.Marshal(request)
	if err != nil {
		return nil, fmt.Errorf("encode the request for %s: %w", path, err)
	}
	return c.send(ctx, call{
		method: http.MethodPost, address: member.Address.String(), path: path, body: body, timeout: documentTimeout, maxResponseSize: maxRecoveryPageSize,
	})
}

func (h *Handler) serveRecoveryPage(ctx context.Context, body []byte) ([]byte, error) {
	var request wire.RecoveryRequest
	if err := json.Unmarshal(body, &request); err != nil {
		return nil, fmt.Errorf("decode the recovery request: %w", err)
	}
	if len(request.Cells) > wire.MaxRecoveryCellCount || len(request.Digests) != len(request.Cells) {
		return nil, fmt.Errorf("the recovery request has %d cells and %d digests, expected equal counts up to %d", len(request.Cells), len(request.Digests), wire.MaxRecoveryCellCount)
	}
	page, err := h.backend.ReadRecoveryPage(ctx, request)
	return page.Encode(), err
}

func (h *Handler) serveRecoveryPass(ctx context.Context, body []byte) error {
	var members []placement.MemberID
	if err := json.Unmarshal(body, &members); err != nil {
		return fmt.Errorf("decode members: %w", err)
	}
	return h.backend.RequestRecovery(ctx, members)
}
