//go:build long

package audit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"
)

const (
	grantLimit    = 5 * time.Second
	releaseLimit  = time.Second
	transferDelay = 300 * time.Millisecond
	// interruptedReleaseLimit is a contested first grant (S7) and releaseLimit, from the fault of a third candidate.
	interruptedReleaseLimit = 2300 * time.Millisecond
	// renewalLimit is the time with a quorum in which a holder must succeed in renewing.
	renewalLimit = time.Second
	// lookupLimit is the documented 2.2 s, with time to schedule the caller.
	lookupLimit = 2500 * time.Millisecond
)

type check struct {
	name string
	run  func(*history, *result)
}

type result struct {
	check
	history     *history
	note        string
	judgedCount int
	violations  []violation
}

type violation struct {
	volume int
	at     instant
	text   string
}

// describeViolations returns the count and the first violation of each 2 s of the run.
func (r *result) describeViolations() string {
	slices.SortFunc(r.violations, func(a, b violation) int { return cmp.Compare(a.at, b.at) })
	var text strings.Builder
	for rest := r.violations; len(rest) > 0; {
		first := rest[0]
		count := sort.Search(len(rest), func(index int) bool { return rest[index].at > first.at+2*time.Second })
		fmt.Fprintf(&text, "\n%d from %s s, such as volume %d: %s%s",
			count, r.history.formatInstant(first.at), first.volume, first.text, r.history.describeVolume(first.volume, first.at))
		rest = rest[count:]
	}
	return text.String()
}

func (r *result) expect(isMet bool, volume int, at instant, format string, arguments ...any) {
	r.judgedCount++
	if !isMet {
		r.violations = append(r.violations, violation{volume, at, fmt.Sprintf(format, arguments...)})
	}
}

var checks = []check{
	{"P1 overlap", (*history).checkOverlap}, {"P2 stops first", (*history).checkStopsFirst},
	{"P3 restart wait", (*history).checkRestartWait}, {"P4 grant", (*history).checkGrantDelay},
	{"P5 release", (*history).checkReleaseDelay}, {"P6 stale answer", (*history).checkAnswers},
	{"P7 lost lease", (*history).checkLostLeases}, {"token order", (*history).checkTokenOrder},
	{"minimum token", (*history).checkMinToken}, {"transfer target", (*history).checkTransferTarget},
	{"standby answer", (*history).checkStandbyAnswers}, {"rank order", (*history).checkRankOrder},
	{"watch interval", (*history).checkWatchInterval}, {"failover time", (*history).checkFailoverTime},
	{"resumption", (*history).checkResumptions}, {"lookup timeout", (*history).checkLookupTimeout},
	{"unknown share", (*history).checkUnknownShare}, {"API contract", (*history).checkContract},
}

func (h *history) judge() (results []*result) {
	for _, c := range checks {
		results = append(results, h.runCheck(c))
	}
	return results
}

func (h *history) runCheck(c check) *result {
	r := &result{check: c, history: h}
	c.run(h, r)
	return r
}

// visitTerms passes each term with its successor, which has no grant if there is none.
func (h *history) visitTerms(visit func(term, next *claim)) {
	for _, terms := range h.terms {
		for index, term := range terms {
			next := &claim{grantedBy: never}
			if index+1 < len(terms) {
				next = terms[index+1]
			}
			visit(term, next)
		}
	}
}

func (h *history) checkOverlap(r *result) {
	h.visitTerms(func(term, next *claim) {
		r.expect(term.getEnd() <= next.grantedBy, term.volume, next.grantedBy, "%s was granted a lease that %s held", next.node, term.node)
	})
}

func (h *history) checkStopsFirst(r *result) {
	h.visitTerms(func(term, next *claim) {
		r.expect(term.lastValidAt <= next.grantedBy, term.volume, term.lastValidAt, "%s passed a check after the grant to %s", term.node, next.node)
	})
}

// checkRestartWait uses the restart of a majority: any deadline more than one lease after the kill
// needs the vote of a restarted acceptor, so none may be seen during the restart wait.
func (h *history) checkRestartWait(r *result) {
	waitEnd := h.MajorityKilledAt + h.Lease
	for _, e := range h.events[kindHeld] {
		if h.MajorityKilledAt-h.Renew <= e.End && e.End <= waitEnd {
			r.expect(e.Deadline <= max(e.End, waitEnd) && (e.End < h.MajorityKilledAt || h.isRequestedBefore(e, h.MajorityKilledAt)),
				e.Volume, e.End, "%s got a vote of a restarted majority", e.node)
		}
	}
}

func (h *history) isRequestedBefore(e nodeEvent, at instant) bool {
	return slices.ContainsFunc(h.claims[e.Volume], func(c *claim) bool { return c.node == e.node && c.token == e.Token && c.requestedAt < at })
}

func (h *history) checkGrantDelay(r *result) {
	checkGap := func(volume int, gap interval) {
		var waiting string
		for start := gap.Start; waiting == "" && start+grantLimit < min(gap.End, h.End); start += 50 * time.Millisecond {
			window := interval{start, start + grantLimit}
			window.End += h.sumStalls(window)
			for _, c := range h.claims[volume] {
				if window.End < min(gap.End, h.End) && h.isCandidate(c, window) {
					waiting = c.node
				}
			}
		}
		r.expect(waiting == "", volume, gap.Start, "no holder until %s s, although %s had a quorum for 5 s", h.formatInstant(gap.End), waiting)
	}
	for volume := range h.claims {
		start := h.Start
		for _, term := range h.terms[volume] {
			checkGap(volume, interval{start, term.grantedBy})
			start = h.findLatestEnd(term)
		}
		checkGap(volume, interval{start, never})
	}
}

// findLatestEnd returns when the cell could know that a term is over.
func (h *history) findLatestEnd(term *claim) instant {
	switch {
	case isCommand(term.node): // The command does not see its deadline.
		return term.deadline + h.Lease
	case term.releasedAt < term.deadline && h.hasQuorum(term.node, interval{term.releasedAt, term.releasedAt + releaseLimit}):
		return term.releasedAt
	case isAgent(term.node) || h.usesFastFailover(term.node): // The keep-alive or failover timeout shortens the deadlines that the client sees.
		return max(term.deadline, term.lastValidAt+h.Lease)
	}
	return term.deadline
}

// findHandoverDeadline returns by when another server must hold the released term's volume. A third candidate that
// loses its quorum may have proposed, and then blocks the volume for a first grant (known bug 60).
func (h *history) findHandoverDeadline(term *claim) instant {
	deadline := term.releasedAt + releaseLimit
	for _, f := range h.Faults {
		isNear := f.Kind != faultSeparated && f.Node != term.node && (f.Start-term.releasedAt).Abs() <= releaseLimit
		for _, c := range h.claims[term.volume] {
			if !isNear || c.node != f.Node || f.Start < c.requestedAt || f.Start > min(c.endedBy, c.processEnd+time.Second) {
				continue
			}
			if f.Kind == faultStopped && !isAgent(c.node) && h.findEffectiveStart(f) < term.releasedAt {
				continue
			}
			limit := interruptedReleaseLimit
			// The agent may have won before its client recorded that. Then the client died, or the agent stopped.
			hasClientDied := c.token == 0 && c.endedBy == never
			hasAgentStopped := f.Kind == faultStopped && term.releasedAt < f.Start && f.Start < c.grantedBy
			if isAgent(c.node) && (hasClientDied || hasAgentStopped) {
				limit = keepAliveTimeout + releaseLimit
			}
			deadline = max(deadline, h.findEffectiveStart(f)+limit)
		}
	}
	return deadline
}

// mayHaveUnreportedTerm reports whether a draining agent may have held the volume between term and next. Its standby stays for a
// handover that it has confirmed, and the drain passes a grant on at once, even before the agent's client has seen it.
func (h *history) mayHaveUnreportedTerm(term, next *claim) bool {
	return slices.ContainsFunc(h.claims[term.volume], func(c *claim) bool {
		return c.node != term.node && c.grantedBy == never && c.endedBy <= next.grantedBy+releaseLimit &&
			c.isEndedByDrain(interval{term.releasedAt, next.grantedBy})
	})
}

func (h *history) checkReleaseDelay(r *result) {
	var delays []time.Duration
	excusedCount := 0
	h.visitTerms(func(term, next *claim) {
		hasStandby := func(during interval) bool {
			return slices.ContainsFunc(h.claims[term.volume], func(c *claim) bool {
				return c.node != term.node && h.isCandidate(c, interval{during.Start, min(during.End, next.grantedBy)}) && h.hasQuorum(c.node, during)
			})
		}
		window := interval{term.releasedAt, term.releasedAt + releaseLimit}
		window.End += h.sumStalls(window)
		if term.releasedAt >= term.deadline || !h.hasQuorum(term.node, window) || !hasStandby(window) {
			return
		}
		// A request is recorded before it is sent, so the releaser may win against one that is still under way.
		mayWinAgain := !hasStandby(interval{window.Start - releaseLimit, window.End}) || h.mayHaveUnreportedTerm(term, next)
		isPrompt := next.grantedBy <= window.End && (next.node != term.node || mayWinAgain)
		if deadline := h.findHandoverDeadline(term); !isPrompt && deadline > window.End && (next.grantedBy <= deadline || !hasStandby(interval{window.Start, deadline})) {
			excusedCount++
			return
		}
		delays = append(delays, next.grantedBy-term.releasedAt)
		r.expect(isPrompt, term.volume, term.releasedAt, "no grant to another server within 1 s after the release by %s", term.node)
	})
	if slices.Sort(delays); len(delays) > 0 {
		r.note = fmt.Sprintf("(median %s, p99 %s, maximum %s; late: %d with an interrupted rival, known bug 60)",
			delays[len(delays)/2], delays[len(delays)*99/100], slices.Max(delays), excusedCount)
	}
}

func (h *history) checkLostLeases(r *result) {
	for volume, claims := range h.claims {
		for _, c := range claims {
			if c.token == 0 {
				continue
			}
			end := c.endedBy
			if isAgent(c.node) && c.grantedBy != never { // An agent's client learns of the expiry later.
				end = c.deadline
			}
			hasQuorum := h.hasQuorum
			if h.usesFastFailover(c.node) {
				hasQuorum = h.isResponsive
			}
			isLost := c.hasExpired && c.releasedAt > end && hasQuorum(c.node, interval{end - renewalLimit, end})
			r.expect(!isLost, volume, end, "the lease of %s expired although it had a quorum", c.node)
		}
	}
	// A wrapper stops its command ahead of the deadline, so any outage in the last lease duration explains that.
	for _, e := range h.events[kindWrapper] {
		isLost := e.Detail == reasonExpired && h.hasQuorum(e.Server, interval{e.End - h.Lease - renewalLimit, e.End})
		r.expect(!isLost, e.Volume, e.End, "the wrapper %s lost its lease although it had a quorum", e.Server)
	}
}

func (h *history) checkTokenOrder(r *result) {
	h.visitTerms(func(term, next *claim) {
		if next.grantedBy != never {
			r.expect(next.token > term.token, term.volume, next.grantedBy, "token %d follows token %d", next.token, term.token)
		}
	})
}

func (h *history) checkMinToken(r *result) {
	h.visitTerms(func(term, _ *claim) {
		if term.minToken > 0 {
			r.expect(term.token > term.minToken, term.volume, term.grantedBy, "token %d is not above the minimum %d", term.token, term.minToken)
		}
	})
}

// checkTransferTarget expects the target to win against every standby that had time to register with the holder,
// unless its own drain withdraws it meanwhile.
func (h *history) checkTransferTarget(r *result) {
	h.visitTerms(func(term, next *claim) {
		window := interval{term.releasedAt - releaseLimit, term.releasedAt + transferDelay}
		if term.target == "" || term.releasedAt >= term.deadline || next.grantedBy >= window.End || !h.canTalk(term.node, term.target, window) {
			return
		}
		if h.sumStalls(interval{term.releasedAt, next.grantedBy}) > 0 {
			return
		}
		if slices.ContainsFunc(h.claims[term.volume], func(c *claim) bool {
			return c.node == term.target && c.isEndedByDrain(interval{term.releasedAt, next.grantedBy})
		}) {
			return
		}
		isRegistered := !isCommand(next.node) && max(term.grantedBy, next.requestedAt) <= window.Start && h.canTalk(term.node, next.node, window)
		if isRegistered || next.node == term.node {
			r.expect(next.node == term.target, term.volume, term.releasedAt, "%s took a lease that was transferred to %s", next.node, term.target)
		}
	})
}

// findCoveringTerm returns the term that certainly lasted throughout the interval, or nil.
func (h *history) findCoveringTerm(volume int, during interval) *claim {
	for _, term := range h.terms[volume] {
		if term.grantedBy <= during.Start && during.End <= term.getEnd() {
			return term
		}
	}
	return nil
}

// canHaveHeld reports whether c can be the term that an answer names.
func (h *history) canHaveHeld(c *claim, e nodeEvent) bool {
	if c.node != e.Server || c.requestedAt > e.End || c.endedBy < e.Start {
		return false
	}
	if c.token == e.Token {
		return !slices.ContainsFunc(h.terms[c.volume], func(other *claim) bool {
			return c.grantedBy < other.grantedBy && other.grantedBy < e.Start
		})
	}
	// A crashed client can miss a grant. An agent releases one that its client has missed, and can win again.
	canMissGrant := c.token == 0 && c.endedBy == never || isAgent(c.node) && e.Start < c.grantedBy
	return canMissGrant && e.Start <= c.processEnd+2*h.Lease && h.fitsTokenOrder(e)
}

// canWrapperHaveHeld reports whether an answer can name a term that `volease run` lost before its command recorded anything.
func (h *history) canWrapperHaveHeld(e nodeEvent) bool {
	isRunning := slices.ContainsFunc(h.events[kindWrapper], func(wrapper nodeEvent) bool {
		return wrapper.Server == e.Server && wrapper.Volume == e.Volume && (interval{wrapper.Start, wrapper.End}).intersects(interval{e.Start, e.End})
	})
	return isRunning && !h.hasQuorum(e.Server, interval{e.Start - h.Lease, e.End + h.Lease}) && h.fitsTokenOrder(e) &&
		!slices.ContainsFunc(h.claims[e.Volume], func(c *claim) bool { return c.token == e.Token })
}

// fitsTokenOrder reports whether the token of an unrecorded term is above those of the terms that began
// before the answer's call, and below those of the terms that began after its return.
func (h *history) fitsTokenOrder(e nodeEvent) bool {
	return !slices.ContainsFunc(h.terms[e.Volume], func(term *claim) bool {
		if term.grantedBy < e.Start {
			return term.token >= e.Token
		}
		return e.End < term.grantedBy && term.token <= e.Token
	})
}

func (h *history) checkAnswers(r *result) {
	for _, e := range slices.Concat(h.events[kindLookup], h.events[kindWatch]) {
		if e.Server == "" {
			continue
		}
		var isPossible bool
		if term := h.findCoveringTerm(e.Volume, interval{e.Start, e.End}); term != nil {
			isPossible = term.node == e.Server && term.token == e.Token
		} else {
			isPossible = slices.ContainsFunc(h.claims[e.Volume], func(c *claim) bool { return h.canHaveHeld(c, e) }) || h.canWrapperHaveHeld(e)
		}
		r.expect(isPossible && !h.wasSuspended(e), e.Volume, e.Start, "a %s of %s that returned at %s s named %s with token %d", e.Kind, e.node, h.formatInstant(e.End), e.Server, e.Token)
	}
}

// checkWatchInterval expects an observation per renewal interval, with time to detect a fault.
func (h *history) checkWatchInterval(r *result) {
	type key struct {
		node   string
		volume int
		// streamStart selects one stream of an agent's client, or is 0 for all of the node's reports.
		streamStart instant
	}
	limit := h.Renew*3/2 + max(700*time.Millisecond, h.Renew/3)
	var longestGap time.Duration
	previous := map[key]instant{}
	checkGap := func(k key, end instant) {
		if gap := (interval{previous[k], end}); gap.Start != 0 && !h.hasFault(k.node, gap, faultStopped) {
			longestGap = max(longestGap, end-gap.Start)
			r.expect(h.isWithinLimit(gap, limit), k.volume, gap.Start, "the watch of %s was silent for %s", k.node, end-gap.Start)
		}
	}
	for _, e := range h.events[kindWatchStart] {
		k := key{node: e.node, volume: e.Volume}
		if isAgent(e.node) {
			k.streamStart = e.Start
		}
		previous[k] = min(cmp.Or(previous[k], e.Start), e.Start)
	}
	slices.SortFunc(h.events[kindWatch], func(a, b nodeEvent) int { return cmp.Compare(a.End, b.End) })
	for _, e := range h.events[kindWatch] {
		k := key{node: e.node, volume: e.Volume}
		checkGap(k, e.End)
		previous[k] = e.End
		if isAgent(e.node) {
			k.streamStart = e.Start
			previous[k] = max(previous[k], e.Start)
			checkGap(k, e.End)
			previous[k] = e.End
		}
		if !isAgent(e.node) && !h.hasFault(e.node, interval{e.Start, e.End}, faultStopped) { // An old AskedAt would make P6 vacuous.
			r.expect(h.isWithinLimit(interval{e.Start, e.End}, limit), e.Volume, e.End, "the watch of %s reported an answer that was %s old", e.node, e.End-e.Start)
		}
	}
	streamEnds := map[key]instant{}
	for _, e := range h.events[kindWatchEnd] {
		streamEnds[key{node: e.node, streamStart: e.Start}] = min(e.End, h.End)
	}
	for k := range previous {
		checkGap(k, cmp.Or(streamEnds[key{node: k.node, streamStart: k.streamStart}], h.End))
	}
	r.note = fmt.Sprintf("(longest gap %s, renewal interval %s)", longestGap, h.Renew)
}

func (h *history) checkLookupTimeout(r *result) {
	for _, e := range h.events[kindLookup] {
		if !h.hasFault(e.node, interval{e.Start, e.End}, faultStopped) {
			limit := lookupLimit
			if isAgent(e.node) { // Its calls are batches, which can take twice as long.
				limit *= 2
			}
			r.expect(h.isWithinLimit(interval{e.Start, e.End}, limit), e.Volume, e.Start, "a lookup of %s took %s", e.node, e.End-e.Start)
		}
	}
}

// checkUnknownShare keeps "unknown" from passing P6: each client may get it for at most 1% of the
// questions about a volume whose holder it can talk to.
func (h *history) checkUnknownShare(r *result) {
	for _, kind := range []string{kindLookup, kindWatch} {
		counts, unknown := map[string]int{}, map[string][]nodeEvent{}
		totalCount, unknownCount := 0, 0
		for _, e := range h.events[kind] {
			during := interval{e.Start, e.End}
			if h.isStalledCall(during) {
				continue
			}
			// A killed holder's term lasts until its deadline, but the process that replaced it cannot answer for it.
			term := h.findCoveringTerm(e.Volume, during)
			if term != nil && e.End <= term.processEnd && h.canTalk(e.node, term.node, during) && !h.mayBeSuspendedByFault(term, during) {
				counts[e.node]++
				totalCount++
				if e.Server == "" {
					unknown[e.node] = append(unknown[e.node], e)
					unknownCount++
				}
			}
		}
		for name, count := range counts {
			example := append(unknown[name], nodeEvent{})[len(unknown[name])/2]
			r.expect(len(unknown[name]) <= count/100, example.Volume, example.Start, "%d of %d %s answers of %s were unknown", len(unknown[name]), count, kind, name)
		}
		if totalCount > 0 { // Otherwise nothing was judged.
			r.expect(unknownCount <= totalCount/1000, 0, h.Start, "%d of all %d %s answers were unknown", unknownCount, totalCount, kind)
		}
		r.note += fmt.Sprintf("(%s: %d of %d%s) ", kind, unknownCount, totalCount, h.describeUnknownAnswers(unknown))
	}
}

// describeUnknownAnswers lists the largest groups of answers that share a client, a holder and a second of the run.
func (h *history) describeUnknownAnswers(answersByNode map[string][]nodeEvent) string {
	const maxGroupCount = 8
	counts := map[string]int{}
	for name, answers := range answersByNode {
		for _, e := range answers {
			holder := h.findCoveringTerm(e.Volume, interval{e.Start, e.End}).node
			counts[fmt.Sprintf("of %s about %s at %d s", name, holder, (e.End-h.Start)/time.Second)]++
		}
	}
	groups := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
	var text strings.Builder
	for _, group := range groups[:min(len(groups), maxGroupCount)] {
		fmt.Fprintf(&text, "; %d %s", counts[group], group)
	}
	return text.String()
}

func (h *history) checkContract(r *result) {
	r.judgedCount = len(h.events[kindHeld])
	for _, e := range h.events[kindContract] {
		r.expect(false, e.Volume, e.End, "%s: %s", e.node, e.Detail)
	}
}
