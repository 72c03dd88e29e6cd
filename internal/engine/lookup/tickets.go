package lookup

import (
	"github.com/jinhae-cloud/volease/internal/engine/channel"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// RenewTickets must follow a change of the primary key. A watch that a relay confirms never locates its holder
// again, and would lack the ticket for that holder's notifications.
func (c *Client) RenewTickets() {
	isMarked := map[uint64]bool{0: true} // The members' keyring needs no ticket.
	for handle := range uint32(c.watches.volumes.CountHandles()) {
		v := c.watches.volumes.FindByHandle(handle)
		if v == nil || v.holder == nil || isMarked[v.holder.contact.ServerID] {
			continue
		}
		isMarked[v.holder.contact.ServerID] = true
		members := c.peers.getCell(v.ref.Cell).members
		for _, member := range members[:len(members)/2+1] {
			c.ticketLane.Mark(member, handle)
		}
	}
}

func (c *Client) addTicketLane() *channel.Lane {
	lane := c.channel.AddLane(channel.PriorityLowest, transport.ClassLookup, func(_ clock.Instant, _ *channel.Peer, handle uint32, batch *wire.Batch) {
		if v := c.watches.volumes.FindByHandle(handle); v != nil {
			batch.Append(&wire.Entry{Kind: wire.KindLocate, Key: v.ref.Key}) // No query has the nonce 0.
		}
	})
	lane.IsOptional = func(clock.Instant, *channel.Peer, uint32) bool { return true }
	return lane
}
