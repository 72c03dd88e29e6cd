package replica

import (
	"context"
	"errors"
	"slices"
	"sync"
)

// advanceUntil takes no lock if isDone is already true.
func (t *Term) advanceUntil(ctx context.Context, isDone func() bool) error {
	for !isDone() {
		if err := t.advanceUnless(ctx, isDone); err != nil {
			return err
		}
	}
	return nil
}

// advanceUnless lets concurrent callers share one advance.
func (t *Term) advanceUnless(ctx context.Context, isDone func() bool) error {
	t.advanceMutex.Lock()
	defer t.advanceMutex.Unlock()
	if isDone() {
		return nil
	}
	return t.advanceGeneration(ctx)
}

// advanceGeneration changes the replica set to the copies that have the served data and a session (G1, steps 2 to 4).
// A removed peer stays until all others are current. The caller holds advanceMutex.
func (t *Term) advanceGeneration(ctx context.Context) error {
	c := t.owner
	defer c.changes.notifyAll()
	previous, peers := c.state.getSnapshot().replicaSet, c.getPeers()
	keepsRemovedPeers := len(t.listCurrentMirrors(peers)) < len(peers)
	a := t.mirrors.planAdvance(func(server string) bool { return keepsRemovedPeers || slices.Contains(peers, server) })
	begun := t.getLastPosition()
	if err := t.raiseCounter(begun); err != nil {
		return err
	}
	if err := t.writeDisk(func() error { return c.syncCounterBeforeState(begun) }); err != nil {
		return err
	}

	stored, err := t.updateState(func(s *state) {
		s.replicaSet, s.IsRebuilding = s.addLastWrite(t.inheritedWrite).beginAdvance(t.lease.Token(), a.target), false
	})
	if err != nil {
		return err
	}
	// A copy that stores the generation before its publication can win the lease at every step.
	t.sendSet(a.mirrors, stored.replicaSet, begun, previous.hasGenerationOf)

	if err := t.publishSet(ctx, stored.replicaSet); err != nil {
		return errors.Join(t.checkHeld(), err)
	}

	if stored, err = t.updateState(func(s *state) { s.replicaSet = s.finishAdvance(a.target) }); err != nil {
		return err
	}
	t.mirrors.finishAdvance(a)
	t.sendSet(a.mirrors, stored.replicaSet, begun, func(s replicaSet) bool { return !s.hasGenerationOf(stored.replicaSet) || !s.hasExactly(a.target) })
	if stored.isSoleCopy() && (len(peers) > 0 || !previous.isSoleCopy()) {
		c.logger.Warn("continuing as the sole copy", "generation", stored.Generation)
	} else if !previous.hasExactly(a.target) {
		c.logger.Info("the replica set has changed", "generation", stored.Generation, "members", a.target)
	}
	return nil
}

// publishSet makes the members without the generation of set stale. This server may be the one that has stopped receiving, so the
// cell must first reply after their failure. Otherwise the only copy that could win the lease would be unreachable.
func (t *Term) publishSet(ctx context.Context, set replicaSet) error {
	informed := t.mirrors.selectMirrors(func(m *mirror) bool { return m.hasStoredSet(set) })
	if 1+len(informed) < len(set.Members)+set.Anonymous.Count {
		if err := t.lease.RepublishGeneration(ctx); err != nil {
			return err
		}
	}
	return t.lease.PublishGeneration(ctx, set.Generation)
}

// sendSet sends set to those of mirrors whose own set satisfies isRecipient.
func (t *Term) sendSet(mirrors []*mirror, set replicaSet, begun position, isRecipient func(replicaSet) bool) {
	recipients := slices.DeleteFunc(slices.Clone(mirrors), func(m *mirror) bool { return !isRecipient(t.mirrors.getState(m).set) })
	t.sendUpdate(recipients, update{Set: &set, Begun: begun}, func(s *mirrorState, err error) {
		if err == nil {
			s.set = set
		} else {
			s.hasServedData = false // The next request removes the copy, so that this one does not depend on its answer (G4).
		}
	})
}

// sendUpdate sends u concurrently to mirrors, which have the served data, and passes each result to record. It raises their
// write counters, so that a copy is current only if checkOwnCounter would let it succeed this one.
func (t *Term) sendUpdate(mirrors []*mirror, u update, record func(*mirrorState, error)) {
	u.Acknowledged, u.Inherited = t.owner.counter.getValue().Acknowledged, t.inheritedWrite
	u.Begun.raiseTo(u.Acknowledged)
	var calls sync.WaitGroup
	for _, m := range mirrors {
		calls.Go(func() {
			err := m.sendUpdate(u)
			t.mirrors.changeMirror(m, func(s *mirrorState) { record(s, err) })
		})
	}
	calls.Wait()
}

// getLastPosition omits the writes in progress, so that no copy counts a write that it does not have yet.
func (t *Term) getLastPosition() position {
	return position{Token: t.lease.Token(), Sequence: t.writes.getFinishedSequence()}
}

// listCurrentMirrors returns the mirrors of the current copies on servers.
func (t *Term) listCurrentMirrors(servers []string) []*mirror {
	set := t.owner.state.getSnapshot().replicaSet
	return t.mirrors.selectMirrors(func(m *mirror) bool { return m.isCurrent(set) && slices.Contains(servers, m.session.Server) })
}

// hasCompleteSet reports whether the replica set is exactly this copy and current copies on all of peers.
func (t *Term) hasCompleteSet(peers []string) bool {
	set, members := t.owner.state.getSnapshot().replicaSet, []CopyID{t.owner.ID()}
	for _, m := range t.listCurrentMirrors(peers) {
		members = append(members, m.report.ID)
	}
	return len(members) == 1+len(peers) && set.hasExactly(sortMembers(members))
}

// hasLostMember reports whether too few servers can have a member, as after the wipe of one. A lost member would never
// answer (G4). The one peer of Open can change while its copy still exists.
func (t *Term) hasLostMember(set replicaSet) bool {
	possibleCount := 1
	for _, l := range t.links.listLinks() {
		m := l.mirror.Load()
		if m == nil || l.server == pairServer || slices.ContainsFunc(set.Members, m.report.hasOrHadID) || set.Anonymous.Count > 0 && m.report.HasGeneration {
			possibleCount++
		}
	}
	return possibleCount < len(set.Members)+set.Anonymous.Count
}

// isSetFinal reports whether an advance could neither add a copy nor remove one that is lost or no peer. A member that has merely
// failed stays until a request needs an advance, so that an idle volume keeps it.
func (t *Term) isSetFinal() bool {
	set, peers := t.owner.state.getSnapshot().replicaSet, t.owner.getPeers()
	if len(t.listCurrentMirrors(peers)) == len(peers) {
		return t.hasCompleteSet(peers)
	}
	canJoin := func(m *mirror) bool {
		return m.state.isResynchronized() && !m.hasStoredSet(set)
	}
	return len(t.mirrors.selectMirrors(canJoin)) == 0 && !t.hasLostMember(set)
}

// WaitForPeers returns nil once the replica set consists of this copy and a current copy on each peer, and all of them
// have stored it and confirmed that during the call. Every other copy may then be deleted. After ErrNotPrimary, wait on
// the next primary.
func (t *Term) WaitForPeers(ctx context.Context) error {
	for {
		changed := t.owner.changes.getChannel()
		isComplete := t.confirmCompleteSet()
		if err := t.waitForValidity(ctx); err != nil {
			return err
		}
		if isComplete {
			return t.owner.config.CheckData()
		}
		select {
		case <-changed:
		case <-t.lease.Done():
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// confirmCompleteSet tests each session, because the primary would notice the loss of a copy only at its next call. The
// copies have the complete set by then, which Copy.pruneServers requires.
func (t *Term) confirmCompleteSet() bool {
	peers := t.owner.getPeers()
	tested := t.listCurrentMirrors(peers)
	if len(tested) < len(peers) || !t.hasCompleteSet(peers) {
		return false
	}
	t.sendUpdate(tested, update{}, func(*mirrorState, error) {})
	t.advanceMutex.Lock()
	defer t.advanceMutex.Unlock()
	return t.hasCompleteSet(peers) && !slices.ContainsFunc(tested, func(m *mirror) bool { return m.ctx.Err() != nil })
}
