package channel

import (
	"math"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

const (
	// datagramCredit is what one datagram costs, in the unit of a creditAccount.
	datagramCredit = 1 << 16
	// timelyCredit is what a timely answer returns, and so the growth of the traffic per round trip.
	timelyCredit = datagramCredit * 3 / 2
	// maxLateCount bounds the doublings of the refill time.
	maxLateCount = 5
	// silentDatagramCount is the number of datagrams without any answer that halves the refill time.
	silentDatagramCount = 16
)

// creditAccount is a token bucket that answers refill too.
type creditAccount struct {
	// balance tends to restingBalance, from below and from above.
	balance, restingBalance int64
	updatedAt               clock.Instant
	// lateCount rises with each late answer, and falls with each timely one.
	lateCount int
	// unansweredCount counts the datagrams since the latest answer.
	unansweredCount int
}

func newCreditAccount(datagramCount int) creditAccount {
	balance := int64(datagramCount) * datagramCredit
	return creditAccount{balance: balance, restingBalance: balance}
}

// getRefillTime returns the time in which an empty account regains restingBalance without answers.
func (a *creditAccount) getRefillTime() int64 { return int64(timing.RepeatInterval << a.lateCount) }

// update lets unused credit decay, because it says nothing about the network, and many nodes may start a burst together.
func (a *creditAccount) update(now clock.Instant) {
	elapsed := min(int64(now.Sub(a.updatedAt)), a.getRefillTime())
	a.updatedAt = now
	if surplus := a.balance - a.restingBalance; surplus > 0 {
		a.balance -= min(surplus, surplus*elapsed/int64(timing.RepeatInterval))
	} else {
		a.balance += min(-surplus, a.restingBalance*elapsed/a.getRefillTime())
	}
}

// findBalanceTime returns when the balance reaches required, which must not exceed restingBalance.
func (a *creditAccount) findBalanceTime(required int64) clock.Instant {
	if a.balance >= required {
		return 0
	}
	return a.updatedAt.Add(time.Duration((required - a.balance) * a.getRefillTime() / a.restingBalance))
}

// creditLimiter is the limiter of the lookup layer, which has thousands of peers and must leave the network's
// capacity to the leases. Every datagram costs credit, and a lost or late one returns none.
type creditLimiter struct {
	channel                   *Channel
	account, heartbeatAccount creditAccount
}

func newCreditLimiter(c *Channel) *creditLimiter {
	return &creditLimiter{channel: c, account: newCreditAccount(c.config.SlotCount), heartbeatAccount: newCreditAccount(heartbeatSlotCount)}
}

func (l *creditLimiter) getAccount(priority Priority) *creditAccount {
	if priority == PriorityHeartbeat {
		return &l.heartbeatAccount
	}
	return &l.account
}

func (l *creditLimiter) findSendTime(now clock.Instant, priority Priority) clock.Instant {
	account := l.getAccount(priority)
	sendAt := account.findBalanceTime(datagramCredit)
	// Probes leave in bursts, and leave half of the resting balance to responsive peers.
	if priority == priorityProbe && now < account.findBalanceTime(account.restingBalance/2+datagramCredit) {
		sendAt = account.findBalanceTime(account.restingBalance)
	}
	return sendAt
}

// getMinPendingCount spares a call the wait for a lost datagram, or for one on a long path.
func (l *creditLimiter) getMinPendingCount(now clock.Instant, peer *Peer, priority Priority) int {
	if peer.isLate {
		return math.MaxInt // The credit of timely peers must not fill its queue (N7).
	}
	latest := peer.sentPackets[len(peer.sentPackets)-1]
	if priority < PriorityLow && l.account.lateCount == 0 && now.Sub(latest.sentAt) > timing.SlotRoundTrip {
		return 1
	}
	// A narrow link shows only once its queue has drained, so a burst to one peer starts with one slot and grows with the answers.
	if len(peer.sentPackets)*computeCost(l.channel.roundTrip.getBase()) >= (1+peer.timelyAnswerCount/2)*slotSize {
		return math.MaxInt
	}
	return fullItemCount
}

func (l *creditLimiter) hasOwnQueue(_ clock.Instant, peer *Peer) bool {
	return peer.isLate && l.account.lateCount == 0
}

func (l *creditLimiter) isReduced() bool { return l.account.lateCount > 0 }

func (l *creditLimiter) isMostlyLate() bool { return l.account.lateCount == maxLateCount }

func (l *creditLimiter) admitRepeat(now clock.Instant, _ *Peer, f *sentPacket) bool {
	account := l.getAccount(f.priority)
	requiredBalance := account.restingBalance / 2
	if f.priority < PriorityLow && l.channel.RoundTrip() > timing.RepeatInterval && !l.channel.HasBacklog(now) {
		requiredBalance = 0 // On a long path most credit is in flight, and a call has no time for a loss timeout.
	}
	if account.lateCount > 0 || (l.channel.IsYielding(now) && !l.channel.isCall(f.priority)) || now < account.findBalanceTime(requiredBalance) {
		return false
	}
	l.observeSent(now, nil, f)
	return true
}

func (l *creditLimiter) observeSent(now clock.Instant, _ *Peer, f *sentPacket) {
	account := l.getAccount(f.priority)
	account.update(now)
	account.balance -= datagramCredit
	account.unansweredCount++
	if account.unansweredCount%silentDatagramCount == 0 {
		account.lateCount = max(account.lateCount-1, 0) // A full queue still delivers some answers, so these peers are down.
	}
	// Most peers have no recent round trip of their own.
	f.repeatAt = max(f.repeatAt, now.Add(l.channel.RoundTrip()+timing.RepeatInterval))
	if f.priority >= PriorityLow {
		l.channel.backgroundSentAt = now
	} else if f.priority != PriorityHeartbeat && f.repeatAt != clock.Never {
		// On a long path, a call has little time to spare beyond its two round trips.
		usualRoundTrip := l.channel.RoundTrip() + 4*l.channel.roundTrip.variation + timing.LocalRoundTrip
		f.repeatAt = min(f.repeatAt, now.Add(max(usualRoundTrip, timing.RepeatInterval)))
	}
}

func (l *creditLimiter) observeAnswer(now clock.Instant, peer *Peer, received answer) {
	account := l.getAccount(received.priority)
	account.update(now)
	account.unansweredCount = 0
	peer.isLate = received.computeQueueDelay(max(l.channel.roundTrip.getBase(), timing.MinLookupBase)) > timing.MaxQueueDelay
	peer.timelyAnswerCount++
	if peer.isLate || peer.IsIdle() {
		peer.timelyAnswerCount = 0
	}
	if peer.isLate {
		account.lateCount = min(account.lateCount+2, maxLateCount)
	} else {
		account.balance += timelyCredit
		account.lateCount = max(account.lateCount-1, 0)
	}
}

func (l *creditLimiter) observeRepeatOutcome(clock.Instant, *sentPacket, bool) {}

func (l *creditLimiter) advance(clock.Instant) clock.Instant { return clock.Never }

func (l *creditLimiter) observeDelivery(clock.Instant, *Peer, *sentPacket) {}

func (l *creditLimiter) observeTimeout(clock.Instant, *Peer) {}

func (l *creditLimiter) release(*sentPacket) {}

func (l *creditLimiter) observeRecovery() {}
