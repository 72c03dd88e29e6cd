package sim

import (
	"slices"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario/director"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// storeStepsPerLease sets the time between two steps of a primary, in which a fault can interrupt G1.
const storeStepsPerLease = 100

// primaryStep is a term's progress in G1.
type primaryStep uint8

const (
	stepServing primaryStep = iota
	stepPublishing
	stepPublished
	stepSendingGeneration
)

// storedCopy is a host's disk for one volume.
type storedCopy struct {
	paxoslease.Candidate
	host, peer  int32
	dataVersion uint64
}

// volumeStore models the storage layer of a volume with generations. It writes all the time, and drops the
// other copy as soon as that is unreachable. Only world context changes it.
type volumeStore struct {
	sim    *simulation
	volume int32
	// copies is keyed by host. A replaced copy keeps its state, and may go on asking.
	copies map[int32]*storedCopy
}

func (s *simulation) startStores() {
	if !s.scenario.Volumes.HasGenerations {
		return
	}
	for _, volume := range s.layout.Volumes {
		s.addStore(volume.Candidates)
	}
	s.scheduleStoreStep()
}

func (s *simulation) scheduleStoreStep() {
	s.schedule(s.scenario.Timing.Lease.Duration()/storeStepsPerLease, func() {
		for _, store := range s.stores {
			if holder := s.FindHolder(store.volume); holder != director.NoHost && !s.hosts[holder].machine.IsPaused() {
				store.runStep(s.hosts[holder].server.replicas[store.volume].claim, store.copies[holder])
			}
		}
		s.scheduleStoreStep()
	})
}

// addStore creates the copies of the next volume, if the scenario has generations.
func (s *simulation) addStore(hosts []int32) {
	if !s.scenario.Volumes.HasGenerations {
		return
	}
	store := &volumeStore{sim: s, volume: int32(len(s.stores)), copies: map[int32]*storedCopy{}}
	s.stores = append(s.stores, store)
	for index, host := range hosts {
		created := &storedCopy{host: host, peer: hosts[1-index], dataVersion: 1}
		created.Generation.IsSet = true
		store.saveCopy(created)
	}
}

func (v *volumeStore) saveCopy(c *storedCopy) {
	v.copies[c.host] = c
	state := history.CopyState{
		At: v.sim.getTime(), Volume: history.VolumeIndex(v.volume), Host: history.HostID(c.host), Peer: history.HostID(c.peer),
		DataVersion: c.dataVersion, IsSoleCopy: c.IsSoleCopy,
	}
	if c.Generation.IsSet {
		state.Generation = []uint64{c.Generation.Token, c.Generation.Sequence}
	}
	v.sim.recorders[0].RecordCopyState(state)
}

// connectToPeer returns the other copy, or nil if it would not answer own.
func (v *volumeStore) connectToPeer(own *storedCopy) *storedCopy {
	s := v.sim
	h := s.hosts[own.peer]
	if v.copies[own.peer].peer != own.host || h.server == nil || h.machine.IsPaused() || !s.network.CanConnect(s.world.Now(), own.host, own.peer) {
		return nil
	}
	return v.copies[own.peer]
}

// runStep takes the next step of G1 for the holder.
func (v *volumeStore) runStep(held *claim, own *storedCopy) {
	peer := v.connectToPeer(own)
	replacement := v.findReplacement(own)
	switch {
	case held.step == stepPublishing:
	case held.step == stepPublished:
		held.step = stepServing
		own.IsSoleCopy = true
		own.dataVersion++
		v.saveCopy(own)
	case own.IsSoleCopy && replacement != director.NoHost:
		own.peer = replacement
		v.saveCopy(own)
		v.saveStandbyCopy(&storedCopy{host: replacement, peer: own.host})
	case own.IsSoleCopy && peer != nil && !peer.Generation.IsSet:
		peer.Generation.IsSet = true
		v.saveStandbyCopy(peer)
	case own.IsSoleCopy && peer != nil:
		held.step = stepSendingGeneration
		peer.dataVersion = own.dataVersion
		v.saveCopy(peer)
		own.IsSoleCopy = false
		v.saveCopy(own)
	case own.IsSoleCopy:
	case held.step == stepSendingGeneration && peer != nil:
		held.step = stepServing
		peer.Generation = own.Generation
		v.saveStandbyCopy(peer)
	case peer == nil || peer.Generation != own.Generation || replacement != director.NoHost:
		own.Generation = own.Generation.ComputeNext(held.Token())
		v.saveCopy(own)
		held.submitPublication(own.Generation)
	}
}

// findReplacement returns the host to which the director has moved the other copy, or director.NoHost.
func (v *volumeStore) findReplacement(own *storedCopy) int32 {
	candidates := v.sim.director.ListCandidates(v.volume)
	if slices.Contains(candidates, own.peer) {
		return director.NoHost
	}
	return candidates[slices.IndexFunc(candidates, func(host int32) bool { return host != own.host })]
}

// saveStandbyCopy stores a copy with a new generation, and makes its server ask again with that.
func (v *volumeStore) saveStandbyCopy(c *storedCopy) {
	v.saveCopy(c)
	if s := v.sim.hosts[c.host].server; s != nil {
		s.submitNewClaim(v.volume)
	}
}

func (s *server) submitNewClaim(volume int32) {
	s.host.clientNode.Submit(func(now clock.Instant) {
		r := s.replicas[volume]
		if r == nil {
			return
		}
		r.isStale = false
		if r.claim != nil {
			s.engine.Cancel(now, &r.claim.Claim)
		}
		s.reconcile(now, r)
	})
}

func (s *server) canCompete(r *replica) bool {
	stores := s.host.sim.stores
	return len(stores) == 0 || (!r.isStale && stores[r.Volume].hasGeneration(s.host.index))
}

func (v *volumeStore) hasGeneration(host int32) bool {
	return v.copies[host] != nil && v.copies[host].Generation.IsSet
}

// postponeClaim makes a stale replica ask again after one lease duration, as package replica does.
func (s *server) postponeClaim(r *replica) {
	r.isStale = true
	s.host.clientNode.ScheduleAction(s.host.sim.scenario.Timing.Lease.Duration(), func() {
		if s.host.server == s && r.isStale {
			s.submitNewClaim(r.Volume)
		}
	})
}

func (c *claim) describeCopy() {
	h := c.server.host
	if len(h.sim.stores) == 0 {
		return
	}
	c.Replica = &proposer.Replica{
		Candidate: h.sim.stores[c.replica.Volume].copies[h.index].Candidate,
		AskPeer: func(_ clock.Instant, question proposer.PeerQuestion) {
			h.clientNode.ScheduleAction(exchangeServiceTime, func() { c.askPeer(question) })
		},
	}
}

// askPeer repeats question until its deadline. A paused server gets the answer when it resumes.
func (c *claim) askPeer(question proposer.PeerQuestion) {
	h := c.server.host
	if h.server != c.server || h.machine.Now() >= question.Deadline {
		return
	}
	store := h.sim.stores[c.replica.Volume]
	peer := store.connectToPeer(store.copies[h.index])
	if peer == nil {
		h.sim.schedule(resumePollInterval, func() { c.askPeer(question) })
		return
	}
	generation := peer.Generation
	h.clientNode.Submit(func(now clock.Instant) { c.server.engine.ObservePeerGeneration(now, &c.Claim, question, generation) })
}

func (c *claim) submitPublication(generation paxoslease.Generation) {
	c.step = stepPublishing
	c.server.host.clientNode.Submit(func(now clock.Instant) {
		c.server.engine.PublishGeneration(now, &c.Claim, generation, func(_ clock.Instant, err error) {
			if err == nil {
				c.step = stepPublished
			}
		})
	})
}
