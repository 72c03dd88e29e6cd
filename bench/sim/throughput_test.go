package sim

import (
	"maps"
	"testing"
	"time"
)

func TestThroughputFiguresDescribeLatestSurge(t *testing.T) {
	throughput := newLookupThroughput(7 * time.Second)
	throughput.observeSurge(0, time.Second)
	throughput.observeSurge(1500*time.Millisecond, 4*time.Second)
	for second, answerCount := range []int{900, 700, 30, 50, 10, 20, 200} {
		elapsed := time.Duration(second) * time.Second
		throughput.countLookup(elapsed, false)
		for range answerCount {
			throughput.countLookup(elapsed, true)
		}
	}
	figures := map[string]float64{}
	throughput.recordFigures(func(name string, value float64) { figures[name] = value })
	expected := map[string]float64{"peak_vm_answers_per_s": 900, "surge_vm_answers_per_s": 40, "surge_recovery_s": 2}
	if !maps.Equal(figures, expected) {
		t.Errorf("figures are %v, expected %v", figures, expected)
	}
}

func TestSurgeWithinCapacityIsAnsweredInFull(t *testing.T) {
	figures := judgeLayout(t, parseLayout(t, tinyScenario+"events: [{at: 5, do: lookup_surge, x: 49, for: 10}]")).Report.Figures
	if rate := figures["surge_vm_answers_per_s"]; rate < 470 || rate > 530 || figures["surge_recovery_s"] != 0 {
		t.Errorf("figures are %v, expected about 500 answers a second and no recovery time", figures)
	}
}
