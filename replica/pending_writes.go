package replica

import (
	"context"
	"maps"
	"slices"
	"sync"
)

// pendingWrites is the set of writes in progress. The zero value is empty.
type pendingWrites struct {
	mutex sync.Mutex
	// channels has one channel for each write, which is closed at its end.
	channels map[chan struct{}]struct{}
}

func (p *pendingWrites) addWrite() (finishWrite func()) {
	done := make(chan struct{})
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.channels == nil {
		p.channels = map[chan struct{}]struct{}{}
	}
	p.channels[done] = struct{}{}
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		delete(p.channels, done)
		close(done)
	}
}

// waitForWrites waits for the writes that began before the call. Later writes neither wait nor delay it.
func (p *pendingWrites) waitForWrites(ctx context.Context) error {
	p.mutex.Lock()
	channels := slices.Collect(maps.Keys(p.channels))
	p.mutex.Unlock()
	for _, done := range channels {
		select {
		case <-done:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
