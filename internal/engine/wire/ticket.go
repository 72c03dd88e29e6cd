package wire

import (
	"crypto/subtle"
	"encoding/binary"
	"maps"
)

// A ticket gives a client the secret that it shares with one server credential. The server derives that secret
// from its own, and so can an acceptor. A ticket is the server ID, the key ID and the encrypted secret.
const (
	ticketSize = serverIDSize + keyIDSize + tagSize
	// maxTickets bounds the secrets that a client keeps. Its next locate replaces one that was dropped.
	maxTickets = 1 << 18

	// No datagram starts like a context, so no datagram's tag reveals a secret.
	pairSecretContext = "volease pair v1"
	ticketMaskContext = "volease ticket mask v1"
)

type pairSecret [tagSize]byte

// IssueTicket returns the receiver's ticket for serverID, which is empty if that is 0. The result is valid until
// the next use of the Endpoint other than Append.
func (b *Batch) IssueTicket(serverID uint64) []byte {
	if serverID == 0 {
		return nil
	}
	e := b.endpoint
	receiver := b.Header.getKeyName()
	secret := e.derivePairSecret(keyName{keyID: receiver.keyID, serverID: serverID, readerID: receiver.readerID | receiver.serverID})
	mask := e.deriveValue(receiver, ticketMaskContext, serverID)
	subtle.XORBytes(secret[:], secret[:], mask[:])
	ticket := binary.LittleEndian.AppendUint64(e.workspace.entryData[:0], serverID)
	ticket = binary.LittleEndian.AppendUint32(ticket, receiver.keyID)
	return append(ticket, secret[:]...)
}

// StoreTicket takes a ticket from an acceptor, and returns the ServerID of the Contact that it is for.
func (e *Endpoint) StoreTicket(ticket []byte) uint64 {
	if len(ticket) != ticketSize {
		return 0
	}
	serverID := binary.LittleEndian.Uint64(ticket)
	if serverID == e.keys.ServerID {
		return 0
	}
	name := keyName{keyID: binary.LittleEndian.Uint32(ticket[serverIDSize:]), serverID: serverID, readerID: e.keys.GetCredentialID()}
	_, hasKey := e.keys.FindKey(name.keyID)
	if e.keys.IsMember() || !hasKey || e.hasTicket(name) {
		return serverID
	}
	if e.tickets == nil || len(e.tickets) == maxTickets {
		e.tickets = map[keyName]pairSecret{}
	}
	secret := e.deriveValue(keyName{keyID: name.keyID, serverID: e.keys.ServerID, readerID: e.keys.ReaderID}, ticketMaskContext, serverID)
	subtle.XORBytes(secret[:], secret[:], ticket[ticketSize-tagSize:])
	e.tickets[name] = secret
	return serverID
}

func (e *Endpoint) hasTicket(name keyName) bool {
	_, found := e.tickets[name]
	return found
}

// selectTicketKey returns the key ID of name if there is a ticket for it. During a rotation there may only
// be one for another key.
func (e *Endpoint) selectTicketKey(name keyName) uint32 {
	for _, key := range e.keys.Keys {
		if e.hasTicket(name) {
			break
		}
		name.keyID = key.ID
	}
	return name.keyID
}

func (e *Endpoint) dropTicketsOfRemovedKeys() {
	maps.DeleteFunc(e.tickets, func(name keyName, _ pairSecret) bool {
		_, found := e.keys.FindKey(name.keyID)
		return !found
	})
}

func (e *Endpoint) derivePairSecret(name keyName) pairSecret {
	return e.deriveValue(keyName{keyID: name.keyID, serverID: name.serverID}, pairSecretContext, name.readerID)
}

// deriveValue returns a pseudorandom function of context and id, or zero if this node lacks the named key.
func (e *Endpoint) deriveValue(name keyName, context string, id uint64) (value pairSecret) {
	content := append(e.workspace.content[:0], context...)
	copy(value[:], e.computeTag(name, binary.LittleEndian.AppendUint64(content, id)))
	return value
}
