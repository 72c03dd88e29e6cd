package failover

import (
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// storedCopy is one server's copy of a volume. The replica set is always all servers.
type storedCopy struct{ generation paxoslease.Generation }

// publication is a generation that a majority has accepted. Copies with a lower one are stale from then on (G1).
type publication struct {
	generation paxoslease.Generation
	at         time.Duration
}

type randomClaim struct {
	*testbed.Claim
	process     *testbed.Server
	volumeIndex int
	// stated is the generation with which it competes.
	stated    paxoslease.Generation
	isGivenUp bool
}

// renewClaims makes every server compete for every volume.
func (r *randomRun) renewClaims() {
	for _, s := range r.servers {
		for index, c := range s.claims {
			if c == nil || c.EndReason != 0 {
				s.claims[index] = r.acquire(s, index)
			}
		}
	}
}

func (r *randomRun) acquire(s *randomServer, index int) *randomClaim {
	c := &randomClaim{process: s.Server, volumeIndex: index, stated: s.copies[index].generation}
	c.Claim = s.Acquire(testbed.MakeVolume(index), func(claim *proposer.Claim) {
		if index >= plainVolumeCount {
			withGeneration(c.stated, false)(claim)
			claim.Replica.AskPeer = func(_ clock.Instant, question proposer.PeerQuestion) {
				c.process.ScheduleAction(0, func() { r.answerQuestion(s, c, question) })
			}
		}
	})
	r.claims = append(r.claims, c)
	return c
}

// answerQuestion implements G4. A copy whose term can still change its generation does not answer.
func (r *randomRun) answerQuestion(asking *randomServer, c *randomClaim, question proposer.PeerQuestion) {
	highest := firstGeneration
	for _, s := range r.servers {
		if s == asking {
			continue
		}
		if other := s.claims[c.volumeIndex]; other != nil && other.Claim.Claim.IsHeld(s.Host().Now()) {
			return
		}
		if generation := s.copies[c.volumeIndex].generation; generation.Exceeds(highest) {
			highest = generation
		}
	}
	var delay time.Duration
	if r.Now() < r.faultsEndAt {
		delay = r.drawDelay(2 * time.Second)
	}
	r.Schedule(r.Now()+delay, func() {
		c.process.Submit(func(now clock.Instant) {
			c.process.Engine.ObservePeerGeneration(now, &c.Claim.Claim, question, highest)
		})
	})
}

// advanceGenerations lets each holder of a volume, also a suspended one, store and publish a generation. Some of the other
// copies then get it too.
func (r *randomRun) advanceGenerations(index int) {
	for _, s := range r.servers {
		c, stored := s.claims[index], &s.copies[index]
		if c == nil || c.isGivenUp || !c.Claim.Claim.IsHeld(s.Host().Now()) || stored.generation.Token > c.Token() {
			continue
		}
		generation := stored.generation.ComputeNext(c.Token())
		stored.generation = generation
		c.process.Submit(func(now clock.Instant) {
			c.process.Engine.PublishGeneration(now, &c.Claim.Claim, generation, func(_ clock.Instant, err error) {
				if err == nil {
					r.publications[index] = append(r.publications[index], publication{generation, c.process.Host().GetTime()})
					c.process.ScheduleAction(0, func() { r.copyGeneration(index, generation) })
				}
			})
		})
	}
}

func (r *randomRun) copyGeneration(index int, generation paxoslease.Generation) {
	for _, s := range r.servers {
		c, stored := s.claims[index], &s.copies[index]
		if r.random.IntN(4) == 0 || c == nil || !generation.Exceeds(stored.generation) {
			continue
		}
		stored.generation = generation
		c.process.Submit(func(now clock.Instant) {
			if c.process.Engine.UpdateCandidate(now, &c.Claim.Claim, generation, false) {
				c.stated = generation
			}
		})
	}
}

// checkGenerations checks P9.
func (r *randomRun) checkGenerations() {
	for _, c := range r.claims {
		for _, published := range r.publications[c.volumeIndex] {
			if c.Token() != 0 && published.at < c.GrantedAt && published.generation.Exceeds(c.stated) {
				r.t.Errorf("stale copy: generation %v was granted token %d at %s, after the publication of %v at %s",
					c.stated, c.Token(), c.GrantedAt, published.generation, published.at)
				break
			}
		}
	}
}
