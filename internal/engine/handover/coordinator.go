package handover

import (
	"slices"

	"github.com/jinhae-cloud/volease/internal/engine/channel"
	"github.com/jinhae-cloud/volease/internal/engine/lookup"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/support/slab"
	"github.com/jinhae-cloud/volease/internal/support/timer"
)

// Coordinator is the requester's side.
type Coordinator struct {
	name    string
	lookups *lookup.Client
	// local serves the requests for this process's own terms.
	local *Responder
	// sendQueue is nil before the first search for another server's term.
	sendQueue     *channel.SendQueue
	runs          []*Run
	operations    slab.Handles[operation]
	timers        timer.Heap[*operation]
	hasNewAnswers bool
}

// NewCoordinator returns a Coordinator without jobs, for the server called name.
func NewCoordinator(name string, lookups *lookup.Client, local *Responder) *Coordinator {
	return &Coordinator{name: name, lookups: lookups, local: local}
}

// StartJob begins job at the next call of Advance.
func (c *Coordinator) StartJob(job Job) *Run {
	run := newRun(c, job)
	c.runs = append(c.runs, run)
	return run
}

// prepareRemoteRequests spares the other clients the cost of a send queue and of the holders' descriptions.
func (c *Coordinator) prepareRemoteRequests() {
	if c.sendQueue == nil {
		c.lookups.DescribeTerms()
		c.sendQueue = c.lookups.AddActionSendQueue(c.encodeRequest)
	}
}

// findOwnTerm is a lookup among the terms of this process, which may be suspended. Their Contact is zero.
func (c *Coordinator) findOwnTerm(key placement.VolumeKey) lookup.Answer {
	claim := c.local.proposer.FindHeldClaim(key)
	if claim == nil {
		return lookup.Answer{}
	}
	return lookup.Answer{Holder: c.name, Token: claim.Token(), Description: &lookup.TermDescription{Rank: claim.Rank, Actions: claim.Actions}}
}

// sendRequest can finish o.
func (c *Coordinator) sendRequest(now clock.Instant, o *operation) {
	if o.contact != (wire.Contact{}) {
		c.sendQueue.Mark(c.lookups.GetServerPeer(o.contact), o.handle)
		return
	}
	request := o.buildRequest()
	reply := c.local.AnswerRequest(now, &request)
	o.handleState(now, &reply)
}

// encodeRequest implements channel.Encoder for an operation's handle.
func (c *Coordinator) encodeRequest(_ clock.Instant, peer *channel.Peer, handle uint32, batch *wire.Batch) {
	if o := c.operations.Find(handle); o != nil && o.phase == phaseRequesting && o.contact.Node == peer.Node {
		request := o.buildRequest()
		batch.Append(&request)
	}
}

// HandleState handles a wire.KindActionState from sender.
func (c *Coordinator) HandleState(now clock.Instant, sender wire.Contact, reply *wire.Entry) {
	o := c.operations.Find(reply.Handle)
	if o == nil || o.phase != phaseRequesting || o.Volume.Key != reply.Key || o.nonce != reply.Counter {
		return
	}
	if sender.Node == o.contact.Node && sender.ServerID == o.contact.ServerID {
		o.handleState(now, reply)
	}
}

// Advance runs the due timers, and returns when it must be called again. The lookup client sends what it has queued.
func (c *Coordinator) Advance(now clock.Instant) clock.Instant {
	next := clock.Never
	c.timers.RunDue(now, func(now clock.Instant, o *operation) { o.poll(now) })
	c.hasNewAnswers = false
	c.runs = slices.DeleteFunc(c.runs, func(run *Run) bool {
		next = min(next, run.advance(now))
		if run.isDone() {
			run.job.OnDone()
		}
		return run.isDone()
	})
	return min(next, c.timers.FindNext())
}

// HasNewAnswers reports whether a lookup has ended since Advance, which is then due again.
func (c *Coordinator) HasNewAnswers() bool { return c.hasNewAnswers }
