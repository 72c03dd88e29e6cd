package replica

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// continueWithoutWitness lets b write alone, and returns when b has refused or resynchronized the stopped copy a.
func continueWithoutWitness(a, b *testServer) PeerState {
	term := b.waitForTerm()
	term.requireWrite(2, 1)
	a.openCopy()
	var peer PeerStatus
	a.waitUntil("the primary has refused or resynchronized the copy", func() bool {
		peer = term.owner.GetStatus().Peers[0]
		return peer.State == PeerCurrent || strings.Contains(peer.Error, errDiverged.Error())
	})
	return peer.State
}

// Bug 902.
func TestReturningCopyKeepsWritesAfterRollbackWithinTerm(t *testing.T) {
	t.Parallel()
	for name, laterTermCount := range map[string]int{"next term": 0, "later term": 2} {
		t.Run(name, func(t *testing.T) {
			a, b := createPair(t, modeFiles)
			term := a.waitForCompleteTerm()
			term.requireWrite(0, 1)
			restore := b.takeSnapshot()
			term.requireWrite(0, 2)
			a.crashProcess()
			restore()
			for range laterTermCount {
				b.waitForTerm().requireWrite(4, 1)
				b.stopProcess()
			}
			continueWithoutWitness(a, b)
			requireEqual(t, "block 0 of the returning copy", a.blocks[0].Load(), 2)
		})
	}
}

// Bug 1023. The returning copy loses power just after the acknowledgment of the only write that the snapshot lacks.
func TestReturningCopyKeepsLastWriteAfterRollbackWithinTerm(t *testing.T) {
	t.Parallel()
	for name, index := range map[string]int{"primary": 0, "secondary": 1} {
		t.Run(name, func(t *testing.T) {
			a, _ := createPair(t, modeFiles)
			returning, restored := a.servers[index], a.servers[1-index]
			cutPower := returning.trackCounterSyncs()
			term := a.waitForCompleteTerm()
			term.requireWrite(0, 1)
			restore := restored.takeSnapshot()
			term.requireWrite(0, 2)
			cutPower()
			restore()
			continueWithoutWitness(returning, restored)
			requireEqual(t, "block 0 of the returning copy", returning.blocks[0].Load(), 2)
		})
	}
}

// Bug 1023. The secondary has the write and does not learn its outcome, so only the generation can reveal the rollback.
func TestMemberWithoutAcknowledgmentBecomesStale(t *testing.T) {
	t.Parallel()
	for _, hasSessionEnded := range []bool{false, true} {
		t.Run(fmt.Sprintf("session ended %t", hasSessionEnded), func(t *testing.T) {
			a, b := createPair(t, modeFiles)
			term := a.waitForCompleteTerm()
			term.requireWrite(0, 1)
			restore, m := a.takeSnapshot(), term.listCurrentMirrors([]string{b.name})[0]
			b.interceptCalls(func(_ context.Context, r request, handle func() error) error {
				if r.Method != methodWrite {
					return errUnreachable
				}
				return handle()
			})
			requireError(t, term.Write(t.Context(), term.session, getBlockExtent(0), a.buildWrite(0, 2), func(ctx context.Context, session Session) error {
				if hasSessionEnded {
					defer m.fail(errUnreachable)
				}
				return term.buildPeerWrite(0, 2)(ctx, session)
			}), nil)
			b.crashProcess()
			restore()
			a.requireStale()
		})
	}
}

func TestEndOfTermDuringAcknowledgmentKeepsCopiesEqual(t *testing.T) {
	a, b := createPair(t, modeFiles)
	term := a.waitForCompleteTerm()
	term.requireWrite(0, 1)
	b.interceptCalls(func(_ context.Context, r request, handle func() error) error {
		if r.Update.IsAcknowledgment {
			term.lease.StartRelease()
			return errUnreachable
		}
		return handle()
	})
	requireError(t, term.writeBlock(0, 2), ErrNotPrimary)
	requireEqual(t, "the number of versions with equal data", len(term.listEqualVersions()), 2)
}

// Bug 1023. A power loss during the second round trip leaves the acknowledgment on any subset of the copies.
func TestPowerLossDuringAcknowledgmentNeedsNoOperator(t *testing.T) {
	t.Parallel()
	for storedIndex := range 2 {
		for firstIndex := range 2 {
			t.Run(fmt.Sprintf("stored on copy %d, copy %d returns first", storedIndex, firstIndex), func(t *testing.T) {
				a, _ := createPair(t, modeFiles)
				stored, other := a.servers[storedIndex], a.servers[1-storedIndex]
				cutPower := other.trackCounterSyncs()
				counter := other.getCopy().counter
				counter.blocks = &acknowledgmentDroppingFile{counter.blocks, counter}
				term := a.waitForCompleteTerm()
				term.requireWrite(0, 1)
				term.requireWrite(0, 2)
				cutPower()
				stored.crashProcess()
				first, second := a.servers[firstIndex], a.servers[1-firstIndex]
				requireEqual(t, "the state of the second copy", continueWithoutWitness(second, first), PeerCurrent)
				requireEqual(t, "block 0 of the second copy", second.blocks[0].Load(), 2)
			})
		}
	}
}

// acknowledgmentDroppingFile omits each sync from the acknowledgment of the second write on.
type acknowledgmentDroppingFile struct {
	blockFile
	counter *counterFile
}

func (f *acknowledgmentDroppingFile) syncData() error {
	if f.counter.getValue().Acknowledged.Sequence >= 2 {
		return nil
	}
	return f.blockFile.syncData()
}

// Bug 902. No acknowledged write is lost, so the copy must need no operator.
func TestInterruptedWriteIsDiscardedAfterPowerLossOfBothCopies(t *testing.T) {
	a, b := createPair(t, modeFiles)
	cutPrimaryPower, cutSecondaryPower := a.trackCounterSyncs(), b.trackCounterSyncs()
	term := a.waitForCompleteTerm()
	term.requireWrite(0, 1)
	term.requireWrite(0, 1)
	term.requireWrite(0, 1)
	term.interruptWrite(0, 2, a)
	cutPrimaryPower()
	cutSecondaryPower()
	requireEqual(t, "the state of a", continueWithoutWitness(a, b), PeerCurrent)
	requireEqual(t, "the data of a", a.getBlocks(), b.getBlocks())
}

// Bug 902. Each case leaves a lower write counter than the returning copy's, unless that was synced or is known to be incomplete.
func TestReturningCopyIsResynchronizedWithoutRollback(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"power loss of the primary", "power loss after a resynchronization", "damaged counter", "earlier release"} {
		t.Run(name, func(t *testing.T) {
			a, b := createPair(t, modeFiles)
			cutPower := a.trackCounterSyncs()
			if name != "power loss of the primary" {
				a.stopProcess()
				a.openCopy()
			}
			term := a.waitForCompleteTerm()
			term.requireWrite(0, 1)
			path := filepath.Join(b.directory, counterFileName)
			firstCounter := b.getCopy().counter.getValue()
			if name == "power loss after a resynchronization" {
				b.stopProcess()
			}
			for range 3 {
				term.requireWrite(0, 2)
			}
			switch name {
			case "power loss of the primary":
				cutPower()
				b.crashProcess()
				a, b = b, a
			case "power loss after a resynchronization":
				b.isUnreachable.Store(true)
				b.openCopy()
				cutPower = b.trackCounterSyncs()
				b.isUnreachable.Store(false)
				term.waitForPeers()
				a.crashProcess()
				cutPower()
			default:
				a.crashProcess()
				b.crashProcess()
				file := &memoryFile{}
				requireError(t, writeBlock(file, syncedCounterOffset, encodeFixedSize(counterRecord{counterFormat, firstCounter})), nil)
				if name == "earlier release" {
					copy(file.data, file.data[syncedCounterOffset:])
				}
				requireError(t, os.WriteFile(path, file.data, 0o600), nil)
			}
			requireEqual(t, "the state of the returning copy", continueWithoutWitness(a, b), PeerCurrent)
		})
	}
}

// Bug 904.
func TestReturningTargetKeepsItsWritesAfterPowerLoss(t *testing.T) {
	a, b := startStoppedPair(t, modeFiles)
	a.waitForTerm().requireWrite(0, 1)
	swapBack := a.moveDirectory()
	requireError(t, a.openCopy().ConfirmMove(), nil)
	path := filepath.Join(a.directory, counterFileName)
	file := &faultyFile{memoryFile: memoryFile{readTestFile(t, path)}, synced: readTestFile(t, path)}
	a.getCopy().counter.blocks = file
	a.waitForTerm().requireWrite(0, 2)
	b.directory = a.directory
	b.blocks[0].Store(2)
	swapBack()
	requireError(t, os.WriteFile(path, file.synced, 0o600), nil)
	a.restartCell()
	continueWithoutWitness(b, a)
	requireEqual(t, "block 0 of the target", b.blocks[0].Load(), 2)
}

// Bug 992. The secondary gets no second write, which would tell it the outcome of the first.
func TestReturningSecondaryKeepsOnlyWriteOfSkippedTermAfterPowerLoss(t *testing.T) {
	a, b := createPair(t, modeFiles)
	term := a.waitForCompleteTerm()
	b.stopProcess()
	term.requireWrite(0, 1)
	a.stopProcess()
	restore := a.takeSnapshot()
	path := filepath.Join(b.directory, counterFileName)
	file := &faultyFile{memoryFile: memoryFile{readTestFile(t, path)}, synced: readTestFile(t, path)}
	b.openCopy().counter.blocks = file
	a.waitForCompleteTerm().requireWrite(0, 2)
	b.crashProcess()
	requireError(t, os.WriteFile(path, file.synced, 0o600), nil)
	restore()
	a.restartCell()
	continueWithoutWitness(b, a)
	requireEqual(t, "block 0 of the secondary", b.blocks[0].Load(), 2)
}
