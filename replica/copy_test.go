package replica

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/testsupport/mutation"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
	"github.com/jinhae-cloud/volease/voleasetest"
)

const testTimeout = 20 * time.Second

var errUnreachable = errors.New("the peer is unreachable")

// valueExtent is the extent of testCopy.value.
var valueExtent = Extent{Size: 8}

// testCopy is a Copy whose data is one number. As the other copy's Peer it can be made to fail.
type testCopy struct {
	*Copy
	t     *testing.T
	other *testCopy
	terms chan *Term
	value atomic.Int64
	// writeMutex orders writes and resynchronization.
	writeMutex sync.Mutex

	isUnreachable, losesGenerations atomic.Bool
	lostGenerationCount             atomic.Int32
}

func (c *testCopy) OpenSession(ctx context.Context, token uint64) (Session, error) {
	if c.isUnreachable.Load() {
		return Session{}, errUnreachable
	}
	return c.Copy.OpenSession(ctx, token)
}

func (c *testCopy) AdoptGeneration(ctx context.Context, session Session, generation volease.Generation) error {
	if c.losesGenerations.Load() && generation.Token != 0 {
		c.lostGenerationCount.Add(1)
		<-ctx.Done()
		return errUnreachable
	}
	return c.Copy.AdoptGeneration(ctx, session, generation)
}

func (c *testCopy) applyValue(session Session, value int64) error {
	if c.isUnreachable.Load() {
		return errUnreachable
	}
	return c.ApplyWrite(session, c.buildWrite(value))
}

func (c *testCopy) buildWrite(value int64) func() error {
	return func() error {
		c.value.Store(value)
		return nil
	}
}

func (c *testCopy) writeValue(term *Term, value int64) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	session, err := term.OpenSession()
	if err != nil {
		return err
	}
	return term.Write(c.t.Context(), session, valueExtent, c.buildWrite(value), c.buildPeerWrite(value))
}

func (c *testCopy) buildPeerWrite(value int64) func(context.Context, Session) error {
	return func(_ context.Context, session Session) error { return c.other.applyValue(session, value) }
}

func (c *testCopy) copyValue(_ context.Context, session Session) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	return c.other.applyValue(session, c.value.Load())
}

func createCopies(t *testing.T) (cluster *voleasetest.Cluster, a, b *testCopy) {
	t.Helper()
	t.Parallel()
	cluster = voleasetest.NewCluster(t, voleasetest.WithAcceptorCount(3), voleasetest.WithLeaseDuration(4*time.Second))
	volume := cluster.GenerateVolumeID("volume")
	a = &testCopy{t: t}
	b = &testCopy{t: t, other: a}
	a.other = b
	for name, c := range map[string]*testCopy{"a": a, "b": b} {
		var err error
		c.Copy, err = Open(Config{Client: cluster.NewClient(name), Volume: volume, Directory: t.TempDir(), Peer: c.other, Resynchronize: c.copyValue})
		requireError(t, err, nil)
		requireError(t, c.Initialize(), nil)
		c.terms = make(chan *Term, 100)
		t.Cleanup(func() { requireError(t, c.Close(), nil) })
	}
	return cluster, a, b
}

func (c *testCopy) startRunning() (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	result := make(chan error)
	go func() {
		result <- c.Run(ctx, func(ctx context.Context, term *Term) error {
			c.terms <- term
			<-ctx.Done()
			return ctx.Err()
		})
	}()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-result; !errors.Is(err, context.Canceled) {
			c.t.Errorf("Run returned %v, expected context.Canceled", err)
		}
	})
	c.t.Cleanup(stop)
	return stop
}

func (c *testCopy) waitForTerm() *Term {
	c.t.Helper()
	testenv.WaitUntil(c.t, testTimeout, "the copy is primary", func() bool { return len(c.terms) > 0 })
	return <-c.terms
}

func (c *testCopy) getState() state {
	stored, err := c.state.get()
	requireError(c.t, err, nil)
	return stored
}

func (c *testCopy) wipeState() {
	_, err := c.state.update(func(s *state) error {
		*s = state{}
		return nil
	})
	requireError(c.t, err, nil)
}

func TestStaleCopyWinsOnlyAfterResynchronization(t *testing.T) {
	_, a, b := createCopies(t)
	b.isUnreachable.Store(true)
	stop := a.startRunning()
	first := a.waitForTerm()
	requireError(t, a.writeValue(first, 1), nil)
	stop()
	requireError(t, a.writeValue(first, 2), ErrNotPrimary)
	requireError(t, first.Read(t.Context(), valueExtent, doNothing), ErrNotPrimary)
	_, err := first.updateState(func(s *state) { s.Generation.Sequence++ })
	requireError(t, err, ErrNotPrimary)
	_, err = b.acquireAs(t.Context(), volease.Replica{})
	requireError(t, err, volease.ErrStale)

	b.startRunning()
	b.isUnreachable.Store(false)
	stop = a.startRunning()
	testenv.WaitUntil(t, testTimeout, "the states are equal", func() bool { return a.getState() == b.getState() })
	stop()
	b.waitForTerm()
	if value := b.value.Load(); value != 1 {
		t.Fatalf("the new primary has value %d, expected 1", value)
	}
}

func TestWriteLostDuringResynchronizationKeepsFlag(t *testing.T) {
	_, a, b := createCopies(t)
	b.isUnreachable.Store(true)
	a.startRunning()
	term := a.waitForTerm()
	requireError(t, a.writeValue(term, 1), nil)
	failed := &mirror{}
	failed.ctx, failed.fail = context.WithCancelCause(t.Context())
	requireError(t, failed.call(func(context.Context, Session) error { return errUnreachable }), errUnreachable)
	_, err := term.clearSoleCopy(failed)
	requireError(t, err, errUnreachable)
}

func TestRecoveryAfterInterruptedResynchronizationOfEmptyCopy(t *testing.T) {
	cluster, a, b := createCopies(t)
	stop := a.startRunning()
	a.waitForTerm()
	b.losesGenerations.Store(true)
	stop()
	b.wipeState()
	stop = a.startRunning()
	a.waitForTerm()
	testenv.WaitUntil(t, testTimeout, "the primary has advanced and cleared its flag", func() bool {
		return b.lostGenerationCount.Load() > 0
	})
	stop()
	for index := range cluster.AcceptorCount() {
		cluster.RestartAcceptor(index)
	}
	a.startRunning()
	a.waitForTerm()
}

func TestSessionEndsWithNextSessionOrTerm(t *testing.T) {
	_, a, _ := createCopies(t)
	requireError(t, a.ApplyWrite(Session{}, doNothing), ErrFenced)
	first, err := a.OpenSession(t.Context(), 5)
	requireError(t, err, nil)
	second, err := a.OpenSession(t.Context(), 5)
	requireError(t, err, nil)
	requireError(t, a.ApplyWrite(first, doNothing), ErrFenced)
	requireError(t, a.AdoptGeneration(t.Context(), first, volease.Generation{Token: 5}), ErrFenced)
	requireError(t, a.ApplyWrite(second, doNothing), nil)
	a.startRunning()
	a.waitForTerm()
	requireError(t, a.ApplyWrite(second, doNothing), ErrFenced)
}

func TestPromoteRestoredCopy(t *testing.T) {
	_, a, b := createCopies(t)
	_, err := Open(a.config)
	requireError(t, err, syscall.EWOULDBLOCK)
	if a.Initialize() == nil {
		t.Error("the second Initialize succeeded")
	}
	a.wipeState()
	b.wipeState()
	requireError(t, a.Promote(t.Context()), nil)
	a.startRunning()
	testenv.WaitUntil(t, testTimeout, "the states are equal", func() bool { return a.getState() == b.getState() })
}

func TestRemovingStepFailsTest(t *testing.T) {
	var mutants []mutation.Mutant
	for _, m := range []struct{ name, file, old, replacement, test string }{
		{"a write does not advance", "term.go", "if !t.mirror.hasEqualData()", "if false", "StaleCopyWins"},
		{"a read does not advance", "term.go", "true, t.commitLocalData(ctx, extent)", "true, t.checkLease()", "ReadOfInterruptedWrite"},
		{"an open session counts as equal data", "mirror.go", " && m.isResynchronized", "", "ReadOfInterruptedWrite"},
		{"a read overtakes a write", "term.go", "t.writes.waitForWrites(ctx)", "error(nil)", "ReadWaitsFor"},
		{"a failed local write keeps the lease", "disk.go", "&err)\n\tt.yield()", "&err)", "FailedLocalWrite"},
		{"an advance is not published", "term.go", "t.lease.PublishGeneration(ctx, generation)", "ctx.Err()", "StaleCopyWins"},
		{"an ended term changes the state", "term.go", "change(s)\n\t\t\treturn t.checkLease()", "change(s)\nreturn nil", "StaleCopyWins"},
		{"a failed write leaves the session open", "mirror.go", "m.fail(err)", "", "WriteLostDuring"},
		{"an empty copy gets no first generation", "mirror.go", "t.sendGeneration(m, volease.Generation{})", "ctx.Err()", "RecoveryAfter"},
		{"served blocks are repaired", "term.go", "t.owner.divergence.addExtent(extent)", "", "RepairIsRefusedForServedBlocks"},
		{"any generation repairs", "repair.go", " || isOlderGeneration(peer.generation, base)", "", "RestartedSoleCopyRefuses"},
		{"a copy without a generation repairs", "repair.go", "!peer.hasGeneration || ", "", "RepairIsRefusedFromEmptyCopy"},
		{"a read overtakes a repair", "term.go", "t.repairCount.Load() != repairCount", "false", "ReadIsRepeatedAfter"},
		{"a repair is not fenced", "fence.go", "token != f.current.Token", "false", "RepairIsFenced"},
		{"a mirrored write does not advance", "term.go", "t.advanceBothCopies(ctx)", "error(nil)", "FirstWriteOfEachSession"},
		{"a restarted sole copy does not advance", "term.go", " && t.hasPublished.Load()", "", "FirstWriteOfRestartedSoleCopy"},
		{"an older generation repairs a mirrored write", "term.go", "t.owner.divergence.addMirroredExtent(extent)", "", "OlderGenerationDoesNot"},
		{"a mirrored write leaves the advance pending", "mirror.go", "{ s.Advance = pendingAdvance{} }", "{}", "RestartedCopyRefuses"},
		{"a sole copy leaves the advance pending", "term.go", ", s.Advance = true, pendingAdvance{}", " = true", "RestartedSoleCopyRefuses"},
		{"a restart ignores a pending advance", "divergence.go", "if stored.Advance.IsPending", "if false", "RepairAfterRestartDuring"},
		{"a resynchronization discards the record", "divergence.go", "if d.previousBitmap == nil", "if false", "RepairFromCopyThatMissed"},
		{"sessions do not end", "fence.go", " || session != f.current", "", "SessionEnds"},
	} {
		mutants = append(mutants, mutation.Mutant{
			Name: m.name, Edits: []mutation.Edit{{File: "replica/" + m.file, Old: m.old, New: m.replacement}}, Package: "replica", Tests: "^Test" + m.test,
		})
	}
	mutation.Run(t, mutants)
}
