package protocol

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/testsupport/mutation"
)

func isRecovered(member *testbed.Acceptor) bool { return len(member.GetStatus().UnrecoveredCells) == 0 }

// restartInTurn restarts each of members once the previous one has read all its peers.
func (c *cell) restartInTurn(members ...*testbed.Acceptor) {
	c.t.Helper()
	for _, member := range members {
		member.Restart()
		c.RunUntilTrue("the member has read its peers", c.GetRestartWait()+time.Second, func() bool { return len(member.GetStatus().UnreadPeers) == 0 })
	}
}

// requireSecondaryWins requires a grant to a copy that has neither the flag nor an answer of its peer (G3).
func (c *cell) requireSecondaryWins() {
	c.t.Helper()
	c.RunUntilTrue("the secondary holds", leaseDuration+grantTimeout, acquireAsReplica(c.AddServer("secondary"), newCopy).IsHeld)
}

func (c *cell) setMembersAtAcceptors(members, nextMembers []placement.MemberID) {
	c.configureAcceptors(func(next *placement.Map) { next.Cells[0].Members, next.Cells[0].NextMembers = members, nextMembers })
	for _, member := range c.Acceptors {
		member.Submit(func(clock.Instant) {}) // Advance follows every task.
	}
}

func (c *cell) findAcceptor(id placement.MemberID) *testbed.Acceptor {
	return c.Acceptors[slices.IndexFunc(c.Acceptors, func(member *testbed.Acceptor) bool { return member.GetID() == id })]
}

func TestGenerationsOfManyPagesSurvivePacedRestartsWithoutHolder(t *testing.T) {
	const volumeCount = 5000
	c := newCell(t)
	acquireAll := func(server *testbed.Server, candidate paxoslease.Candidate) {
		var claims []*testbed.Claim
		for index := range volumeCount {
			claims = append(claims, server.Acquire(testbed.MakeVolume(index), func(claim *proposer.Claim) { claim.Replica = &proposer.Replica{Candidate: candidate} }))
		}
		c.RunFor(grantTimeout + renewInterval)
		c.requireHeld(claims...)
	}
	acquireAll(c.a, paxoslease.Candidate{Generation: firstGeneration, IsSoleCopy: true})
	c.a.Stop()
	for _, member := range c.Acceptors {
		member.Restart()
		c.RunUntilTrue("the member has recovered", c.GetRestartWait()+time.Second, func() bool { return isRecovered(member) })
	}
	acquireAll(c.b, newCopy)
}

func TestStaleCopyIsRefusedAfterPacedRestarts(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdNewVolume()
		c.Block(from(c.a), to(c.Acceptors[2]))
		c.advanceGeneration(holder)
		c.a.Stop()
		c.restartInTurn(c.Acceptors...)
		stale := acquireAsReplica(c.b, newCopy)
		c.RunUntilTrue("the claim ends as stale", time.Second, func() bool { return stale.EndReason == proposer.EndStale })
	})
}

func TestMemberThatMissedAdvanceIsNoSufficientSource(t *testing.T) {
	c := newCell(t)
	holder := c.holdNewVolume()
	c.Block(from(c.a), to(c.Acceptors[2]))
	c.advanceGeneration(holder)
	c.a.Stop()
	c.Acceptors[0].Restart()
	c.restartInTurn(c.Acceptors[1])
	c.requireNoGrant(acquireAsReplica(c.b, newCopy).Claim)
}

// The first member accepts the advance and restarts. The holder still counts it when the second one accepts.
func TestRecoveryAwaitsEndOfRestartWait(t *testing.T) {
	c := newCell(t)
	holder := c.holdNewVolume()
	c.Block(from(c.a), to(c.Acceptors[2]))
	second := c.Block(from(c.a), to(c.Acceptors[1]))
	result := holder.publishNext()
	c.RunFor(10 * time.Millisecond)
	c.Block(from(c.a), to(c.Acceptors[0]))
	c.Acceptors[0].Restart()
	c.RunFor(10 * time.Millisecond)
	second.Remove()
	c.RunUntilTrue("the generation is published", renewInterval, func() bool { return *result == nil })
	c.a.Stop()
	c.requireNoGrant(acquireAsReplica(c.b, newCopy).Claim)
}

// Bugs 381 and 410: the first member has missed the whole term, and its last pass precedes that.
func TestRequestedPassRecoversTermThatMemberMissed(t *testing.T) {
	for name, endTerm := range map[string]func(*cell, *replicaClaim){
		"release": func(_ *cell, holder *replicaClaim) { holder.Release() },
		"crash":   func(c *cell, _ *replicaClaim) { c.a.Stop() },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCell(t)
			first := c.Acceptors[0]
			c.Block(from(c.a), to(first))
			endTerm(c, c.holdNewVolume())
			c.RunFor(time.Minute)
			first.Submit(func(clock.Instant) { first.Engine.RequestRecovery([]placement.MemberID{c.Acceptors[1].GetID()}) })
			c.RunFor(time.Second)
			c.restartInTurn(c.Acceptors[1:]...)
			c.requireSecondaryWins()
		})
	}
}

func TestRecoveryRetriesUnresponsivePeers(t *testing.T) {
	c := newCell(t)
	c.holdNewVolume()
	c.a.Stop()
	reader := c.Acceptors[0]
	c.Acceptors[1].RefusesRecoveryReads, c.Acceptors[2].RefusesRecoveryReads = true, true
	reader.Restart()
	if c.RunFor(time.Minute); isRecovered(reader) {
		t.Fatal("UnrecoveredCells is empty without an answer")
	}
	blocked := c.Block(to(c.Acceptors[1]))
	c.b.Hold(testbed.MakeVolume(1)) // No vote waits for the recovery.
	blocked.Remove()
	c.Acceptors[1].RefusesRecoveryReads = false
	c.RunUntilTrue("a majority has answered", renewInterval, func() bool { return isRecovered(reader) })
	if unread := reader.GetStatus().UnreadPeers; !slices.Equal(unread, []placement.MemberID{c.Acceptors[2].GetID()}) {
		t.Fatalf("UnreadPeers = %v, expected only the third member", unread)
	}
	c.Acceptors[2].RefusesRecoveryReads = false
	c.RunFor(renewInterval)
	c.Acceptors[1].Stop()
	c.requireSecondaryWins()
}

func TestTokenFloorsSurvivePacedRestarts(t *testing.T) {
	for _, minToken := range []uint64{1 << 40, proposer.MaxMinToken} {
		c := newCell(t)
		first := acquireToken(c.Testbed, 0, minToken)
		c.restartInTurn(c.Acceptors...)
		if second := acquireToken(c.Testbed, 0, 0); second <= first {
			t.Errorf("token %d follows token %d", second, first)
		}
	}
}

func TestGenerationsSurviveCellChangesWithoutHolder(t *testing.T) {
	c := newCellOfFive(t)
	members := c.Map.Cells[0].Members
	c.holdNewVolume()
	c.a.Stop()
	for _, next := range [][]placement.MemberID{members[:3], members[2:], members} {
		c.setMembersAtAcceptors(c.Map.Cells[0].Members, next)
		c.RunFor(c.GetRestartWait())
		c.setMembersAtAcceptors(next, nil)
	}
	c.requireSecondaryWins()
}

func TestVolumeThatStartsInJointEpochFailsOver(t *testing.T) {
	c, members := newShrunkenCell(t)
	c.changeMembers(members[:3], members[2:])
	c.RunFor(time.Second)
	c.holdNewVolume()
	c.a.Stop()
	c.setMembersAtAcceptors(members[2:], nil)
	c.requireSecondaryWins()
}

// Bug 285: the joining members know no generation, and the holder never learns of them.
func TestJointCellGrantsBeforeJoiningMembersRecover(t *testing.T) {
	c, members := newShrunkenCell(t)
	holder := c.holdNewVolume()
	standby := acquireAsReplica(c.b, newCopy)
	for _, member := range c.Acceptors {
		member.RefusesRecoveryReads = true
	}
	c.setMembersAtAcceptors(members[:3], members[2:])
	c.adoptMap(c.b)
	holder.Release()
	c.RunUntilTrue("the standby holds", time.Second, standby.IsHeld)
}

func TestPassOfEarlierEpochDoesNotCount(t *testing.T) {
	c, members := newShrunkenCell(t)
	reader := c.findAcceptor(members[2])
	c.RunFor(time.Second)
	reader.RecoveryPageDelay = time.Second
	c.setMembersAtAcceptors(members[:3], members[2:])
	c.RunFor(time.Second / 2)
	c.setMembersAtAcceptors(members[:3], nil)
	if elapsed := c.RunUntilTrue("the member has recovered", grantTimeout, func() bool { return isRecovered(reader) }); elapsed < reader.RecoveryPageDelay {
		t.Fatalf("UnrecoveredCells is empty %v after the epoch has changed, expected at least %v", elapsed, reader.RecoveryPageDelay)
	}
}

func TestPeerInAnotherEpochDoesNotAnswer(t *testing.T) {
	c, members := newShrunkenCell(t)
	joint, err := c.Map.DeriveNext(func(next *placement.Map) { next.Cells[0].NextMembers = members[2:] })
	if err != nil {
		t.Fatal(err)
	}
	reader := c.findAcceptor(members[4])
	reader.Submit(func(clock.Instant) { reader.Engine.Configure(joint, func(placement.CellID) bool { return true }) })
	if c.RunFor(time.Minute); isRecovered(reader) {
		t.Fatal("UnrecoveredCells is empty although no peer enforces the joint epoch")
	}
}

func TestMemberThatMayNotVoteDoesNotRecover(t *testing.T) {
	c := newCell(t)
	reader := c.Acceptors[0]
	reader.Restart()
	reader.Engine.Configure(c.Map, func(placement.CellID) bool { return false })
	if c.RunFor(time.Minute); isRecovered(reader) {
		t.Fatal("UnrecoveredCells is empty although canVote is false")
	}
}

func TestRemovingRecoveryRuleFailsTrace(t *testing.T) {
	t.Parallel()
	const (
		recovery, scheduler = "engine/acceptor/recovery", "engine/acceptor/recovery_scheduler"
		staleGrant, early   = "without proof was granted", "UnrecoveredCells is empty"
	)
	mutation.Run(t, []mutation.Mutant{
		detectByTrace("G3 only the old set must know", "TestJointCellGrantsBeforeJoiningMembersRecover", timeout,
			replace("engine/proposer/generations", "ComputeOldSetSupport", "ComputeSupport")),
		detectByTrace("G6 majority of sources", "TestMemberThatMissedAdvanceIsNoSufficientSource", staleGrant,
			replace(recovery, "pass.getOldSet()", "tally.Sources")),
		detectByTrace("G6 restart wait", "TestRecoveryAwaitsEndOfRestartWait", staleGrant, replace(scheduler, "s.voter.gate.ComputeWaitEnd()", "0")),
		detectByTrace("G6 enrolment", "TestMemberThatMayNotVoteDoesNotRecover", early, force(scheduler, "s.voter.getCell(pass.id).canVote")),
		detectByTrace("G6 epoch of the peer", "TestPeerInAnotherEpochDoesNotAnswer", early,
			disable(recovery, "requested.Epoch != generations.cells[requested.Cell].Epoch")),
		detectByTrace("G6 epoch of the pass", "TestPassOfEarlierEpochDoesNotCount", anyFailure, disable(scheduler, "s.passes[index].cell.Epoch != configuration.Epoch")),
		detectByTrace("G6 all pages", "TestGenerationsOfManyPagesSurvivePacedRestartsWithoutHolder", leaseLost, force(scheduler, "nextIndex >= page.PageCount")),
		detectByTrace("G6 volume floors", "TestTokenFloorsSurvivePacedRestarts", "follows token",
			replace(recovery, "e.store.raiseVolumeFloor(entry.Key, entry.Floor)", "")),
		detectByTrace("G6 pass after a first renewal", "TestVolumeThatStartsInJointEpochFailsOver", timeout,
			disable("engine/acceptor/generations", "stored.NeedsRecovery(knowledge)")),
	})
}
