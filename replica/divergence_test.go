package replica

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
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

// Bug 1023. The secondary cannot tell the only lost write from an interrupted one.
func TestReturningSecondaryKeepsLastWriteAfterRollbackWithinTerm(t *testing.T) {
	a, b := createPair(t, modeFiles)
	term := a.waitForCompleteTerm()
	term.requireWrite(0, 1)
	restore := a.takeSnapshot()
	b.interceptCalls(func(_ context.Context, r request, handle func() error) error {
		if r.Method == methodUpdate && r.Update.Acknowledged.Sequence > 1 {
			return errUnreachable
		}
		return handle()
	})
	term.requireWrite(0, 2)
	b.crashProcess()
	restore()
	b.interceptCalls(nil)
	continueWithoutWitness(b, a)
	var failure error
	if b.blocks[0].Load() != 2 {
		failure = errors.New("the only copy with the acknowledged write was overwritten")
	}
	testenv.ExpectFailure(t, 1023, failure)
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
