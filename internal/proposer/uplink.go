package proposer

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
	// uplinkEstimateLifetime outlasts a mass takeover, during which trains are rare.
	uplinkEstimateLifetime = 30 * time.Second
	// maxUplinkQueue is the queue on the link above which batches wait, for at most maxUplinkWait.
	maxUplinkQueue = 10 * time.Millisecond
	maxUplinkWait  = time.Second
	// Votes and releases wait only long enough to share datagrams.
	maxVoteUplinkWait = 80 * time.Millisecond
)

// uplink keeps the queue of a narrow link in this process, where classes have priority and entries share
// datagrams (journal/narrow-links.md). It takes the bandwidth from packet trains: the replies to datagrams
// that were sent together, as on every tick, arrive in order and spaced in proportion to their sizes. Delay
// leaves no such gaps, and jitter or a busy CPU no even ones.
type uplink struct {
	// byteTime is the time that a byte occupies the link. It applies until narrowUntil.
	byteTime    time.Duration
	narrowUntil clock.Instant
	// idleAt is when the link has carried all that has been sent.
	idleAt        clock.Instant
	sentByteCount int
	// orderScore rises with each gap that fits a narrow link, and falls twice as fast with the others. Jitter
	// thus keeps it negative, although it sometimes forms a train by chance.
	orderScore int
	// handoverAt is the time of the latest handover to this server. Acquisitions do not wait until expeditedUntil.
	handoverAt, expeditedUntil clock.Instant
	train                      packetTrain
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

func (u *uplink) isNarrow(now clock.Instant) bool { return now < u.narrowUntil }

// getByteTime returns 0 unless the link is narrow.
func (u *uplink) getByteTime(now clock.Instant) time.Duration {
	if !u.isNarrow(now) {
		return 0
	}
	return u.byteTime
}

// observeDatagram records that byteCount bytes have been sent.
func (u *uplink) observeDatagram(now clock.Instant, byteCount int) {
	if u.sentByteCount += byteCount; u.isNarrow(now) {
		u.idleAt = min(max(u.idleAt, now).Add(time.Duration(byteCount)*u.byteTime), now.Add(maxUplinkWait))
	}
}

// observeReply records the reply to a datagram that was sent at sentAt, when sentByteCount became offset.
func (u *uplink) observeReply(now, sentAt clock.Instant, offset int) {
	t := &u.train
	if sentAt != t.sentAt {
		// A few acceptors may be on this side of the narrow link.
		if t.promptCount >= minEvenGapCount && 2*t.promptCount > t.replyCount {
			u.narrowUntil, u.idleAt, u.orderScore = 0, 0, 0
		}
		*t = packetTrain{sentAt: sentAt}
	}
	switch t.replyCount++; {
	case now.Sub(sentAt) <= maxWideRoundTrip:
		t.promptCount++
		return
	case t.offset == 0:
	case offset > t.offset && now.Sub(t.arrivedAt) >= time.Duration(offset-t.offset)*minNarrowByteTime:
		u.observeGap(now, now.Sub(t.arrivedAt)/time.Duration(offset-t.offset))
	default:
		t.gapCount, t.evenCount, t.byteTimeSum = 0, 0, 0
		if u.orderScore = max(u.orderScore-2, -maxOrderScore/2); u.orderScore <= 0 {
			u.narrowUntil, u.idleAt = 0, 0
		}
	}
	t.arrivedAt, t.offset = now, offset
}

// observeGap records a reply that arrived in order, and byteTime per byte after the previous one.
func (u *uplink) observeGap(now clock.Instant, byteTime time.Duration) {
	t := &u.train
	if t.evenCount++; (byteTime - t.byteTime).Abs() > byteTime/4 {
		t.evenCount = 1
	}
	t.gapCount, t.byteTime, t.byteTimeSum = t.gapCount+1, byteTime, t.byteTimeSum+min(byteTime, 2*maxByteTime)
	u.orderScore = min(u.orderScore+1, maxOrderScore)
	if min(t.evenCount, u.orderScore) >= minEvenGapCount || min(t.gapCount, u.orderScore/2) >= minGapCount {
		u.byteTime, u.narrowUntil = min(t.byteTimeSum/time.Duration(t.gapCount), maxByteTime), now.Add(uplinkEstimateLifetime)
	}
}

// expediteHandover reports whether a handover that begins now may overtake the work that waits for a
// narrow link. Those of a drain may not, because they must share datagrams.
func (u *uplink) expediteHandover(now clock.Instant) bool {
	if u.expeditedUntil = 0; u.isNarrow(now) && now.Sub(u.handoverAt) > attemptRetransmitInterval {
		u.expeditedUntil = now.Add(yieldDuration / 2)
	}
	u.handoverAt = now
	return u.expeditedUntil != 0
}

// findSendInstant returns when the link has room for another datagram.
func (u *uplink) findSendInstant() clock.Instant { return u.idleAt.Add(-maxUplinkQueue) }

func (u *uplink) getQueueDelay(now clock.Instant) time.Duration { return max(0, u.idleAt.Sub(now)) }

func (u *uplink) isBusy(now clock.Instant) bool { return u.getQueueDelay(now) >= maxUplinkQueue }
