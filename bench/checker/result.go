package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
)

// markMergeGap is the largest gap between faults with one label that are shown as one mark.
const markMergeGap = 500 * time.Millisecond

func (r *run) buildResult(t *tally) *Result {
	h := r.history
	result := &Result{StaleLookups: t.staleLookups, Violations: t.violations.describeExamples()}
	slices.SortFunc(result.StaleLookups, func(a, b history.Answer) int {
		return cmp.Or(cmp.Compare(a.Call, b.Call), cmp.Compare(a.Volume, b.Volume), cmp.Compare(a.Observer, b.Observer))
	})
	t.latency.Merge(&h.FoldedLatency)
	calls, observations := h.ForecastLookups.Calls, h.ForecastLookups.Observations
	t.counters[counterLookupCalls] += calls.Total
	t.counters[counterWatchObservations] += observations.Total
	t.callShare = t.callShare.add(unknownShare{calls.Unknown, calls.Total})
	t.watchShare = t.watchShare.add(unknownShare{observations.Unknown, observations.Total})
	t.latency.Unknown.Merge(&t.latency.Named)
	allLatency, allShare := &t.latency.Unknown, t.callShare.add(t.watchShare)
	result.Report = Report{
		Version: ReportVersion, Scenario: h.Manifest.Scenario, Mode: h.Manifest.Mode, Seed: h.Manifest.Seed,
		DurationS: h.End.Sub(0).Seconds(), ProcessCount: h.Manifest.ProcessCount, VolumeCount: r.countInitialVolumes(),

		Violations:         t.violations.listCounts(HealthyLeasesLost),
		HealthyLeasesLost:  t.violations.counts[HealthyLeasesLost],
		UnknownLookupShare: allShare.getShare(),
		TakeoverLagMs:      summarizeDurations(t.takeoverLags),
		FreezeMs:           summarizeDurations(t.freezes),
		HandoverMs:         summarizeDurations(t.handovers),
		LookupMs:           summarize(allLatency.Count, allLatency.GetValueAtRank),
		NamedLookupMs:      summarize(t.latency.Named.Count, t.latency.Named.GetValueAtRank),

		SuspensionMs:           summarizeDurations(t.suspensionDurations),
		SuspendedVolumeSeconds: float64(t.counters[counterSuspendedMicroseconds]) / 1e6,

		OutOfModel: t.outOfModel.listCounts(checkCount), Unchecked: t.unchecked.listCounts(HealthyLeasesLost),
		ViolationExamples: result.Violations, Checkpoints: r.buildCheckpointReports(t),
		OutOfModelExamples: t.outOfModel.describeExamples(), UncheckedExamples: t.unchecked.describeExamples(),
		UnknownCallShare: t.callShare.getShare(), UnknownWatchShare: t.watchShare.getShare(),
		SlowLinkLateGrants:     t.counters[counterSlowLinkLateGrants],
		ExcusedByRival:         t.counters[counterExcusedByRival],
		ExcusedByLostRelease:   t.counters[counterExcusedByLostRelease],
		ExcusedByLostMonitor:   t.counters[counterExcusedByLostMonitor],
		ExcusedByCatchUp:       t.counters[counterExcusedByCatchUp],
		ExpiredInWarmUp:        t.counters[counterExpiredInWarmUp],
		FreezesUnobserved:      t.counters[counterFreezesUnobserved],
		VolumesNeverRecovered:  t.counters[counterNeverRecovered],
		NeverRecoveredExamples: r.listLabels(t.neverRecovered),
		Checked:                r.buildCoverage(t, allShare.total),
		MissingEvidence:        r.listMissingEvidence(t),
		Machines:               r.buildMachineReport(t),
		Figures:                map[string]float64{},
		FaultMarks:             r.buildFaultMarks(),
		VolumesWithoutPrimary:  r.buildSeries(t.vacancyChanges),
	}
	if len(r.surges) > 0 && calls.Total+observations.Total == 0 {
		result.Report.UnknownShareOutsideSurges = new(t.shareOutsideSurges.getShare())
	}
	for _, figure := range h.Figures {
		result.Report.Figures[figure.Name] += figure.Value
	}
	r.addResources(&result.Report)
	return result
}

// countInitialVolumes returns the size of the fleet: the manifest's, or else all volumes.
func (r *run) countInitialVolumes() int {
	return cmp.Or(r.history.Manifest.VolumeCount, len(r.history.Volumes))
}

func toMilliseconds(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}

func summarize(count int64, getValueAtRank func(int64) time.Duration) Distribution {
	if count == 0 {
		return Distribution{}
	}
	getPercentile := func(percent int64) float64 { return toMilliseconds(getValueAtRank((count*percent + 99) / 100)) }
	return Distribution{count, getPercentile(50), getPercentile(99), getPercentile(100)}
}

func summarizeDurations(durations []time.Duration) Distribution {
	slices.Sort(durations)
	return summarize(int64(len(durations)), func(rank int64) time.Duration { return durations[rank-1] })
}

func (r *run) listLabels(volumes []history.VolumeIndex) []string {
	slices.Sort(volumes)
	labels := []string{}
	for _, volume := range volumes[:min(len(volumes), maxExampleCount)] {
		labels = append(labels, r.history.GetVolumeLabel(volume))
	}
	return labels
}

func (r *run) buildCheckpointReports(t *tally) []CheckpointReport {
	reports := make([]CheckpointReport, len(r.checkpoints))
	for index, current := range r.checkpoints {
		reports[index] = CheckpointReport{
			current.Check, current.Label, current.From.Sub(0).Seconds(), current.At.Sub(0).Seconds(),
			t.checkpointVolumes[index], t.checkpointHeldVolumes[index], t.checkpointViolations[index],
		}
	}
	return reports
}

func (r *run) buildCoverage(t *tally, answerableCount int64) Coverage {
	terms := map[string]int64{}
	for reason := range history.EndReason(history.EndReasonCount) {
		terms[reason.String()] = t.counters[counterTermsByReason+int(reason)]
	}
	return Coverage{
		terms, t.counters[counterTermsWithWriteCheck], t.counters[counterFirstVotes], t.counters[counterLookupCalls],
		t.counters[counterWatchObservations], t.counters[counterLookupsFromFile], answerableCount, t.counters[counterLookupsSpanningTerms],
		r.countCases(t),
	}
}

func (r *run) getRate(amount float64) float64 {
	if r.window.isEmpty() {
		return 0
	}
	return amount / r.window.end.Sub(0).Seconds()
}

func (r *run) buildMachineReport(t *tally) *MachineReport {
	machines := r.history.Machines
	if len(machines) == 0 {
		return nil
	}
	report := &MachineReport{
		Count:                   len(machines),
		PairsInsideErrorBound:   t.counters[counterPairsInsideErrorBound],
		PairsSettled:            t.counters[counterPairsSettled],
		PairsUnsettled:          t.counters[counterPairsInsideErrorBound] - t.counters[counterPairsSettled],
		LookupsInsideErrorBound: t.counters[counterLookupsInsideErrorBound],
	}
	clockErrors := make([]time.Duration, len(machines))
	for index, machine := range machines {
		clockErrors[index] = machine.ClockError
		cores := r.getRate(machine.CPU.Seconds())
		if cores > report.BusiestCPUCores {
			report.BusiestCPUCores, report.BusiestIndex = cores, index
		}
		report.TotalCPUCores += cores
		report.PeakCPUCores = max(report.PeakCPUCores, machine.PeakCores)
		report.CoreCount += machine.CoreCount
		report.OutageCount += min(len(machine.Outages), 1)
		if machine.HasStopped {
			report.StoppedCount++
		}
	}
	report.ClockErrorMs = summarizeDurations(clockErrors)
	return report
}

func (r *run) buildFaultMarks() []FaultMark {
	faults := slices.Clone(r.history.Faults)
	slices.SortStableFunc(faults, func(a, b history.Fault) int { return cmp.Compare(a.Start, b.Start) })
	marks, lastMarks := []FaultMark{}, map[[2]string]int{}
	for index := range faults {
		fault := &faults[index]
		mark := FaultMark{
			string(fault.Kind), cmp.Or(fault.Label, string(fault.Kind)),
			toMilliseconds(fault.Start.Sub(0)), toMilliseconds(min(fault.End, r.window.end).Sub(0)),
		}
		key := [2]string{mark.Kind, mark.Label}
		if last, isKnown := lastMarks[key]; isKnown && mark.StartMs < marks[last].EndMs+toMilliseconds(markMergeGap) {
			marks[last].EndMs = max(marks[last].EndMs, mark.EndMs)
			continue
		}
		lastMarks[key] = len(marks)
		marks = append(marks, mark)
	}
	return marks
}

func (r *run) buildSeries(changes []int64) Series {
	counts := changes[:len(changes)-1]
	for index := 1; index < len(counts); index++ {
		counts[index] += counts[index-1]
	}
	return Series{toMilliseconds(r.seriesStep), counts}
}

func (r *run) addResources(report *Report) {
	if len(r.history.Usage) == 0 {
		return
	}
	totals := make([][history.RoleCount]history.Usage, len(r.history.Manifest.Hosts))
	for _, usage := range r.history.Usage {
		totals[usage.Host][usage.Role].Add(usage)
	}
	sumResource := func(getValue func(history.Usage) float64) (resource Resource) {
		for _, host := range totals {
			acceptor, server := getValue(host[history.RoleAcceptor]), getValue(host[history.RoleServer])
			resource.Acceptors += acceptor
			resource.Servers += server
			resource.VMs += getValue(host[history.RoleVM])
			resource.BusiestNode = max(resource.BusiestNode, acceptor, server)
		}
		return resource
	}
	report.CPUCores = sumResource(func(usage history.Usage) float64 { return r.getRate(usage.CPU.Seconds()) })
	report.RSSBytes = sumResource(func(usage history.Usage) float64 { return float64(usage.RSSBytes) })
	report.PacketsPerS = sumResource(func(usage history.Usage) float64 { return r.getRate(float64(usage.PacketCount)) })
	report.BytesPerS = sumResource(func(usage history.Usage) float64 { return r.getRate(float64(usage.ByteCount)) })
}
