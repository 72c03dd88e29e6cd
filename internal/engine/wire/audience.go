package wire

const (
	audienceSize = 3
	// Everyone is the audience of an invalidation whose watchers are not known.
	Everyone Audience = 1<<(8*audienceSize) - 1
)

// Audience is a Bloom filter of a term's watchers. A relay sends an invalidation only to them, and to one in
// 512 of the others if there is one watcher.
type Audience uint32

// ComputeAudience returns the audience that consists of node.
func ComputeAudience(node NodeID) Audience {
	hash := uint64(node) * 0x9e3779b97f4a7c15
	return 1<<(hash>>61) | 1<<(8+hash>>58&7) | 1<<(16+hash>>55&7)
}

// Includes reports whether a may have all the nodes of other.
func (a Audience) Includes(other Audience) bool { return a&other == other }

func (a Audience) appendTo(buffer []byte) []byte {
	return append(buffer, byte(a), byte(a>>8), byte(a>>16))
}

func readAudience(buffer []byte) Audience {
	return Audience(buffer[0]) | Audience(buffer[1])<<8 | Audience(buffer[2])<<16
}
