package node

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario/director"
	"github.com/jinhae-cloud/volease/bench/scenario/sharedstate"
	"github.com/jinhae-cloud/volease/internal/engine/handover"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
)

// replica is a server's state for one volume.
type replica struct {
	director.Replica
	id volease.VolumeID
	// isAdded is set from LeaseSet.Add until the event that ends that call or its term.
	isAdded   bool
	isWatched bool
	// stated is the copy at the last LeaseSet.Add, and isStale is set while the replica waits after its refusal.
	stated  paxoslease.Candidate
	isStale bool
	// term is nil unless the server knows that it holds the lease.
	term  *term
	watch history.WatchRecord
	// nextObserved followed this replica in the last result of Watcher.Next.
	nextObserved *replica
}

// server is a simulated storage server.
type server struct {
	*process
	client          *volease.Client
	leases          *volease.LeaseSet
	watcher         *volease.Watcher
	terms           *termTable
	acceptHandovers volease.AcquireOption
	// questions maps the ID of each open question to the channel for its answer.
	questions sync.Map

	mutex    sync.Mutex
	byVolume map[int32]*replica
	byID     map[volease.VolumeID]*replica
	// disk has the stored copies by volume.
	disk map[int32]paxoslease.Candidate
}

func startServer(p *process) (func(Command), error) {
	s := &server{process: p, terms: newTermTable(p), byVolume: map[int32]*replica{}, byID: map[volease.VolumeID]*replica{}}
	s.disk = map[int32]paxoslease.Candidate{}
	s.acceptHandovers = volease.WithHandover(s.releaseOnRequest)
	var err error
	harness := volease.Harness{OnDeadline: s.terms.recordDeadline, OnEnded: s.terms.recordEnd, OnLiveness: s.terms.recordLiveness, OnValidity: s.terms.recordValidity}
	if s.client, err = p.openClient(harness); err != nil {
		return nil, err
	}
	if s.watcher, err = s.client.Watch(context.Background(), nil); err != nil {
		return nil, err
	}
	s.leases = s.client.NewLeaseSet()
	p.recorder.RecordStart(sharedstate.ReadReferenceClock(), history.HostID(p.spec.Host), history.RoleServer)
	go s.consumeLeaseEvents()
	go s.consumeObservations()
	// Watch reports once per renewal interval, so a shorter period needs polling as well.
	if period := p.spec.Lookups.ReplicaPoll.Duration(); period > 0 && period < p.spec.RenewInterval {
		go s.pollHolders(period)
	}
	return s.handleCommand, nil
}

func (s *server) handleCommand(command Command) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case command.HandOver != nil:
		s.handOver(command.HandOver)
	case command.Rebalance != nil:
		go s.runRebalance(command.Rebalance.Requests)
	case command.Copies != nil:
		s.applyCopyCommand(command.Copies)
	case command.Replicas != nil:
		for _, change := range command.Replicas {
			s.setReplica(change)
		}
	default:
		s.terms.writeAll()
	}
}

func (s *server) setReplica(change Replica) {
	current := s.byVolume[change.Volume]
	if current == nil {
		id := s.parseVolumeID(change.ID)
		current = &replica{id: id}
		s.byVolume[change.Volume], s.byID[id] = current, current
		s.terms.addVolume(id, change.Volume)
	}
	now, host, volume := sharedstate.ReadReferenceClock(), history.HostID(s.spec.Host), history.VolumeIndex(change.Volume)
	if change.State == director.ReplicaAsking {
		s.recorder.RecordCandidate(now, host, volume)
	} else if current.State == director.ReplicaAsking {
		s.recorder.RecordWithdrawal(now, host, volume)
	}
	current.Replica = change.Replica
	s.reconcile(current)
}

// reconcile makes the API calls that bring a replica to its state.
func (s *server) reconcile(r *replica) {
	switch isAsking := r.State == director.ReplicaAsking; {
	case isAsking && !r.isAdded && s.canCompete(r):
		s.exitOnError("ask for a lease", s.leases.Add(r.id, volease.WithRank(int(r.Rank)), s.describeCopy(r), s.acceptHandovers))
		r.isAdded = true
	case isAsking || !r.isAdded:
	case r.term == nil:
		s.leases.Cancel(r.id)
	case r.State == director.ReplicaAbandoned:
		r.term.lease.Abandon()
	default:
		r.term.record.RecordReleaseCall(sharedstate.ReadReferenceClock())
		r.term.lease.StartRelease()
	}
	shouldWatch := r.term == nil && r.State != director.ReplicaRemoved && s.spec.Lookups.ReplicaPoll > 0
	if shouldWatch && !r.isWatched {
		s.exitOnError("watch a volume", s.watcher.Add(r.id))
	} else if !shouldWatch && r.isWatched {
		s.watcher.Remove(r.id)
		r.watch = history.WatchRecord{}
	}
	r.isWatched = shouldWatch
	if r.State == director.ReplicaRemoved && !r.isAdded {
		delete(s.byVolume, r.Volume)
		delete(s.byID, r.id)
		s.terms.removeVolume(r.id)
		r.nextObserved = nil
	}
}

func (s *server) handOver(request *HandOver) {
	var drained []volease.VolumeID
	for _, volume := range request.Volumes {
		r := s.byVolume[volume]
		if r == nil || r.term == nil || r.term.grantedAt >= request.HeldBefore {
			continue
		}
		r.Rank = max(r.Rank, director.MinRankAfterHandOver)
		if request.IsDrain {
			drained = append(drained, r.id)
			continue
		}
		r.term.record.RecordReleaseCall(sharedstate.ReadReferenceClock())
		if request.Target == "" {
			r.term.lease.StartRelease()
		} else {
			go transferLease(r.term.lease, request.Target)
		}
	}
	if len(drained) > 0 {
		go s.runDrain(drained)
	}
}

func (s *server) runDrain(ids []volease.VolumeID) {
	_, err := s.client.Drain(context.Background(), ids, handover.DefaultTimeout)
	s.exitOnError("drain", err)
}

// releaseOnRequest implements volease.RequestHandler.
func (s *server) releaseOnRequest(_ context.Context, lease *volease.Lease, _ string) error {
	if held := s.terms.findTerm(lease); held != nil {
		held.record.RecordReleaseCall(sharedstate.ReadReferenceClock())
	}
	lease.StartRelease()
	return nil
}

func (s *server) runRebalance(requests []handover.Request) {
	var tally director.RebalanceTally
	startedAt := time.Now()
	s.exitOnError("rebalance", s.client.RunHandovers(context.Background(), handover.Job{Requests: requests, OnResult: tally.AddResult}))
	tally.RecordFigures(s.recorder, time.Since(startedAt))
}

// transferLease releases lease even if target is not a standby.
func transferLease(lease *volease.Lease, target string) {
	if errors.Is(lease.Transfer(context.Background(), target), volease.ErrNoStandby) {
		lease.StartRelease()
	}
}

func (s *server) consumeLeaseEvents() {
	for {
		events, err := s.leases.Next(context.Background())
		s.exitOnError("wait for lease events", err)
		s.mutex.Lock()
		for _, event := range events {
			s.applyLeaseEvent(event)
		}
		s.mutex.Unlock()
	}
}

func (s *server) applyLeaseEvent(event volease.LeaseEvent) {
	r := s.byID[event.ID]
	if event.Err != nil {
		r.isAdded, r.term = false, nil
		if errors.Is(event.Err, volease.ErrStale) {
			s.postponeClaim(r)
		}
	} else if r.term = s.terms.findTerm(event.Lease); r.term != nil {
		s.terms.startWriting(r.term)
		if s.spec.HasGenerations {
			s.reportTerm(CopyGranted, r.term)
		}
	}
	s.reconcile(r)
}

func (s *server) consumeObservations() {
	for {
		observations, err := s.watcher.Next(context.Background())
		returnedAt := sharedstate.ReadReferenceClock()
		s.exitOnError("wait for observations", err)
		s.mutex.Lock()
		previous := &replica{}
		for index := range observations {
			if r := s.findWatchedReplica(observations[index].ID, previous.nextObserved); r != nil {
				s.recordObservation(&r.watch, r.Volume, &observations[index], returnedAt)
				previous.nextObserved, previous = r, r
			}
		}
		s.mutex.Unlock()
	}
}

// findWatchedReplica returns nil if id is not watched. Observations mostly repeat their order, and
// a right guess saves the cache misses of the map.
func (s *server) findWatchedReplica(id volease.VolumeID, guess *replica) *replica {
	if guess != nil && guess.isWatched && guess.id == id {
		return guess
	}
	if r := s.byID[id]; r != nil && r.isWatched {
		return r
	}
	return nil
}

func (s *server) pollHolders(period time.Duration) {
	for range time.Tick(period) {
		s.mutex.Lock()
		for _, r := range s.byVolume {
			if r.isWatched {
				s.lookUp(s.client, r.Volume, r.id, func(history.Answer) {})
			}
		}
		s.mutex.Unlock()
	}
}
