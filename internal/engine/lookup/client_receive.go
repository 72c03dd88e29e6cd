package lookup

import (
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// Receive handles an opened datagram.
func (c *Client) Receive(now clock.Instant, datagram transport.Datagram, message *wire.Message) {
	switch {
	case isAbandoned(datagram, message):
		c.config.Endpoint.Counters.DroppedStale++
	case !message.IsReply && message.FromAcceptor && message.Class == transport.ClassLookup:
		c.receivePush(now, datagram, message)
	case !message.IsReply:
		c.receiveRequest(now, datagram, message)
	case message.FromAcceptor:
		c.receiveAcceptorReply(now, message)
	default:
		c.receiveServerReply(now, message)
	}
}

// isAbandoned reports whether message is a client's request that its sender has repeated or given up by now.
func isAbandoned(datagram transport.Datagram, message *wire.Message) bool {
	return datagram.IsStale && !message.IsReply && !message.FromAcceptor
}

// receivePush acknowledges in a request, because a read-only client may send no reply.
func (c *Client) receivePush(now clock.Instant, datagram transport.Datagram, message *wire.Message) {
	for message.Next() {
		switch message.Entry.Kind {
		case wire.KindAccepted:
			c.watches.handleAccepted(now, &message.Entry)
			c.resolver.handleAccepted(now, &message.Entry)
		case wire.KindEnded:
			c.watches.handleEnded(now, &message.Entry)
		default:
			c.config.Endpoint.Counters.DroppedForbidden++
		}
	}
	c.config.Endpoint.BeginRequest(datagram.From, wire.Header{
		Class: message.Class, Layer: wire.LayerLookup, Receiver: wire.GetNodeID(message.Sender), SentAt: now,
		Ack: wire.Ack{Packet: message.Packet, SentAt: message.SentAt},
	}).Finish()
}

func (c *Client) receiveRequest(now clock.Instant, datagram transport.Datagram, message *wire.Message) {
	reply := c.config.Endpoint.BeginReply(datagram, &message.Header)
	for entry := &message.Entry; message.Next(); {
		switch {
		case entry.Kind == wire.KindConfirm:
			c.status.Counters.Confirmations++
			c.confirmer.answer(now, datagram.From, message, reply)
		case entry.Kind == wire.KindAskHeartbeat && message.FromAcceptor:
			c.link.answerHeartbeatRequest(now, entry, reply)
		case entry.Kind == wire.KindRequestAction && c.isFromMember(&message.Header) && c.config.AnswerAction != nil:
			answer := c.config.AnswerAction(now, entry)
			reply.Append(&answer)
		case entry.Kind == wire.KindEnded:
			// A holder of the second release sends it. The cell pushes the same.
		default:
			c.config.Endpoint.Counters.DroppedForbidden++
		}
	}
	reply.Finish()
}

func (c *Client) receiveAcceptorReply(now clock.Instant, message *wire.Message) {
	acceptor := c.peers.acceptors[wire.GetNodeID(message.Sender)]
	if acceptor == nil {
		return
	}
	c.channel.ObserveReply(now, acceptor, &message.Header)
	c.resolver.acceptorRepliedAt = max(c.resolver.acceptorRepliedAt, message.SentAt)
	c.resolver.announcedVersion = max(c.resolver.announcedVersion, message.MapVersion)
	if message.MapVersion > c.config.Map.Version && c.config.OnNewerMap != nil {
		c.config.OnNewerMap(acceptor.Address)
	}
	hasIncarnation := false
	for entry := &message.Entry; message.Next(); {
		switch entry.Kind {
		case wire.KindLocated, wire.KindNoRecord:
			if entry.Handle == incarnationHandle {
				hasIncarnation = true
				c.watches.waits.observeIncarnation(now, message.SentAt, acceptor, entry.Counter)
			} else {
				c.resolver.handleLocateReply(now, acceptor, entry)
			}
		case wire.KindSchedule:
			c.link.handleSchedule(now, message)
		case wire.KindInvalidations:
			c.subscriptions.handlePage(now, entry)
		case wire.KindReport:
			c.subscriptions.handleReport(now, entry, c.link.remoteClock.FindRoundStart(message))
		default:
			c.config.Endpoint.Counters.DroppedForbidden++
		}
	}
	if !hasIncarnation {
		c.watches.waits.observeReplyWithoutIncarnation(now, acceptor, &message.Header)
	}
}

func (c *Client) receiveServerReply(now clock.Instant, message *wire.Message) {
	server := c.peers.servers[serverKey{wire.GetNodeID(message.Sender), message.ServerID}]
	if server == nil {
		return
	}
	c.channel.ObserveReply(now, server.peer, &message.Header)
	if message.ServerID != 0 && !c.link.isPolling && now.Sub(c.resolver.acceptorRepliedAt) > c.config.Map.Timing.LeaseDuration {
		c.link.poll(now) // Only an acceptor announces the map that denies this server.
	}
	if server.name == "" {
		server.name = string(message.Name)
		server.serviceAddress = string(message.ServiceAddress)
	}
	for message.Next() {
		switch message.Entry.Kind {
		case wire.KindHeld:
			c.resolver.handleHeld(now, server, message)
		case wire.KindNotHeld:
			c.resolver.handleNotHeld(now, server.contact.Node, &message.Entry)
		case wire.KindActionState:
			if c.config.OnActionState != nil {
				c.config.OnActionState(now, server.contact, &message.Entry)
			}
		default:
			c.config.Endpoint.Counters.DroppedForbidden++
		}
	}
}
