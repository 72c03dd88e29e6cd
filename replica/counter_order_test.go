package replica

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"
)

// writeOutOfOrder acknowledges two concurrent writes. It takes a snapshot of s when the second has ended there, and the
// first has not begun.
func (t *testTerm) writeOutOfOrder(s *testServer) (restore func()) {
	hasBegun, hasSnapshot := make(chan struct{}), make(chan struct{})
	var writes sync.WaitGroup
	defer writes.Wait()
	delayOn := func(name string) {
		if name == s.name {
			close(hasBegun)
			<-hasSnapshot
		}
	}
	results := [2]error{}
	s.t.Cleanup(func() { requireEqual(s.t, "the errors of the writes", results, [2]error{}) })
	writes.Go(func() {
		results[0] = t.Write(context.Background(), t.session, getBlockExtent(0), func() error {
			delayOn(t.server.name)
			return t.server.buildWrite(0, 2)()
		}, func(ctx context.Context, session Session) error {
			delayOn(session.Server)
			return t.buildPeerWrite(0, 2)(ctx, session)
		})
	})
	<-hasBegun
	writes.Go(func() { results[1] = t.writeBlock(1, 2) })
	s.waitUntil("the second write has ended on all copies", func() bool {
		t.writes.mutex.Lock()
		defer t.writes.mutex.Unlock()
		return s.blocks[1].Load() == 2 && len(t.writes.channels) == 1
	})
	time.Sleep(100 * time.Millisecond) // A primary that acknowledges in any order raises its counter.
	defer close(hasSnapshot)
	return s.takeSnapshot()
}

// Bug 506.
func TestSnapshotDuringConcurrentWritesLosesNone(t *testing.T) {
	runImmediateCrashTest(t, "", func(t *testing.T, index int, configureTerm func(*testTerm)) {
		t.Helper()
		v := newTestVolume(t, modeFiles, 4*time.Second)
		v.servers[0].hostConfig.PeerTimeout = testTimeout / 4
		v.createCopies(3)
		a, restored, witness := v.servers[0], v.servers[index], v.servers[2]
		term := a.waitForCompleteTerm()
		term.requireWrite(0, 1)
		configureTerm(term)
		restore := term.writeOutOfOrder(restored)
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
		successor := witness.waitForTerm()
		successor.requireBlock(0, 2)
		successor.requireBlock(1, 2)
	})
}

// saveCounter returns a function that crashes s, and loses the later changes of its write counter, even the synced ones.
func (s *testServer) saveCounter() (cutPower func()) {
	path := filepath.Join(s.directory, counterFileName)
	content, err := os.ReadFile(path)
	requireError(s.t, err, nil)
	return func() {
		s.crashProcess()
		requireError(s.t, os.WriteFile(path, content, 0o600), nil)
	}
}

// trackCounterSyncs returns a function that crashes s, and loses the unsynced changes of its write counter. s must be idle.
func (s *testServer) trackCounterSyncs() (cutPower func()) {
	path := filepath.Join(s.directory, counterFileName)
	file := &faultyFile{memoryFile: memoryFile{readTestFile(s.t, path)}, synced: readTestFile(s.t, path)}
	s.getCopy().counter.blocks = file
	return func() {
		s.crashProcess()
		file.mutex.Lock()
		defer file.mutex.Unlock()
		requireError(s.t, os.WriteFile(path, file.synced, 0o600), nil)
	}
}

// Bug 710.
func TestCurrentCopyTakesOverAfterItsPowerLoss(t *testing.T) {
	v := newTestVolume(t, modeFiles, 4*time.Second)
	v.createCopies(2)
	a, b := v.servers[0], v.servers[1]
	term := a.waitForCompleteTerm()
	term.requireWrite(0, 1)
	cutPower := a.saveCounter()
	term.requireWrite(0, 2)
	term.requireWrite(0, 3)
	cutPower()
	a.openCopy()
	b.waitForCompleteTerm()
	requireError(t, b.stopRun(), context.Canceled)
	a.startRun()
	a.waitUntil("a has had a term", func() bool { return a.getCopy().term.Load() != nil })
	requireError(t, waitForClose(t.Context(), a.getCopy().term.Load().contacted), nil)
	requireEqual(t, "the role of a", a.getCopy().GetStatus().Role, RolePrimary)
	a.waitForTerm().requireBlock(0, 3)
}

// Bug 710. A third copy can know a later acknowledgment than the primary that has resynchronized the first.
func TestLaterTermEndsComparisonOfAcknowledgments(t *testing.T) {
	own := writeCounter{Begun: position{1, 6}, Acknowledged: position{1, 4}, PrimaryToken: 1}
	witness := writeCounter{Begun: position{1, 6}, Acknowledged: position{1, 5}}
	requireEqual(t, "isBehind before the resynchronization", own.isBehind(witness), true)
	own.Begun = position{Token: 2}
	requireEqual(t, "isBehind after the resynchronization", own.isBehind(witness), false)
}

// Bug 761.
func TestCompleteCopyCanBePromotedAfterItsPowerLoss(t *testing.T) {
	a, b := createPair(t, modeFiles)
	term := a.waitForCompleteTerm()
	term.requireWrite(0, 1)
	cutPower := b.saveCounter()
	term.requireWrite(0, 2)
	cutPower()
	term.reconnectPeer(b)
	a.crashProcess()
	requireError(t, b.getCopy().Promote(t.Context()), nil)
	b.waitForTerm().requireBlock(0, 2)
}

// Bug 811.
func TestSnapshotBetweenPiecesOfWriteLosesNone(t *testing.T) {
	a, b := createPair(t, modeFiles)
	term := a.waitForCompleteTerm()
	term.requireWrite(0, 1)
	var restore func()
	requireError(t, term.Write(t.Context(), term.session, Extent{Size: 2 * BlockSize}, func() error {
		return errors.Join(a.buildWrite(0, 2)(), a.buildWrite(1, 2)())
	}, func(ctx context.Context, session Session) error {
		err := b.getCopy().ApplyPartialWrite(session, b.buildWrite(0, 2))
		restore = b.takeSnapshot()
		return errors.Join(err, term.buildPeerWrite(1, 2)(ctx, session))
	}), nil)
	a.crashProcess()
	restore()
	a.openCopy()
	b.requireYield()
	a.waitForTerm().requireBlock(1, 2)
}

// Bug 852. The state file keeps the current generation, so the copy with the later write is no witness.
func TestRestoredDirectoryIsBelowFloorOfStateFile(t *testing.T) {
	a, b := createPair(t, modeLog)
	term := a.waitForCompleteTerm()
	term.requireWrite(0, 1)
	restore := a.takeSnapshot()
	term.requireWrite(0, 2)
	b.stopProcess()
	term.requireWrite(2, 1)
	restore()
	b.openCopy()
	a.requireStale()
}
