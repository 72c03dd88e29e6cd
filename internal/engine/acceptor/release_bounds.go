package acceptor

import (
	"encoding/binary"
	"slices"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
)

// maxExportedBounds keeps a wire.ReleaseSummary at about 400 bytes.
const maxExportedBounds = 16

// releaseBounds distinguishes an acceptor that has missed a term from one that has seen its release, also after the
// tombstone has expired. It includes the bounds of the sources of a copy, which cover the releases before a restart.
type releaseBounds struct {
	// byPrefix has the highest released counter for each 16-bit prefix of a key, and is nil before the first release.
	byPrefix []uint64
	// commonBound applies to all prefixes.
	commonBound uint64
}

func (b *releaseBounds) addRelease(term wire.Term) {
	b.raiseBound(binary.BigEndian.Uint16(term.Key[:]), term.Token)
}

func (b *releaseBounds) raiseBound(prefix uint16, counter uint64) {
	if b.byPrefix == nil {
		b.byPrefix = make([]uint64, 1<<16)
	}
	b.byPrefix[prefix] = max(b.byPrefix[prefix], counter)
}

// mayCover returns false only if neither term nor a later ballot of its volume has been released.
func (b *releaseBounds) mayCover(term wire.Term) bool {
	return b.commonBound >= term.Token || b.byPrefix != nil && b.byPrefix[binary.BigEndian.Uint16(term.Key[:])] >= term.Token
}

// ExportReleases returns the highest release bounds, and a common bound for all other prefixes.
func (e *Engine) ExportReleases() wire.ReleaseSummary {
	bounds := &e.store.expiryLog.releaseBounds
	summary := wire.ReleaseSummary{CommonBound: bounds.commonBound, BoundsByPrefix: map[uint16]uint64{}}
	var prefixes []uint16 // Their bounds are in descending order.
	for prefix, bound := range bounds.byPrefix {
		if bound <= summary.CommonBound {
			continue
		}
		index := len(prefixes)
		for index > 0 && bounds.byPrefix[prefixes[index-1]] < bound {
			index--
		}
		if prefixes = slices.Insert(prefixes, index, uint16(prefix)); len(prefixes) > maxExportedBounds {
			summary.CommonBound, prefixes = bounds.byPrefix[prefixes[maxExportedBounds]], prefixes[:maxExportedBounds]
		}
	}
	for _, prefix := range prefixes {
		summary.BoundsByPrefix[prefix] = bounds.byPrefix[prefix]
	}
	return summary
}

// ImportReleases adds a peer's result of ExportReleases. It must precede the first answer with wire.EvidenceComplete.
func (e *Engine) ImportReleases(summary wire.ReleaseSummary) {
	bounds := &e.store.expiryLog.releaseBounds
	bounds.commonBound = max(bounds.commonBound, summary.CommonBound)
	for prefix, bound := range summary.BoundsByPrefix {
		bounds.raiseBound(prefix, bound)
	}
}
