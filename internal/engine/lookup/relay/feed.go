package relay

import "github.com/jinhae-cloud/volease/internal/engine/wire"

const (
	// maxLogLength bounds the invalidations that a feed keeps, and so the work for one fetch.
	maxLogLength = 1 << 15
	// maxPageCount bounds the KindInvalidations entries for one fetch.
	maxPageCount = 4
)

// feed is the log and the latest report of one relay incarnation: this acceptor's, or one that it mirrors.
type feed struct {
	// ref.Round is the latest round that may have an invalidation in log.
	ref wire.RelayRef
	log []wire.Invalidation
	// endPosition is the position that follows log, or 0 while it is unknown.
	endPosition uint64
	// report is a KindReport, or zero.
	report wire.Entry
}

func (f *feed) appendToLog(invalidations []wire.Invalidation) {
	f.log = append(f.log, invalidations...)
	f.log = f.log[max(0, len(f.log)-maxLogLength):]
	f.endPosition += uint64(len(invalidations))
}

// answerFetch appends the invalidations for audience from position on, and the report.
func (f *feed) answerFetch(batch *wire.Batch, position uint64, audience wire.Audience) {
	if position < f.endPosition-uint64(len(f.log)) {
		// A page that starts beyond the receiver's position tells it of the gap.
		position = f.appendPage(batch, f.endPosition, audience)
	}
	for pageCount := 0; position < f.endPosition && pageCount < maxPageCount; pageCount++ {
		position = f.appendPage(batch, position, audience)
	}
	if f.report.Kind != 0 {
		batch.Append(&f.report)
	}
}

// appendPage appends one KindInvalidations, and returns the position at which it ends.
func (f *feed) appendPage(batch *wire.Batch, position uint64, audience wire.Audience) uint64 {
	page := wire.Entry{Kind: wire.KindInvalidations, Relay: f.ref, Counter: position, Value: position}
	includedCount := 0
	for _, invalidation := range f.log[len(f.log)-int(f.endPosition-position):] {
		if includedCount == wire.MaxInvalidations {
			break
		}
		page.Value++
		if invalidation.Audience.Includes(audience) {
			page.Data = invalidation.AppendTo(page.Data)
			includedCount++
		}
	}
	batch.Append(&page)
	return page.Value
}
