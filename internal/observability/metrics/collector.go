// Package metrics exports the state of an acceptor or an agent to Prometheus.
//
// Values are read from one snapshot per scrape, so the lease path has no metrics code. No label
// names a volume. A scrape fails if the event loop does not deliver the snapshot.
// docs/reference/metrics.md is generated from their help texts.
package metrics

//go:generate env UPDATE_GENERATED_FILES=1 go test -count=1 -run TestMetricsOfRunningCluster ../../../test/operations

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const snapshotTimeout = 2 * time.Second

// uncheckedCollector describes no metrics in advance, because some exist only in some states.
type uncheckedCollector func(context.Context, sampleWriter) error

func (uncheckedCollector) Describe(chan<- *prometheus.Desc) {}

func (collect uncheckedCollector) Collect(samples chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), snapshotTimeout)
	defer cancel()
	if err := collect(ctx, samples); err != nil {
		samples <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
	}
}

// sampleWriter adds the prefix "volease_" to names. Labels are alternating names and values.
type sampleWriter chan<- prometheus.Metric

func (w sampleWriter) writeGauge(name, help string, value float64, labels ...string) {
	w.writeSample(prometheus.GaugeValue, name, help, value, labels)
}

func (w sampleWriter) writeCounter(name, help string, value uint64, labels ...string) {
	w.writeSample(prometheus.CounterValue, name, help, float64(value), labels)
}

// writeCounters writes one counter for each value of the label labelName.
func (w sampleWriter) writeCounters(name, help, labelName string, values map[string]uint64, labels ...string) {
	for labelValue, value := range values {
		w.writeCounter(name, help, value, append([]string{labelName, labelValue}, labels...)...)
	}
}

func (w sampleWriter) writeSample(kind prometheus.ValueType, name, help string, value float64, labels []string) {
	labelValues := prometheus.Labels{}
	for index := 0; index < len(labels); index += 2 {
		labelValues[labels[index]] = labels[index+1]
	}
	w <- prometheus.MustNewConstMetric(prometheus.NewDesc("volease_"+name, help, nil, labelValues), kind, value)
}

func encodeBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
