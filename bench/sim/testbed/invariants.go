package testbed

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/lookup"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// getEndTime returns the reference time at which the granted term ended, or will unless it is renewed.
// Unlike IsHeld it does not make an expiry final, which would hide a revival.
func (c *Claim) getEndTime() time.Duration {
	if c.EndReason != 0 {
		return min(c.EndedAt, c.GetReferenceDeadline())
	}
	return c.GetReferenceDeadline()
}

// recordGrant checks P1.
func (b *Testbed) recordGrant(c *Claim) {
	terms := b.terms[c.Volume.Key]
	if len(terms) > 0 {
		b.checkSuccession(terms[len(terms)-1], c)
	}
	b.terms[c.Volume.Key] = append(terms, c)
}

// CheckTermsAreDisjoint checks P1 across suspensions: no term has been valid since the grant of the next one. That
// shows in its deadline, which never decreases. No clock may have stopped or changed its rate since the first grant.
func (b *Testbed) CheckTermsAreDisjoint() {
	for _, terms := range b.terms {
		for index := 1; index < len(terms); index++ {
			b.checkSuccession(terms[index-1], terms[index])
		}
	}
}

func (b *Testbed) checkSuccession(previous, next *Claim) {
	if previous.getEndTime() > next.GrantedAt {
		b.t.Errorf("overlap: %s was granted token %d at %s, while %s holds token %d until %s",
			next.server.name, next.Token(), next.GrantedAt, previous.server.name, previous.Token(), previous.getEndTime())
	}
}

// checkDeadline checks R2: a deadline never decreases, and a term that has ended stays so.
func checkDeadline(claim *proposer.Claim, deadline clock.Instant) {
	c, previous := claim.Listener.(*Claim), claim.Expiry()
	t, now := c.server.testbed.t, c.server.Host().GetTime()
	if deadline < previous {
		t.Errorf("the deadline of token %d on %s decreased by %s", c.Token(), c.server.name, previous.Sub(deadline))
	}
	if previous != 0 && (c.EndReason != 0 || c.server.Host().ConvertToReference(previous) <= now) {
		t.Errorf("revival: token %d on %s ended at %s and was extended at %s", c.Token(), c.server.name, c.getEndTime(), now)
	}
}

// checkAnswer checks P6 and R9: the named term was held at an instant after both the call and AskedAt.
func (a *Answers) checkAnswer(answer lookup.Answer) {
	if answer.Holder == "" {
		return
	}
	b, host := a.server.testbed, a.server.Host()
	since := max(a.calledAt, host.ConvertPastReading(answer.AskedAt))
	isNamedTerm := func(c *Claim) bool {
		return c.server.name == answer.Holder && c.Token() == answer.Token && c.getEndTime() >= since
	}
	if !slices.ContainsFunc(b.terms[a.volume.Key], isNamedTerm) {
		b.t.Errorf("stale answer: at %s, %s was told that %s holds token %d, which it has not held since %s",
			host.GetTime(), a.server.name, answer.Holder, answer.Token, since)
	}
}
