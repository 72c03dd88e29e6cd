package lookup

import (
	"github.com/jinhae-cloud/volease/internal/engine/channel"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// TermDescription is what a member must know to ask a holder for a handover.
type TermDescription struct {
	Contact wire.Contact
	Rank    uint8
	// Actions has the flags of the actions that the holder's application accepts.
	Actions wire.Flags
}

// DescribeTerms makes all later answers from other servers have a Description.
func (c *Client) DescribeTerms() { c.resolver.confirmFlags = wire.FlagDescribe }

// AddActionSendQueue returns a send queue for wire.KindRequestAction, which shares the credit of the lookups.
func (c *Client) AddActionSendQueue(encode channel.Encoder) *channel.SendQueue {
	return c.channel.AddSendQueue(channel.PriorityHigh, transport.ClassLookup, encode)
}

// GetServerPeer returns the peer at contact. An idle peer is removed, so the caller must not keep it.
func (c *Client) GetServerPeer(contact wire.Contact) *channel.Peer {
	return c.peers.getServer(contact, 0).peer
}

// isFromMember reports whether the members' keyring has signed an opened header. A process that shares this server's own
// credential also passes, but such processes trust each other.
func (c *Client) isFromMember(header *wire.Header) bool {
	return header.ServerID == 0 && !c.config.Endpoint.IsFromReader(header)
}
