package sim

import (
	"github.com/jinhae-cloud/volease/bench/scenario/director"
	"github.com/jinhae-cloud/volease/internal/engine/acceptor"
	"github.com/jinhae-cloud/volease/internal/engine/handover"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// startCall is the application's side of a handover. It stops at once.
func (s *server) startCall(now clock.Instant, call *handover.Call) {
	held := call.Claim.Listener.(*claim)
	s.host.clientNode.AddCost(callCost)
	held.record.RecordReleaseCall(s.host.getTime())
	s.engine.Release(now, call.Claim)
	call.Finish(nil)
}

// startDrain is volease.Client.Drain.
func (s *server) startDrain(volumes []placement.VolumeRef) {
	job := handover.NewDrain(volumes, handover.DefaultTimeout)
	job.OnResult, job.OnDone = func(handover.Result) {}, func() {}
	s.engine.Handovers.StartJob(job)
}

// submitRebalance does what `volease rebalance` does, but reads the standbys from the acceptors without TCP and at no cost.
func (s *server) submitRebalance() {
	var plan handover.RebalancePlan
	addStandby := func(standby acceptor.Candidate) { plan.AddStandby(standby.Volume, standby.Server, standby.Rank) }
	for _, h := range s.host.sim.hosts {
		for position, isDone := uint32(0), h.acceptor == nil; !isDone; isDone = position == 0 {
			position = h.acceptor.engine.ScanCandidates(h.machine.Now(), position, "", addStandby)
		}
	}
	handover.SortRequests(plan.Requests)
	var tally director.RebalanceTally
	startedAt := s.host.machine.GetTime()
	job := handover.Job{Requests: plan.Requests, OnResult: tally.AddResult}
	job.OnDone = func() { tally.RecordFigures(s.host.recorder, s.host.machine.GetTime()-startedAt) }
	s.host.clientNode.Submit(func(clock.Instant) { s.engine.Handovers.StartJob(job) })
}
