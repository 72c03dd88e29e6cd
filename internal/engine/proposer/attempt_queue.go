package proposer

import "github.com/jinhae-cloud/volease/internal/node/clock"

// maxAttemptsPerQueue keeps the proposes of one attempt close together in the members' send queues, however
// many volumes are free at once.
const maxAttemptsPerQueue = 512

// attemptQueue bounds the concurrent attempts in one cell.
type attemptQueue struct {
	attemptCount int
	// ready holds the volumes that had a majority of promises while the queue was full.
	ready []*volume
}

func (q *attemptQueue) isFull() bool { return q.attemptCount >= maxAttemptsPerQueue }

func (q *attemptQueue) add(v *volume) {
	v.isQueued = true
	q.ready = append(q.ready, v)
}

// selectAttemptQueue keeps the claims whose other replica has not answered (G4) from delaying the others.
func (v *volume) selectAttemptQueue() *attemptQueue {
	if r := v.claim.Replica; r != nil && r.hasAskedPeer {
		return &v.cell.repeatedQuestions
	}
	return &v.cell.attempts
}

func (v *volume) takeAttemptSlot() {
	v.attemptQueue = v.selectAttemptQueue()
	v.attemptQueue.attemptCount++
}

// freeAttemptSlot lets the next volume propose, if v has a slot.
func (p *Proposer) freeAttemptSlot(v *volume) {
	q := v.attemptQueue
	if q == nil {
		return
	}
	if q.isFull() {
		p.readyQueues = append(p.readyQueues, q)
	}
	q.attemptCount--
	v.attemptQueue = nil
}

func (p *Proposer) startQueuedAttempts(now clock.Instant) {
	for _, q := range p.readyQueues {
		for len(q.ready) > 0 && !q.isFull() {
			v := q.ready[0]
			q.ready[0] = nil
			q.ready = q.ready[1:]
			v.isQueued = false
			p.proposeIfPromised(now, v)
		}
	}
	p.readyQueues = p.readyQueues[:0]
}
