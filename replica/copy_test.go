package replica

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
)

func TestStaleCopyWinsOnlyAfterResynchronization(t *testing.T) {
	runPairTest(t, func(t *testing.T, a, b *testServer) {
		first := a.waitForTerm()
		b.isUnreachable.Store(true)
		first.requireWrite(0, 1)
		requireError(t, a.stopRun(), context.Canceled)
		requireError(t, first.writeBlock(0, 2), ErrNotPrimary)
		_, err := first.readBlock(0)
		requireError(t, err, ErrNotPrimary)
		_, err = first.updateState(func(s *state) { s.Generation.Sequence++ })
		requireError(t, err, ErrNotPrimary)
		b.requireStale()

		b.isUnreachable.Store(false)
		a.waitForCompleteTerm()
		a.stopProcess()
		b.waitForTerm().requireBlock(0, 1)
	})
}

// The first write of a session advances anyway, so only a later one shows that a missed write does.
func TestMissedWriteMakesCurrentCopyStale(t *testing.T) {
	runPairTest(t, func(t *testing.T, a, b *testServer) {
		term := a.waitForCompleteTerm()
		term.requireWrite(0, 1)
		term.waitForPeers()
		b.isUnreachable.Store(true)
		term.requireWrite(0, 2)
		requireError(t, a.stopRun(), context.Canceled)
		b.requireStale()
	})
}

// requireUnconfirmed lets s compete until answers of witness have failed to confirm it in two attempts (G4).
func (s *testServer) requireUnconfirmed(witness *testServer) {
	s.t.Helper()
	var answerCount atomic.Int32
	witness.interceptCalls(func(_ context.Context, r request, handle func() error) error {
		if r.Method == methodGetReport {
			answerCount.Add(1)
		}
		return handle()
	})
	s.startRun()
	s.waitUntil("the copy has asked three times, or won", func() bool { return answerCount.Load() >= 3 || s.getCopy().term.Load() != nil })
	if s.getCopy().term.Load() != nil {
		s.t.Fatalf("%s became primary with the blocks %v after an answer of %s", s.name, s.getBlocks(), witness.name)
	}
}

// Bug 441.
func TestReplacedCopyCannotConfirmStaleCopy(t *testing.T) {
	runPairTest(t, func(t *testing.T, a, b *testServer) {
		term, c := a.waitForCompleteTerm(), a.servers[2]
		term.requireWrite(0, 1)
		b.stopProcess()
		setMembers(a, c)
		c.startRun()
		term.requireWrite(0, 2)
		term.waitForPeers()
		a.stopProcess()
		c.waitForTerm().requireWrite(0, 3)
		c.stopProcess()
		a.restartCell()
		setMembers(a, b)
		b.openCopy()
		a.requireUnconfirmed(b)

		a.stopProcess()
		setMembers(a, c)
		a.openCopy()
		c.waitForCompleteTerm()
		requireEqual(t, "block 0 of a", a.blocks[0].Load(), 3)
	})
}

func TestWipedMemberCannotConfirmStaleCopy(t *testing.T) {
	a, b := createPair(t, modeLog)
	term := b.waitForTerm()
	a.stopProcess()
	term.requireWrite(0, 1)
	b.wipeDisk()
	a.restartCell()
	b.openCopy()
	a.requireUnconfirmed(b)
}

func TestRecoveryNeedsAllThreeCopies(t *testing.T) {
	v := newTestVolume(t, modeLog, 4*time.Second)
	v.createCopies(3)
	a, b, c := v.servers[0], v.servers[1], v.servers[2]
	term := c.waitForCompleteTerm()
	a.stopProcess()
	b.stopProcess()
	term.requireWrite(0, 1)
	c.stopProcess()
	v.restartCell()
	b.openCopy()
	a.requireUnconfirmed(b)
	c.openCopy()
	a.requireStale()
}

// loseSets makes s unreachable when it would store a replica set.
func (s *testServer) loseSets() {
	s.interceptCalls(func(_ context.Context, r request, handle func() error) error {
		if r.Update.Set == nil {
			return handle()
		}
		s.isUnreachable.Store(true)
		return errUnreachable
	})
}

func TestRecoveryAfterInterruptedResynchronizationOfEmptyCopy(t *testing.T) {
	runPairTest(t, func(t *testing.T, a, b *testServer) {
		a.waitForCompleteTerm().requireWrite(0, 1)
		b.wipeDisk()
		b.loseSets()
		b.openCopy()
		a.waitUntil("the primary has sent the replica set", b.isUnreachable.Load)
		a.stopProcess()
		b.isUnreachable.Store(false)
		requireEqual(t, "the role of b", b.getCopy().GetStatus().Role, RoleEmpty)
		a.restartCell()
		a.waitForTerm()
	})
}

func TestSessionEndsWithNextSessionOrTerm(t *testing.T) {
	a, _ := createPair(t, modePair)
	c := a.getCopy()
	requireError(t, c.ApplyWrite(Session{}, doNothing), ErrFenced)
	first, err := c.OpenSession(t.Context(), 5)
	requireError(t, err, nil)
	second, err := c.OpenSession(t.Context(), 5)
	requireError(t, err, nil)
	description, err := c.OpenSession(t.Context(), 0)
	requireError(t, err, nil)
	requireError(t, c.ApplyWrite(description, doNothing), ErrFenced)
	requireError(t, c.ApplyWrite(first, doNothing), ErrFenced)
	requireError(t, c.AdoptGeneration(t.Context(), first, volease.Generation{Token: 5}), ErrFenced)
	requireError(t, c.ApplyWrite(second, doNothing), nil)
	a.waitForTerm()
	requireError(t, c.ApplyWrite(second, doNothing), ErrFenced)
}

func TestPromoteRestoredCopy(t *testing.T) {
	runPairTest(t, func(t *testing.T, a, b *testServer) {
		requireErrorText(t, a.getCopy().Initialize(), "already has generation")
		a.wipeDisk()
		b.wipeDisk()
		a.blocks[0].Store(7)
		requireError(t, a.openCopy().Promote(t.Context()), nil)
		b.openCopy()
		a.waitForCompleteTerm()
		requireEqual(t, "the data of b", b.getBlocks(), a.getBlocks())
	})
}

// Bug 442.
func TestPromoteRefusesIncompleteRebuild(t *testing.T) {
	t.Parallel()
	for name, stopCopy := range map[string]func(*testServer){"empty": (*testServer).wipeDisk, "stale": (*testServer).stopProcess} {
		t.Run(name, func(t *testing.T) {
			runPairTest(t, func(t *testing.T, a, b *testServer) {
				term := a.waitForCompleteTerm()
				stopCopy(b)
				term.requireWrite(0, 1)
				term.requireWrite(1, 1)
				b.interceptCalls(func(_ context.Context, r request, handle func() error) error {
					if r.Method == methodWrite {
						defer b.isUnreachable.Store(true)
					}
					return handle()
				})
				b.openCopy()
				a.waitUntil("one block is copied", b.isUnreachable.Load)
				a.crashProcess()
				b.crashProcess()
				requireEqual(t, "the role of b", b.openCopy().GetStatus().Role, RoleRebuilding)
				requireError(t, b.getCopy().Promote(t.Context()), ErrRebuilding)
				requireErrorText(t, b.getCopy().Initialize(), b.directory)

				b.interceptCalls(nil)
				b.isUnreachable.Store(false)
				a.waitForCompleteTerm()
				a.wipeDisk()
				requireError(t, b.getCopy().Promote(t.Context()), nil)
			})
		})
	}
}

func TestCopyRefusesItselfAsPeer(t *testing.T) {
	a, _ := createPair(t, modeLog)
	term := a.waitForCompleteTerm()
	a.setPeers(a)
	a.waitUntil("the status has an error for the peer", func() bool { return a.getCopy().GetStatus().Peers[0].Error != "" })
	term.requireWrite(0, 1)
}

func TestFailedDataCheckMakesNoCopyStale(t *testing.T) {
	a, b := createPair(t, modeLog)
	var isDataDeleted atomic.Bool
	a.getCopy().config.CheckData = func() error { return map[bool]error{true: syscall.ENOENT}[isDataDeleted.Load()] }
	term := a.waitForCompleteTerm()
	term.requireWrite(0, 1)
	b.isUnreachable.Store(true)
	isDataDeleted.Store(true)
	if err := term.writeBlock(0, 2); !errors.Is(err, syscall.ENOENT) {
		requireError(t, err, ErrNotPrimary)
	}
	requireError(t, a.stopRun(), syscall.ENOENT)
	b.waitForTerm().requireBlock(0, 1)
}

func TestBlockedLoggerDelaysNoTermOrWrite(t *testing.T) {
	a, b := createPair(t, modePair)
	reader, writer := io.Pipe()
	defer reader.Close()
	a.stopProcess()
	a.hostConfig.Logger = slog.New(slog.NewTextHandler(writer, nil))
	term := a.waitForTerm()
	b.isUnreachable.Store(true) // The write then logs an advance of the generation.
	term.requireWrite(0, 1)
	a.stopProcess()
}
