package replica

import (
	"context"
	"maps"
	"slices"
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
	p.mutex.Lock()
	channels := slices.Collect(maps.Values(p.channels))
	p.mutex.Unlock()
	for _, done := range channels {
		if err := waitForClose(ctx, done); err != nil {
			return err
		}
	}
	return nil
}
