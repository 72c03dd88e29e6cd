package acceptor

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// successorTimeout is the time from a handover's release until the census reports its vacancy. It covers the
// successor's queue, its grant and its first renewal.
const successorTimeout = timing.MaxBacklogWait + 2*time.Second

// addHandover logs the vacancy after the release of term with wire.FlagHandover. g is the group of the term's record,
// or nil if that has ended. Only an entry of term then shows that no later term has followed.
func (l *expiryLog) addHandover(now clock.Instant, g *group, term wire.Term) {
	var source expirySource
	switch batch, entry := l.findLastEntry(term.Key); {
	case g != nil && !g.isFromEarlierMembership():
		source = expirySource{g.session.name, g.cell, true}
	case entry == nil || entry.Token != term.Token:
	case batch.source.isHandover:
		return // The release is a duplicate.
	case entry.mayBeVacant() && !batch.isFromEarlierMembership:
		source = expirySource{batch.source.server, batch.source.cell, true}
	}
	l.retractExpiry(term)
	switch {
	case !source.isHandover || l.retention == 0:
	case l.keyCount >= maxLoggedKeys/2 || l.batches.Len() >= maxExpiryBatches/2:
		l.droppedCount++ // Healthy handovers must leave capacity for expirations.
	default:
		l.addEntry(source, now, now, term, agreementUnconfirmed)
	}
}

// isReported is false while the successors of a batch of handovers may still be acquiring.
func (b *expiryBatch) isReported(now clock.Instant) bool {
	return !b.source.isHandover || b.vacantCount > 0 && now.Sub(b.expiredAt) >= successorTimeout
}

// computeFirstCheckTime keeps the queries of an ExpiryCheck from competing with a handover for bandwidth.
func (b *expiryBatch) computeFirstCheckTime() clock.Instant {
	if b.source.isHandover {
		return b.expiredAt.Add(successorTimeout)
	}
	return b.expiredAt.Add(expiryBatchInterval)
}
