package acceptor

import (
	"encoding/binary"
	"testing"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
)

func TestReleaseSummaryCoversAllReleasesAfterTwoCopies(t *testing.T) {
	const releaseCount = 1000
	var source, firstCopy, secondCopy Engine
	terms := make([]wire.Term, releaseCount)
	for index := range terms {
		binary.BigEndian.PutUint16(terms[index].Key[:], uint16(index+1))
		terms[index].Token = uint64(1 + index*7%releaseCount)
		source.store.expiryLog.releaseBounds.addRelease(terms[index])
	}
	firstCopy.ImportReleases(source.ExportReleases())
	summary := firstCopy.ExportReleases()
	if len(summary.BoundsByPrefix) != maxExportedBounds {
		t.Errorf("the summary has %d bounds, expected %d", len(summary.BoundsByPrefix), maxExportedBounds)
	}
	secondCopy.ImportReleases(summary)
	bounds := &secondCopy.store.expiryLog.releaseBounds
	for _, term := range terms {
		if !bounds.mayCover(term) {
			t.Fatalf("the copy does not cover the released token %d", term.Token)
		}
	}
	if term := (wire.Term{Token: releaseCount - maxExportedBounds + 1}); bounds.mayCover(term) {
		t.Errorf("the copy covers token %d of a prefix without a release", term.Token)
	}
}
