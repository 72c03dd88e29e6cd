package replica

import (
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

// Bug 902. The disks equal those of TestInterruptedWriteIsDiscardedAfterPowerLossOfBothCopies.
func TestReturningCopyKeepsWritesAfterRollbackWithinTerm(t *testing.T) {
	a, b := createPair(t, modeFiles)
	term := a.waitForCompleteTerm()
	term.requireWrite(0, 1)
	restore := b.takeSnapshot()
	term.requireWrite(0, 2)
	a.crashProcess()
	restore()
	continueWithoutWitness(a, b)
	var failure error
	if a.blocks[0].Load() != 2 {
		failure = errors.New("the only copy with the acknowledged write was overwritten")
	}
	testenv.ExpectFailure(t, 902, failure)
}

// Bug 902. No acknowledged write is lost, so the copy must need no operator.
func TestInterruptedWriteIsDiscardedAfterPowerLossOfBothCopies(t *testing.T) {
	a, b := createPair(t, modeFiles)
	term := a.waitForCompleteTerm()
	term.requireWrite(0, 1)
	cutSecondaryPower := b.saveCounter()
	term.requireWrite(0, 1)
	cutPrimaryPower := a.saveCounter()
	term.interruptWrite(0, 2, a)
	cutPrimaryPower()
	cutSecondaryPower()
	requireEqual(t, "the state of a", continueWithoutWitness(a, b), PeerCurrent)
	requireEqual(t, "the data of a", a.getBlocks(), b.getBlocks())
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
