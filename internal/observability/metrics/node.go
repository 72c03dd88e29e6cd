package metrics

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// NewBuildCollector exports the version of the binary.
func NewBuildCollector(version string) prometheus.Collector {
	return uncheckedCollector(func(_ context.Context, w sampleWriter) error {
		w.writeGauge("build_info", "Always 1; the label is the version of the binary.", 1, "version", version)
		return nil
	})
}

func (w sampleWriter) writeMapVersion(version uint64) {
	w.writeGauge("map_version", "Version of the cluster map in use, or 0.", float64(version))
}

var classNames = [transport.ClassCount]string{
	transport.ClassRenewal: "renewal", transport.ClassAcquisition: "acquisition", transport.ClassLookup: "lookup",
}

func (w sampleWriter) writeTraffic(stats transport.Stats, decoded wire.Counters) {
	for index, class := range stats.Classes {
		w.writeCounters("datagrams_total", "UDP datagrams.", "direction",
			map[string]uint64{"received": class.ReceivedDatagrams, "sent": class.SentDatagrams}, "class", classNames[index])
		w.writeCounters("datagram_bytes_total", "UDP payload bytes.", "direction",
			map[string]uint64{"received": class.ReceivedBytes, "sent": class.SentBytes}, "class", classNames[index])
		w.writeCounters("dropped_datagrams_total", "Datagrams dropped before decoding or when sending.", "reason", map[string]uint64{
			"socket_buffer_full": class.KernelDrops,
			"queue_full":         class.OverflowDrops,
			"queue_timeout":      class.StaleDrops,
			"invalid":            class.InvalidDrops,
			"send_failed":        class.SendDrops,
		}, "class", classNames[index])
	}
	w.writeCounters("rejected_datagrams_total", "Datagrams rejected by authentication or decoding, or for their age.", "reason", map[string]uint64{
		"malformed":       decoded.DroppedMalformed,
		"unauthenticated": decoded.DroppedUnauthenticated,
		"misaddressed":    decoded.DroppedMisaddressed,
		"forbidden":       decoded.DroppedForbidden,
		"stale":           decoded.DroppedStale,
	})
}
