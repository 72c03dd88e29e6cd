package session

import (
	"github.com/jinhae-cloud/volease/internal/engine/channel"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// minGroupReleaseSize is the number of releases from which a group's is worth a datagram of its own.
const minGroupReleaseSize = 4

// groupReleaser sends the releases of whole groups. They only save time: each term is also released by itself.
type groupReleaser struct {
	sendQueue *channel.SendQueue
	// groups is indexed by handle. Its elements are of no use after expiry.
	groups []paxoslease.GroupID
	expiry clock.Instant
}

func (r *groupReleaser) begin(now clock.Instant, g *Group) {
	if now >= r.expiry {
		r.groups = nil
		r.expiry = now.Add(timing.MaxBacklogWait)
	}
	g.cell.Mark(r.sendQueue, g.cell.AllMembers(), uint32(len(r.groups)))
	r.groups = append(r.groups, g.id)
}

// encode implements channel.Encoder.
func (r *groupReleaser) encode(_ clock.Instant, _ *channel.Peer, handle uint32, batch *wire.Batch) {
	if int(handle) < len(r.groups) {
		batch.Append(&wire.Entry{Kind: wire.KindReleaseGroup, Group: r.groups[handle]})
	}
}
