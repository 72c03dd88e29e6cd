package packed

import (
	"cmp"
	"errors"
	"slices"
	"sort"
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
)

const (
	// knotInterval is the period from which the probe with the shortest round trip is kept.
	knotInterval = 5 * time.Second
	// maxWander is the assumed limit on how far the rate of one machine's clock against
	// another's departs from its mean between two knots.
	maxWander = 20e-6
	// minOutage is the shortest time without a reply that counts as an outage.
	minOutage = 2 * time.Second
)

// knot maps one local time to the reference clock.
type knot struct {
	Local  history.Time  `json:"local"`
	Offset time.Duration `json:"offset"`
}

// clockMapping is a piecewise linear function through knots, in time order.
type clockMapping []knot

// convert returns the reference time of a local time. Outside the knots it extrapolates
// with the mean rate.
func (m clockMapping) convert(local history.Time) history.Time {
	first, second := m[0], m[len(m)-1]
	if index := sort.Search(len(m), func(index int) bool { return m[index].Local > local }); index > 0 && index < len(m) {
		first, second = m[index-1], m[index]
	}
	if first.Local == second.Local {
		return local.Add(first.Offset)
	}
	rate := float64(second.Offset-first.Offset) / float64(second.Local-first.Local)
	return local.Add(first.Offset + time.Duration(rate*float64(local-first.Local)))
}

// newKnot assumes that the reference clock was read halfway through the round trip, which is
// wrong by at most half of it.
func newKnot(probe history.ClockProbe) knot {
	middle := probe.Sent.Add(probe.RoundTrip / 2)
	return knot{middle, probe.Reference.Sub(middle)}
}

// fitClock returns the mapping that the probes give, and its error bound from the first
// reply to the last probe.
func fitClock(probes []history.ClockProbe) (clockMapping, time.Duration, error) {
	replies := slices.DeleteFunc(slices.Clone(probes), func(probe history.ClockProbe) bool { return probe.Reference == history.Never })
	if len(replies) == 0 {
		return nil, 0, errors.New("no clock probe was answered by machine 0")
	}
	var mapping clockMapping
	var bound, longestGap time.Duration
	previous := replies[0].Sent
	for _, probe := range selectBestProbes(replies) {
		mapping = append(mapping, newKnot(probe))
		bound, longestGap = max(bound, probe.RoundTrip/2), max(longestGap, probe.Sent.Sub(previous))
		previous = probe.Sent
	}
	// Beyond the knots, the error of the mean rate adds to that of the nearest knot.
	overhang := max(mapping[0].Local.Sub(replies[0].Sent), probes[len(probes)-1].Sent.Sub(previous))
	span := max(mapping[len(mapping)-1].Local.Sub(mapping[0].Local), knotInterval)
	bound += time.Duration(2*float64(bound)*float64(overhang)/float64(span) + maxWander*float64(max(longestGap/2, overhang)))
	// Every reply limits the true offset, so one that contradicts the bound widens it.
	for _, probe := range replies {
		middle := newKnot(probe).Local
		if excess := mapping.convert(middle).Sub(probe.Reference).Abs() - probe.RoundTrip/2; excess > bound {
			bound = excess + probe.RoundTrip
		}
	}
	return mapping, bound, nil
}

// selectBestProbes returns the fastest reply of each interval, except where queues delayed
// all of them.
func selectBestProbes(replies []history.ClockProbe) []history.ClockProbe {
	var best []history.ClockProbe
	intervalEnd := history.NoTime
	for _, probe := range replies {
		if probe.Sent >= intervalEnd {
			best, intervalEnd = append(best, probe), probe.Sent.Add(knotInterval)
		} else if probe.RoundTrip < best[len(best)-1].RoundTrip {
			best[len(best)-1] = probe
		}
	}
	byRoundTrip := slices.SortedFunc(slices.Values(best), func(a, b history.ClockProbe) int { return cmp.Compare(a.RoundTrip, b.RoundTrip) })
	limit := byRoundTrip[len(best)/2].RoundTrip * 3 / 2
	return slices.DeleteFunc(best, func(probe history.ClockProbe) bool { return probe.RoundTrip > limit })
}

// describeMachine derives everything except the clock from the probes.
func describeMachine(h *history.History, mapping clockMapping) history.Machine {
	machine := history.Machine{CoreCount: h.Share.CoreCount, HasStopped: h.Probes[len(h.Probes)-1].Sent < h.End}
	lastContact, secondStart := history.Never, 0
	for index, probe := range h.Probes {
		if probe.Reference != history.Never || index == len(h.Probes)-1 {
			if lastContact != history.Never && probe.Sent.Sub(lastContact) >= minOutage && probe.Sent > 0 {
				machine.Outages = append(machine.Outages, history.Outage{Start: mapping.convert(lastContact), End: mapping.convert(probe.Sent)})
			}
			lastContact = probe.Sent
		}
		if probe.Sent <= 0 || probe.Sent > h.End || index == 0 {
			secondStart = index
			continue
		}
		machine.CPU += probe.MachineCPU - h.Probes[index-1].MachineCPU
		if base := h.Probes[secondStart]; probe.Sent.Sub(base.Sent) >= time.Second {
			machine.PeakCores = max(machine.PeakCores, float64(probe.MachineCPU-base.MachineCPU)/float64(probe.Sent-base.Sent))
			secondStart = index
		}
	}
	return machine
}
