package transport

import (
	"net/netip"

	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// maxScannedSenderCount is the number of senders up to which a fairQueue needs no map.
const maxScannedSenderCount = 16

// fairQueue holds one FIFO queue per sender and serves the senders round-robin. Every
// operation takes constant time. Entries and sender queues are reused, so it does not
// allocate once it has reached its peak length.
type fairQueue struct {
	length, senderCount int
	// senders is empty, or has every sender with datagrams.
	senders map[netip.AddrPort]*senderQueue
	// first and last are the ends of the round-robin list of senders with datagrams.
	first, last *senderQueue
	// longest estimates the longest sender queue: it is updated only when a datagram
	// arrives, which a sender that floods causes most often.
	longest     *senderQueue
	freeEntries *queueEntry
	freeSenders *senderQueue
}

type senderQueue struct {
	address        netip.AddrPort
	length         int
	oldest, newest *queueEntry
	next           *senderQueue
}

type queueEntry struct {
	payload   []byte
	arrivedAt clock.Instant
	isStale   bool
	next      *queueEntry
}

// push appends a copy of payload to the queue of the sender from.
func (q *fairQueue) push(from netip.AddrPort, payload []byte, arrivedAt clock.Instant, isStale bool) {
	entry := q.freeEntries
	if entry == nil {
		entry = new(queueEntry)
	}
	q.freeEntries = entry.next
	*entry = queueEntry{payload: append(entry.payload[:0], payload...), arrivedAt: arrivedAt, isStale: isStale}

	sender := q.findSender(from)
	if sender == nil {
		sender = q.addSender(from)
		sender.oldest = entry
	} else {
		sender.newest.next = entry
	}
	sender.newest = entry
	sender.length++
	q.length++
	if q.longest == nil || sender.length > q.longest.length {
		q.longest = sender
	}
}

// pop removes the oldest datagram of the next sender. The queue must not be empty.
func (q *fairQueue) pop() (from netip.AddrPort, entry *queueEntry) {
	sender := q.first
	q.first, sender.next = sender.next, nil
	entry = q.removeOldest(sender)
	if sender.length > 0 {
		q.appendSender(sender)
	} else {
		q.senderCount--
		delete(q.senders, sender.address)
		sender.next, q.freeSenders = q.freeSenders, sender
	}
	return sender.address, entry
}

// evictFor drops one datagram of the longest sender queue in favour of a new datagram of
// the sender from. It never empties a sender queue, and reports whether it dropped one.
func (q *fairQueue) evictFor(from netip.AddrPort) bool {
	if sender := q.findSender(from); sender != nil && sender.length >= q.longest.length {
		q.longest = sender
	}
	if q.longest.length < 2 {
		return false
	}
	q.removeOldest(q.longest)
	return true
}

// removeOldest unlinks the oldest entry of sender. The entry stays intact until the next push.
func (q *fairQueue) removeOldest(sender *senderQueue) *queueEntry {
	entry := sender.oldest
	sender.oldest = entry.next
	sender.length--
	q.length--
	entry.next, q.freeEntries = q.freeEntries, entry
	return entry
}

func (q *fairQueue) addSender(address netip.AddrPort) *senderQueue {
	sender := q.freeSenders
	if sender == nil {
		sender = new(senderQueue)
	}
	q.freeSenders = sender.next
	*sender = senderQueue{address: address}
	q.appendSender(sender)
	q.senderCount++
	if len(q.senders) > 0 {
		q.senders[address] = sender
	} else if q.senderCount > maxScannedSenderCount {
		q.indexSenders()
	}
	return sender
}

func (q *fairQueue) indexSenders() {
	if q.senders == nil {
		q.senders = make(map[netip.AddrPort]*senderQueue)
	}
	for sender := q.first; sender != nil; sender = sender.next {
		q.senders[sender.address] = sender
	}
}

// findSender returns the queue of address, or nil if that has no datagrams.
func (q *fairQueue) findSender(address netip.AddrPort) *senderQueue {
	if len(q.senders) > 0 {
		return q.senders[address]
	}
	sender := q.first
	for sender != nil && sender.address != address {
		sender = sender.next
	}
	return sender
}

func (q *fairQueue) appendSender(sender *senderQueue) {
	if q.first == nil {
		q.first = sender
	} else {
		q.last.next = sender
	}
	q.last = sender
}
