package checker

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
)

const (
	minSeriesStep       = 50 * time.Millisecond
	maxSeriesPointCount = 2400
)

func chooseSeriesStep(duration time.Duration) time.Duration {
	return (duration / maxSeriesPointCount).Truncate(minSeriesStep) + minSeriesStep
}

// measureSuccessions measures handover, takeover lag and freeze for each pair of
// consecutive terms.
func (w *worker) measureSuccessions() {
	v := &w.volume
	for index := 1; index < len(v.terms); index++ {
		previous, next := &v.terms[index-1], &v.terms[index]
		if previous.End < 0 || next.Start > w.window.end {
			continue
		}
		if v.isHandedOver(index - 1) {
			w.handovers = append(w.handovers, next.Start.Sub(previous.ReleaseCall))
			continue
		}
		w.takeoverLags = append(w.takeoverLags, next.Start.Sub(previous.End))
		if learned := w.findFreezeEnd(index); learned == history.Never {
			w.counters[counterFreezesUnobserved]++
		} else {
			w.freezes = append(w.freezes, learned.Sub(w.findFaultTime(index-1)))
		}
	}
}

// findFreezeEnd returns when a VM first learned of the term at termIndex or of a later one, or history.Never unless a VM
// watched or waited for it. The first of a volume's random lookups would measure their rate instead.
func (w *worker) findFreezeEnd(termIndex int) history.Time {
	learned := history.Never
	for index := termIndex; index < len(w.volume.terms); index++ {
		state := &w.volume.termStates[index]
		learned = min(learned, history.Time(state.firstVMAnswer.Load()))
		if state.isWatchedByVM.Load() {
			return learned
		}
	}
	return history.Never
}

// findFaultTime returns when the fault began that ended a term: the start of the first
// interruption, within its last lease period, of the holder's candidacy or of its contact
// with a majority. Without one, it is the last renewal. The lease period of a term that ended suspended is the failover timeout.
func (w *worker) findFaultTime(termIndex int) history.Time {
	term := &w.volume.terms[termIndex]
	leasePeriod := w.history.Manifest.LeaseDuration
	if term.SuspendedTail > 0 {
		leasePeriod = w.history.Manifest.FailoverTimeout
	}
	lastRenewal := max(term.Start, term.End.Add(-leasePeriod))
	fault := history.Never
	for _, outage := range w.volume.termStates[termIndex].quorumTimes.complement() {
		if outage.end > lastRenewal {
			fault = max(outage.start, term.Start)
			break
		}
	}
	for _, current := range w.volume.candidacies {
		if current.host == term.Host && current.end >= term.Start {
			fault = min(fault, current.end)
		}
	}
	if fault > term.End {
		return lastRenewal
	}
	// A partition of the real network is declared as a window that contains it.
	if int(term.Host) < len(w.history.HostMachines) {
		for _, outage := range w.history.Machines[w.history.HostMachines[term.Host]].Outages {
			if outage.End > lastRenewal && outage.Start <= term.End {
				return max(fault, outage.Start)
			}
		}
	}
	return fault
}

// measureVacancy adds the times at which the volume needs a primary and has none. Here a
// crashed holder stops being a primary at the crash, not at its deadline, and a suspended holder is none.
func (w *worker) measureVacancy() {
	v := &w.volume
	vacantSince := history.NoTime
	for index := range v.terms {
		term := &v.terms[index]
		w.addVacancy(interval{vacantSince, term.Start})
		for _, period := range w.listSuspensions(term) {
			w.addVacancy(period)
		}
		end := term.End
		if term.Reason == history.EndCrashed {
			end = min(end, w.availability.findServerStop(term.Host, term.Start))
		}
		vacantSince = max(vacantSince, end)
	}
	w.addVacancy(interval{vacantSince, history.Never})
}

func (w *worker) addVacancy(gap interval) {
	step, end := history.Time(w.seriesStep), w.window.end
	for _, inUse := range w.volume.inUse {
		vacancy := gap.intersect(inUse).intersect(interval{0, end + 1})
		if vacancy.isEmpty() {
			continue
		}
		w.vacancyChanges[(vacancy.start+step-1)/step]++
		w.vacancyChanges[(vacancy.end+step-1)/step]--
		// A shorter vacancy at the end is a creation or a handover in progress.
		if vacancy.end > end && end.Sub(vacancy.start) >= handoverLimit {
			w.counters[counterNeverRecovered]++
			if len(w.neverRecovered) < maxExampleCount {
				w.neverRecovered = append(w.neverRecovered, w.volume.index)
			}
		}
	}
}

// checkpoint is a history.Checkpoint prepared for matching.
type checkpoint struct {
	*history.Checkpoint
	check   CheckID
	volumes bitSet
}

func buildCheckpoints(h *history.History) ([]checkpoint, error) {
	checkpoints := make([]checkpoint, len(h.Checkpoints))
	for index := range checkpoints {
		current := &checkpoints[index]
		current.Checkpoint = &h.Checkpoints[index]
		if err := current.check.UnmarshalText([]byte(current.Check)); err != nil {
			return nil, err
		}
		current.volumes = newBitSet(current.Volumes)
	}
	return checkpoints, nil
}

func (c *checkpoint) containsVolume(volume history.VolumeIndex) bool {
	return c.AllVolumes || volume == history.NoVolume || c.volumes.contains(int32(volume))
}

func (c *checkpoint) matches(next finding) bool {
	return next.check == c.check && c.containsVolume(next.volume) && next.period.start <= c.At && next.period.end >= c.From
}

// measureCheckpoints counts the volumes in use, and those with a holder, at each checkpoint.
func (w *worker) measureCheckpoints() {
	for index := range w.checkpoints {
		current := &w.checkpoints[index]
		if !current.containsVolume(w.volume.index) || !w.volume.inUse.covers(interval{current.At, current.At}) {
			continue
		}
		w.checkpointVolumes[index]++
		if slices.ContainsFunc(w.volume.terms, func(term history.Term) bool {
			return term.Start <= current.At && term.End > current.At && !w.isSuspendedThroughout(&term, interval{current.At, current.At}, 0)
		}) {
			w.checkpointHeldVolumes[index]++
		}
	}
}
