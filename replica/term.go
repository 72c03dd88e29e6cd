package replica

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/jinhae-cloud/volease"
)

// ErrNotPrimary means that the term has ended. The operation must not be acknowledged.
var ErrNotPrimary = errors.New("replica: the term has ended")

// Term is one tenure of a Copy as primary. Its methods are safe for concurrent use. While its lease is suspended,
// Read, Write and WaitForPeers wait until it resumes or ends.
type Term struct {
	owner *Copy
	lease *volease.Lease
	// inheritedWrite is counterFile.getLastWriteOfTerm for the generation at the start of the term.
	inheritedWrite position
	// contacted is closed once each peer has had its first chance to stay in the replica set.
	contacted chan struct{}
	// mutex is held for reading during each write and each commit.
	mutex sync.RWMutex
	// advanceMutex is held during each advance. It is locked after mutex.
	advanceMutex sync.Mutex
	mirrors      *mirrorSet
	links        linkSet
	writes       pendingWrites
	// acknowledgmentMutex lets concurrent calls of storeAcknowledgment share a round trip, and guards storedAcknowledgment.
	acknowledgmentMutex  sync.Mutex
	storedAcknowledgment position
	// repairCount rises at the end of each local write of RepairLocal.
	repairCount atomic.Uint64
	// diskError is the failure of this copy's disk that ended the term.
	diskError atomic.Pointer[error]
}

// Lease returns the term's lease.
func (t *Term) Lease() *volease.Lease { return t.lease }

// OpenSession begins a session for the volume's client, after the writes of earlier ones have finished. The client
// needs one before its first request, and a new one after each write whose outcome it does not know.
func (t *Term) OpenSession() (Session, error) {
	if err := t.checkHeld(); err != nil {
		return Session{}, err
	}
	return t.owner.fence.OpenSession(t.lease.Token())
}

// Read runs read for extent, and waits for the writes that it may have seen. If it returns nil, the result may be sent to
// the client: no later primary has older data. read may call RepairLocal, and runs again after any repair. It must fail only
// if the disk does. The volume then moves to a standby, and Copy.Run returns the error. Without a standby, the term goes on.
func (t *Term) Read(ctx context.Context, extent Extent, read func() error) error {
	if err := t.beginRequest(ctx, extent); err != nil {
		return err
	}
	for {
		repairCount := t.repairCount.Load()
		if err := t.readDisk(read); err != nil {
			return err
		}
		if err := t.writes.waitForWrites(ctx); err != nil {
			return err
		}
		if isCurrent, err := t.commitRead(ctx, extent, repairCount); isCurrent {
			return err
		}
	}
}

// commitRead returns false if RepairLocal may have replaced data that the read has seen.
func (t *Term) commitRead(ctx context.Context, extent Extent, repairCount uint64) (bool, error) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if t.repairCount.Load() != repairCount {
		return false, nil
	}
	t.mirrors.recordRead(extent)
	return true, t.commitRequest(ctx, extent, t.mirrors.canAnswerRead)
}

// Write runs writeLocal for extent and, concurrently, writePeer for each other copy that has a session. writePeer must pass the
// write to ApplyWrite of the copy on its session's Server. session is the client's; if it has ended, the error is ErrFenced.
// Write also waits for the writes that began earlier. If it returns nil, the write may be acknowledged. An error from writeLocal ends the term, and Copy.Run returns it.
func (t *Term) Write(ctx context.Context, session Session, extent Extent, writeLocal func() error, writePeer func(context.Context, Session) error) error {
	if err := t.beginRequest(ctx, extent); err != nil {
		return err
	}
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	w := mirroredWrite{Extent: extent, Acknowledged: t.owner.counter.getValue().Acknowledged, Inherited: t.inheritedWrite}
	err := t.owner.fence.Admit(session, func() error {
		if err := t.checkHeld(); err != nil {
			return err
		}
		sequence, finishWrite := t.writes.addWrite()
		defer finishWrite()
		w.Position, w.Finished = position{Token: t.lease.Token(), Sequence: sequence}, t.getLastPosition()
		return t.writeCopies(w, writeLocal, writePeer)
	})
	if err != nil {
		return err
	}
	// The acknowledged writes have no gap, so the copy with the highest write counter has all of them.
	if err := t.writes.waitUpTo(ctx, w.Position.Sequence); err != nil {
		return err
	}
	if err := t.commitRequest(ctx, extent, t.mirrors.canAcknowledgeWrite); err != nil {
		return err
	}
	if err := t.storeAcknowledgment(w.Position); err != nil {
		return err
	}
	if err := t.advanceUntil(ctx, t.mirrors.canAcknowledgeWrite); err != nil {
		return err
	}
	return t.waitForValidity(ctx)
}

// storeAcknowledgment makes the members store that all of them have the writes up to committed, so that hasDiverged can
// tell these from interrupted ones. A member that fails loses hasServedData. The caller holds t.mutex for reading.
func (t *Term) storeAcknowledgment(committed position) error {
	counter := t.owner.counter
	if err := t.writeDisk(func() error { return counter.raiseTo(writeCounter{Acknowledged: committed}) }); err != nil {
		return err
	}
	t.acknowledgmentMutex.Lock()
	defer t.acknowledgmentMutex.Unlock()
	if !t.storedAcknowledgment.isBefore(committed) {
		return nil
	}
	acknowledged := counter.getValue().Acknowledged
	send := func(m *mirror, isWritingLocally func() bool) error {
		if err := m.sendAcknowledgment(acknowledged, isWritingLocally); t.checkHeld() == nil {
			return err
		}
		return nil // An ended term acknowledges nothing, and its successor need not resynchronize m.
	}
	err := t.writeConcurrently(t.mirrors.listServedMirrors(), send, func() error {
		return t.writeDisk(func() error { return counter.syncAcknowledged(acknowledged) })
	})
	if err == nil {
		t.storedAcknowledgment = acknowledged
	}
	return err
}

func (t *Term) beginRequest(ctx context.Context, extent Extent) error {
	if err := extent.validate(); err != nil {
		return err
	}
	if err := waitForClose(ctx, t.contacted); err != nil {
		return err
	}
	return t.waitForValidity(ctx)
}

func (t *Term) writeCopies(w mirroredWrite, writeLocal func() error, writePeer func(context.Context, Session) error) error {
	if err := t.raiseCounter(w.Position); err != nil {
		return err
	}
	version, mirrors := t.mirrors.beginWrite()
	t.owner.setVersion(version)
	send := func(m *mirror, isWritingLocally func() bool) error {
		return m.sendWrite(w, isWritingLocally, writePeer)
	}
	return t.writeConcurrently(mirrors, send, func() error { return t.writeData(w, writeLocal) })
}

// writeConcurrently runs writeLocal, and send for each of mirrors. A mirror whose call fails no longer has the served data.
func (t *Term) writeConcurrently(mirrors []*mirror, send func(m *mirror, isWritingLocally func() bool) error, writeLocal func() error) error {
	var peerCalls sync.WaitGroup
	defer peerCalls.Wait()
	var isWritingLocally atomic.Bool
	isWritingLocally.Store(true)
	defer isWritingLocally.Store(false)
	for _, m := range mirrors {
		peerCalls.Go(func() {
			if send(m, isWritingLocally.Load) != nil {
				t.mirrors.changeMirror(m, func(s *mirrorState) { s.hasServedData = false })
			}
		})
	}
	return writeLocal()
}

func (t *Term) raiseCounter(begun position) error {
	return t.writeDisk(func() error {
		return t.owner.counter.raiseInTerm(writeCounter{Begun: begun, PrimaryToken: begun.Token}, t.inheritedWrite)
	})
}

// commitRequest ensures that every later primary has this copy's data of extent. It advances until isCommitted
// reports that every member of the replica set has it (G1). The caller holds t.mutex for reading.
func (t *Term) commitRequest(ctx context.Context, extent Extent, isCommitted func() bool) error {
	if err := t.advanceUntil(ctx, isCommitted); err != nil {
		return err
	}
	t.owner.servedBlocks.addExtent(t.owner.state.getSnapshot().Generation, t.owner.counter.getValue().Acknowledged, extent)
	return t.waitForValidity(ctx)
}

// excludeChanges runs action while no write or advance is in progress.
func (t *Term) excludeChanges(action func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.advanceMutex.Lock()
	defer t.advanceMutex.Unlock()
	action()
}

// release ends the term after the writes in progress.
func (t *Term) release() {
	t.excludeChanges(t.lease.StartRelease)
	ctx, cancel := context.WithTimeout(context.Background(), t.owner.host.config.PeerTimeout)
	defer cancel()
	_ = t.lease.Release(ctx) // The release goes on in the background, or the lease expires.
}

// waitForPeerCalls lets the writes that are in progress at the end of the lease reach the other copies, which then stay equal.
func (t *Term) waitForPeerCalls() {
	ctx, cancel := context.WithTimeout(context.Background(), t.owner.host.config.PeerTimeout)
	defer cancel()
	_ = t.writes.waitForWrites(ctx) // The write-intent bitmap covers the remaining ones.
}

// listEqualVersions must be called after the fence has ended the writes of t, which may be nil.
func (t *Term) listEqualVersions() []dataVersion {
	if t == nil || t.diskError.Load() != nil {
		return nil
	}
	return t.mirrors.listEqualVersions()
}
