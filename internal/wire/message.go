package wire

import "github.com/jinhae-cloud/volease/internal/placement"

// Message is a datagram that is being decoded.
type Message struct {
	Header
	// Entry is the entry that the last successful call to Next decoded.
	Entry    Entry
	decoder  decoder
	previous deltaState
}

// Parse decodes the header of payload without authenticating it, and reports whether it is
// well formed. Nodes use Endpoint.Open; Parse is for tools that observe traffic.
func (m *Message) Parse(payload []byte) bool {
	m.previous = deltaState{}
	m.decoder = decoder{rest: payload[:max(0, len(payload)-tagSize)]}
	m.decode(&m.decoder)
	return !m.decoder.hasFailed
}

// Next decodes the next entry. It returns false at the end, or at a malformed entry.
func (m *Message) Next() bool {
	if len(m.decoder.rest) == 0 || m.decoder.rest[0] == paddingTag {
		return false
	}
	m.Entry.decode(&m.decoder, &m.previous)
	return !m.decoder.hasFailed
}

// AppendKeys appends the volume keys of the remaining entries to keys, without consuming them.
// It overwrites m.Entry.
func (m *Message) AppendKeys(keys []placement.VolumeKey) []placement.VolumeKey {
	decoder, previous := m.decoder, m.previous
	for m.Next() {
		if fieldsByKind[m.Entry.Kind]&fieldKey != 0 {
			keys = append(keys, m.Entry.Key)
		}
	}
	m.decoder, m.previous = decoder, previous
	return keys
}

// IsMalformed reports whether Next stopped at a malformed entry.
func (m *Message) IsMalformed() bool { return m.decoder.hasFailed }

// ContainsVote reports whether payload holds an acceptor's promise or acceptance.
func ContainsVote(payload []byte) bool {
	var message Message
	if !message.Parse(payload) {
		return false
	}
	for message.Next() {
		if kind := message.Entry.Kind; kind == KindPromise || kind == KindAccept || kind == KindGroupAccept {
			return true
		}
	}
	return false
}
