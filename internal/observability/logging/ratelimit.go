package logging

import "time"

const (
	// Each message is written up to burstSize times at once, then once per refillInterval.
	burstSize      = 20
	refillInterval = time.Second
	// maxMessageCount bounds the table of buckets. Further messages share one bucket.
	maxMessageCount = 512
)

// rateLimiter has one token bucket per message. The zero value is ready to use.
type rateLimiter struct {
	buckets  map[string]*tokenBucket
	overflow tokenBucket
}

type tokenBucket struct {
	// fullAt is the time at which all tokens are available again.
	fullAt          time.Time
	suppressedCount uint64
}

func (l *rateLimiter) findBucket(message string) *tokenBucket {
	if bucket, exists := l.buckets[message]; exists {
		return bucket
	}
	if len(l.buckets) == maxMessageCount {
		return &l.overflow
	}
	if l.buckets == nil {
		l.buckets = make(map[string]*tokenBucket)
	}
	bucket := &tokenBucket{}
	l.buckets[message] = bucket
	return bucket
}

func (b *tokenBucket) takeToken(now time.Time) bool {
	if b.fullAt.Before(now) {
		b.fullAt = now
	}
	if b.fullAt.Sub(now) > (burstSize-1)*refillInterval {
		return false
	}
	b.fullAt = b.fullAt.Add(refillInterval)
	return true
}
