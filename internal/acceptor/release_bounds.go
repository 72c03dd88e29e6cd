package acceptor

import (
	"encoding/binary"

	"github.com/jinhae-cloud/volease/internal/wire"
)

// releaseBounds has the highest released counter for each 16-bit prefix of a key, and is nil before the first release.
// It distinguishes an acceptor that has missed a term from one that has seen its release, also after the tombstone has expired.
type releaseBounds []uint64

func (b *releaseBounds) addRelease(term wire.Term) {
	if *b == nil {
		*b = make(releaseBounds, 1<<16)
	}
	bound := &(*b)[binary.BigEndian.Uint16(term.Key[:])]
	*bound = max(*bound, term.Token)
}

// mayCover returns false only if neither term nor a later ballot of its volume has been released.
func (b *releaseBounds) mayCover(term wire.Term) bool {
	return *b != nil && (*b)[binary.BigEndian.Uint16(term.Key[:])] >= term.Token
}
