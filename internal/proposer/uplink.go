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
	// minTrainLength is how many replies in a row must be evenly spaced.
	minTrainLength = 4
	// uplinkEstimateLifetime outlasts a mass takeover, during which trains are rare.
	uplinkEstimateLifetime = 30 * time.Second
	// maxUplinkQueue is the queue on the link above which batches wait, for at most maxUplinkWait.
	maxUplinkQueue = 10 * time.Millisecond
	maxUplinkWait  = time.Second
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
	train         packetTrain
}

type packetTrain struct {
	sentAt clock.Instant
	// arrivedAt and offset describe the last reply, and byteTime the gap before it.
	arrivedAt clock.Instant
	offset    int
	byteTime  time.Duration
	// evenCount counts the evenly spaced replies in a row, and denseCount those without a gap.
	evenCount, denseCount int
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
		*t = packetTrain{sentAt: sentAt, arrivedAt: now, offset: offset}
		return
	}
	var byteTime time.Duration
	if offset > t.offset {
		byteTime = now.Sub(t.arrivedAt) / time.Duration(offset-t.offset)
	}
	if t.evenCount++; byteTime < minNarrowByteTime || (byteTime-t.byteTime).Abs() > byteTime/4 {
		t.evenCount = 2
	}
	if now.Sub(sentAt) <= maxWideRoundTrip && byteTime < minNarrowByteTime {
		t.denseCount++
	}
	switch {
	case t.evenCount >= minTrainLength:
		u.byteTime, u.narrowUntil = min(byteTime, maxByteTime), now.Add(uplinkEstimateLifetime)
	case t.denseCount >= 2:
		*u = uplink{sentByteCount: u.sentByteCount}
	}
	t.arrivedAt, t.offset, t.byteTime = now, offset, byteTime
}

// findSendInstant returns when the link has room for another datagram.
func (u *uplink) findSendInstant() clock.Instant { return u.idleAt.Add(-maxUplinkQueue) }

func (u *uplink) getQueueDelay(now clock.Instant) time.Duration { return max(0, u.idleAt.Sub(now)) }

func (u *uplink) isBusy(now clock.Instant) bool { return u.getQueueDelay(now) >= maxUplinkQueue }
