package control

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

const (
	reachPath = "/v1/reach"
	// MaxReachCount limits the acceptors of one ListReached call.
	MaxReachCount = 64
	// reachTimeout leaves the time to answer within messageTimeout.
	reachTimeout = 1200 * time.Millisecond
)

// ListReached returns those of members, at most MaxReachCount, that answer the acceptor relay, or reject its key.
func (c Client) ListReached(ctx context.Context, relay placement.Acceptor, members []placement.MemberID) ([]placement.MemberID, error) {
	body, err := json.Marshal(members)
	if err != nil {
		return nil, fmt.Errorf("encode members: %w", err)
	}
	var reached []placement.MemberID
	err = c.sendMessage(ctx, call{method: http.MethodPost, address: relay.Address.String(), path: reachPath, body: body}, &reached)
	return reached, err
}

// serveReach calls only addresses of the acceptor's own map.
func (h *Handler) serveReach(ctx context.Context, body []byte) ([]placement.MemberID, error) {
	var members []placement.MemberID
	if err := json.Unmarshal(body, &members); err != nil {
		return nil, fmt.Errorf("decode members: %w", err)
	}
	m := h.backend.GetSignedMap().Map
	if m == nil || len(members) > MaxReachCount {
		return nil, fmt.Errorf("the acceptor has no map, or the member count %d exceeds %d", len(members), MaxReachCount)
	}
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	client := h.backend.NewClient()
	results := CallEach(members, func(member placement.MemberID) (bool, error) {
		acceptor, found := m.FindAcceptor(member)
		if !found {
			return false, nil
		}
		_, err := client.GetStatus(ctx, *acceptor)
		return err == nil || errors.Is(err, ErrKeyRejected), nil
	})
	var reached []placement.MemberID
	for index, result := range results {
		if result.Value {
			reached = append(reached, members[index])
		}
	}
	return reached, nil
}
