package acceptor

import "maps"

// maxCompactedCount bounds the pause of compactMap to about a millisecond.
const maxCompactedCount = 1 << 14

// compactMap returns nil for an empty map, and a copy of a small one. A Go map keeps the memory of its
// deleted entries, and under churn it is never empty.
func compactMap[K comparable, V any](entries map[K]V) map[K]V {
	switch {
	case len(entries) == 0:
		return nil
	case len(entries) > maxCompactedCount:
		return entries
	}
	compacted := make(map[K]V, len(entries))
	maps.Copy(compacted, entries)
	return compacted
}
