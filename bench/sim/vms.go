package sim

import (
	"container/heap"
	"fmt"
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario"
	"github.com/jinhae-cloud/volease/bench/scenario/director"
	"github.com/jinhae-cloud/volease/bench/scenario/lookupload"
	"github.com/jinhae-cloud/volease/internal/engine/clientengine"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// The first two limits are those of process mode.
const (
	// maxPendingLookupCount bounds the lookups of one host that await an answer or a retry.
	maxPendingLookupCount = 1 << 18
	// maxLookupLag is how late a lookup may start. A saturated or paused host skips older ones.
	maxLookupLag = time.Second
	// lookupTick is the granularity of the timer that starts lookups, as in the Go runtime.
	lookupTick = time.Millisecond
	// maxLookupsPerTick bounds the lookups that start before the event loop reads again.
	maxLookupsPerTick = 1024
)

// vmGroup is the VMs of one host, which share a read-only client.
type vmGroup struct {
	client
	// source is nil before time 0.
	source       *lookupload.Source
	nextTick     time.Duration
	retries      retryQueue
	freeLookups  []*lookupCall
	pendingCount int
	// waits is keyed by volume.
	waits map[int32]*holderWait
}

func startVMs(h *host) *vmGroup {
	g := &vmGroup{waits: map[int32]*holderWait{}}
	g.open(h, func() bool { return h.vms == g }, clientengine.Config{})
	h.clientNode.Start(g)
	if h.sim.isStarted {
		g.startLookups()
	}
	return g
}

func (g *vmGroup) startLookups() {
	h, s := g.host, g.host.sim
	share := float64(h.layout.VMCount) / float64(s.scenario.Topology.VMCount)
	random := scenario.NewRandom(h.random.Uint64(), "lookups", 0)
	g.source = lookupload.NewSource(s.catalogs[h.layout.Pod], share, s.world.Now(), random)
	for _, surge := range s.surges {
		g.addSurge(surge)
	}
	h.clientNode.Submit(func(clock.Instant) {})
}

func (g *vmGroup) addSurge(surge director.Command) {
	s := g.host.sim
	g.source.AddSurge(s.world.Now(), min(s.origin+surge.Until, lookupload.Never), surge.LookupsPerSecond, surge.Volumes)
	g.host.clientNode.Submit(func(clock.Instant) {})
}

func (g *vmGroup) submitWatches(volumes []int32) {
	g.host.clientNode.Submit(func(now clock.Instant) {
		for _, volume := range volumes {
			g.startWatch(now, volume)
		}
	})
}

// Advance implements transport.Handler.
func (g *vmGroup) Advance(now clock.Instant) clock.Instant {
	if g.source == nil {
		return g.engine.Advance(now)
	}
	machine := g.host.machine
	if referenceTime := machine.GetTime(); referenceTime >= g.nextTick && referenceTime >= g.getNextStartTime() {
		g.startDueLookups(now, referenceTime)
	}
	next := g.engine.Advance(now)
	if startAt := g.getNextStartTime(); startAt < lookupload.Never {
		next = min(next, machine.ConvertToLocal(max(startAt, g.nextTick)+1))
	}
	return next
}

func (g *vmGroup) getNextStartTime() time.Duration {
	if len(g.retries) == 0 {
		return g.source.GetNextTime()
	}
	return min(g.source.GetNextTime(), time.Duration(g.retries[0].time))
}

func (g *vmGroup) startDueLookups(now clock.Instant, referenceTime time.Duration) {
	for count := 0; count < maxLookupsPerTick && len(g.retries) > 0 && g.retries[0].time <= history.Time(referenceTime); count++ {
		g.startLookup(now, heap.Pop(&g.retries).(*lookupCall))
	}
	for count := 0; count < maxLookupsPerTick && g.source.GetNextTime() <= referenceTime; {
		isLate := referenceTime-g.source.GetNextTime() > maxLookupLag
		switch volume, exists := g.source.PopVolume(); {
		case !exists:
		case isLate || g.pendingCount >= maxPendingLookupCount:
			g.host.skippedLookupCount++
		default:
			g.startLookup(now, g.allocateLookup(volume))
			count++
		}
	}
	if g.getNextStartTime() > referenceTime {
		g.nextTick = referenceTime + lookupTick
	}
}

func (g *vmGroup) allocateLookup(volume int32) *lookupCall {
	g.pendingCount++
	var allocated *lookupCall
	if last := len(g.freeLookups) - 1; last >= 0 {
		allocated, g.freeLookups = g.freeLookups[last], g.freeLookups[:last]
	} else {
		allocated = new(lookupCall)
	}
	*allocated = lookupCall{reference: g.resolveVolume(volume), volume: volume, vms: g}
	return allocated
}

func (g *vmGroup) resolveVolume(volume int32) placement.VolumeRef {
	if volume >= 0 {
		return g.host.sim.volumes[volume]
	}
	_, reference, err := g.host.sim.cluster.GenerateMissingID(volume)
	if err != nil {
		panic(fmt.Sprintf("sim: the home of an existing volume refuses a new ID: %v", err))
	}
	return reference
}

func (g *vmGroup) finishLookup(finished *lookupCall, isAnswered bool) {
	if s := g.host.sim; finished.volume >= 0 {
		s.throughput.countLookup(g.host.machine.GetTime()-s.origin, isAnswered)
	}
	if !isAnswered {
		if delay, isAllowed := g.host.sim.scenario.Lookups.Retry.GetDelay(int(finished.retryCount)); isAllowed {
			finished.retryCount++
			finished.time = g.host.getTime().Add(delay)
			heap.Push(&g.retries, finished)
			return
		}
	}
	g.pendingCount--
	g.freeLookups = append(g.freeLookups, finished)
}

// retryQueue is a heap of lookups by the time of their retry.
type retryQueue []*lookupCall

func (q retryQueue) Len() int           { return len(q) }
func (q retryQueue) Less(i, j int) bool { return q[i].time < q[j].time }
func (q retryQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *retryQueue) Push(x any)        { *q = append(*q, x.(*lookupCall)) }

func (q *retryQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
