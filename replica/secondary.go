package replica

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
)

// dataVersion names the last session or term that has changed a copy's data. It is random after a restart. A primary knows
// which versions have all of its writes, so its successor needs no bitmap to tell that they are equal.
type dataVersion string

func newDataVersion() dataVersion { return dataVersion(rand.Text()) }

func (c *Copy) setVersion(version dataVersion) { c.version.Store(&version) }

func (c *Copy) handleRequest(ctx context.Context, r request) (answer response, err error) {
	if err := c.config.CheckData(); err != nil {
		return answer, err
	}
	switch r.Method {
	case methodGetReport:
		if err := c.raiseFirstCopyCount(r.FirstCopyCount); err != nil {
			return answer, err
		}
		answer.Report, err = c.buildReport()
		answer.Report.Checkpoints = nil
	case methodOpenSession:
		if err := c.sessionSlot.Acquire(ctx, 1); err != nil {
			return answer, err
		}
		defer c.sessionSlot.Release(1)
		if answer.Session, err = c.fence.OpenSession(r.Session.Token); err == nil {
			answer.Report, err = c.buildReport()
			answer.Report.EqualVersions = c.term.Load().listEqualVersions()
			c.endSupersededTerm()
			c.newSessions.notifyAll()
		}
	case methodUpdate:
		if err = c.applyUpdate(r.Session, r.Update); err == nil && r.Update.isSessionTest() {
			err = c.pruneServers(ctx)
		}
	default:
		err = fmt.Errorf("replica: the method %q is unknown", r.Method)
	}
	return answer, err
}

func (c *Copy) buildReport() (report, error) {
	snapshot := c.state.getSnapshot()
	r := report{state: snapshot.state, IsChanging: snapshot.isChanging, Counter: c.counter.getValue(), Version: *c.version.Load()}
	r.ID, r.BirthID, r.Servers, r.ServerName = r.getMemberID(), "", nil, c.host.config.Client.Name()
	return r, snapshot.err
}

// ApplyWrite runs write for the primary, or returns ErrFenced if session has ended. The copy then counts the Term.Write of
// session as complete, so write must store all of it that ApplyPartialWrite has not.
func (c *Copy) ApplyWrite(session Session, write func() error) error {
	return c.admitWrite(session, func(w *mirroredWrite) error {
		if err := write(); err != nil || w == nil {
			return err
		}
		begun := c.appliedWrites.addWrite(*w)
		if err := c.counter.raiseInTerm(writeCounter{Begun: begun, Acknowledged: w.Acknowledged}, w.Inherited); err != nil {
			return err
		}
		return c.counter.syncBegun(begun)
	})
}

// ApplyPartialWrite is ApplyWrite for a store that sends one Term.Write in pieces. Once all other pieces have returned,
// pass the last one, which may be empty, to ApplyWrite.
func (c *Copy) ApplyPartialWrite(session Session, write func() error) error {
	return c.admitWrite(session, func(*mirroredWrite) error { return write() })
}

// admitWrite passes nil to apply unless session is from Term.Write.
func (c *Copy) admitWrite(session Session, apply func(*mirroredWrite) error) error {
	session, payload, err := session.splitPayload()
	if err != nil {
		return err
	}
	return c.fence.Admit(session, func() error {
		if err := c.prepareWrite(session, payload); err != nil {
			return err
		}
		return apply(payload.Write)
	})
}

// prepareWrite marks no region without a payload, because a resynchronization has marked its regions in advance.
func (c *Copy) prepareWrite(session Session, payload sessionPayload) error {
	if stored := c.state.getSnapshot(); c.hasDeferredRebuild.Load() && stored.IsRolledBack && !stored.IsRebuilding {
		// The end of the resynchronization may have cleared IsRolledBack meanwhile.
		if err := c.state.change(func(s *state) { s.IsRebuilding = s.IsRebuilding || s.IsRolledBack }); err != nil {
			return err
		}
	}
	switch w := payload.Write; {
	case w != nil:
		c.setVersion(dataVersion(session.ID))
		if err := w.Extent.validate(); err != nil {
			return err
		}
		return c.markIntent(*w)
	case payload.Report != nil: // A primary without replica sets returns the session as it got it, and states no extent.
		c.setVersion(newDataVersion())
		isStale := c.askPairPrimary(session)
		return c.state.change(func(s *state) { s.Checkpoints, s.IsRebuilding = nil, s.IsRebuilding || isStale(s.replicaSet) })
	default:
		return nil
	}
}

func (c *Copy) applyUpdate(session Session, u update) error {
	return c.fence.Admit(session, func() error {
		if u.IsAcknowledgment {
			return c.counter.syncAcknowledged(u.Acknowledged)
		}
		if err := c.updateCounter(u); err != nil {
			return err
		}
		var begun position
		if u.Begun.Token == session.Token { // A position of an earlier term is from the primary's counter, which may be incomplete.
			begun = u.Begun
		}
		if err := c.syncCounterBeforeState(begun); err != nil {
			return err
		}
		err := c.state.change(func(s *state) {
			if r := u.Resynchronization; r != nil {
				c.setVersion(dataVersion(session.ID))
				s.Checkpoints = s.Checkpoints.markRegions(r.Regions)
				c.hasDeferredRebuild.Store(r.MayBeComplete)
				s.IsRebuilding, s.IsRolledBack = s.IsRebuilding || r.IsRebuild && !r.MayBeComplete, s.IsRolledBack || r.IsRolledBack
			}
			if u.Checkpoint != nil {
				c.applyCheckpoint(s, *u.Checkpoint)
			}
			if u.Set != nil {
				s.replicaSet, s.IsRebuilding, s.IsRolledBack = s.mergeSet(*u.Set), false, false
				c.servedBlocks.resetBase(s.Generation, c.counter.getValue().Acknowledged)
			}
		})
		if err != nil {
			return err
		}
		return c.counter.syncBegun(begun)
	})
}

// syncCounterBeforeState makes the counter complete and durable up to begun by the time of the next stored state.
func (c *Copy) syncCounterBeforeState(begun position) error {
	if c.host.log != nil && c.counter.isComplete.Load() {
		return nil // storeLogRecord syncs the counter, and the timeout of an update allows for only one such sync.
	}
	return c.counter.syncBegun(begun)
}

func (c *Copy) updateCounter(u update) error {
	if counter := c.counter.getValue(); !counter.Begun.isBefore(u.Begun) && !counter.Acknowledged.isBefore(u.Acknowledged) {
		return nil
	}
	return c.counter.raiseInTerm(writeCounter{Begun: u.Begun, Acknowledged: u.Acknowledged}, u.Inherited)
}

// pruneServers forgets the removed peers once all other members have answered on a peer. A later term would take a removed peer
// for the server of a lost member. The primary cannot tell that, because its peers and its names for them may differ.
func (c *Copy) pruneServers(ctx context.Context) error {
	stored, peers := c.state.getSnapshot(), c.getPeers()
	if len(stored.Servers) <= len(peers) || len(stored.Members) != 1+len(peers) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, c.host.config.PeerTimeout/2)
	defer cancel()
	answeredIDs := []CopyID{c.ID()}
	for _, server := range peers {
		if r, err := c.getReport(ctx, server, 0); err == nil { // After an error, the next test of the session repeats it.
			answeredIDs = append(answeredIDs, r.ID)
		}
	}
	return c.state.change(func(s *state) {
		if s.hasExactly(sortMembers(answeredIDs)) && slices.Equal(peers, c.getPeers()) {
			s.Servers = slices.Concat(peers)
		}
	})
}

// MarkDamaged makes the primary resynchronize extent of this secondary, for example after a checksum mismatch. It ends the
// primary's session, so it must not be called within ApplyWrite. A primary calls RepairLocal instead.
// extent may have any size, so Extent{Size: math.MaxInt64} is the whole volume.
func (c *Copy) MarkDamaged(extent Extent) error {
	if err := (Extent{Offset: extent.Offset, Size: min(extent.Size, 0)}).validate(); err != nil {
		return err
	}
	extent.Size = min(extent.Size, maxVolumeSize-extent.Offset)
	return c.fence.endSession(func() error {
		if c.getHeldTerm() != nil {
			return errors.New("replica: MarkDamaged was called on the primary")
		}
		c.setVersion(newDataVersion())
		return c.state.change(func(s *state) { s.Checkpoints = s.Checkpoints.markRegions(bitmap{}.addExtents(extent)) })
	})
}
