package replica

import (
	"context"
	"errors"
	"testing"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// adoptionHook is a Peer that passes each call of AdoptGeneration to intercept, which may run adopt.
type adoptionHook struct {
	Peer
	intercept func(generation volease.Generation, adopt func() error) error
}

func (h adoptionHook) AdoptGeneration(ctx context.Context, session Session, generation volease.Generation) error {
	return h.intercept(generation, func() error { return h.Peer.AdoptGeneration(ctx, session, generation) })
}

// requireStale fails the test unless the cell refuses a copy with the state snapshot.
func (c *testCopy) requireStale(snapshot state) {
	c.t.Helper()
	_, err := c.acquireAs(c.t.Context(), volease.Replica{Generation: snapshot.Generation, IsSoleCopy: snapshot.IsSoleCopy, AskPeer: c.askPeer})
	requireError(c.t, err, volease.ErrStale)
}

func TestFirstWriteOfEachSessionMakesEarlierStateStale(t *testing.T) {
	_, a, b := createCopies(t)
	term, _ := a.startResynchronizedTerm()
	requireError(t, a.writeValue(term, 1), nil)
	snapshot, first := b.getState(), term.mirror
	first.fail(errUnreachable) // A restart of b has the same effect.
	testenv.WaitUntil(t, testTimeout, "the next session has resynchronized the other copy", func() bool {
		term.mutex.RLock()
		defer term.mutex.RUnlock()
		return term.mirror != first && term.mirror.hasEqualData()
	})
	requireError(t, a.writeValue(term, 2), nil)
	requireError(t, a.writeValue(term, 3), nil)
	expected := state{HasGeneration: true, Generation: snapshot.Generation.Next(term.Lease().Token())}
	if a.getState() != expected || b.getState() != expected {
		t.Fatalf("the states are %v and %v, expected %v", a.getState(), b.getState(), expected)
	}
	term.release()
	b.requireStale(snapshot)
}

func TestFirstWriteOfRestartedSoleCopyMakesEarlierStateStale(t *testing.T) {
	_, a, b := createCopies(t)
	b.isUnreachable.Store(true)
	var snapshot state
	for range 2 {
		snapshot = a.getState()
		stop := a.startRunning()
		requireError(t, a.writeValue(a.waitForTerm(), 1), nil)
		stop()
	}
	b.requireStale(snapshot)
}

func TestInterruptedAdvanceOfBothCopiesLeavesOtherCopyEligible(t *testing.T) {
	for name, isAdopted := range map[string]bool{"before the adoption": false, "after the adoption": true} {
		t.Run(name, func(t *testing.T) {
			_, a, b := createCopies(t)
			a.config.Peer = adoptionHook{b, func(generation volease.Generation, adopt func() error) error {
				if generation.Token == 0 {
					return adopt()
				}
				if isAdopted {
					requireError(t, adopt(), nil)
				}
				// a competes again only after this call returns.
				a.term.Load().Lease().StartRelease()
				b.startRunning()
				b.waitForTerm()
				return errUnreachable
			}}
			term, _ := a.startResynchronizedTerm()
			grantDeadline := term.Lease().Deadline()
			testenv.WaitUntil(t, testTimeout, "a renewal has made the generation known", func() bool { return term.Lease().Deadline() != grantDeadline })
			a.isUnreachable.Store(true)
			requireError(t, a.writeValue(term, 1), ErrNotPrimary)
		})
	}
}

func TestRepeatedAdoptionSendsAdvancedGeneration(t *testing.T) {
	_, a, b := createCopies(t)
	generations := make(chan volease.Generation, 100)
	a.config.Peer = adoptionHook{b, func(generation volease.Generation, adopt func() error) error {
		generations <- generation
		return adopt()
	}}
	term, _ := a.startResynchronizedTerm()
	requireError(t, a.writeValue(term, 1), nil)
	for len(generations) > 0 {
		<-generations
	}
	testenv.WaitUntil(t, testTimeout, "the primary repeats its generation", func() bool { return len(generations) > 0 })
	if sent, expected := <-generations, a.getState().Generation; sent != expected {
		t.Errorf("the primary sent generation %s, expected %s", sent, expected)
	}
}

func TestSourceOfMoveIsStaleAfterCellRestart(t *testing.T) {
	cluster, a, b := createCopies(t)
	source := a.getState()
	b.isUnreachable.Store(true)
	stop := a.startRunning()
	requireError(t, a.writeValue(a.waitForTerm(), 1), nil)
	stop()
	a.requireStale(source)
	for index := range cluster.AcceptorCount() {
		cluster.RestartAcceptor(index)
	}
	lease, err := a.acquireAs(t.Context(), volease.Replica{Generation: source.Generation, AskPeer: a.askPeer})
	var violation error
	if err == nil {
		lease.StartRelease()
		violation = errors.New("the source of the move acquired the lease, expected ErrStale")
	} else {
		requireError(t, err, volease.ErrStale)
	}
	testenv.ExpectFailure(t, 277, violation)
}
