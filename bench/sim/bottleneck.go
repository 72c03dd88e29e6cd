package sim

import (
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/kernel"
)

// addBottlenecks puts each storage rack or storage host behind the queue of topology.bottleneck, if there is one.
func (s *simulation) addBottlenecks() []*kernel.Bottleneck {
	spec := s.scenario.Topology.Bottleneck
	if spec == nil {
		return nil
	}
	var bottlenecks []*kernel.Bottleneck
	for _, group := range spec.ListHostGroups(s.layout) {
		machines := make([]*kernel.Host, len(group))
		for position, index := range group {
			machines[position] = s.hosts[index].machine
		}
		bottlenecks = append(bottlenecks, s.world.AddBottleneck(machines, spec.PacketsPerSecond, spec.Queue.Duration()))
	}
	return bottlenecks
}

func (s *simulation) recordBottleneckFigures(bottlenecks []*kernel.Bottleneck) {
	if len(bottlenecks) == 0 {
		return
	}
	var dropCount, maxForwardedCount int64
	var peakQueueDelay time.Duration
	for _, bottleneck := range bottlenecks {
		stats := bottleneck.GetStats()
		dropCount += stats.Drops
		maxForwardedCount = max(maxForwardedCount, stats.ForwardedDatagrams)
		peakQueueDelay = max(peakQueueDelay, stats.PeakQueueDelay)
	}
	recorder := s.recorders[0]
	recorder.RecordFigure("bottleneck_drops", float64(dropCount))
	recorder.RecordFigure("bottleneck_peak_queue_ms", float64(peakQueueDelay)/float64(time.Millisecond))
	recorder.RecordFigure("busiest_bottleneck_packets_per_s", float64(maxForwardedCount)/float64(s.scenario.Duration))
}
