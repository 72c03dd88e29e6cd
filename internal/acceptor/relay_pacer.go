package acceptor

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
)

const (
	// vouchSize is about the size of a challenge or a vouch on the link.
	vouchSize = 130
	// challengeCost lets challenges use nearly the whole link, because a holder whose challenge is late joins again.
	challengeCost = vouchSize * 7 / 10
	// The mean gap between vouches counts from minVouchGap (15 Mbit/s), and one gap up to maxVouchGap (1 Mbit/s).
	minVouchGap = 60 * time.Microsecond
	maxVouchGap = time.Millisecond
	// minGapCount is how many gaps make an estimate. A smaller round fits any queue.
	minGapCount = 24
	// pacedBurstDuration is how long one burst occupies the link.
	pacedBurstDuration = 16 * time.Millisecond
)

// relayPacer spreads a round's challenges and reports when the relay's link is narrow. At 1 Mbit/s those for
// 320 servers take 0.7 s, which would overflow the link's queue or delay every vote behind them. On such a link
// the vouches for one burst of challenges arrive in order and with gaps, which give the bandwidth.
type relayPacer struct {
	// byteTime is the time allowed per byte, or 0 on a wide link.
	byteTime time.Duration
	// idleAt is when the link has carried the datagrams so far.
	idleAt clock.Instant

	lastSlot                  uint32
	lastSentAt, lastArrivedAt clock.Instant
	gapSum                    time.Duration
	gapCount, reorderedCount  int
}

// observeVouch records the answer to the challenge of slot at sentAt.
func (p *relayPacer) observeVouch(now, sentAt clock.Instant, slot uint32) {
	switch {
	case sentAt != p.lastSentAt:
	case slot < p.lastSlot:
		p.reorderedCount++
	default:
		p.gapSum += min(now.Sub(p.lastArrivedAt), maxVouchGap)
		p.gapCount++
	}
	p.lastSlot, p.lastSentAt, p.lastArrivedAt = slot, sentAt, now
}

// updateEstimate sets byteTime from the vouches since the last estimate. One challenge gets at most maxGap.
func (p *relayPacer) updateEstimate(maxGap time.Duration) {
	if p.gapCount+p.reorderedCount < minGapCount {
		return
	}
	p.byteTime = 0
	if gap := p.gapSum / time.Duration(max(p.gapCount, 1)); gap >= minVouchGap && 4*p.reorderedCount < p.gapCount {
		p.byteTime = min(gap*3/2, maxGap) / vouchSize // A third of the link stays free.
	}
	p.gapSum, p.gapCount, p.reorderedCount = 0, 0, 0
}

// observeBatch records that byteCount bytes have been sent, and reports whether the burst may continue.
func (p *relayPacer) observeBatch(now clock.Instant, byteCount int) bool {
	p.idleAt = max(p.idleAt, now).Add(time.Duration(byteCount) * p.byteTime)
	return p.idleAt.Sub(now) < pacedBurstDuration
}
