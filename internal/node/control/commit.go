package control

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"sync"

	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/support/connlimit"
)

const (
	commitPath = "/v1/commit"
	// maxCommitSize admits two maps, and a reply with one in base 64.
	maxCommitSize = 3 * placement.MaxMapSize
	// maxBufferedCommitSize limits the sum of the requests that an acceptor is receiving.
	maxBufferedCommitSize = 2 * maxCommitSize
)

// CommitRequest is a consensus.Request that is encoded once for all acceptors.
type CommitRequest struct{ encodeWithoutBase, encodeWithBase func() ([]byte, error) }

// NewCommitRequest prepares request for SendCommitRequest.
func NewCommitRequest(request consensus.Request) CommitRequest {
	withoutBase := request
	withoutBase.BaseBody = nil
	return CommitRequest{encodeOnce(withoutBase), encodeOnce(request)}
}

// encodeOnce uses gob, because JSON would carry the maps in base 64.
func encodeOnce(request consensus.Request) func() ([]byte, error) {
	return sync.OnceValues(func() ([]byte, error) {
		var body bytes.Buffer
		err := gob.NewEncoder(&body).Encode(request)
		return body.Bytes(), err
	})
}

// SendCommitRequest returns the reply of member (M3). It sends the request's base map only if member lacks that.
func (c Client) SendCommitRequest(ctx context.Context, member placement.Acceptor, request CommitRequest) (consensus.Reply, error) {
	reply, err := c.sendCommitBody(ctx, member, request.encodeWithoutBase)
	if reply.Refusal == consensus.RefusalNeedsBase {
		return c.sendCommitBody(ctx, member, request.encodeWithBase)
	}
	return reply, err
}

func (c Client) sendCommitBody(ctx context.Context, member placement.Acceptor, encode func() ([]byte, error)) (reply consensus.Reply, err error) {
	body, err := encode()
	if err != nil {
		return reply, err
	}
	err = c.requestJSON(ctx, call{
		method: http.MethodPost, address: member.Address.String(), path: commitPath, body: body,
		query:   url.Values{"member": {strconv.FormatUint(uint64(member.ID), 10)}, "size": {strconv.Itoa(len(body))}},
		timeout: documentTimeout, maxResponseSize: maxCommitSize,
	}, &reply)
	return reply, err
}

// serveCommit takes the receiver and the size from the authenticated URI, so that a recorded header occupies little memory, and only here.
func (h *Handler) serveCommit(request *http.Request, auth requestAuth) (reply consensus.Reply, err error) {
	ctx, query := request.Context(), request.URL.Query()
	if member, err := parseUintParameter(query, "member"); err != nil || placement.MemberID(member) != h.backend.GetID() {
		return reply, fmt.Errorf("the request is for another acceptor, with the ID %q", query.Get("member"))
	}
	size, err := parseUintParameter(query, "size")
	if err != nil || size > maxCommitSize {
		return reply, fmt.Errorf("size %q is not a number up to %d", query.Get("size"), maxCommitSize)
	}
	connlimit.TryProtect(ctx)
	if err := h.commitBuffer.Acquire(ctx, int64(size)); err != nil {
		return reply, err
	}
	defer h.commitBuffer.Release(int64(size))
	body, err := readBody(request, auth, int64(size))
	if err != nil {
		return reply, err
	}
	var decoded consensus.Request
	if err := gob.NewDecoder(bytes.NewReader(body)).Decode(&decoded); err != nil {
		return reply, fmt.Errorf("decode the request: %w", err)
	}
	return h.backend.HandleCommitRequest(ctx, decoded)
}
