package kernel

import (
	"fmt"
	"time"
)

// Bottleneck is one FIFO queue for all datagrams that enter or leave a group of hosts, whatever their
// class or size. Datagrams between hosts of the group bypass it.
type Bottleneck struct {
	serviceTime, maxQueueDelay time.Duration
	// idleAt is when the last queued datagram has passed.
	idleAt time.Duration
	stats  BottleneckStats
}

// BottleneckStats counts the datagrams of both directions.
type BottleneckStats struct {
	ForwardedDatagrams, Drops int64
	PeakQueueDelay            time.Duration
}

// AddBottleneck puts hosts, which must be in one shard, behind a new Bottleneck. It drops a datagram
// that would wait for longer than maxQueueDelay. AddBottleneck is for world context.
func (w *World) AddBottleneck(hosts []*Host, datagramsPerSecond float64, maxQueueDelay time.Duration) *Bottleneck {
	bottleneck := &Bottleneck{serviceTime: time.Duration(float64(time.Second) / datagramsPerSecond), maxQueueDelay: maxQueueDelay}
	for _, host := range hosts {
		if host.shard != hosts[0].shard {
			panic(fmt.Sprintf("kernel: hosts %d and %d of one bottleneck are in different shards", hosts[0].index, host.index))
		}
		w.hostBottlenecks[host.index] = bottleneck
	}
	return bottleneck
}

// GetStats returns the counters. It is for world context.
func (b *Bottleneck) GetStats() BottleneckStats { return b.stats }

// enqueueDatagram returns the delay of a datagram that arrives now, or false if it is dropped.
func (b *Bottleneck) enqueueDatagram(now time.Duration) (time.Duration, bool) {
	queueDelay := max(b.idleAt-now, 0)
	if queueDelay > b.maxQueueDelay {
		b.stats.Drops++
		return 0, false
	}
	b.stats.ForwardedDatagrams++
	b.stats.PeakQueueDelay = max(b.stats.PeakQueueDelay, queueDelay)
	b.idleAt = now + queueDelay + b.serviceTime
	return b.idleAt - now, true
}

// findBottleneck returns the bottleneck at host's end of the path between host and peer, or nil.
func (w *World) findBottleneck(host, peer int32) *Bottleneck {
	bottleneck := w.hostBottlenecks[host]
	if bottleneck == nil || bottleneck == w.hostBottlenecks[peer] {
		return nil
	}
	return bottleneck
}
