package wire

import "github.com/jinhae-cloud/volease/internal/membership/placement"

// Message is a datagram that is being decoded.
type Message struct {
	Header
	// Entry is the entry that the last successful call to Next decoded. The next one is decoded against it, so
	// callers must not change it.
	Entry   Entry
	decoder decoder
}

// Parse decodes the header of payload without authenticating it, and reports whether it is
// well formed. Nodes use Endpoint.Open; Parse is for tools that observe traffic.
func (m *Message) Parse(payload []byte) bool {
	m.Entry = Entry{}
	m.decoder = decoder{rest: payload[:max(0, len(payload)-tagSize)]}
	m.decode(&m.decoder)
	return !m.decoder.hasFailed
}

// Next decodes the next entry. It returns false at the end, or at a malformed entry.
func (m *Message) Next() bool {
	if len(m.decoder.rest) == 0 {
		return false
	}
	m.Entry.decode(&m.decoder)
	return !m.decoder.hasFailed
}

// AppendKeys appends the volume keys of the remaining entries to keys, without consuming them.
func (m *Message) AppendKeys(keys []placement.VolumeKey) []placement.VolumeKey {
	decoder := m.decoder
	entry := m.Entry
	for m.Next() {
		if layouts[m.Entry.Kind].fields&fieldKey != 0 {
			keys = append(keys, m.Entry.Key)
		}
	}
	m.decoder = decoder
	m.Entry = entry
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
		if kind := message.Entry.Kind; kind == KindPromise || (kind == KindPrepared && message.Entry.Flags.Has(FlagPromised)) || kind == KindAccept || kind == KindGroupAccept {
			return true
		}
	}
	return false
}
