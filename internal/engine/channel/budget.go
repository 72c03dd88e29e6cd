package channel

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// budget is a token bucket that holds the tokens of refillTime.
type budget struct {
	tokenInterval, refillTime time.Duration
	// fullAt is when the bucket is full again.
	fullAt clock.Instant
}

func newBudget(tokensPerSecond int) budget {
	return budget{tokenInterval: time.Second / time.Duration(tokensPerSecond), refillTime: time.Second}
}

// findNextToken returns the instant from which take succeeds.
func (b *budget) findNextToken() clock.Instant { return b.fullAt.Add(b.tokenInterval - b.refillTime) }

func (b *budget) take(now clock.Instant) bool {
	if now < b.findNextToken() {
		return false
	}
	b.spend(now, 1)
	return true
}

func (b *budget) spend(now clock.Instant, tokenCount int) {
	b.fullAt = max(b.fullAt, now).Add(time.Duration(tokenCount) * b.tokenInterval)
}

func (b *budget) refund(tokenCount int) {
	b.fullAt = b.fullAt.Add(-time.Duration(tokenCount) * b.tokenInterval)
}
