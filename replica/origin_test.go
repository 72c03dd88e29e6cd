package replica

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// moveDirectory stops s, and continues with a duplicate of its directory. swapBack exchanges the two directories and their data.
func (s *testServer) moveDirectory() (swapBack func()) {
	s.stopProcess()
	directory, values := s.t.TempDir(), s.getBlocks()
	requireError(s.t, os.CopyFS(directory, os.DirFS(s.directory)), nil)
	swap := func() {
		s.crashProcess()
		s.directory, directory = directory, s.directory
		for block := range values {
			values[block] = s.blocks[block].Swap(values[block])
		}
	}
	swap()
	return swap
}

// startStoppedPair returns two stopped copies that have the value 1 in block 0.
func startStoppedPair(t *testing.T, mode testMode) (a, b *testServer) {
	t.Helper()
	a, b = createPair(t, mode)
	a.waitForCompleteTerm().requireWrite(0, 1)
	a.stopProcess()
	b.stopProcess()
	return a, b
}

// Bug 701.
func TestTwoOfThreeFirstCopiesWaitForThird(t *testing.T) {
	t.Parallel()
	for _, primary := range []string{"stopped", "removed", "wiped"} {
		t.Run(primary, func(t *testing.T) {
			v := newTestVolume(t, modeFiles, 4*time.Second)
			a, b, c := v.servers[0], v.servers[1], v.servers[2]
			for _, s := range v.servers[:3] {
				requireError(t, s.openCopy().Initialize(), nil)
			}
			setMembers(a, b, c)
			a.delaysResynchronization.Store(true)
			term := a.waitForTerm()
			b.crashProcess()
			c.crashProcess()
			term.requireWrite(0, 1)
			a.crashProcess()
			v.restartCell()
			if primary == "removed" {
				setMembers(b, c)
			}
			c.openCopy()
			if primary == "wiped" {
				a.wipeDisk()
				a.openCopy()
				b.requireUnconfirmed(c)
				return
			}
			b.requireUnconfirmed(c)
			a.delaysResynchronization.Store(false)
			a.waitForCompleteTerm()
			requireEqual(t, "block 0 of b", b.blocks[0].Load(), 1)
		})
	}
}

// Bug 701. The silent peer could be a first copy that has written alone.
func TestFirstTermWaitsForEveryPeer(t *testing.T) {
	v := newTestVolume(t, modeFiles, 4*time.Second)
	for _, s := range v.servers[:2] {
		requireError(t, s.openCopy().Initialize(), nil)
	}
	setMembers(v.servers[:3]...)
	v.servers[0].requireUnconfirmed(v.servers[1])
	v.servers[2].openCopy()
	v.servers[0].waitForCompleteTerm()
}

// Bug 277.
func TestSourceOfMoveCannotConfirmOtherCopy(t *testing.T) {
	a, b := startStoppedPair(t, modeFiles)
	swapBack := a.moveDirectory()
	requireError(t, a.openCopy().ConfirmMove(), nil)
	b.waitForCompleteTerm()
	b.stopProcess()
	a.waitForTerm().requireWrite(0, 2)
	swapBack()
	a.restartCell()
	a.openCopy()
	b.requireUnconfirmed(a)
	a.requireStale()
	swapBack()
	a.waitForCompleteTerm()
	requireEqual(t, "block 0 of b", b.blocks[0].Load(), 2)
}

// Bug 277. The source and the other copy would have no trace of a write.
func TestTargetOfMoveWaitsForOtherCopy(t *testing.T) {
	a, b := startStoppedPair(t, modeFiles)
	a.moveDirectory()
	requireError(t, a.openCopy().ConfirmMove(), nil)
	a.startRun()
	time.Sleep(2 * a.hostConfig.PeerTimeout) // The other copy is down.
	b.openCopy()
	a.requireUnconfirmed(b)
	b.waitForCompleteTerm()
	b.stopProcess()
	a.waitForTerm().requireBlock(0, 1)
}

// Bug 906. The test first requires that the status shows the wait.
func TestTargetOfMoveServesWhileOtherCopyIsDown(t *testing.T) {
	a, _ := startStoppedPair(t, modeFiles)
	a.moveDirectory()
	c := a.openCopy()
	requireError(t, c.ConfirmMove(), nil)
	a.startRun()
	a.waitUntil("the target is stale or primary", func() bool { return c.GetStatus().Role != RoleSecondary })
	var failure error
	if role := c.GetStatus().Role; role != RolePrimary {
		failure = fmt.Errorf("the role of the target is %s, expected %s", role, RolePrimary)
	}
	testenv.ExpectFailure(t, 906, failure)
}

// Bug 905. Earlier releases stored no BirthID.
func TestDirectoryMovedDuringUpgradeGetsNewID(t *testing.T) {
	a, b := startStoppedPair(t, modeFiles)
	sourceID := a.openCopy().ID()
	requireError(t, a.getCopy().state.change(func(s *state) { s.BirthID = "" }), nil)
	a.moveDirectory()
	a.isCopied = true
	targetID := a.openCopy().ID()
	requireEqual(t, "the equality of both IDs", targetID == sourceID, false)
	a.stopProcess()
	requireEqual(t, "the ID after a restart", a.openCopy().ID(), targetID)
	b.waitForCompleteTerm()
	b.requireMembers(a, b)
}

// Bug 277.
func TestRestoredDirectoryConfirmsNoCopy(t *testing.T) {
	a, b := startStoppedPair(t, modeFiles)
	swapBack := a.moveDirectory()
	swapBack()
	a.waitForTerm().requireWrite(0, 2)
	swapBack()
	a.restartCell()
	a.openCopy()
	b.requireUnconfirmed(a)
}

// Bug 277.
func TestRestoredSoleCopyWaitsAfterCellRestart(t *testing.T) {
	a, _ := startStoppedPair(t, modeFiles)
	a.waitForTerm().requireWrite(0, 1)
	a.moveDirectory()
	a.restartCell()
	var log testLog
	a.hostConfig.Logger = slog.New(slog.NewTextHandler(&log, nil))
	a.startRun()
	a.waitUntil("the copy has refused its grant, or won", func() bool { return log.hasRefused.Load() || a.getCopy().term.Load() != nil })
	requireEqual(t, "the term", a.getCopy().term.Load(), nil)
}

// testLog records whether a message has errUnconfirmedCopy.
type testLog struct{ hasRefused atomic.Bool }

func (l *testLog) Write(message []byte) (int, error) {
	l.hasRefused.CompareAndSwap(false, strings.Contains(string(message), errUnconfirmedCopy.Error()))
	return len(message), nil
}

// checkMove moves one copy of a pair, both, or a sole copy.
func checkMove(t *testing.T, mode testMode, moved string, restartsCell bool) {
	t.Helper()
	a, b := startStoppedPair(t, mode)
	targets, successor := []*testServer{a}, a
	switch moved {
	case "one":
		successor = b
	case "both":
		targets = append(targets, b)
	default:
		a.waitForTerm().requireWrite(0, 1)
	}
	for _, s := range targets {
		s.moveDirectory()
	}
	if restartsCell {
		a.restartCell()
	}
	a.openCopy()
	b.openCopy()
	successor.startRun()
	for _, s := range targets {
		if restartsCell {
			requireError(t, s.getCopy().ConfirmMove(), nil)
		}
	}
	successor.waitForCompleteTerm().requireBlock(0, 1)
	a.requireMembers(a, b)
}

func TestMovedCopiesKeepWorking(t *testing.T) {
	t.Parallel()
	for _, mode := range []testMode{modePair, modeLog} {
		for _, moved := range []string{"one", "both", "sole"} {
			for _, restartsCell := range []bool{false, true} {
				t.Run(fmt.Sprint(mode, " ", moved, " ", restartsCell), func(t *testing.T) {
					checkMove(t, mode, moved, restartsCell)
				})
			}
		}
	}
}

// startSourceOfSoleCopy returns a term of the source of a moved sole copy, whose target has acknowledged the value 2 in block 0.
// The target replaces b.
func startSourceOfSoleCopy(t *testing.T) (term *testTerm, target *testServer) {
	t.Helper()
	a, b := startStoppedPair(t, modeFiles)
	a.waitForTerm().requireWrite(0, 1)
	swapBack := a.moveDirectory()
	requireError(t, a.openCopy().ConfirmMove(), nil)
	a.waitForTerm().requireWrite(0, 2)
	b.directory = a.directory
	b.blocks[0].Store(2)
	swapBack()
	a.restartCell()
	return a.waitForTerm(), b
}

// Bug 277.
func TestReturningTargetKeepsItsWrites(t *testing.T) {
	term, target := startSourceOfSoleCopy(t)
	term.requireWrite(2, 1)
	target.openCopy()
	target.waitUntil("the primary has refused or filled the target", func() bool {
		peer := term.owner.GetStatus().Peers[0]
		return peer.State == PeerCurrent || strings.Contains(peer.Error, errDiverged.Error())
	})
	requireEqual(t, "block 0 of the target", target.blocks[0].Load(), 2)
	target.wipeDisk()
	target.openCopy()
	term.waitForPeers()
}

// Bug 810. No running node has a trace of the write.
func TestSourceOfMovedSoleCopyReturnsNoOldData(t *testing.T) {
	term, _ := startSourceOfSoleCopy(t)
	var failure error
	if value, err := term.readBlock(0); err == nil && value != 2 {
		failure = errors.New("the source of the move has returned old data")
	}
	testenv.ExpectFailure(t, 810, failure)
}
