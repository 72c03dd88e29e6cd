package replica

import (
	"context"
	"sync/atomic"
	"testing"
	"time"
)

// replacedFilesSubtest is the name of the subtests in which takeSnapshot restores new files.
const replacedFilesSubtest = "replaced_files"

// runRestoreTest runs test for the rollback of a block device, and for a restore from a backup.
func runRestoreTest(t *testing.T, test func(*testing.T)) {
	t.Helper()
	t.Parallel()
	t.Run("same_files", test)
	t.Run(replacedFilesSubtest, test)
}

func TestFirstWriteOfEachSessionMakesEarlierStateStale(t *testing.T) {
	runRestoreTest(t, func(t *testing.T) {
		t.Helper()
		a, b := createPair(t, modePair)
		term := a.waitForCompleteTerm()
		term.requireWrite(0, 1)
		expected := b.getState().Generation.Next(term.Lease().Token())
		b.stopProcess()
		restore := b.takeSnapshot()
		a.waitUntil("the session has ended", func() bool { return a.getCopy().GetStatus().IsDegraded })
		b.openCopy()
		term.waitForPeers()
		term.requireWrite(0, 2)
		term.requireWrite(0, 3)
		requireEqual(t, "the generation of a", a.getState().Generation, expected)
		requireEqual(t, "the generation of b", b.getState().Generation, expected)
		a.stopProcess()
		restore()
		b.requireStale()
	})
}

func TestFirstWriteOfRestartedSoleCopyMakesEarlierStateStale(t *testing.T) {
	runPairTest(t, func(_ *testing.T, a, b *testServer) {
		term := a.waitForTerm()
		b.stopProcess()
		term.requireWrite(0, 1)
		a.stopProcess()
		restore := a.takeSnapshot()
		a.waitForTerm().requireWrite(0, 2)
		restore()
		a.requireStale()
	})
}

func TestInterruptedAdvanceOfBothCopiesLeavesOtherCopyEligible(t *testing.T) {
	t.Parallel()
	for name, isAdopted := range map[string]bool{"before the adoption": false, "after the adoption": true} {
		t.Run(name, func(t *testing.T) {
			a, b := createPair(t, modeLog)
			a.waitForCompleteTerm().requireWrite(0, 1)
			requireError(t, a.stopRun(), context.Canceled)
			term := a.waitForCompleteTerm()
			b.interceptCalls(func(_ context.Context, r request, handle func() error) error {
				if r.Update.Set != nil {
					defer term.Lease().StartRelease()
					if !isAdopted {
						return errUnreachable
					}
				}
				return handle()
			})
			requireError(t, term.writeBlock(1, 1), ErrNotPrimary)
			a.crashProcess()
			b.waitForTerm().requireBlock(0, 1)
		})
	}
}

// Bug 277. Both copies keep their generation, so only the write counters differ.
func TestRolledBackCopyYieldsToWitness(t *testing.T) {
	runRestoreTest(t, func(t *testing.T) {
		t.Helper()
		t.Parallel()
		for name, index := range map[string]int{"primary": 0, "secondary": 1} {
			t.Run(name, func(t *testing.T) {
				runPairTest(t, func(t *testing.T, a, _ *testServer) {
					restored, witness := a.servers[index], a.servers[1-index]
					term := a.waitForCompleteTerm()
					term.requireWrite(0, 1)
					restore := restored.takeSnapshot()
					term.requireWrite(0, 2)
					witness.crashProcess()
					restore()
					witness.openCopy()
					restored.startRun()
					a.waitUntil("the restored copy is stale", func() bool {
						if term := restored.findTerm(); term != nil {
							_, err := term.readBlock(0)
							requireError(t, err, ErrNotPrimary)
						}
						return restored.getCopy().GetStatus().Role == RoleStale
					})
					witness.waitForCompleteTerm()
					witness.stopProcess()
					restored.waitForTerm().requireBlock(0, 2)
				})
			})
		}
	})
}

func TestRolledBackSecondaryCannotWinDuringItsResynchronization(t *testing.T) {
	runPairTest(t, func(t *testing.T, a, b *testServer) {
		term := a.waitForCompleteTerm()
		term.requireWrite(0, 1)
		restore := b.takeSnapshot()
		term.requireWrite(0, 2)
		a.delaysResynchronization.Store(true)
		restore()
		b.startRun()
		a.waitUntil("b has stored that it is rolled back", func() bool { return b.getState().IsRolledBack })
		a.delaysResynchronization.Store(false)
		term.waitForPeers()
		a.stopProcess()
		b.waitForTerm().requireBlock(0, 2)
		requireEqual(t, "IsRolledBack", b.getState().IsRolledBack, false)
	})
}

// Bug 486. The mirrored write gives the snapshot the write counter of the complete copy, and the state file stays current.
func TestSnapshotOfIncompleteRebuildIsRebuiltAgain(t *testing.T) {
	a, b := createPair(t, modeLog)
	term := a.waitForCompleteTerm()
	term.requireWrite(0, 1)
	b.wipeDisk()
	term.reconnectPeer(b).requireWrite(2, 1)
	restore := b.takeSnapshot()
	a.delaysResynchronization.Store(false)
	term.waitForPeers()
	a.stopProcess()
	restore()
	b.requireStale()
	a.waitForCompleteTerm()
	requireEqual(t, "the data of b", b.getBlocks(), a.getBlocks())
}

// writeWithSnapshot writes block 0, and takes a snapshot of s just before its data changes.
func (t *testTerm) writeWithSnapshot(value int64, s *testServer) (restore func()) {
	buildWrite := func(target *testServer) func() error {
		return func() error {
			if target == s {
				restore = s.takeSnapshot()
			}
			return target.buildWrite(0, value)()
		}
	}
	requireError(s.t, t.Write(context.Background(), t.session, getBlockExtent(0), buildWrite(t.server), func(ctx context.Context, session Session) error {
		return t.server.callServer(ctx, t.process, session.Server, request{Method: methodWrite}, func(target *testServer, c *Copy) error {
			return c.ApplyWrite(session, buildWrite(target))
		})
	}), nil)
	return restore
}

// omitAcknowledgments makes the later writes of t skip their second round trip.
func (t *testTerm) omitAcknowledgments() {
	t.storedAcknowledgment.Token++
}

// runImmediateCrashTest runs test with the index of the primary and of a secondary as the restored copy, each with and without
// the second round trip of a write. test calls configureTerm before its last writes. The subtests' names begin with namePrefix.
func runImmediateCrashTest(t *testing.T, namePrefix string, test func(t *testing.T, index int, configureTerm func(*testTerm))) {
	t.Helper()
	t.Parallel()
	for role, index := range map[string]int{"primary": 0, "secondary": 1} {
		for variant, configureTerm := range map[string]func(*testTerm){"with": func(*testTerm) {}, "without": (*testTerm).omitAcknowledgments} {
			t.Run(namePrefix+role+" "+variant+" acknowledgments", func(t *testing.T) { test(t, index, configureTerm) })
		}
	}
}

// requireYield lets s compete until it is stale, and requires that it answers no read.
func (s *testServer) requireYield() {
	s.t.Helper()
	s.runUntilStale(func() {
		if term := s.findTerm(); term != nil {
			_, err := term.readBlock(0)
			requireError(s.t, err, ErrNotPrimary)
		}
	})
}

// Bug 486.
func TestSnapshotOfSecondaryDuringLastWriteYieldsToPrimary(t *testing.T) {
	runRestoreTest(t, func(t *testing.T) {
		t.Helper()
		runPairTest(t, func(_ *testing.T, a, b *testServer) {
			term := a.waitForCompleteTerm()
			term.requireWrite(0, 1)
			restore := term.writeWithSnapshot(2, b)
			a.crashProcess()
			restore()
			a.openCopy()
			b.requireYield()
			a.waitForCompleteTerm()
			a.stopProcess()
			b.waitForTerm().requireBlock(0, 2)
		})
	})
}

// Bug 486. Only a secondary has the last write.
func TestSnapshotDuringLastWriteYieldsToSecondary(t *testing.T) {
	runRestoreTest(t, func(t *testing.T) {
		t.Helper()
		t.Parallel()
		for name, index := range map[string]int{"primary": 0, "secondary": 1} {
			t.Run(name, func(t *testing.T) {
				v := newTestVolume(t, modeFiles, 4*time.Second)
				v.createCopies(3)
				a, restored, witness := v.servers[0], v.servers[index], v.servers[2]
				term := a.waitForCompleteTerm()
				term.requireWrite(0, 1)
				restore := term.writeWithSnapshot(2, restored)
				var updateCount atomic.Int32
				witness.interceptCalls(func(_ context.Context, r request, handle func() error) error {
					if r.Method == methodUpdate {
						defer updateCount.Add(1)
					}
					return handle()
				})
				v.waitUntil("the primary has begun an update after the write", func() bool { return updateCount.Load() >= 2 })
				a.crashProcess()
				v.servers[1].crashProcess()
				restore()
				restored.requireYield()
				witness.waitForTerm().requireBlock(0, 2)
			})
		}
	})
}

// Bug 506. Without acknowledgments, no other copy learns that the last write was acknowledged, as under a primary of d0ca6e42.
func TestSnapshotDuringLastWriteHandsOverAfterImmediateCrash(t *testing.T) {
	runImmediateCrashTest(t, "", func(t *testing.T, index int, configureTerm func(*testTerm)) {
		t.Helper()
		v := newTestVolume(t, modeFiles, 4*time.Second)
		v.createCopies(3)
		a, restored, witness := v.servers[0], v.servers[index], v.servers[2]
		term := a.waitForCompleteTerm()
		term.requireWrite(0, 1)
		configureTerm(term)
		restore := term.writeWithSnapshot(2, restored)
		a.crashProcess()
		v.servers[1].crashProcess()
		restore()
		hasWon := make(chan struct{})
		witness.interceptCalls(func(ctx context.Context, r request, handle func() error) error {
			if r.Method == methodOpenSession {
				_ = waitForClose(ctx, hasWon) // A timeout fails the read below.
			}
			return handle()
		})
		restoredTerm := restored.waitForTerm()
		witness.startRun()
		close(hasWon)
		_, err := restoredTerm.readBlock(0)
		requireError(t, err, ErrNotPrimary)
		witness.waitForTerm().requireBlock(0, 2)
		requireEqual(t, "the number of resynchronizations by the restored copy", restored.resynchronizationCount.Load(), 0)
		v.waitUntil("the restored copy has the write", func() bool { return restored.blocks[0].Load() == 2 })
	})
}

// Bug 506. A snapshot of the secondary would have the counter of the write, and not its data.
func TestUpdateDoesNotCountWriteInProgress(t *testing.T) {
	a, b := createPair(t, modeLog)
	term := a.waitForCompleteTerm()
	term.requireWrite(0, 1)
	expected := b.getCopy().counter.getValue().Begun
	_, finishWrite := term.writes.addWrite()
	defer finishWrite()
	requireError(t, term.advanceUnless(t.Context(), func() bool { return false }), nil)
	requireEqual(t, "the last write of b", b.getCopy().counter.getValue().Begun, expected)
}

// Bug 507. The write raises the counter of the restored copy, and the primary fails before it has advanced.
func TestMirroredWriteDoesNotHideRollback(t *testing.T) {
	runRestoreTest(t, func(t *testing.T) {
		t.Helper()
		runPairTest(t, func(t *testing.T, a, b *testServer) {
			term := a.waitForCompleteTerm()
			term.requireWrite(0, 1)
			restore := b.takeSnapshot()
			term.requireWrite(0, 2)
			restore()
			var isAnnouncing atomic.Bool
			b.interceptCalls(func(ctx context.Context, r request, handle func() error) error {
				if r.Update.Resynchronization == nil {
					return handle()
				}
				isAnnouncing.Store(true)
				return waitForClose(ctx, nil)
			})
			b.openCopy()
			a.waitUntil("the primary announces the resynchronization", isAnnouncing.Load)
			term.interruptWrite(2, 1, b)
			b.interceptCalls(nil)
			a.openCopy()
			b.requireYield()
			a.waitForCompleteTerm()
			requireEqual(t, "block 0 of b", b.blocks[0].Load(), 2)
		})
	})
}

// Bug 507.
func TestRolledBackCopyCannotWinWhileItWaitsForSlot(t *testing.T) {
	a, b := createPair(t, modeLog)
	term := a.waitForCompleteTerm()
	term.requireWrite(0, 1)
	restore := b.takeSnapshot()
	term.requireWrite(0, 2)
	requireError(t, a.getCopy().host.resynchronizationSlots.Acquire(t.Context(), DefaultMaxResynchronizations), nil)
	restore()
	b.openCopy()
	a.waitUntil("b has stored that it is rolled back", func() bool { return b.getState().IsRolledBack })
}

// Bug 507. Promote would accept the copy, whose data is of no single time.
func TestStaleCopyGetsNoWriteBeforeItHasStoredItsRebuild(t *testing.T) {
	a, b := createPair(t, modeLog)
	term := a.waitForCompleteTerm()
	b.crashProcess()
	term.requireWrite(0, 1)
	var isAnnouncing atomic.Bool
	b.interceptCalls(func(ctx context.Context, r request, handle func() error) error {
		if r.Update.Resynchronization == nil {
			return handle()
		}
		isAnnouncing.Store(true)
		return waitForClose(ctx, nil)
	})
	b.openCopy()
	a.waitUntil("the primary announces the resynchronization", isAnnouncing.Load)
	term.requireWrite(2, 1)
	requireEqual(t, "the data of b", b.getBlocks(), [blockCount]int64{})
}

// Bug 506, for a restore from a backup. The restored copy does not compete, so it needs no handover.
func TestBackupDuringLastWriteYieldsAfterImmediateCrash(t *testing.T) {
	runImmediateCrashTest(t, replacedFilesSubtest+" ", func(t *testing.T, index int, configureTerm func(*testTerm)) {
		t.Helper()
		v := newTestVolume(t, modeFiles, 4*time.Second)
		v.createCopies(3)
		a, restored, witness := v.servers[0], v.servers[index], v.servers[2]
		term := a.waitForCompleteTerm()
		term.requireWrite(0, 1)
		configureTerm(term)
		restore := term.writeWithSnapshot(3, restored)
		a.crashProcess()
		v.servers[1].crashProcess()
		restore()
		restored.requireYield()
		witness.waitForTerm().requireBlock(0, 3)
		v.waitUntil("the restored copy has the write", func() bool { return restored.blocks[0].Load() == 3 })
	})
}
