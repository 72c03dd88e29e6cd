package acceptor

import (
	"net/netip"
	"slices"

	"github.com/jinhae-cloud/volease/internal/transport"
	"github.com/jinhae-cloud/volease/internal/wire"
)

const (
	// A request of at least minContinuedSize bytes is probably followed by more of its transmission.
	minContinuedSize = transport.MaxDatagramSize * 3 / 4
	maxOpenReplies   = 32
)

// openReplies lets the datagrams of one large transmission share reply datagrams, since an answer
// takes a quarter of its request's bytes. The replies stay open until the next Advance at most.
type openReplies []openReply

type openReply struct {
	to    netip.AddrPort
	batch *wire.Batch
}

// take returns the open reply to the transmission of request, or a new one.
func (r *openReplies) take(endpoint *wire.Endpoint, datagram transport.Datagram, request *wire.Header) *wire.Batch {
	for index, open := range *r {
		header := &open.batch.Header
		if header.SentAt == request.SentAt && header.Receiver == wire.GetNodeID(request.Sender) && header.Class == request.Class && open.to == datagram.From {
			*r = slices.Delete(*r, index, index+1)
			return open.batch
		}
	}
	return endpoint.BeginReply(datagram, request)
}

// finish sends reply, unless more answers are likely to join it.
func (r *openReplies) finish(datagram transport.Datagram, reply *wire.Batch) {
	if len(datagram.Payload) < minContinuedSize || datagram.Class == transport.ClassLookup || len(*r) == maxOpenReplies {
		reply.Finish()
	} else {
		*r = append(*r, openReply{datagram.From, reply})
	}
}

func (r *openReplies) finishAll() {
	for _, open := range *r {
		open.batch.Finish()
	}
	*r = slices.Delete(*r, 0, len(*r))
}
