package protocol

import (
	"errors"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/testsupport/mutation"
)

var (
	firstGeneration = paxoslease.Generation{IsSet: true}
	newCopy         = paxoslease.Candidate{Generation: firstGeneration}

	errPublicationPending = errors.New("the publication is pending")
)

// replicaClaim is a claim with a generation, and the questions that it has asked.
type replicaClaim struct {
	*testbed.Claim
	server    *testbed.Server
	questions []proposer.PeerQuestion
}

func acquireAsReplica(server *testbed.Server, candidate paxoslease.Candidate) *replicaClaim {
	r := &replicaClaim{server: server}
	r.Claim = server.Acquire(volume, func(claim *proposer.Claim) {
		claim.Replica = &proposer.Replica{
			Candidate: candidate,
			AskPeer:   func(_ clock.Instant, question proposer.PeerQuestion) { r.questions = append(r.questions, question) },
		}
	})
	return r
}

func (r *replicaClaim) answerQuestion(index int, generation paxoslease.Generation) {
	r.server.Submit(func(now clock.Instant) {
		r.server.Engine.ObservePeerGeneration(now, &r.Claim.Claim, r.questions[index], generation)
	})
}

func (c *cell) waitForQuestions(r *replicaClaim, count int) {
	c.t.Helper()
	c.RunUntilTrue("the replica asks its peer", grantTimeout, func() bool { return len(r.questions) >= count })
}

func (c *cell) holdNewVolume() *replicaClaim {
	c.t.Helper()
	holder := acquireAsReplica(c.a, newCopy)
	c.waitForQuestions(holder, 1)
	holder.answerQuestion(0, firstGeneration)
	c.RunFor(leaseDuration)
	c.requireHeld(holder.Claim)
	return holder
}

// publishNext returns a pointer to the result.
func (r *replicaClaim) publishNext() *error {
	result := errPublicationPending
	r.server.Submit(func(now clock.Instant) {
		r.server.Engine.PublishGeneration(now, &r.Claim.Claim, firstGeneration.ComputeNext(r.Token()), func(_ clock.Instant, err error) { result = err })
	})
	return &result
}

func (c *cell) advanceGeneration(holder *replicaClaim) {
	c.t.Helper()
	result := holder.publishNext()
	c.RunUntilTrue("a majority accepts the generation", time.Second, func() bool { return *result == nil })
}

func (c *cell) requireNoGrant(claim *testbed.Claim) {
	c.t.Helper()
	c.RunFor(2 * leaseDuration)
	if claim.Token() != 0 {
		c.t.Fatalf("a replica without proof was granted token %d", claim.Token())
	}
}

func TestStaleReplicaIsRefused(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdNewVolume()
		registered := acquireAsReplica(c.b, newCopy)
		c.RunUntilTrue("the holder has a standby", time.Second, holder.HasStandby)
		c.Block(from(c.a), to(c.Acceptors[2]))
		// The replica misses the pushes that would end its claim.
		c.StripEntries(func(packet testbed.Packet, entry wire.Entry) bool {
			header, _ := packet.Decode()
			return entry.Kind == wire.KindRefuse && !header.IsReply
		})
		c.advanceGeneration(holder)
		if holder.HasStandby() {
			c.t.Fatal("the stale replica counts as a standby")
		}
		c.a.Stop()
		c.Acceptors[0].Restart()
		c.requireNoGrant(registered.Claim)
		c.RestartCell()
		c.requireNoGrant(registered.Claim)
	})
}

func TestStandbyThatBecomesStaleIsTold(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdNewVolume()
		standby := acquireAsReplica(c.b, newCopy)
		c.RunUntilTrue("the holder has a standby", time.Second, holder.HasStandby)
		c.advanceGeneration(holder)
		c.RunUntilTrue("the claim ends as stale", time.Second, func() bool { return standby.EndReason == proposer.EndStale })
	})
}

func TestStaleAndPlainCandidatesAreToldAtOnce(t *testing.T) {
	runOnCells(t, func(c *cell) {
		c.advanceGeneration(c.holdNewVolume())
		for _, claim := range []*testbed.Claim{acquireAsReplica(c.b, newCopy).Claim, c.b.Acquire(volume)} {
			c.RunUntilTrue("the claim ends as stale", time.Second, func() bool { return claim.EndReason == proposer.EndStale })
		}
	})
}

// Renewals have a socket of their own, so they can overtake the requests of the attempt (bug 586).
func TestDelayedRequestsDoNotListHolderAsStale(t *testing.T) {
	runOnCells(t, func(c *cell) {
		member := c.Acceptors[0]
		requests := c.Capture(from(c.a), to(member), testbed.MatchKind(wire.KindPrepare, wire.KindPropose))
		holder := c.holdNewVolume()
		c.advanceGeneration(holder)
		c.RunFor(time.Second)
		requests.Remove()
		requests.Deliver()
		stale := acquireAsReplica(c.b, newCopy)
		c.RunUntilTrue("the claim ends as stale", time.Second, func() bool { return stale.EndReason == proposer.EndStale })
		if candidates := member.Inspect(volume).StaleCandidates; len(candidates) != 1 || candidates[0].Server != "b" {
			c.t.Fatalf("the stale candidates are %+v, expected only b", candidates)
		}
	})
}

func TestHolderRestoresGenerationsForPromptTakeover(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdNewVolume()
		standby := acquireAsReplica(c.b, newCopy)
		for _, acceptor := range c.Acceptors {
			acceptor.Restart()
			c.RunFor(c.GetRestartWait() + 2*renewInterval)
		}
		holder.Release()
		c.RunUntilTrue("the standby holds without an answer", 2*time.Millisecond, standby.IsHeld)
	})
}

func TestRecoveryNeedsFlagOrCurrentAnswer(t *testing.T) {
	runOnCells(t, func(c *cell) {
		candidate := acquireAsReplica(c.b, newCopy)
		c.waitForQuestions(candidate, 2)
		candidate.answerQuestion(0, firstGeneration)
		if holder := c.a.Lookup(volume); holder != "" {
			c.t.Fatalf("the lookup names %q, which has no proof", holder)
		}
		c.waitForQuestions(candidate, len(candidate.questions)+1)
		higher := firstGeneration.ComputeNext(1 << 40)
		candidate.answerQuestion(len(candidate.questions)-1, higher)
		c.RunUntilTrue("the claim ends as stale", time.Second, func() bool { return candidate.EndReason == proposer.EndStale })

		soleCopy := acquireAsReplica(c.a, paxoslease.Candidate{Generation: higher, IsSoleCopy: true})
		c.RunUntilTrue("the sole copy holds", time.Second, soleCopy.IsHeld)
		if soleCopy.Token() <= higher.Token {
			c.t.Fatalf("the token is %d, expected more than the generation's %d", soleCopy.Token(), higher.Token)
		}
	})
}

func TestTryWithoutProofEnds(t *testing.T) {
	runOnCells(t, func(c *cell) {
		claim := c.a.Acquire(volume, func(claim *proposer.Claim) {
			claim.Try = true
			claim.Replica = &proposer.Replica{Candidate: newCopy}
		})
		c.RunUntilTrue("the try ends as unavailable", grantTimeout, func() bool { return claim.EndReason == proposer.EndUnavailable })
	})
}

func TestPublicationNeedsMajority(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdNewVolume()
		c.Block(from(c.a), to(c.Acceptors[0]))
		c.Block(from(c.a), to(c.Acceptors[1]))
		result := holder.publishNext()
		c.RunUntilTrue("the publication fails with the term", 2*leaseDuration, func() bool { return errors.Is(*result, proposer.ErrNotHeld) })
	})
}

func TestPublicationOfAbandonedTermFails(t *testing.T) {
	c := newCell(t)
	holder := c.holdNewVolume()
	holder.Abandon()
	result := holder.publishNext()
	c.RunUntilTrue("the publication fails with the term", 2*leaseDuration, func() bool { return errors.Is(*result, proposer.ErrNotHeld) })
}

func TestOverrideWaitsAndExceedsEveryGeneration(t *testing.T) {
	runOnCells(t, func(c *cell) {
		// Only one member knows this token, and no floor covers it.
		highest := firstGeneration.ComputeNext(proposer.MaxMinToken)
		c.Block(from(c.a), to(c.Acceptors[0]))
		holder := acquireAsReplica(c.a, paxoslease.Candidate{Generation: highest, IsSoleCopy: true})
		c.RunUntilTrue("the sole copy holds", time.Second, holder.IsHeld)
		c.advanceGeneration(holder)
		c.a.Stop()
		c.Acceptors[1].Restart()
		c.RunFor(2 * leaseDuration)
		const delay = 20 * time.Millisecond
		c.delayLinks(c.Acceptors[2], delay)

		forced := acquireAsReplica(c.b, paxoslease.Candidate{Generation: firstGeneration, IsForced: true})
		elapsed := c.RunUntilTrue("the forced claim holds", c.GetRestartWait()+time.Second, forced.IsHeld)
		if elapsed < paxoslease.MultiplyByDrift(leaseDuration)+2*delay || forced.Token() <= holder.Token() {
			c.t.Fatalf("token %d was granted after %v, expected more than %d after a restart wait and the last answer", forced.Token(), elapsed, holder.Token())
		}
		c.advanceGeneration(forced)
	})
}

func TestVolumeWithoutGenerationsSendsNone(t *testing.T) {
	c := newCell(t)
	withGeneration := c.Capture(withEntry(func(entry wire.Entry) bool {
		return entry.Generation.IsSet || (entry.Kind == wire.KindAccept && entry.Epoch != 0)
	}))
	c.holdSteadily()
	if count := len(withGeneration.Packets); count != 0 {
		t.Fatalf("%d datagrams have fields for generations, expected 0", count)
	}
}

func TestRemovingGenerationRuleFailsTrace(t *testing.T) {
	var mutants []mutation.Mutant
	for _, m := range []struct{ name, directory, old, replacement, test string }{
		{"G1 a minority publishes", "proposer", "now < v.ballot.ComputeSupport(r.current)", "r.current != 0", "PublicationNeedsMajority"},
		{"G1 lapsed members count", "proposer", "now < v.ballot.ComputeSupport(r.current)", "v.cell.Quorum.HasMajority(r.current)", "PublicationCountsOnlyMembersThatSupportTheTerm"},
		{"G1 earlier acceptances count", "proposer", "r.current = 0", "", "PublicationNeedsMajority"},
		{"G2 renewals set nothing", "acceptor", "request.Kind == wire.KindRenew", "false", "HolderRestoresGenerationsForPromptTakeover"},
		{"G3 no refusal", "acceptor", "if !e.generations.byKey.get(request.Key).Refuses(", "if true || !e.generations.byKey.get(request.Key).Refuses(", "StaleAndPlainCandidatesAreToldAtOnce"},
		{"G3 stale waiters stay", "acceptor", "w.kind != waiterBlocked &&", "false &&", "StaleReplicaIsRefused"},
		{"G3 one knowing member suffices", "proposer", "now < v.ballot.ComputeOldSetSupport(r.knowing)", "r.knowing != 0", "MemberThatMissedAdvanceIsNoSufficientSource"},
		{"G4 an earlier answer counts", "proposer", " || v.counter != question.Counter", "", "RecoveryNeedsFlagOrCurrentAnswer"},
		{"G5 no restart wait", "proposer", " && a.header.SentAt >= v.claim.Replica.forceAt", "", "OverrideWaitsAndExceedsEveryGeneration"},
		{"G5 a majority suffices", "proposer", " || surveyed|v.cell.FindSilentMembers() != v.cell.AllMembers()", "", "OverrideWaitsAndExceedsEveryGeneration"},
	} {
		mutants = append(mutants, mutation.Mutant{
			Name: m.name, Edits: []mutation.Edit{{File: "internal/engine/" + m.directory + "/generations.go", Old: m.old, New: m.replacement}},
			Package: "test/protocol", Tests: "^Test" + m.test + "$",
		})
	}
	mutation.Run(t, append(mutants, mutation.Mutant{
		Name:    "G3 no refusal, in random schedules",
		Edits:   []mutation.Edit{{File: "internal/engine/paxoslease/generation.go", Old: "!isForced && r.Highest.Exceeds(candidate)", New: "false"}},
		Package: "bench/sim/randomfault", Tests: "^TestFixedSampleWithGenerations", ExpectedOutput: "no_stale_grant",
	}))
}
