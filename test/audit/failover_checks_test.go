//go:build long

package audit

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

const (
	failoverTimeout = 450 * time.Millisecond
	// maxToleratedFault is the longest pause or partition that must not end a term with fast failover.
	maxToleratedFault = 300 * time.Millisecond
	// promisedFailoverTime limits the median time from a fault to the next grant. failoverLimit limits every such time, and adds
	// maxPromptDelay for each of the eight wake-ups from the beacon to the client's record.
	promisedFailoverTime = 600 * time.Millisecond
	failoverLimit        = promisedFailoverTime + 8*maxPromptDelay
	// minJudgedCount is the minimum sample for promisedFailoverTime. If mayDelayFailover leaves fewer takeovers, all of them count.
	minJudgedCount = 10
	// maxTimeoutDecay is the time after a server's pause in which its failover timeout can still be longer (F14).
	maxTimeoutDecay = 5 * time.Second
	// settleDuration is the time without faults after which a server is expected to have a monitor again.
	settleDuration = 3 * time.Second
)

// failoverChecks apply only to a workload with fast failover.
var failoverChecks = []string{"failover time", "resumption"}

func (h *history) usesFastFailover(name string) bool {
	return slices.Contains(h.FastFailoverNodes, name)
}

// isResponsive is hasQuorum for a node with fast failover, which must also keep its terms through one short fault.
// A stall of the host is a pause that the test has not injected.
func (h *history) isResponsive(name string, during interval) bool {
	faultDuration := h.sumStalls(during)
	for _, f := range h.Faults {
		if f.Node == name && f.Kind != faultSeparated && f.intersects(during) {
			faultDuration += f.End - f.Start
		}
	}
	return during.End <= h.End && faultDuration <= maxToleratedFault && !slices.ContainsFunc(h.outages, during.intersects)
}

// wasSuspended reports whether the term that an answer names was suspended throughout its call.
func (h *history) wasSuspended(answer nodeEvent) bool {
	return slices.ContainsFunc(h.suspensions[answer.Volume], func(s nodeEvent) bool {
		return s.node == answer.Server && s.Token == answer.Token && s.Start < answer.Start && answer.End < s.End
	})
}

// mayBeSuspendedByFault reports whether the client of term did not know it to be valid throughout call, at most
// failoverLimit after its node lacked a quorum. "Unknown" is the only right answer about a suspended term (F10).
func (h *history) mayBeSuspendedByFault(term *claim, call interval) bool {
	return h.usesFastFailover(term.node) && !h.hasQuorum(term.node, interval{call.Start - failoverLimit, call.End}) &&
		!slices.ContainsFunc(term.validPeriods, func(period interval) bool { return period.Start <= call.Start && call.End <= period.End })
}

// mayDelayFailover reports whether a limit of docs/design/failover.md applies to f: a recent fault of its node, or an overload
// that the acceptors have reported.
func (h *history) mayDelayFailover(f fault) bool {
	return h.hasFault(f.Node, interval{f.Start - maxTimeoutDecay, f.Start - 1}, faultStopped, faultCutOff) ||
		slices.ContainsFunc(h.Overloads, interval{f.Start - settleDuration, f.Start}.intersects)
}

// checkFailoverTime judges each takeover, except those of mayDelayFailover. The median of all shows that the other checks have
// judged early takeovers.
func (h *history) checkFailoverTime(r *result) {
	var delays, judgedDelays []time.Duration
	lateCount := 0
	for _, f := range h.Faults {
		if !h.usesFastFailover(f.Node) || f.Kind == faultSeparated || f.End-f.Start < failoverRoundDuration || !h.isSettled(f) {
			continue
		}
		h.visitTerms(func(term, next *claim) {
			if term.node != f.Node || term.grantedBy > f.Start-time.Second || term.getEnd() < f.Start || term.releasedAt < f.End {
				return
			}
			window := interval{f.Start - settleDuration, f.Start + failoverLimit}
			if !slices.ContainsFunc(h.claims[term.volume], func(c *claim) bool { return c.node != f.Node && h.isCandidate(c, window) }) {
				return
			}
			delay := min(next.grantedBy, f.End) - h.findEffectiveStart(f) - h.sumStalls(interval{f.Start, window.End})
			if delays = append(delays, delay); !h.mayDelayFailover(f) {
				judgedDelays = append(judgedDelays, delay)
				r.expect(delay <= failoverLimit, term.volume, f.Start, "no grant within %s after the fault of %s", failoverLimit, f.Node)
			} else if delay > failoverLimit {
				lateCount++
			}
		})
	}
	promisedSample := judgedDelays
	if len(judgedDelays) < minJudgedCount && len(delays) >= minJudgedCount {
		promisedSample = delays
	}
	for limit, sample := range map[time.Duration][]time.Duration{failoverLimit: delays, promisedFailoverTime: promisedSample} {
		if slices.Sort(sample); len(sample) > 0 {
			median := sample[len(sample)/2]
			r.expect(median <= limit, 0, h.Start, "the median of %d takeovers came %s after the fault, expected at most %s", len(sample), median, limit)
		}
	}
	r.note = fmt.Sprintf("(%d takeovers within %s; %d after an overload or another fault, %d of them late; %d suspensions)",
		len(judgedDelays), slices.Max(append(judgedDelays, 0)), len(delays)-len(judgedDelays), lateCount, len(h.events[kindSuspended]))
}

// checkResumptions judges the terms with their full duration in MajorityPause, all of whose losses P7 excuses as an outage.
func (h *history) checkResumptions(r *result) {
	pause := h.MajorityPause
	h.visitTerms(func(term, _ *claim) {
		isEstablished := term.grantedBy <= pause.Start-h.Lease/2 && term.getEnd() > pause.Start
		if !h.usesFastFailover(term.node) || !isEstablished || h.hasFault(term.node, pause, faultStopped, faultCutOff) {
			return
		}
		isLost := term.hasExpired && term.deadline < min(pause.End+renewalLimit, term.releasedAt)
		r.expect(!isLost, term.volume, term.deadline, "the term of %s did not outlast a pause of the acceptors", term.node)
	})
}

// isSettled reports whether neither the node of f nor an acceptor had another fault shortly before it.
func (h *history) isSettled(f fault) bool {
	return !slices.ContainsFunc(h.Faults, func(other fault) bool {
		return other != f && (other.Node == f.Node || isAcceptor(other.Node)) && other.intersects(interval{f.Start - settleDuration, f.Start + failoverLimit})
	})
}

// replaceHungHolder makes s1 a server with fast failover that hangs at 5 s, is valid until 5.4 s, and is replaced at 5.5 s.
func (s *sample) replaceHungHolder() {
	s.FastFailoverNodes, s.Faults = []string{"s1"}, []fault{{"s1", faultStopped, interval{5000 * ms, 7000 * ms}}}
	s.first = append(s.first[:2], event{Kind: kindHeld, Token: 5, Start: 4990 * ms, End: 4991 * ms, Deadline: 5400 * ms},
		event{Kind: kindEnded, Token: 5, Start: 4990 * ms, End: 5400 * ms, Detail: reasonExpired})
	s.second[1] = event{Kind: kindHeld, Token: 6, Start: 5500 * ms, End: 5501 * ms, Deadline: 9000 * ms}
	s.observer[0].Server, s.observer[0].Token = "s1", 5
	s.observer[1] = s.observer[0]
}

func TestChecksFailAcrossSuspensions(t *testing.T) {
	for name, testCase := range map[string]struct {
		check   string
		corrupt func(*sample)
	}{
		"early takeover":              {"", func(*sample) {}},
		"grant before the suspension": {"P1 overlap", func(s *sample) { s.second[1].End = 5399 * ms }},
		"resumption after another term": {"P1 overlap", func(s *sample) {
			s.first[3] = event{Kind: kindHeld, Token: 5, Start: 7010 * ms, End: 7011 * ms, Deadline: 7400 * ms}
		}},
		"check passes after the grant": {"P2 stops first", func(s *sample) { s.first[3].Start = 7010 * ms }},
		"answer during a suspension": {"P6 stale answer", func(s *sample) {
			s.first = slices.Insert(s.first, 2, event{Kind: kindSuspended, Token: 5, Start: 2000 * ms, End: 2100 * ms})
		}},
		"answer after the last valid instant":  {"P6 stale answer", func(s *sample) { s.observer[0].Start, s.observer[0].End = 5410*ms, 5420*ms }},
		"short pause ends the term":            {"P7 lost lease", func(s *sample) { s.Faults[0].End = 5300 * ms }},
		"takeover after 700 ms":                {"failover time", func(s *sample) { s.second[1].End = 5700 * ms }},
		"takeover after 700 ms in an overload": {"", func(s *sample) { s.second[1].End, s.Overloads = 5700*ms, []interval{{3000 * ms, 3500 * ms}} }},
		"slow takeover":                        {"failover time", func(s *sample) { s.second[1].End = 6001 * ms }},
	} {
		s := newSample()
		s.replaceHungHolder()
		testCase.corrupt(s)
		if failed := s.listFailedChecks(); (testCase.check == "") != (failed == nil) || failed != nil && !slices.Contains(failed, testCase.check) {
			t.Errorf("%s: failed checks are %v, expected %q", name, failed, testCase.check)
		}
	}
}

// An overload excuses each takeover after 700 ms, but not their median.
func TestPromisedMedianAppliesToExcusedTakeovers(t *testing.T) {
	for _, testCase := range []struct {
		volumeCount, expectedViolationCount int
		delay                               time.Duration
	}{{minJudgedCount, 1, 700 * ms}, {minJudgedCount, 0, promisedFailoverTime}, {minJudgedCount - 1, 0, 700 * ms}} {
		s := newSample()
		s.replaceHungHolder()
		s.second[1].End, s.Overloads = s.Faults[0].Start+testCase.delay, []interval{{3000 * ms, 3500 * ms}}
		for _, events := range []*[]event{&s.first, &s.second} {
			for _, e := range *events {
				for e.Volume = 1; e.Volume < testCase.volumeCount; e.Volume++ {
					*events = append(*events, e)
				}
			}
		}
		r := &result{history: s.buildHistory()}
		if r.history.checkFailoverTime(r); len(r.violations) != testCase.expectedViolationCount {
			t.Errorf("%+v: the violations are %v", testCase, r.violations)
		}
	}
}

// The term of s1 is suspended from 4 to 6 s.
func TestUnknownIsExpectedOnlyInSuspensionAfterFault(t *testing.T) {
	for name, testCase := range map[string]struct {
		faultEnd, askedAt           instant
		usesFastFailover, isExcused bool
	}{
		"suspended after a fault": {4100 * ms, 5000 * ms, true, true},
		"suspended for too long":  {4100 * ms, 5200 * ms, true, false},
		"resumed":                 {5900 * ms, 6100 * ms, true, false},
		"plain lease":             {4100 * ms, 5000 * ms, false, false},
	} {
		s := newSample()
		s.first = append(s.first[:2], event{Kind: kindHeld, Token: 5, Start: 6000 * ms, End: 6001 * ms, Deadline: s.End})
		s.second, s.observer = nil, []event{{Kind: kindLookup, Start: testCase.askedAt, End: testCase.askedAt + 50*ms}}
		s.Faults, s.KilledAt = []fault{{"s1", faultCutOff, interval{3600 * ms, testCase.faultEnd}}}, map[string]instant{"s1.0": s.End}
		if testCase.usesFastFailover {
			s.FastFailoverNodes = []string{"s1"}
		}
		if failed := s.listFailedChecks(); slices.Contains(failed, "unknown share") == testCase.isExcused {
			t.Errorf("%s: failed checks are %v, expected isExcused = %t", name, failed, testCase.isExcused)
		}
	}
}
