package paxoslease

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// reply is an acceptance. The zero value stands for every other answer, which changes nothing at the owner.
type reply struct {
	acceptor, session, owner, group uint8
	// ballot is empty for a group renewal.
	ballot   ballotSet
	instance uint64
	sentAt   clock.Instant
	hold     time.Duration
}

func (r *reply) isAcceptance() bool { return r.instance != 0 }

type storedRecord struct {
	Record
	isAttached   bool
	owner, group uint8
	// ended is the record's instance if its session has ended, and otherwise zero.
	ended GroupRecord
}

func (r *storedRecord) detach() { *r = storedRecord{Record: r.Record} }

type acceptorState struct {
	startedAt    clock.Instant
	session      uint8
	lastInstance uint64
	records      [maxVolumes]storedRecord
	// instances holds each group's latest instance in the current session.
	instances [maxOwners][maxGroups]GroupRecord
	// accepted is a history variable for checkTokenOrder.
	accepted ballotSet
}

func (a *acceptorState) getGate() Gate {
	return Gate{MaxLeaseDuration: leaseDuration, StartedAt: a.startedAt}
}

// getInstance returns the instance to which record is attached, or the zero value.
func (a *acceptorState) getInstance(record *storedRecord) GroupRecord {
	if !record.isAttached || record.ended.Instance != 0 {
		return record.ended
	}
	return a.instances[record.owner][record.group]
}

func (a *acceptorState) getExpiry(record *storedRecord) clock.Instant {
	return max(record.Expiry, a.getInstance(record).Expiry)
}

func (a *acceptorState) isReservedFor(owner, volume uint8, now clock.Instant) bool {
	record := &a.records[volume]
	return a.getGate().ComputeWaitLeft(now) > 0 || (now < a.getExpiry(record) && record.Accepted.Owner == Owner{owner})
}

func (a *acceptorState) restart(now clock.Instant) {
	*a = acceptorState{startedAt: now, session: a.session + 1}
}

func (a *acceptorState) endSession() {
	for volume := range a.records {
		record := &a.records[volume]
		record.ended = a.getInstance(record)
	}
	clear(a.instances[:])
	a.session++
}

func (a *acceptorState) detachExpiredRecords(now clock.Instant) {
	for volume := range a.records {
		if a.getInstance(&a.records[volume]).Expiry <= now {
			a.records[volume].detach()
		}
	}
}

func (a *acceptorState) handleRequest(e event, volume uint8, now clock.Instant) reply {
	record := &a.records[volume]
	if e.request == requestRelease {
		record.handleRelease(e.getBallot(), now)
		return reply{}
	}
	stamp := Stamp{Clock: now}
	if e.hasLowStamp {
		stamp.Clock = now.Add(-acceptorTick)
	}
	expiry, isValid := a.getGate().ComputeExpiry(stamp, leaseDuration, now)
	if !isValid || a.getGate().ComputeWaitLeft(now) > 0 {
		return reply{}
	}
	if e.request == requestRenewGroup {
		if !a.renewGroup(e, expiry, now) {
			return reply{}
		}
		return a.buildReply(e, e.group, a.instances[e.owner][e.group], now)
	}
	if !a.acceptBallot(record, e, expiry, now) {
		return reply{}
	}
	result := a.buildReply(e, record.group, a.getInstance(record), now)
	result.ballot = newBallotSet(e.candidate, e.counter)
	return result
}

// buildReply reports the instance's time left and not a record's, because the owner counts it for the whole group.
func (a *acceptorState) buildReply(e event, group uint8, instance GroupRecord, now clock.Instant) reply {
	return reply{
		acceptor: e.acceptor,
		session:  a.session,
		owner:    e.owner,
		group:    group,
		instance: instance.Instance,
		hold:     min(leaseDuration, instance.Expiry.Sub(now)),
	}
}

func (a *acceptorState) renewGroup(e event, expiry, now clock.Instant) bool {
	instance := &a.instances[e.owner][e.group]
	return instance.Instance != 0 && instance.Renew(expiry, now)
}

// acceptBallot reports whether record accepts a propose or a renewal. It is then attached to a live instance.
func (a *acceptorState) acceptBallot(record *storedRecord, e event, expiry, now clock.Instant) bool {
	updated := record.Record
	updated.Expiry = a.getExpiry(record)
	if updated.Propose(e.getBallot(), e.request == requestRenew, expiry, now) != VerdictAccepted {
		return false
	}
	a.accepted |= newBallotSet(e.candidate, e.counter)
	if record.isAttached && updated.Accepted == record.Accepted && !GroupID(record.group).MayMoveTo(GroupID(e.group)) {
		record.Record = updated
		return true
	}
	if !a.renewGroup(e, expiry, now) {
		a.lastInstance++
		a.instances[e.owner][e.group] = GroupRecord{Instance: a.lastInstance, Expiry: expiry}
	}
	*record = storedRecord{Record: updated, isAttached: true, owner: e.owner, group: e.group}
	return true
}

func (r *storedRecord) handleRelease(ballot Ballot, now clock.Instant) {
	r.Tombstones = slices.Clone(r.Tombstones)
	r.Release(ballot, leaseDuration, now)
	if r.Accepted.Counter == 0 {
		r.detach()
	}
}
