package replica

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"
)

// errSlowPeer ends a session in which a request of the client may have waited for a whole peer timeout.
var errSlowPeer = errors.New("the other copy has exceeded the peer timeout")

// mirror is the primary's end of a Session with another copy.
type mirror struct {
	owner    *Copy
	detector *detector
	session  Session
	// report is from the start of the session.
	report report
	// alive ends when the server fails or restarts.
	alive context.Context
	// ctx ends with the session, at the latest with its first failed call, or just after alive.
	ctx  context.Context
	fail context.CancelCauseFunc
	// state is guarded by mirrorSet.mutex.
	state mirrorState
}

func newMirror(ctx context.Context, owner *Copy, d *detector) *mirror {
	alive := d.getAliveContext()
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(alive, func() { cancel(context.Cause(alive)) })
	return &mirror{owner: owner, detector: d, alive: alive, ctx: ctx, fail: func(cause error) {
		stop()
		cancel(cause)
	}}
}

// mirrorState is what the primary knows about another copy.
type mirrorState struct {
	set         replicaSet
	checkpoints checkpointList
	version     dataVersion
	// isAttached is set once every write is sent to the copy. While the session lasts, it then differs only in dirtyRegions.
	isAttached   bool
	dirtyRegions bitmap
	// hasServedData is set while the copy has every acknowledged write, every finished write of this term, and all data
	// that a read has returned. It outlasts the session until a request needs the copy.
	hasServedData bool
	// isCopying is set once the resynchronization has got a slot.
	isCopying bool
	// needsCheckpoint is set until a checkpoint has recorded the result of a resynchronization.
	needsCheckpoint bool
	// hasBeenCurrent is set once the copy has been current in this session.
	hasBeenCurrent bool
}

func (s mirrorState) hasEqualData() bool { return s.hasServedData && s.dirtyRegions.isEmpty() }

// isResynchronized also requires that the copy has stored the end of its resynchronization.
func (s mirrorState) isResynchronized() bool { return s.hasEqualData() && !s.needsCheckpoint }

// hasStoredSet reports whether the copy has stored set, which lists it.
func (m *mirror) hasStoredSet(set replicaSet) bool {
	return m.state.set.hasGenerationOf(set) && m.state.set.hasExactly(set.Members) && slices.Contains(set.Members, m.report.ID)
}

// isCurrent reports whether the copy runs, has equal data, and can win the lease, for a primary with set.
func (m *mirror) isCurrent(set replicaSet) bool {
	return m.ctx.Err() == nil && m.state.isResynchronized() && m.hasStoredSet(set)
}

// sendWrite does not time out during the local write, because a peer that is no slower than this copy delays nothing.
func (m *mirror) sendWrite(w mirroredWrite, isWritingLocally func() bool, writePeer func(context.Context, Session) error) error {
	return m.call(m.owner.host.config.PeerTimeout, w.Extent.Size, isWritingLocally, func(ctx context.Context) error {
		return writePeer(ctx, m.session.addPayload(sessionPayload{Write: &w}))
	})
}

// sendAcknowledgment has the timeout of sendWrite, because it takes one sync.
func (m *mirror) sendAcknowledgment(acknowledged position, isWritingLocally func() bool) error {
	return m.call(m.owner.host.config.PeerTimeout, 0, isWritingLocally, m.buildUpdateCall(update{Acknowledged: acknowledged, IsAcknowledgment: true}))
}

func (m *mirror) sendUpdate(u update) error { return m.callForState(m.buildUpdateCall(u)) }

func (m *mirror) buildUpdateCall(u update) func(context.Context) error {
	return func(ctx context.Context) error {
		_, err := m.owner.sendRequest(ctx, m.session.Server, request{Method: methodUpdate, Session: m.session, Update: u})
		return err
	}
}

// callForState allows a peer timeout for each fsync, so that a disk that is fast enough for mirrored writes does not fail m.
func (m *mirror) callForState(send func(context.Context) error) error {
	return m.call(syncsPerStoredValue*m.owner.host.config.PeerTimeout, 0, func() bool { return false }, send)
}

// call extends timeout while isExempt is true. It also does so, up to the disk timeout, while the server finishes other slow
// calls. The server then has a queue, which the resynchronization of its healthy copies would only lengthen.
func (m *mirror) call(timeout time.Duration, byteCount int64, isExempt func() bool, send func(context.Context) error) error {
	if err := context.Cause(m.ctx); err != nil {
		return err
	}
	host := m.owner.host
	ctx, cancel := host.transport.limitCall(m.ctx, timeout, byteCount)
	defer cancel()
	startTime, interval, slowCallCount := time.Now(), timeout*3/4, m.detector.slowCallCount.Load()
	defer time.AfterFunc(interval, func() {
		for ; ctx.Err() == nil; sleep(ctx, interval) {
			previousCount := slowCallCount
			slowCallCount = m.detector.slowCallCount.Load()
			if isQueued := slowCallCount != previousCount && time.Since(startTime) < host.config.DiskTimeout; isQueued || isExempt() {
				extendTimeout(ctx)
			}
		}
	}).Stop()
	isSlow := func() bool { return time.Since(startTime) > host.config.PeerTimeout/2 }
	err := send(withProgressHandler(ctx, func() {
		if isSlow() { // The kernel of a hung server still accepts the start of each call.
			m.detector.recordProgress()
		}
	}))
	if err != nil {
		if errors.Is(context.Cause(ctx), ErrNoProgress) {
			defer host.checkServer(m.session.Server, m.detector, err) // The ping that is in progress expires later.
			err = fmt.Errorf("%w of %s: %w", errSlowPeer, timeout, err)
		}
		m.fail(err)
		return err
	}
	if m.detector.recordProgress(); isSlow() {
		m.detector.slowCallCount.Add(1)
	}
	return nil
}

// mirrorSet decides which copies a term may count on. It does no I/O.
type mirrorSet struct {
	mutex sync.Mutex
	ownID CopyID
	// required has the members of the stored replica set and, from the start of an advance, those of its target.
	required replicaSet
	// attached has the latest attached mirror of each copy.
	attached map[CopyID]*mirror
	// version is that of the primary's data. It becomes termVersion with the first write.
	version, termVersion dataVersion
	// equalVersions has lists of versions with equal data, from earlier terms.
	equalVersions [][]dataVersion
	// startCount counts the term's start and each session with a member. advancedStartCount is its value before the last advance.
	startCount, advancedStartCount int
}

func newMirrorSet(stored state, version dataVersion, equalVersions []dataVersion) *mirrorSet {
	return &mirrorSet{
		ownID: stored.getMemberID(), required: stored.replicaSet, attached: map[CopyID]*mirror{}, startCount: 1,
		version: version, termVersion: newDataVersion(), equalVersions: [][]dataVersion{equalVersions},
	}
}

func (s *mirrorSet) changeMirror(m *mirror, change func(*mirrorState)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change(&m.state)
}

func (s *mirrorSet) getState(m *mirror) mirrorState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return m.state
}

// selectMirrors returns the attached mirrors with a running session for which isSelected, which may read their state, is true.
func (s *mirrorSet) selectMirrors(isSelected func(*mirror) bool) (selected []*mirror) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, m := range s.attached {
		if m.ctx.Err() == nil && isSelected(m) {
			selected = append(selected, m)
		}
	}
	return selected
}

// listServedMirrors returns the mirrors with hasServedData, also those whose session has ended.
func (s *mirrorSet) listServedMirrors() []*mirror {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Values(s.attached)), func(m *mirror) bool { return !m.state.hasServedData })
}

// attachMirror makes every later write go to m, which differs at most in dirtyRegions. No write may be in progress.
// If hasServedData is set, those differences are writes that were neither acknowledged nor read.
func (s *mirrorSet) attachMirror(m *mirror, dirtyRegions bitmap, hasServedData bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	m.state.needsCheckpoint = m.state.needsCheckpoint || dirtyRegions.IsFull || m.report.IsRebuilding || m.report.IsRolledBack
	if previous := s.attached[m.report.ID]; previous != nil {
		previous.fail(errors.New("the copy has another session"))
		if previous.state.hasEqualData() && previous.state.version == m.state.version {
			dirtyRegions = bitmap{}
		}
	}
	m.state.isAttached, m.state.dirtyRegions, m.state.hasServedData = true, dirtyRegions, hasServedData || dirtyRegions.isEmpty()
	s.attached[m.report.ID] = m
	if slices.Contains(s.required.Members, m.report.ID) {
		s.startCount++
	}
	if len(s.equalVersions) <= MaxPeerCount {
		s.equalVersions = append(s.equalVersions, m.report.EqualVersions)
	}
	for id, other := range s.attached {
		isListed := func(list []dataVersion) bool {
			return slices.Contains(list, s.version) && slices.Contains(list, other.state.version)
		}
		if other.ctx.Err() == nil && slices.ContainsFunc(s.equalVersions, isListed) {
			other.state.dirtyRegions, other.state.hasServedData = bitmap{}, true
		} else if other.ctx.Err() != nil && !other.state.hasServedData {
			delete(s.attached, id)
		}
	}
}

// beginWrite returns the version that the primary's data has from now on, and the mirrors that must get the write.
func (s *mirrorSet) beginWrite() (dataVersion, []*mirror) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.version = s.termVersion
	mirrors := make([]*mirror, 0, len(s.attached))
	for _, m := range s.attached {
		m.state.version = dataVersion(m.session.ID)
		mirrors = append(mirrors, m)
	}
	return s.version, mirrors
}

// recordRead handles a read of extent, which may have returned a write that a crash has left on some copies only.
func (s *mirrorSet) recordRead(extent Extent) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, m := range s.attached {
		if m.state.dirtyRegions.overlapsExtent(extent) {
			m.state.hasServedData = false
		}
	}
}

// canAnswerRead reports whether every copy that can win the lease has the data that this term has served (G1).
func (s *mirrorSet) canAnswerRead() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range s.required.Members {
		if m := s.attached[id]; id != s.ownID && (m == nil || !m.state.hasServedData) {
			return false
		}
	}
	return s.required.Anonymous.Count == 0
}

// canAcknowledgeWrite also requires an advance since the start of each member, so that an earlier duplicate of its directory is stale.
func (s *mirrorSet) canAcknowledgeWrite() bool {
	s.mutex.Lock()
	hasAdvanced := s.advancedStartCount == s.startCount
	s.mutex.Unlock()
	return hasAdvanced && s.canAnswerRead()
}

// advance is a change of the replica set that is in progress.
type advance struct {
	target []CopyID
	// mirrors has the other members of target.
	mirrors    []*mirror
	startCount int
}

// planAdvance selects the copies that have the served data and a session on a server for which isKept is true.
func (s *mirrorSet) planAdvance(isKept func(server string) bool) advance {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	a := advance{target: []CopyID{s.ownID}, startCount: s.startCount}
	for id, m := range s.attached {
		if m.ctx.Err() == nil && m.state.hasServedData && isKept(m.session.Server) {
			a.target, a.mirrors = append(a.target, id), append(a.mirrors, m)
		}
	}
	slices.Sort(a.target)
	// From this moment, a write that misses a joining copy must wait for another advance.
	s.required.Members = sortMembers(s.required.Members, a.target)
	return a
}

// finishAdvance is called once the primary has stored a.target.
func (s *mirrorSet) finishAdvance(a advance) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.required, s.advancedStartCount = replicaSet{Members: a.target}, a.startCount
}

func (s *mirrorSet) listEqualVersions() []dataVersion {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	versions := []dataVersion{s.version}
	for _, m := range s.attached {
		if m.state.hasEqualData() {
			versions = append(versions, m.state.version)
		}
	}
	return versions
}
