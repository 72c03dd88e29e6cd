package flowcontrol

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
)

const (
	// A link is narrow if a byte takes at least minNarrowByteTime (5 Mbit/s). Below 1 Mbit/s, which is
	// maxByteTime, nothing is promised.
	minNarrowByteTime = 1500 * time.Nanosecond
	maxByteTime       = 8 * time.Microsecond
	// An estimate takes minGapCount gaps in a row, or minEvenGapCount even ones.
	minGapCount     = 5
	minEvenGapCount = 3
	maxOrderScore   = 32
	// estimateLifetime outlasts a mass takeover, during which trains are rare.
	estimateLifetime = 30 * time.Second
	// MaxLinkQueue is the queue on the link above which batches wait, for at most MaxWait.
	MaxLinkQueue = 10 * time.Millisecond
)

// Link keeps the queue of a narrow link in this process, where classes have priority and entries share
// datagrams (journal/narrow-links.md). It takes the bandwidth from packet trains: the replies to datagrams
// that were sent together, as on every tick, arrive in order and spaced in proportion to their sizes. Delay
// leaves no such gaps, and jitter or a busy CPU no even ones.
type Link struct {
	// byteTime is the time that a byte occupies the link. It applies until narrowUntil.
	byteTime    time.Duration
	narrowUntil clock.Instant
	// IdleAt is when the link has carried all that has been sent.
	IdleAt        clock.Instant
	SentByteCount int
	// orderScore rises with each gap that fits a narrow link, and falls twice as fast with the others. Jitter
	// thus keeps it negative, although it sometimes forms a train by chance.
	orderScore int
	train      packetTrain
}

type packetTrain struct {
	sentAt clock.Instant
	// arrivedAt and offset describe the last reply, and byteTime the gap before it.
	arrivedAt clock.Instant
	offset    int
	byteTime  time.Duration
	// promptCount counts the replies that came too soon for a narrow link.
	replyCount, promptCount int
	// gapCount counts the latest gaps in a row that fit a narrow link, and byteTimeSum adds up their byte
	// times. evenCount counts those that also fit each other, as they do without other traffic.
	gapCount, evenCount int
	byteTimeSum         time.Duration
}

// IsNarrow reports whether the link is paced.
func (l *Link) IsNarrow(now clock.Instant) bool { return now < l.narrowUntil }

// GetByteTime returns 0 unless the link is narrow.
func (l *Link) GetByteTime(now clock.Instant) time.Duration {
	if !l.IsNarrow(now) {
		return 0
	}
	return l.byteTime
}

// ObserveDatagram records that byteCount bytes have been sent.
func (l *Link) ObserveDatagram(now clock.Instant, byteCount int) {
	if l.SentByteCount += byteCount; l.IsNarrow(now) {
		l.IdleAt = min(max(l.IdleAt, now).Add(time.Duration(byteCount)*l.byteTime), now.Add(MaxWait))
	}
}

// ObserveReply records the reply to a datagram that was sent at sentAt, when SentByteCount became offset.
func (l *Link) ObserveReply(now, sentAt clock.Instant, offset int) {
	t := &l.train
	if sentAt != t.sentAt {
		// A few acceptors may be on this side of the narrow link.
		if t.promptCount >= minEvenGapCount && 2*t.promptCount > t.replyCount {
			l.narrowUntil, l.IdleAt, l.orderScore = 0, 0, 0
		}
		*t = packetTrain{sentAt: sentAt}
	}
	switch t.replyCount++; {
	case now.Sub(sentAt) <= MaxWideRoundTrip:
		t.promptCount++
		return
	case t.offset == 0:
	case offset > t.offset && now.Sub(t.arrivedAt) >= time.Duration(offset-t.offset)*minNarrowByteTime:
		l.observeGap(now, now.Sub(t.arrivedAt)/time.Duration(offset-t.offset))
	default:
		t.gapCount, t.evenCount, t.byteTimeSum = 0, 0, 0
		if l.orderScore = max(l.orderScore-2, -maxOrderScore/2); l.orderScore <= 0 {
			l.narrowUntil, l.IdleAt = 0, 0
		}
	}
	t.arrivedAt, t.offset = now, offset
}

// observeGap records a reply that arrived in order, and byteTime per byte after the previous one.
func (l *Link) observeGap(now clock.Instant, byteTime time.Duration) {
	t := &l.train
	if t.evenCount++; (byteTime - t.byteTime).Abs() > byteTime/4 {
		t.evenCount = 1
	}
	t.gapCount, t.byteTime, t.byteTimeSum = t.gapCount+1, byteTime, t.byteTimeSum+min(byteTime, 2*maxByteTime)
	l.orderScore = min(l.orderScore+1, maxOrderScore)
	if min(t.evenCount, l.orderScore) >= minEvenGapCount || min(t.gapCount, l.orderScore/2) >= minGapCount {
		l.byteTime, l.narrowUntil = min(t.byteTimeSum/time.Duration(t.gapCount), maxByteTime), now.Add(estimateLifetime)
	}
}

// FindSendInstant returns when the link has room for another datagram.
func (l *Link) FindSendInstant() clock.Instant { return l.IdleAt.Add(-MaxLinkQueue) }

// GetQueueDelay returns how long a datagram that is sent now waits for the link.
func (l *Link) GetQueueDelay(now clock.Instant) time.Duration { return max(0, l.IdleAt.Sub(now)) }

// IsBusy reports whether further datagrams should wait.
func (l *Link) IsBusy(now clock.Instant) bool { return l.GetQueueDelay(now) >= MaxLinkQueue }
