package kernel

import (
	"runtime"
	"sync"
	"sync/atomic"
)

const (
	// minParallelEvents is the number of events in a window above which the next one is worth
	// a synchronization.
	minParallelEvents = 8
	// maxWorkerCount bounds the cores that wait for the slowest shard of each window.
	maxWorkerCount = 16
	// spinCount is how often a goroutine polls before it gives up its core: about a millisecond,
	// because a typical window takes no longer than waking a thread.
	spinCount = 1 << 21
)

// workerPool runs one window on all shards. Any goroutine may claim any shard, so a worker that
// is asleep or descheduled between windows delays nothing.
type workerPool struct {
	shards         []*shard
	lastEventCount uint64
	isBusy         bool

	// A shard is unclaimed while its element of claims is below window.
	window       atomic.Uint64
	claims       []claim
	pendingCount atomic.Int64
	sleeperCount atomic.Int64
	wakeups      chan struct{}
	stopped      sync.WaitGroup
}

type claim struct {
	window atomic.Uint64
	_      [56]byte // fills a cache line
}

func startWorkers(shards []*shard, isSequential bool) *workerPool {
	pool := &workerPool{shards: shards}
	if len(shards) > 1 && !isSequential {
		pool.claims, pool.wakeups = make([]claim, len(shards)), make(chan struct{}, len(shards))
		for index := 1; index < min(len(shards), runtime.GOMAXPROCS(0), maxWorkerCount); index++ {
			pool.stopped.Go(func() { pool.serve(index) })
		}
	}
	return pool
}

func (p *workerPool) stop() {
	if p.wakeups != nil {
		close(p.wakeups)
		p.stopped.Wait()
	}
}

func (p *workerPool) runWindow() {
	if p.isBusy {
		p.runInParallel()
	} else {
		for _, shard := range p.shards {
			shard.runWindow()
		}
	}
	if p.claims != nil {
		eventCount := p.shards[0].world.CountEvents()
		p.isBusy, p.lastEventCount = eventCount-p.lastEventCount >= minParallelEvents, eventCount
	}
}

func (p *workerPool) runInParallel() {
	p.pendingCount.Store(int64(len(p.shards)))
	window := p.window.Add(1)
	for range p.sleeperCount.Swap(0) {
		p.wakeups <- struct{}{}
	}
	p.claimShards(0, window)
	for spin := 1; p.pendingCount.Load() > 0; spin++ {
		if spin%spinCount == 0 {
			runtime.Gosched()
		}
	}
}

// claimShards runs every unclaimed shard, beginning with the caller's own for cache locality.
func (p *workerPool) claimShards(first int, window uint64) {
	for offset := range p.shards {
		index := (first + offset) % len(p.shards)
		if claimed := &p.claims[index].window; claimed.Load() == window-1 && claimed.CompareAndSwap(window-1, window) {
			p.shards[index].runWindow()
			p.pendingCount.Add(-1)
		}
	}
}

func (p *workerPool) serve(index int) {
	var lastWindow uint64
	for {
		for spin := 1; spin < spinCount; spin++ {
			if window := p.window.Load(); window != lastWindow {
				p.claimShards(index, window)
				lastWindow, spin = window, 0
			}
		}
		p.sleeperCount.Add(1)
		if _, isOpen := <-p.wakeups; !isOpen {
			return
		}
	}
}
