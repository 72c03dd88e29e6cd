package replica

import (
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

const witnessWriteCount, maxOperationCount = 2, 11

// crashingDisk crashes a process before the disk operation with which remainingCount becomes negative.
type crashingDisk struct {
	blockFile
	process        *testProcess
	remainingCount atomic.Int32
}

func (d *crashingDisk) beginOperation() error {
	if d.remainingCount.Add(-1) < 0 {
		d.process.hasCrashed.Store(true)
		return syscall.EIO
	}
	return nil
}

func (d *crashingDisk) WriteAt(data []byte, offset int64) (int, error) {
	if err := d.beginOperation(); err != nil {
		return 0, err
	}
	return d.blockFile.WriteAt(data, offset)
}

func (d *crashingDisk) syncData() error {
	if err := d.beginOperation(); err != nil {
		return err
	}
	return d.blockFile.syncData()
}

// writeUntilCrash begins a term, and reports whether its first write has finished within operationCount operations on the
// counter and the state. The process then crashes.
func (s *testServer) writeUntilCrash(operationCount int32, losesPower bool) bool {
	disk, crash := &crashingDisk{}, s.crashProcess
	disk.remainingCount.Store(1 << 30)
	s.onOpen = func(p *testProcess) {
		if s.process.Store(p); losesPower {
			crash = s.trackCounterSyncs()
		}
		store := p.state.store
		disk.process, disk.blockFile, p.counter.blocks = p, p.counter.blocks, disk
		p.state.store = func(stored state, mode syncMode) error {
			if err := disk.beginOperation(); err != nil {
				return err
			}
			return store(stored, mode)
		}
	}
	term := s.waitForTerm()
	disk.remainingCount.Store(operationCount)
	err := term.writeBlock(4, 1)
	s.onOpen = nil
	crash()
	return err == nil
}

// Bugs 1024 and 1025. At each crash point of two consecutive terms, b must keep the last write that it has inherited. A lower
// value would refuse a without a rollback, and a higher or no value would overwrite the writes that only a has.
func TestDivergenceCheckIsExactAtEveryCrashPoint(t *testing.T) {
	t.Parallel()
	for snapshotIndex := range witnessWriteCount + 1 {
		for _, losesPower := range []bool{false, true} {
			t.Run(fmt.Sprintf("snapshot after %d writes, power loss %t", snapshotIndex, losesPower), func(t *testing.T) {
				t.Parallel()
				for operationCount := range int32(maxOperationCount + 1) {
					t.Run(fmt.Sprint(operationCount), func(t *testing.T) { checkCrashPoint(t, snapshotIndex, operationCount, losesPower) })
				}
			})
		}
	}
}

func checkCrashPoint(t *testing.T, snapshotIndex int, operationCount int32, losesPower bool) {
	t.Helper()
	a, b := createPair(t, modeFiles)
	term := a.waitForCompleteTerm()
	requireError(t, term.advanceUnless(t.Context(), func() bool { return false }), nil)
	restore := b.takeSnapshot()
	for index := 1; index <= witnessWriteCount; index++ {
		if term.requireWrite(0, int64(index)); index == snapshotIndex {
			restore = b.takeSnapshot()
		}
	}
	a.crashProcess()
	restore()
	for range 2 {
		if !b.writeUntilCrash(operationCount, losesPower) && operationCount == maxOperationCount {
			t.Errorf("a first write takes more than maxOperationCount = %d disk operations", maxOperationCount)
		}
	}
	requireEqual(t, "a is resynchronized", continueWithoutWitness(a, b) == PeerCurrent, snapshotIndex == witnessWriteCount)
	requireEqual(t, "block 0 of a", a.blocks[0].Load(), witnessWriteCount)
}

// Bug 1024. Two copies are rolled back, and the secondary takes over before the first advance has reached it.
func TestSecondaryKeepsInheritedWriteOfInterruptedTerm(t *testing.T) {
	v := newTestVolume(t, modeFiles, 4*time.Second)
	v.createCopies(3)
	a, b, c := v.servers[0], v.servers[1], v.servers[2]
	term := a.waitForCompleteTerm()
	term.requireWrite(0, 1)
	restoreB, restoreC := b.takeSnapshot(), c.takeSnapshot()
	term.requireWrite(0, 2)
	a.crashProcess()
	restoreB()
	restoreC()
	c.openCopy()
	term = b.waitForTerm()
	requireError(t, waitForClose(t.Context(), term.contacted), nil)
	term.sendUpdate(term.listCurrentMirrors([]string{c.name}), update{Begun: term.getLastPosition()}, func(*mirrorState, error) {})
	term.interruptWrite(4, 1, c)
	continueWithoutWitness(a, c)
	requireEqual(t, "block 0 of a", a.blocks[0].Load(), 2)
}

// Bug 1024.
func TestMirroredWriteStoresInheritedWrite(t *testing.T) {
	a, b := createPair(t, modeFiles)
	term := a.waitForCompleteTerm()
	term.requireWrite(0, 1)
	a.crashProcess()
	w := mirroredWrite{Extent: getBlockExtent(4), Position: position{Token: term.lease.Token() + 1, Sequence: 1}, Inherited: term.getLastPosition()}
	session, err := b.getCopy().fence.OpenSession(w.Position.Token)
	requireError(t, err, nil)
	requireError(t, b.getCopy().ApplyWrite(session.addPayload(sessionPayload{Write: &w}), b.buildWrite(4, 1)), nil)
	b.crashProcess()
	requireEqual(t, "the last write of the first term", b.openCopy().counter.getLastWriteOfTerm(w.Inherited.Token), w.Inherited)
}

// Bug 902. LastSequences gets the inherited write only with the first advance.
func TestSkippedWriteIsDetectedBeforeFirstAdvance(t *testing.T) {
	a, b := createPair(t, modeFiles)
	term := a.waitForCompleteTerm()
	term.requireWrite(0, 1)
	stale := report{state: b.getState(), Counter: writeCounter{Acknowledged: position{Token: term.lease.Token(), Sequence: 2}}}
	a.crashProcess()
	requireEqual(t, "hasDiverged", b.waitForTerm().hasDiverged(stale), true)
}

// Bug 902. The operator has given up the later writes of a.
func TestPromotedRollbackResynchronizesReturningCopy(t *testing.T) {
	a, b := createPair(t, modeFiles)
	term := a.waitForCompleteTerm()
	term.requireWrite(0, 1)
	restore := b.takeSnapshot()
	term.requireWrite(0, 2)
	a.crashProcess()
	restore()
	requireError(t, b.openCopy().Promote(t.Context()), nil)
	b.getCopy().counter.isComplete.Store(false) // With a complete counter, the next term also prunes LastSequences.
	requireEqual(t, "the state of a", continueWithoutWitness(a, b), PeerCurrent)
}

// Bug 1026.
func TestOutdatedCounterBlockIsNoRollback(t *testing.T) {
	t.Parallel()
	for offset := int64(0); offset <= begunCounterOffset; offset += fileBlockSize {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			a, b := createPair(t, modeFiles)
			term, path := a.waitForCompleteTerm(), filepath.Join(b.directory, counterFileName)
			term.requireWrite(0, 1)
			outdated := padCounter(readTestFile(t, path))[offset:][:fileBlockSize]
			term.requireWrite(0, 2)
			a.crashProcess()
			b.crashProcess()
			content := padCounter(readTestFile(t, path))
			copy(content[offset:], outdated)
			requireError(t, os.WriteFile(path, content, 0o600), nil)
			requireEqual(t, "the state of a", continueWithoutWitness(a, b), PeerCurrent)
		})
	}
}

// Bug 1028. The timeout of an update allows for syncsPerStoredValue syncs, of which the state file takes one.
func TestUpdateSyncsCounterOnce(t *testing.T) {
	a, b := createPair(t, modeLog)
	term := a.waitForCompleteTerm()
	term.requireWrite(0, 1)
	a.stopProcess()
	c := b.getCopy()
	session, err := c.fence.OpenSession(c.fence.Token() + 1)
	requireError(t, err, nil)
	syncCount := 0
	c.counter.blocks = &faultyFile{beforeSync: func() { syncCount++ }}
	for index, u := range []update{{Checkpoint: &checkpoint{ID: "next", Copies: []CopyID{c.ID()}}}, {}} {
		u.Begun = position{Token: session.Token, Sequence: uint64(index + 1)}
		requireError(t, c.applyUpdate(session, u), nil)
		requireEqual(t, "the number of syncs of the counter", syncCount, index+1)
	}
}
