package phases

import (
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
)

// WriteTable prints one row for each phase of the merged history h. samples is indexed by machine.
func WriteTable(output io.Writer, h *history.History, samples []Samples) error {
	rows, vacantCount, err := measurePhases(h)
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PHASE\tHOSTS\t50% (MS)\t90%\tLAST\tUSER/SYSTEM/IOWAIT/STEAL/IDLE (%)\tLAST HOST\tITS VOLUMES\tITS MACHINE\tTHAT MACHINE (%)")
	for _, row := range rows {
		hosts := row.hosts.sortByEnd()
		getPercentile := func(percent int) history.Time { return hosts[(len(hosts)*percent+99)/100-1].last }
		convertTime := func(at history.Time) int64 { return at.Sub(row.origin).Round(time.Millisecond).Milliseconds() }
		last := hosts[len(hosts)-1]
		machine := h.HostMachines[last.host]
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%s\t%s\t%d of %d\t%d\t%s\n", row.name, len(hosts),
			convertTime(getPercentile(50)), convertTime(getPercentile(90)), convertTime(last.last),
			averageShares(h, samples, row, getPercentile(90)).formatPercentages(),
			h.Manifest.Hosts[last.host].Name, last.volumeCount, countVolumes(hosts),
			machine, samples[machine].computeShares(row.start, last.last).formatPercentages())
	}
	fmt.Fprintf(table, "\nvolumes of the fault without a further holder: %d\n", vacantCount)
	return table.Flush()
}

func countVolumes(hosts []progress) (count int) {
	for _, current := range hosts {
		count += current.volumeCount
	}
	return count
}

// averageShares weights each machine by the volumes of its workers, so that machines without a part in the phase do not count as idle.
func averageShares(h *history.History, samples []Samples, row phase, end history.Time) (average cpuShares) {
	weights := make([]int, len(samples))
	for host, current := range row.workers {
		weights[h.HostMachines[host]] += current.volumeCount
	}
	for machine, weight := range weights {
		for state, share := range samples[machine].computeShares(row.start, end) {
			average[state] += float64(weight) * share
		}
	}
	return average.normalize()
}

func (s cpuShares) formatPercentages() string {
	return fmt.Sprintf("%.0f/%.0f/%.0f/%.0f/%.0f", 100*s[stateUser], 100*s[stateSystem], 100*s[stateIOWait], 100*s[stateSteal], 100*s[stateIdle])
}
