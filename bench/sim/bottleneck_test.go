package sim

import (
	"reflect"
	"runtime"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/bench/checker"
)

func TestSaturatedBottleneckIsDeterministicAndReported(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3))
	for _, per := range []string{"rack", "host"} {
		text := strings.Replace(shardedScenario, "vms: 4,", "vms: 4, bottleneck: {per: "+per+", packets_per_s: 300, queue_ms: 50},", 1)
		recorded := recordHistory(t, parseLayout(t, text), Options{})
		if !reflect.DeepEqual(recorded, recordHistory(t, parseLayout(t, text), Options{IsSequential: true})) {
			t.Errorf("per %s: the histories on 3 cores and on 1 core differ", per)
		}
		result, err := checker.Check(recorded)
		if err != nil {
			t.Fatal(err)
		}
		figures := result.Report.Figures
		if delay := figures["bottleneck_peak_queue_ms"]; delay < 46 || delay > 50 {
			t.Errorf("per %s: peak queue delay is %v ms, expected 46 to 50", per, delay)
		}
		if rate := figures["busiest_bottleneck_packets_per_s"]; rate < 150 || rate > 306 {
			t.Errorf("per %s: the busiest bottleneck forwarded %v packets/s, expected 150 to 306", per, rate)
		}
		if figures["bottleneck_drops"] == 0 {
			t.Errorf("per %s: no drops are reported", per)
		}
	}
}
