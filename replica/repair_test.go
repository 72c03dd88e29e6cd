package replica

import (
	"context"
	"testing"
)

// reconnectPeer opens the copy of peer, and waits for its resynchronization, which does not end.
func (t *testTerm) reconnectPeer(peer *testServer) *testTerm {
	t.server.t.Helper()
	t.server.delaysResynchronization.Store(true)
	peer.openCopy()
	t.server.waitForResynchronization()
	return t
}

// startSoleTerm returns a term of b that has written block 1 alone, after a crash of a. Both have the value 1 in block 0,
// and have marked its region.
func startSoleTerm(a, b *testServer) *testTerm {
	a.waitForCompleteTerm().requireWrite(0, 1)
	a.crashProcess()
	term := b.waitForTerm()
	term.requireWrite(1, 1)
	return term.reconnectPeer(a)
}

func (t *testTerm) requireRepair(block int) {
	t.server.t.Helper()
	expected := t.server.blocks[block].Swap(-7)
	requireError(t.server.t, t.repairBlock(block), nil)
	requireEqual(t.server.t, "the repaired block", t.server.blocks[block].Load(), expected)
}

func TestRepairFromCurrentCopy(t *testing.T) {
	runPairTest(t, func(_ *testing.T, a, b *testServer) {
		term := a.waitForCompleteTerm()
		term.requireWrite(0, 1)
		term.requireRepair(0)
		term.requireBlock(0, 1)
		a.requireMembers(a, b)
	})
}

func TestCopyWithUnreadableBlockRepairsItAfterFirstRequest(t *testing.T) {
	runPairTest(t, func(t *testing.T, a, b *testServer) {
		term := startSoleTerm(a, b)
		term.requireRepair(0)
		b.delaysResynchronization.Store(false)
		term.waitForPeers()
		requireEqual(t, "the data of a", a.getBlocks(), [blockCount]int64{1, 1})
	})
}

func TestRepairIsRefusedForServedBlocks(t *testing.T) {
	t.Parallel()
	for name, serveRequest := range map[string]func(*testTerm) error{
		"write": func(term *testTerm) error { return term.writeBlock(0, 2) },
		"read of the block's last byte": func(term *testTerm) error {
			return term.Read(context.Background(), Extent{Offset: BlockSize - 1, Size: 2}, doNothing)
		},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := createPair(t, modeLog)
			term := startSoleTerm(a, b)
			term.requireRepair(0)
			requireError(t, serveRequest(term), nil)
			requireError(t, term.repairBlock(0), ErrNoCurrentData)
			b.stopProcess()
			a.stopProcess()
			requireError(t, b.waitForTerm().reconnectPeer(a).repairBlock(0), ErrNoCurrentData)
		})
	}
}

func TestRepairIsRefusedFromEmptyCopy(t *testing.T) {
	a, b := createPair(t, modeLog)
	term := a.waitForCompleteTerm()
	b.wipeDisk()
	requireError(t, term.reconnectPeer(b).repairBlock(0), ErrNoCurrentData)
}

func TestRepairIsRefusedFromSnapshotBeforeMirroredWrite(t *testing.T) {
	runPairTest(t, func(t *testing.T, a, b *testServer) {
		term := a.waitForCompleteTerm()
		term.requireWrite(0, 1)
		restore := b.takeSnapshot()
		term.requireWrite(0, 2)
		restore()
		term.requireWrite(2, 1)
		requireError(t, term.reconnectPeer(b).repairBlock(0), ErrNoCurrentData)
		a.stopProcess()
		restore()
		requireError(t, a.waitForTerm().reconnectPeer(b).repairBlock(0), ErrNoCurrentData)
	})
}

func TestReadIsRepeatedAfterConcurrentRepair(t *testing.T) {
	a, b := createPair(t, modeLog)
	term := startSoleTerm(a, b)
	b.blocks[0].Store(2) // A crash has left this write on one copy.
	var value int64
	requireError(t, term.Read(t.Context(), getBlockExtent(0), func() error {
		if value = b.blocks[0].Load(); value == 2 {
			return term.repairBlock(0)
		}
		return nil
	}), nil)
	requireEqual(t, "the result of the read", value, 1)
}

func TestRepairIsFencedByNextPrimary(t *testing.T) {
	term := startSoleTerm(createPair(t, modePair))
	requireError(t, term.owner.RepairLocal(t.Context(), getBlockExtent(0), func(ctx context.Context, _ Session) error {
		_, err := term.owner.OpenSession(ctx, term.Lease().Token()+1)
		return err
	}, doNothing), ErrFenced)
}

// Bug 188.
func TestRestartedSoleCopyRepairsOnlyUnwrittenBlocks(t *testing.T) {
	runPairTest(t, func(t *testing.T, a, b *testServer) {
		term := a.waitForCompleteTerm()
		b.crashProcess()
		term.requireWrite(0, 1)
		term.requireBlock(2, 0)
		a.crashProcess()
		term = a.waitForTerm().reconnectPeer(b)
		term.requireBlock(4, 0)
		for _, block := range []int{2, 4, 6} {
			term.requireRepair(block)
		}
		requireError(t, term.repairBlock(0), ErrNoCurrentData)
	})
}

// Bugs 188 and 429.
func TestRepairFromResynchronizedCopyAfterFailedAdoption(t *testing.T) {
	t.Parallel()
	for name, stopCopy := range map[string]func(*testServer){"empty": (*testServer).wipeDisk, "stale": (*testServer).stopProcess} {
		t.Run(name, func(t *testing.T) {
			runPairTest(t, func(t *testing.T, a, b *testServer) {
				term := a.waitForCompleteTerm()
				stopCopy(b)
				term.requireWrite(0, 1)
				b.loseSets()
				b.openCopy()
				a.waitUntil("the primary has sent the replica set", b.isUnreachable.Load)
				b.crashProcess()
				b.isUnreachable.Store(false)
				term.requireWrite(2, 1)
				a.crashProcess()
				term = a.waitForTerm().reconnectPeer(b)
				term.requireRepair(0)
				requireError(t, term.repairBlock(2), ErrNoCurrentData)
			})
		})
	}
}

// crashDuringAdvance crashes s after it has stored a generation that it has not published.
func (s *testServer) crashDuringAdvance() {
	term := s.waitForTerm()
	_, err := term.updateState(func(stored *state) { stored.replicaSet = stored.beginAdvance(term.Lease().Token(), stored.Members) })
	requireError(s.t, err, nil)
	s.crashProcess()
}

// requireRepairUntilWrite writes block 1 without source. That marks the region of block 0, so only the generations permit its repair.
func (t *testTerm) requireRepairUntilWrite(source *testServer) {
	source.t.Helper()
	source.crashProcess()
	t.requireWrite(1, 1)
	t.reconnectPeer(source).requireRepair(0)
	source.crashProcess()
	t.requireWrite(0, 1)
	requireError(source.t, t.reconnectPeer(source).repairBlock(0), ErrNoCurrentData)
}

func TestRepairFromPrimaryThatStoppedDuringAdvance(t *testing.T) {
	a, b := createPair(t, modeLog)
	b.crashDuringAdvance()
	a.waitForTerm().requireRepairUntilWrite(b)
}

func TestRepairFromSecondaryThatStoppedDuringAdvance(t *testing.T) {
	a, b := createPair(t, modeLog)
	term := a.waitForCompleteTerm()
	b.interceptCalls(func(_ context.Context, r request, handle func() error) error {
		if r.Update.Set != nil {
			defer b.isUnreachable.Store(true)
		}
		return handle()
	})
	term.requireWrite(1, 2)
	a.requireMembers(a)
	b.crashProcess()
	b.isUnreachable.Store(false)
	term.requireRepairUntilWrite(b)
}

// The restart leaves only the write-intent bitmap as proof, so block 0 can be repaired while its region has no mark.
func TestRepairAfterRestartDuringOwnAdvance(t *testing.T) {
	a, b := createPair(t, modeLog)
	a.crashDuringAdvance()
	b.crashProcess()
	a.crashDuringAdvance()
	term := a.waitForTerm()
	term.requireBlock(1, 0)
	term.requireWrite(2, 1)
	term.reconnectPeer(b).requireRepair(0)
	b.crashProcess()
	term.requireWrite(0, 1)
	requireError(t, term.reconnectPeer(b).repairBlock(0), ErrNoCurrentData)
}
