package replica

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"time"
)

func (s *testServer) requireMembers(members ...*testServer) {
	s.t.Helper()
	var ids []CopyID
	for _, member := range members {
		ids = append(ids, member.getCopy().ID())
	}
	if set := s.getState().replicaSet; !set.hasExactly(sortMembers(ids)) {
		s.t.Fatalf("%s has the replica set %+v, expected the members %v", s.name, set, ids)
	}
}

func (s *testServer) waitForResynchronization() {
	s.t.Helper()
	s.waitUntil("a peer is being resynchronized", func() bool {
		return slices.ContainsFunc(s.getCopy().GetStatus().Peers, func(p PeerStatus) bool { return p.State == PeerResynchronizing })
	})
}

// Bug 450.
func TestCleanHandoverKeepsAllCopiesCurrentAndCopiesNothing(t *testing.T) {
	t.Parallel()
	handovers := map[string]func(*testTerm, string) error{
		"Term.Transfer": func(term *testTerm, server string) error { return term.Transfer(context.Background(), server) },
		"Lease.Transfer": func(term *testTerm, server string) error {
			return term.Lease().Transfer(context.Background(), server)
		},
	}
	for mode, copyCount := range map[testMode]int{modePair: 2, modeFiles: 2, modeLog: 3} {
		for name, handOver := range handovers {
			t.Run(fmt.Sprint(mode, ", ", name), func(t *testing.T) {
				v := newTestVolume(t, mode, 4*time.Second)
				v.createCopies(copyCount)
				members := v.servers[:copyCount]
				term := members[0].waitForCompleteTerm()
				for _, s := range members {
					s.resynchronizationCount.Store(0)
					s.startRun()
				}
				for round := range int64(4) {
					successor := members[int(round+1)%copyCount]
					term.requireWrite(0, round+1)
					v.waitUntil("the transfer succeeds", func() bool { return handOver(term, successor.name) == nil })
					term = successor.waitForTerm()
					term.requireBlock(0, round+1)
					successor.requireMembers(members...)
					term.waitForPeers()
					requireEqual(t, "the number of resynchronizations", successor.resynchronizationCount.Load(), 0)
				}
			})
		}
	}
}

func TestDrainedCopyStaysCurrent(t *testing.T) {
	runPairTest(t, func(t *testing.T, a, b *testServer) {
		a.waitForCompleteTerm().requireWrite(0, 1)
		requireError(t, a.stopRun(), context.Canceled)
		b.delaysResynchronization.Store(true)
		term := b.waitForTerm()
		term.requireBlock(0, 1)
		term.requireWrite(0, 2)
		b.crashProcess()
		a.waitForTerm().requireBlock(0, 2)
	})
}

// Bug 451.
func TestReplacedPeerStaysCurrentUntilReplacementIs(t *testing.T) {
	runPairTest(t, func(_ *testing.T, a, b *testServer) {
		term, c := a.waitForCompleteTerm(), a.servers[2]
		term.requireWrite(0, 1)
		a.delaysResynchronization.Store(true)
		setMembers(a, c)
		c.startRun()
		a.waitForResynchronization()
		term.requireBlock(0, 1)
		if a.mode != modePair { // A Peer reaches only one copy.
			a.stopProcess()
			a.waitForTerm().requireWrite(0, 2)
		}
		a.crashProcess()
		b.waitForTerm().requireBlock(0, a.blocks[0].Load())
	})
}

func TestCopiesAreAddedAndRemoved(t *testing.T) {
	v := newTestVolume(t, modeLog, 4*time.Second)
	v.createCopies(1)
	a, b, c, d := v.servers[0], v.servers[1], v.servers[2], v.servers[3]
	term := a.waitForCompleteTerm()
	for step, members := range [][]*testServer{{a, b}, {a, b, c}, {a, b, c, d}, {a, c, d}, {a}, {a, d}} {
		term.requireWrite(step, 1)
		setMembers(members...)
		for _, s := range members {
			s.startRun()
		}
		term.waitForPeers()
		for _, s := range members {
			s.requireMembers(members...)
			requireEqual(t, "the data of "+s.name, s.getBlocks(), a.getBlocks())
		}
		requireEqual(t, "CurrentCopyCount", a.getCopy().GetStatus().CurrentCopyCount, len(members))
	}
	b.requireStale()
	deletedID := c.getCopy().ID()
	requireError(t, c.stopRun(), context.Canceled)
	requireError(t, c.getCopy().Delete(), nil)
	for _, s := range v.servers {
		s.stopProcess()
	}
	if status := c.openCopy().GetStatus(); status.Role != RoleEmpty || status.ID == deletedID {
		t.Errorf("the deleted copy has the status %+v, expected an empty one with a new ID", status)
	}
	v.restartCell()
	a.openCopy()
	d.waitForTerm().requireBlock(5, 1)
}

func TestRenamedPeerStaysCurrent(t *testing.T) {
	a, b := createPair(t, modeLog)
	term := a.waitForCompleteTerm()
	term.requireWrite(0, 1)
	requireError(t, a.getCopy().SetPeers("b-alias"), nil)
	term.waitForPeers()
	a.requireMembers(a, b)
	a.waitUntil("the old name is forgotten", func() bool { return len(a.getCopy().GetStatus().Peers) == 1 })
	requireEqual(t, "the number of resynchronizations", a.resynchronizationCount.Load(), 0)
}

func (s *testServer) waitForCleanBitmap() {
	s.t.Helper()
	s.waitUntil("a checkpoint has cleared the marks of "+s.name, func() bool {
		checkpoints := s.getState().Checkpoints
		return len(checkpoints) > 0 && checkpoints[len(checkpoints)-1].Changed.isEmpty()
	})
}

func TestOnlyMarkedRegionsAreCopiedAfterBothCopiesCrash(t *testing.T) {
	a, b := createPair(t, modeLog)
	term := a.waitForCompleteTerm()
	term.requireWrite(0, 1)
	b.waitForCleanBitmap()
	term.interruptWrite(2, 1, a)
	b.waitForTerm().requireWrite(6, 1)
	b.crashProcess()
	a.openCopy()
	b.waitForCompleteTerm()
	requireEqual(t, "the set of copied blocks", b.copiedBlocks.Load(), 0b11001100)
	requireEqual(t, "the data of a", a.getBlocks(), b.getBlocks())
}

func TestCheckpointKeepsMarksOfLaterWrites(t *testing.T) {
	a, b := createPair(t, modeLog)
	a.getCopy().host.checkpointInterval = time.Hour
	term := a.waitForCompleteTerm()
	term.requireWrite(0, 1)
	finished := term.getLastPosition()
	term.requireWrite(2, 1)
	requireError(t, term.storeCheckpoint(t.Context(), finished), nil)
	b.crashProcess()
	term.requireWrite(2, 2)
	b.openCopy()
	term.waitForPeers()
	requireEqual(t, "the set of copied blocks", a.copiedBlocks.Load(), 0b1100)
	requireEqual(t, "the data of b", b.getBlocks(), a.getBlocks())
}

func TestMarksForAbsentCopySurviveCheckpointsAndHandover(t *testing.T) {
	v := newTestVolume(t, modeLog, 4*time.Second)
	v.createCopies(3)
	a, b, c := v.servers[0], v.servers[1], v.servers[2]
	term := a.waitForCompleteTerm()
	c.crashProcess()
	term.requireWrite(2, 1)
	b.waitForCleanBitmap()
	requireError(t, a.stopRun(), context.Canceled)
	c.openCopy()
	b.waitForCompleteTerm()
	requireEqual(t, "the set of copied blocks", b.copiedBlocks.Load(), 0b1100)
	requireEqual(t, "the data of c", c.getBlocks(), b.getBlocks())
}

func TestThirdCopyStaysMemberUntilInterruptedWriteIsRead(t *testing.T) {
	v := newTestVolume(t, modeLog, 4*time.Second)
	v.createCopies(3)
	a, b, c := v.servers[0], v.servers[1], v.servers[2]
	term := a.waitForCompleteTerm()
	term.requireWrite(0, 1)
	term.interruptWrite(0, 2, b)
	b.delaysResynchronization.Store(true)
	term = b.waitForTerm()
	term.requireWrite(2, 1)
	term.requireBlock(2, 1)
	b.requireMembers(b, c)
	term.requireBlock(0, 2)
	b.crashProcess()
	c.requireStale()
}

func TestDamagedExtentOfSecondaryIsCopied(t *testing.T) {
	a, b := createPair(t, modeLog)
	a.waitForCompleteTerm()
	b.blocks[4].Store(-1)
	requireError(t, b.getCopy().MarkDamaged(getBlockExtent(4)), nil)
	a.waitUntil("the region is copied", func() bool { return a.copiedBlocks.Load() == 0b110000 && b.blocks[4].Load() == 0 })
}

// Bug 1181.
func TestMarkDamagedCoversWholeVolume(t *testing.T) {
	_, b := createPair(t, modeLog)
	c := b.getCopy()
	shared := checkpointList{{ID: "shared", Copies: []CopyID{c.id}}}
	requireError(t, c.state.change(func(s *state) { s.Checkpoints = shared }), nil)
	requireError(t, c.MarkDamaged(Extent{Size: math.MaxInt64}), nil)
	if actual, expected := shared.findDifferences(c.state.getSnapshot().Checkpoints).listExtents(), []Extent{{Size: maxVolumeSize}}; !slices.Equal(actual, expected) {
		t.Errorf("the copies differ in %v, expected %v", actual, expected)
	}
	for _, extent := range []Extent{{Offset: -1}, {Size: -1}, {Offset: maxVolumeSize}} {
		if c.MarkDamaged(extent) == nil {
			t.Errorf("MarkDamaged accepts %v", extent)
		}
	}
}

// Bug 508.
func TestWipedMemberIsRemovedBeforeItsRebuild(t *testing.T) {
	a, b := createPair(t, modeLog)
	a.waitForCompleteTerm().requireWrite(0, 1)
	requireError(t, a.getCopy().host.resynchronizationSlots.Acquire(t.Context(), DefaultMaxResynchronizations), nil)
	b.wipeDisk()
	b.openCopy()
	a.waitUntil("a is the sole copy", func() bool { return a.getState().isSoleCopy() })
	a.crashProcess()
	a.restartCell()
	a.waitForCompleteTerm().requireBlock(0, 1)
}

// Bug 993.
func TestSecondaryForgetsRemovedPeerOnceItIsNoMember(t *testing.T) {
	v := newTestVolume(t, modeLog, 4*time.Second)
	v.createCopies(3)
	a, b, c, d := v.servers[0], v.servers[1], v.servers[2], v.servers[3]
	term := a.waitForCompleteTerm()
	term.requireWrite(0, 1)
	d.openCopy()
	b.setPeers(a, d)
	term.waitForPeers()
	requireEqual(t, "the servers of b while c is a member", fmt.Sprint(b.getState().Servers), "[c a d]")

	var testedMemberCount atomic.Int32
	b.interceptCalls(func(_ context.Context, r request, handle func() error) error {
		if r.Method == methodUpdate && r.Update.isSessionTest() {
			testedMemberCount.Store(int32(len(b.getState().Members)))
		}
		return handle()
	})
	setMembers(b, a)
	term.waitForPeers()
	requireEqual(t, "the number of members at the last test of the session", testedMemberCount.Load(), 2)
	c.stopProcess()
	v.waitUntil("b has one server", func() bool { return len(b.getState().Servers) == 1 })
	requireError(t, b.getCopy().host.resynchronizationSlots.Acquire(t.Context(), DefaultMaxResynchronizations), nil)
	a.wipeDisk()
	a.openCopy()
	b.waitForTerm()
	v.waitUntil("b is the sole copy", func() bool { return b.getState().isSoleCopy() })
}

func TestAbsentMemberOfIdleVolumeStaysWhileCopyIsAdded(t *testing.T) {
	a, b := createPair(t, modeLog)
	a.waitForCompleteTerm().requireWrite(0, 1)
	b.crashProcess()
	a.delaysResynchronization.Store(true)
	setMembers(a, b, a.servers[2])
	a.servers[2].openCopy()
	a.waitForResynchronization()
	a.stopProcess()
	b.waitForTerm().requireBlock(0, 1)
}

// Bug 509. The server of the wiped copy keeps running, so no failure detector reveals the change.
func TestWaitForPeersWaitsForRebuildOfWipedPeer(t *testing.T) {
	a, b := createPair(t, modePair)
	term := a.waitForCompleteTerm()
	term.requireWrite(0, 1)
	b.wipeDisk()
	b.openCopy()
	term.waitForPeers()
	requireEqual(t, "the data of b", b.getBlocks(), a.getBlocks())
	b.requireMembers(a, b)
}
