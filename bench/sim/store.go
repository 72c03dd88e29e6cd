package sim

import (
	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario/copies"
	"github.com/jinhae-cloud/volease/bench/scenario/director"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// copyEnvironment implements copies.Environment. Only world context calls it.
type copyEnvironment struct{ sim *simulation }

func (s *simulation) startStores() {
	if !s.scenario.Volumes.HasGenerations {
		return
	}
	s.copies = copies.NewModel(copyEnvironment{s}, s.recorders[0])
	for _, volume := range s.layout.Volumes {
		s.addStore(volume.Candidates)
	}
	s.scheduleStoreStep()
}

func (s *simulation) scheduleStoreStep() {
	s.schedule(s.scenario.Timing.Lease.Duration()/copies.StepsPerLease, func() {
		if s.isStarted {
			s.copies.RunStep()
		}
		s.scheduleStoreStep()
	})
}

// addStore creates the copies of the next volume, if the scenario has generations.
func (s *simulation) addStore(hosts []int32) {
	if s.copies != nil {
		s.copies.AddVolume(hosts)
	}
}

func (e copyEnvironment) GetTime() history.Time { return e.sim.getTime() }

func (e copyEnvironment) FindTerm(volume int32) (copies.Term, bool) {
	holder := e.sim.FindHolder(volume)
	if holder == director.NoHost || e.sim.hosts[holder].machine.IsPaused() {
		return copies.Term{}, false
	}
	return copies.Term{Volume: volume, Host: holder, Token: e.sim.GetToken(volume)}, true
}

func (e copyEnvironment) ListCandidates(volume int32) []int32 {
	return e.sim.director.ListCandidates(volume)
}

func (e copyEnvironment) CanReachServer(from, to int32) bool {
	h := e.sim.hosts[to]
	return h.server != nil && !h.machine.IsPaused() && e.sim.network.CanConnect(e.sim.world.Now(), from, to)
}

func (e copyEnvironment) PublishGeneration(term copies.Term, generation paxoslease.Generation) {
	c := e.sim.hosts[term.Host].server.replicas[term.Volume].claim
	c.server.host.clientNode.Submit(func(now clock.Instant) {
		c.server.engine.PublishGeneration(now, &c.Claim, generation, func(_ clock.Instant, err error) {
			if err == nil {
				e.sim.copies.ObservePublication(term)
			}
		})
	})
}

func (e copyEnvironment) ObserveCopy(changed copies.Copy, isStandby bool) {
	if s := e.sim.hosts[changed.Host].server; isStandby && s != nil {
		s.submitNewClaim(changed.Volume)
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
	model := s.host.sim.copies
	return model == nil || (!r.isStale && model.GetCandidate(r.Volume, s.host.index).Generation.IsSet)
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
	if h.sim.copies == nil {
		return
	}
	c.Replica = &proposer.Replica{
		Candidate: h.sim.copies.GetCandidate(c.replica.Volume, h.index),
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
	generation, hasAnswered := h.sim.copies.AskPeer(c.replica.Volume, h.index)
	if !hasAnswered {
		h.sim.schedule(resumePollInterval, func() { c.askPeer(question) })
		return
	}
	h.clientNode.Submit(func(now clock.Instant) { c.server.engine.ObservePeerGeneration(now, &c.Claim, question, generation) })
}
