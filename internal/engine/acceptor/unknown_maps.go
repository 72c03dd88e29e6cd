package acceptor

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// maxUnknownMapCount bounds an unknownMapTable. An operator needs examples, and sees further servers once those are repaired.
const maxUnknownMapCount = 16

// UnknownMap is a server's map that the acceptor does not find in its own chain (C1).
type UnknownMap struct {
	Server  string
	Version uint64
	// IsForked is false if Version is above the acceptor's, which then cannot compare the chains.
	IsForked bool
	// IsPersistent is set if two heartbeats have named the map, so that no commit in progress explains it.
	IsPersistent bool
}

type unknownMapEntry struct {
	version                 uint64
	hash                    placement.ShortHash
	firstSeenAt, lastSeenAt clock.Instant
}

// unknownMapTable has the servers that have named an UnknownMap, by name. The zero value is ready for use.
type unknownMapTable struct {
	entries map[string]*unknownMapEntry
}

// observeRequest records the map of header. A full table keeps the highest versions, which a recovery needs.
func (t *unknownMapTable) observeRequest(now clock.Instant, header *wire.Header, heartbeatTimeout time.Duration) {
	entry := t.entries[string(header.Name)]
	if entry == nil {
		if len(t.entries) >= maxUnknownMapCount && !t.evictEntry(now, header.MapVersion, heartbeatTimeout) {
			return
		}
		if t.entries == nil {
			t.entries = map[string]*unknownMapEntry{}
		}
		entry = &unknownMapEntry{}
		t.entries[string(header.Name)] = entry
	}
	switch {
	case entry.isExpired(now, heartbeatTimeout), header.MapVersion > entry.version:
		*entry = unknownMapEntry{header.MapVersion, header.MapHash, now, now}
	case header.MapVersion == entry.version:
		entry.lastSeenAt = now
		if header.MapHash != 0 {
			entry.hash = header.MapHash
		}
	}
}

// evictEntry removes one entry that has expired or is below version, and reports whether it has found one.
func (t *unknownMapTable) evictEntry(now clock.Instant, version uint64, heartbeatTimeout time.Duration) bool {
	for name, entry := range t.entries {
		if entry.version < version || entry.isExpired(now, heartbeatTimeout) {
			delete(t.entries, name)
			return true
		}
	}
	return false
}

func (e *unknownMapEntry) isExpired(now clock.Instant, heartbeatTimeout time.Duration) bool {
	return now.Sub(e.lastSeenAt) > 2*heartbeatTimeout
}

// listUnknownMaps also removes the entries that have expired, or that a later map of the acceptor has explained.
func (e *Engine) listUnknownMaps(now clock.Instant) (unknown []UnknownMap) {
	timeout := e.sessions.heartbeatTimeout
	maps.DeleteFunc(e.unknownMaps.entries, func(_ string, entry *unknownMapEntry) bool {
		return entry.isExpired(now, timeout) || entry.version <= e.mapVersion && !e.chain.Contradicts(entry.version, entry.hash)
	})
	for name, entry := range e.unknownMaps.entries {
		unknown = append(unknown, UnknownMap{name, entry.version, entry.version <= e.mapVersion, entry.lastSeenAt.Sub(entry.firstSeenAt) >= timeout/2})
	}
	slices.SortFunc(unknown, func(a, b UnknownMap) int { return strings.Compare(a.Server, b.Server) })
	return unknown
}
