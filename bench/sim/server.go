package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario/director"
	"github.com/jinhae-cloud/volease/internal/engine/clientengine"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// replica is a server's state for one volume.
type replica struct {
	director.Replica
	// claim is nil unless the server asks for the lease or holds it, and watch unless it watches.
	claim *claim
	watch *watch
	// isStale is set while the replica waits after proposer.EndStale.
	isStale bool
}

func (r *replica) isHolding() bool { return r.claim != nil && !r.claim.record.IsZero() }

// server is a storage server. It behaves as its counterpart in process mode does.
type server struct {
	client
	replicas  map[int32]*replica
	heldCount int
	// changed holds the replicas whose claims changed inside a call of the engine.
	changed []*replica
	// writing holds the claims whose primaries write, until their own check fails.
	writing     []*claim
	nextWriteAt clock.Instant
	// liveness is nil without fast failover. lapseWriteAt is just before the end of the liveness lease.
	liveness     *history.LivenessRecord
	lapseWriteAt clock.Instant
	// Watch reports once per renewal interval, so only a shorter replica_poll_s needs polls.
	pollPeriod time.Duration
	nextPollAt clock.Instant
}

func startServer(h *host) *server {
	s := &server{replicas: map[int32]*replica{}, nextWriteAt: clock.Never, lapseWriteAt: clock.Never, nextPollAt: clock.Never}
	config := clientengine.Config{FailoverTimeout: h.sim.scenario.Timing.FailoverTimeout.Duration(), OnDeadline: recordDeadline, StartCall: s.startCall}
	if config.FailoverTimeout > 0 {
		s.liveness = h.recorder.BeginLiveness(history.HostID(h.index))
		config.OnLiveness, config.OnValidity = s.recordLiveness, recordValidity
	}
	s.open(h, func() bool { return h.server == s }, config)
	if spec := h.sim.scenario; spec.Lookups.ReplicaPoll > 0 && spec.Lookups.ReplicaPoll < spec.Timing.Renew {
		s.pollPeriod = spec.Lookups.ReplicaPoll.Duration()
		s.nextPollAt = h.machine.Now().Add(time.Duration(h.random.Int64N(int64(s.pollPeriod) + 1)))
	}
	h.recorder.RecordStart(h.getTime(), history.HostID(h.index), history.RoleServer)
	h.clientNode.Start(s)
	return s
}

func (s *server) isHolding(volume int32) bool {
	r := s.replicas[volume]
	return r != nil && r.isHolding() && r.claim.IsValid(s.host.machine.Now())
}

func (s *server) submitReplicas(changes []director.Replica) {
	s.host.clientNode.Submit(func(now clock.Instant) {
		for _, change := range changes {
			s.setReplica(now, change)
		}
	})
}

func (s *server) setReplica(now clock.Instant, change director.Replica) {
	r := s.replicas[change.Volume]
	if r == nil {
		r = &replica{}
		s.replicas[change.Volume] = r
	}
	host, volume := history.HostID(s.host.index), history.VolumeIndex(change.Volume)
	if change.State == director.ReplicaAsking {
		s.host.recorder.RecordCandidate(s.host.getTime(), host, volume)
	} else if r.State == director.ReplicaAsking {
		s.host.recorder.RecordWithdrawal(s.host.getTime(), host, volume)
	}
	r.Replica = change
	s.reconcile(now, r)
}

// reconcile makes the calls that bring a replica to its state.
func (s *server) reconcile(now clock.Instant, r *replica) {
	switch isAsking := r.State == director.ReplicaAsking; {
	case isAsking && r.claim == nil && s.canCompete(r):
		r.claim = &claim{server: s, replica: r}
		r.claim.describeCopy()
		r.claim.Actions = wire.FlagHandOver
		r.claim.Volume, r.claim.Rank, r.claim.Listener = s.host.sim.volumes[r.Volume], r.Rank, r.claim
		s.host.clientNode.AddCost(callCost)
		s.engine.Acquire(now, &r.claim.Claim)
	case isAsking || r.claim == nil:
	case r.State == director.ReplicaAbandoned && r.isHolding():
		s.engine.Abandon(now, &r.claim.Claim)
	default:
		s.host.clientNode.AddCost(callCost)
		s.engine.Release(now, &r.claim.Claim)
	}
	shouldWatch := !r.isHolding() && r.State != director.ReplicaRemoved && s.host.sim.scenario.Lookups.ReplicaPoll > 0
	if shouldWatch && r.watch == nil {
		r.watch = s.startWatch(now, r.Volume)
	} else if !shouldWatch && r.watch != nil {
		s.engine.Unwatch(now, &r.watch.Watch)
		r.watch = nil
	}
	if r.State == director.ReplicaRemoved && r.claim == nil && s.replicas[r.Volume] == r {
		delete(s.replicas, r.Volume)
	}
}

func (s *server) submitHandOver(command director.Command) {
	heldBefore := s.host.getTime()
	s.host.clientNode.Submit(func(now clock.Instant) {
		var drained []placement.VolumeRef
		for _, volume := range command.Volumes {
			r := s.replicas[volume]
			if r == nil || !r.isHolding() || r.claim.grantedAt >= heldBefore {
				continue
			}
			s.host.clientNode.AddCost(callCost)
			r.Rank = max(r.Rank, director.MinRankAfterHandOver)
			if command.IsDrain {
				drained = append(drained, r.claim.Volume)
			} else {
				s.handOver(now, r.claim, command.Target)
			}
		}
		if len(drained) > 0 {
			s.startDrain(drained)
		}
	})
}

// handOver releases held even if target is not a standby.
func (s *server) handOver(now clock.Instant, held *claim, target int32) {
	held.record.RecordReleaseCall(s.host.getTime())
	if target == director.NoHost {
		s.engine.Release(now, &held.Claim)
		return
	}
	s.engine.Transfer(now, &held.Claim, s.host.sim.layout.Hosts[target].Name, func(now clock.Instant, err error) {
		if err != nil {
			s.engine.Release(now, &held.Claim)
		}
	})
}

// Advance implements transport.Handler.
func (s *server) Advance(now clock.Instant) clock.Instant {
	// The writes come first, so that the engine cannot end a term before its check is tried.
	if now >= s.lapseWriteAt {
		s.nextWriteAt, s.lapseWriteAt = now, clock.Never
	}
	if now >= s.nextWriteAt {
		s.writeAll(now)
	}
	if now >= s.nextPollAt {
		s.pollHolders(now)
	}
	changed := s.changed
	s.changed = nil
	for _, r := range changed {
		s.reconcile(now, r)
	}
	next := s.engine.Advance(now)
	if len(s.changed) > 0 {
		return now
	}
	return min(next, s.nextWriteAt, s.lapseWriteAt, s.nextPollAt)
}

func (s *server) pollHolders(now clock.Instant) {
	s.nextPollAt = now.Add(s.pollPeriod)
	for _, volume := range slices.Sorted(maps.Keys(s.replicas)) {
		if s.replicas[volume].watch != nil {
			s.startLookup(now, &lookupCall{reference: s.host.sim.volumes[volume], volume: volume})
		}
	}
}

// Listener callbacks and the deadline hook receive only the embedded proposer.Claim.
func recordDeadline(engineClaim *proposer.Claim, deadline clock.Instant) {
	engineClaim.Listener.(*claim).recordDeadline(deadline)
}

func recordValidity(engineClaim *proposer.Claim, fixedUntil, limit clock.Instant) {
	c := engineClaim.Listener.(*claim)
	c.validity.SetValidity(c.server.host.readClocks(), history.Validity{FixedUntil: int64(fixedUntil), Limit: int64(limit)})
}

func (s *server) recordLiveness(deadline clock.Instant) {
	s.liveness.SetDeadline(s.host.readClocks(), int64(deadline))
	s.lapseWriteAt = deadline.Add(-writeLeadTime)
}
