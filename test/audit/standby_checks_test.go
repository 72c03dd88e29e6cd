//go:build long

package audit

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// isRegistered reports whether c had a renewal interval and 1 s to tell the holder of term that it waits.
func (h *history) isRegistered(c, term *claim, during interval) bool {
	during.Start -= h.Renew + time.Second
	return c.node != term.node && term.grantedBy <= during.Start && h.isCandidate(c, during) && h.canTalk(c.node, term.node, during)
}

// isDraining reports whether the agent of c drains during the interval. It then confirms no further handover, although
// it stays a standby for one that it has confirmed.
func (h *history) isDraining(c *claim, during interval) bool {
	return slices.ContainsFunc(h.Drains[c.node], during.intersects)
}

const (
	// maxTimeoutCountUnderLoss applies to the up to 1,300 calls that a workload makes under loss, where the promise is
	// probabilistic. If 1 of 10,000 of those times out, 0.03% of the runs exceed it, and if 1 of 200 does, 96%.
	// TestStandbyConfirmsDespiteLoss in test/protocol requires 1 of 30,000.
	maxTimeoutCountUnderLoss = 2
	// minStandbyTimeout is the documented 300 ms on a clock that is 1% fast. An earlier failure is the cell's
	// denial of the standby, which lost datagrams do not explain.
	minStandbyTimeout = transferDelay * 99 / 100
)

// checkStandbyAnswers judges Transfer and ConfirmStandby: a standby that was stopped during the whole
// call does not confirm, and one that is registered does.
func (h *history) checkStandbyAnswers(r *result) {
	stoppedCount, lossCallCount, lossTimeoutCount := 0, 0, 0
	for _, e := range h.events[kindConfirm] {
		during := interval{e.Start, e.End}
		standbys := slices.DeleteFunc(slices.Clone(h.claims[e.Volume]), func(c *claim) bool {
			return c.node == e.node || e.Server != "" && c.node != e.Server
		})
		isStopped := func(c *claim) bool {
			return slices.ContainsFunc(h.Faults, func(f fault) bool {
				// The client of an agent can be stopped while the agent answers.
				return f.Node == c.node && !isAgent(c.node) && f.Kind == faultStopped &&
					h.findEffectiveStart(f)+pollInterval <= e.Start && e.End <= f.End-releaseLimit
			})
		}
		canAnswer :=
			slices.ContainsFunc(standbys, func(c *claim) bool { return !isStopped(c) })
		if !canAnswer && len(standbys) > 0 {
			stoppedCount++
		}
		isUnderLoss := slices.ContainsFunc(h.LossPeriods, during.intersects)
		if isUnderLoss {
			lossCallCount++
		}
		if e.Detail == "" {
			r.expect(canAnswer, e.Volume, e.Start, "a stopped standby %q answered %s", e.Server, e.node)
			continue
		}
		if h.isStalledCall(during) {
			continue
		}
		for _, term := range h.terms[e.Volume] {
			if term.node == e.node && term.grantedBy <= e.Start && e.End <= min(term.lastValidAt, term.endedBy) {
				hasFailed := slices.ContainsFunc(standbys, func(c *claim) bool { return h.isRegistered(c, term, during) && !h.isDraining(c, during) })
				isTimeoutUnderLoss := hasFailed && isUnderLoss && e.End-e.Start >= minStandbyTimeout
				if isTimeoutUnderLoss {
					lossTimeoutCount++
				}
				r.expect(!hasFailed || isTimeoutUnderLoss && lossTimeoutCount <= maxTimeoutCountUnderLoss,
					e.Volume, e.Start, "%s found no standby %q by %s s", e.node, e.Server, h.formatInstant(e.End))
			}
		}
	}
	r.note = fmt.Sprintf("(%d calls with only stopped standbys; %d of %d timed out under loss)", stoppedCount, lossTimeoutCount, lossCallCount)
}

// The calls start at 1.6 s.
func TestLossExcusesOnlyFewTimeoutsOfStandbyChecks(t *testing.T) {
	for name, testCase := range map[string]struct {
		loss        interval
		failedAt    instant
		failedCount int
		isExcused   bool
	}{
		"few timeouts":      {interval{1000 * ms, 2000 * ms}, 1900 * ms, maxTimeoutCountUnderLoss, true},
		"too many timeouts": {interval{1000 * ms, 2000 * ms}, 1900 * ms, maxTimeoutCountUnderLoss + 1, false},
		"loss has ended":    {interval{1000 * ms, 1599 * ms}, 1900 * ms, 1, false},
		"denial":            {interval{1000 * ms, 2000 * ms}, 1890 * ms, 1, false},
	} {
		s := newSample()
		s.Renew, s.LossPeriods = 300*ms, []interval{testCase.loss}
		s.first = append(s.first, slices.Repeat([]event{{Kind: kindConfirm, Start: 1600 * ms, End: testCase.failedAt, Detail: reasonNoStandby}}, testCase.failedCount)...)
		if failed := s.listFailedChecks(); slices.Contains(failed, "standby answer") == testCase.isExcused {
			t.Errorf("%s: failed checks are %v, expected isExcused = %t", name, failed, testCase.isExcused)
		}
	}
}

// inversionAllowance covers the sampling error of a run with few contests.
const inversionAllowance = 3

// checkRankOrder allows a higher rank to win 5% of the contests between registered standbys, because
// ranks are only about 20 ms apart.
func (h *history) checkRankOrder(r *result) {
	var contests, inversions [2][]*claim // After an expiry, and after a release.
	h.visitTerms(func(term, next *claim) {
		if term.target != "" || next.grantedBy == never || h.sumStalls(interval{max(term.getEnd(), next.grantedBy-transferDelay), next.grantedBy}) > 0 {
			return
		}
		kind, lastContact := 0, term.lastValidAt-h.Lease
		if term.releasedAt < term.deadline {
			kind, lastContact = 1, term.releasedAt
		}
		isContestant := func(c *claim) bool {
			return h.isRegistered(c, term, interval{lastContact, lastContact}) && h.isCandidate(c, interval{lastContact, next.grantedBy})
		}
		rivals := slices.DeleteFunc(slices.Clone(h.claims[term.volume]), func(c *claim) bool { return c.rank == next.rank || !isContestant(c) })
		if len(rivals) > 0 && isContestant(next) {
			contests[kind] = append(contests[kind], next)
			if slices.ContainsFunc(rivals, func(c *claim) bool { return c.rank < next.rank }) {
				inversions[kind] = append(inversions[kind], next)
			}
		}
	})
	for kind, name := range []string{"expiry", "release"} {
		r.note += fmt.Sprintf("(%s: %d of %d) ", name, len(inversions[kind]), len(contests[kind]))
		for _, winner := range contests[kind] {
			r.expect(len(inversions[kind]) <= inversionAllowance+len(contests[kind])/20 || !slices.Contains(inversions[kind], winner),
				winner.volume, winner.grantedBy, "%s won with rank %d against a lower rank", winner.node, winner.rank)
		}
	}
}
