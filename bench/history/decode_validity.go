package history

import (
	"cmp"
	"fmt"
	"slices"
)

// termValidity is the state of one term with fast failover while its log is decoded.
type termValidity struct {
	slotIndex int64
	// termIndex is the index in History.Terms.
	termIndex int
	// validUntil is the end of the latest period of validity, or NoTime.
	validUntil Time
}

// validityDecoder turns the validity slots of one log into suspensions and last valid instants.
type validityDecoder struct {
	history   *History
	timelines map[HostID]hostTimeline
	// terms is sorted by slot index, which is also the key of livenessDeadlines.
	terms             []termValidity
	livenessDeadlines map[int64]int64
}

func (d *validityDecoder) addPeriod(slot *[8]int64) error {
	index, hasTerm := slices.BinarySearchFunc(d.terms, slot[validityTermIndex], func(state termValidity, slotIndex int64) int {
		return cmp.Compare(state.slotIndex, slotIndex)
	})
	deadline, hasLiveness := d.livenessDeadlines[slot[validityLivenessIndex]]
	if !hasTerm || !hasLiveness {
		return fmt.Errorf("validity slot for slots %d and %d: %w", slot[validityTermIndex], slot[validityLivenessIndex], errTruncated)
	}
	state := &d.terms[index]
	term := &d.history.Terms[state.termIndex]
	timeline, start := d.timelines[term.Host], Time(slot[validityStart])
	localEnd := Validity{slot[validityFixedUntil], slot[validityLimit]}.computeEnd(deadline)
	end := min(term.End, timeline.convertDeadline(localEnd, term.Start, timeline.findStop(term.Start)))
	if end <= start {
		return nil
	}
	// The first period begins with the grant.
	if state.validUntil != NoTime && state.validUntil < start {
		d.history.Suspensions = append(d.history.Suspensions, Suspension{term.Volume, term.Host, state.validUntil, start})
	}
	state.validUntil = max(state.validUntil, end)
	return nil
}

func (d *validityDecoder) endTerms() {
	for _, state := range d.terms {
		term := &d.history.Terms[state.termIndex]
		end := min(term.End, max(term.Start, state.validUntil))
		term.End, term.SuspendedTail = end, term.End.Sub(end)
	}
}
