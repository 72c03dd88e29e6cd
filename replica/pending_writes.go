package replica

import (
	"context"
	"maps"
	"math"
	"sync"
)

// pendingWrites numbers the writes of a term, and has those in progress. The zero value is empty.
type pendingWrites struct {
	mutex        sync.Mutex
	lastSequence uint64
	// channels has one channel for each write, which is closed at its end.
	channels map[uint64]chan struct{}
}

func (p *pendingWrites) addWrite() (sequence uint64, finishWrite func()) {
	done := make(chan struct{})
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.channels == nil {
		p.channels = map[uint64]chan struct{}{}
	}
	p.lastSequence++
	sequence = p.lastSequence
	p.channels[sequence] = done
	return sequence, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		delete(p.channels, sequence)
		close(done)
	}
}

// getFinishedSequence returns the last write up to which none is in progress.
func (p *pendingWrites) getFinishedSequence() uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	finished := p.lastSequence
	for sequence := range p.channels {
		finished = min(finished, sequence-1)
	}
	return finished
}

// waitForWrites waits for the writes that began before the call. Later writes neither wait nor delay it.
func (p *pendingWrites) waitForWrites(ctx context.Context) error {
	return p.waitUpTo(ctx, math.MaxUint64)
}

// waitUpTo is waitForWrites for the writes up to lastSequence.
func (p *pendingWrites) waitUpTo(ctx context.Context, lastSequence uint64) error {
	var channels []chan struct{}
	p.mutex.Lock()
	for sequence, done := range p.channels {
		if sequence <= lastSequence {
			channels = append(channels, done)
		}
	}
	p.mutex.Unlock()
	for _, done := range channels {
		if err := waitForClose(ctx, done); err != nil {
			return err
		}
	}
	return nil
}

// appliedWrites has the writes that a secondary has finished, which arrive in any order. The zero value is empty.
type appliedWrites struct {
	mutex sync.Mutex
	// complete is the last write up to which none is missing. later has the finished writes after it.
	complete position
	later    map[position]bool
}

// addWrite records the end of w, and returns the last write up to which none is missing.
func (a *appliedWrites) addWrite(w mirroredWrite) position {
	if w.Finished == (position{}) {
		return w.Position
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.later == nil {
		a.later = map[position]bool{}
	}
	a.later[w.Position] = true
	a.complete.raiseTo(w.Finished)
	for a.later[position{Token: a.complete.Token, Sequence: a.complete.Sequence + 1}] {
		a.complete.Sequence++
	}
	maps.DeleteFunc(a.later, func(p position, _ bool) bool { return !a.complete.isBefore(p) })
	return a.complete
}
