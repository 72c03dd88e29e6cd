package proposer

import (
	"github.com/jinhae-cloud/volease/internal/engine/channel"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/session"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
	"github.com/jinhae-cloud/volease/internal/support/slab"
)

// volumeTable finds volumes by key and by handle.
type volumeTable = slab.Keyed[placement.VolumeKey, volume]

// requester sends each member the request for a volume's current state: its prepare, propose or renewal (N1).
type requester struct {
	volumes  *volumeTable
	renewer  *session.Renewer
	releaser *releaser
	counters *counterSource
	// sendQueues is indexed by state.
	sendQueues [stateHolding + 1]*channel.SendQueue
	// handoverQueue has the prepares that ask for the missing promises after a release. P5 leaves them no time behind a mass change.
	handoverQueue *channel.SendQueue
	// deferredQueue takes a ballot to the members in reserve, at the latest with the next heartbeat.
	deferredQueue *channel.SendQueue
}

// send makes members get the request of v, whether or not they have answered it before.
func (r *requester) send(v *volume, members paxoslease.MemberSet) {
	v.forgetAnswers(members)
	v.cell.Mark(r.sendQueues[v.state], members, v.getHandle())
}

// useReserves sends the ballot of v to all members without further delay.
func (r *requester) useReserves(v *volume) {
	v.cell.Mark(r.sendQueues[v.state], ^v.getActiveMembers(), v.getHandle())
	v.needsReserves = true
}

// addQueue creates a send queue for the requests of queueState. A ballot that is still queued at its grant is sent all the same.
func (r *requester) addQueue(requests *channel.Channel, queueState state, priority channel.Priority, class transport.Class) *channel.SendQueue {
	return requests.AddSendQueue(priority, class, func(now clock.Instant, peer *channel.Peer, handle uint32, batch *wire.Batch) {
		v := r.volumes.FindByHandle(handle)
		if v != nil && v.hasRequestFor(now, queueState) {
			r.appendRequest(now, v, session.FromPeer(peer), batch)
		}
	})
}

func (v *volume) hasRequestFor(now clock.Instant, queueState state) bool {
	if queueState == stateWaiting {
		return v.state == stateWaiting
	}
	if !v.ballot.IsGrouped() {
		return v.ballot.GetUndetachedMembers() != 0
	}
	return !v.ballot.IsExhausted(now) && !v.ballot.IsOverdue(now)
}

func (v *volume) isSuspended(now clock.Instant) bool {
	return v.state == stateHolding && now >= v.claim.Deadline() && now < v.claim.Expiry()
}

func (r *requester) appendRequest(now clock.Instant, v *volume, receiver *session.Session, batch *wire.Batch) {
	member := v.cell.FindMember(receiver)
	if member < 0 || v.answered.Has(member) || !receiver.IsEstablished() {
		return
	}
	isSuspended := v.isSuspended(now)
	if isSuspended && !v.ballot.HasFormerSupport(now, member) { // F7: a suspended term only completes its move.
		return
	}
	if v.tombstones != nil && v.needsReserves && !v.promised.Has(member) {
		for _, released := range v.tombstones.known {
			batch.Append(&wire.Entry{
				Kind: wire.KindForwardRelease, Flags: released.flags, Key: v.key, Ballot: released.ballot, Value: uint64(released.target), Data: released.proof,
			})
		}
	}
	request := wire.Entry{Kind: wire.KindPrepare, Key: v.key, Handle: v.getHandle(), Cell: v.cell.ID, Epoch: v.cell.Epoch, MemberHash: v.cell.MemberHash}
	if v.state == stateWaiting {
		r.completePrepare(v, member, &request)
	} else {
		// R7: a ballot that overtook the release of its predecessor would inherit that record's expiry.
		r.releaser.encode(now, receiver.Peer, v.getHandle(), batch)
		r.renewer.CompleteRequest(now, &v.ballot, &request)
		request.Flags = wire.FlagBlocked.If(now < v.blockedUntil)
	}
	request.Counter = v.counter
	if isSuspended { // F7: another term may have followed, so its generation may be outdated.
		request.Flags = wire.FlagIfLive
	} else {
		v.stateGeneration(&request)
	}
	batch.Append(&request)
}

func (r *requester) completePrepare(v *volume, member int, request *wire.Entry) {
	// By now a member has reported its highest counter, so the prepare goes behind the earlier ones (S3).
	if v.counter == 0 {
		v.counter = r.counters.draw(v)
	}
	request.Flags = wire.FlagTry.If(v.claim.Try) | wire.FlagDemoted.If(v.isDemoted) | wire.FlagReserve.If(!v.getActiveMembers().Has(member))
	request.Flags |= wire.FlagRegister.If(v.claim.isRegistered)
	request.Flags |= wire.FlagSoleCopy.If(v.claim.Replica != nil && v.claim.Replica.IsSoleCopy)
	if v.endedTerm != nil {
		request.Flags |= wire.FlagLastHolder
		request.Value = v.endedTerm.token
	}
	request.Position = v.claim.Rank
}
