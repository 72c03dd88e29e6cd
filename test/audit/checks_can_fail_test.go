//go:build long

package audit

import (
	"slices"
	"testing"
	"time"
)

const ms = time.Millisecond

// sample is a small correct run: s1 transfers volume 0 to s2 at 2 s, and v1 observes it.
type sample struct {
	manifest
	first, second, observer []event
}

func newSample() *sample {
	return &sample{
		manifest: manifest{Lease: 4000 * ms, Renew: 1200 * ms, Start: 100 * ms, End: 9000 * ms, MajorityKilledAt: 20_000 * ms},
		first: []event{
			{Kind: kindRequest, Start: 100 * ms, Token: 4},
			{Kind: kindHeld, Token: 5, Start: 200 * ms, End: 201 * ms, Deadline: 4000 * ms},
			{Kind: kindRelease, Server: "s2", Start: 2000 * ms},
			{Kind: kindEnded, Token: 5, Start: 1990 * ms, End: 2001 * ms},
		},
		second: []event{
			{Kind: kindRequest, Start: 100 * ms},
			{Kind: kindHeld, Token: 6, Start: 2010 * ms, End: 2011 * ms, Deadline: 6000 * ms},
			{Kind: kindHeld, Token: 6, Start: 8900 * ms, End: 8901 * ms, Deadline: 12_000 * ms},
		},
		observer: []event{
			{Kind: kindLookup, Server: "s2", Token: 6, Start: 2005 * ms, End: 2008 * ms},
			{Kind: kindLookup, Server: "s2", Token: 6, Start: 3000 * ms, End: 3001 * ms},
			{Kind: kindWatch, Server: "s2", Token: 6, Start: 7000 * ms, End: 7001 * ms},
			{Kind: kindWatch, Server: "s2", Token: 6, Start: 8200 * ms, End: 8201 * ms},
		},
	}
}

func (s *sample) buildHistory() *history {
	return buildHistory(s.manifest, map[string][]event{"s1.0": s.first, "s2.0": s.second, "v1.0": s.observer})
}

func (s *sample) listFailedChecks() (names []string) {
	for _, r := range s.buildHistory().judge() {
		if len(r.violations) > 0 {
			names = append(names, r.name)
		}
	}
	return names
}

// badHistories has changes of the sample, and the check that each must fail.
var badHistories = []struct {
	check   string
	corrupt func(*sample)
}{
	{"P1 overlap", func(s *sample) { s.second[1].End = 1999 * ms }},
	{"P1 overlap", func(s *sample) { s.first = s.first[:2] }}, // A crashed holder counts until its deadline.
	{"P2 stops first", func(s *sample) { s.first[3].Start = 2012 * ms }},
	{"P3 restart wait", func(s *sample) { s.MajorityKilledAt = 7000 * ms }},
	{"P4 grant", func(s *sample) { s.second[1].End = 7100 * ms }},
	{"P5 release", func(s *sample) { s.second[1].End = 3001 * ms }},
	{"P6 stale answer", func(s *sample) { s.observer[0].Server, s.observer[0].Token = "s1", 5 }},
	{"P6 stale answer", func(s *sample) { s.observer[2].Token = 5 }},
	{"P4 grant", func(s *sample) { // The standby hangs.
		s.second, s.KilledAt = s.second[:1], map[string]instant{"s2.0": s.End}
	}},
	{"P5 release", func(s *sample) { // The releaser wins again.
		s.first = append(s.first, event{Kind: kindRequest, Start: 2002 * ms}, s.second[1])
		s.second, s.KilledAt = s.second[:1], map[string]instant{"s2.0": s.End}
	}},
	{"P5 release", func(s *sample) { // A third candidate's fault does not excuse 4.9 s.
		s.observer = append(s.observer, event{Kind: kindRequest, Start: 100 * ms})
		s.Faults, s.second[1].End, s.second[1].Deadline = []fault{{"v1", faultStopped, interval{2005 * ms, s.End}}}, 6900*ms, 9000*ms
	}},
	{"P6 stale answer", func(s *sample) { // No such wrapper ran.
		s.observer[0].Server, s.observer[0].Token, s.second[1].Token, s.second[2].Token = "r1", 6, 7, 7
		s.observer, s.Faults = s.observer[:1], []fault{{"r1", faultCutOff, interval{2008 * ms, s.End}}}
	}},
	{"P7 lost lease", func(s *sample) {
		s.observer = append(s.observer, event{Kind: kindWrapper, Server: "r1", Start: 100 * ms, End: 8000 * ms, Detail: reasonExpired})
	}},
	{"watch interval", func(s *sample) { // The volume is never reported.
		s.observer = append(s.observer, event{Kind: kindWatchStart, Volume: 1, Start: 100 * ms})
	}},
	{"P7 lost lease", func(s *sample) {
		s.second = append(s.second[:2], event{Kind: kindEnded, Token: 6, End: 6000 * ms, Detail: reasonExpired})
	}},
	{"token order", func(s *sample) { s.first[1].Token, s.first[3].Token = 6, 6 }},
	{"minimum token", func(s *sample) { s.first[0].Token = 5 }},
	{"transfer target", func(s *sample) { s.first[2].Server = "s3" }},
	{"watch interval", func(s *sample) { s.observer[2].Start, s.observer[2].End = 5000*ms, 5001*ms }},
	{"watch interval", func(s *sample) { s.observer[3].Start = 5000 * ms }},
	{"standby answer", func(s *sample) {
		s.first = append(s.first, event{Kind: kindConfirm, Server: "s2", Start: 500 * ms, End: 501 * ms})
		s.Faults = []fault{{"s2", faultStopped, interval{400 * ms, 1600 * ms}}}
	}},
	{"standby answer", func(s *sample) {
		s.Renew = 300 * ms
		s.first = append(s.first, event{Kind: kindConfirm, Start: 1600 * ms, End: 1900 * ms, Detail: reasonNoStandby})
	}},
	{"rank order", func(s *sample) {
		s.Renew, s.first[2].Server, s.second[0].Rank = 300*ms, "", 1
		s.observer = append(s.observer, event{Kind: kindRequest, Start: 100 * ms})
		for _, events := range []*[]event{&s.first, &s.second, &s.observer} {
			for _, e := range *events {
				for e.Volume = 1; e.Volume <= inversionAllowance; e.Volume++ {
					*events = append(*events, e)
				}
			}
		}
	}},
	{"watch interval", func(s *sample) { s.End = 11_000 * ms }},
	{"lookup timeout", func(s *sample) { s.observer[1].End = 5600 * ms }},
	{"unknown share", func(s *sample) { s.observer[1].Server = "" }},
	{"failover time", func(s *sample) { s.replaceHungHolder(); s.second[1].End = 6001 * ms }},
	{"resumption", func(s *sample) {
		s.replaceHungHolder()
		s.Faults, s.MajorityPause = nil, interval{5000 * ms, 6500 * ms}
	}},
	{"API contract", func(s *sample) { s.second = append(s.second, event{Kind: kindContract}) }},
}

func TestEveryCheckCanFail(t *testing.T) {
	if failed := newSample().listFailedChecks(); failed != nil {
		t.Fatalf("the correct sample fails %v", failed)
	}
	untested := map[string]bool{}
	for _, r := range buildHistory(manifest{}, nil).judge() {
		untested[r.name] = true
	}
	for index, testCase := range badHistories {
		s := newSample()
		testCase.corrupt(s)
		if failed := s.listFailedChecks(); !slices.Contains(failed, testCase.check) {
			t.Errorf("case %d: failed checks are %v, expected %q", index, failed, testCase.check)
		}
		delete(untested, testCase.check)
	}
	if len(untested) > 0 {
		t.Errorf("no case makes these checks fail: %v", untested)
	}
}

// The agent g2 wins token 6 after the release, while its client is absent, and later token 8.
func TestAnswersAboutUnreportedTerm(t *testing.T) {
	s := newSample()
	s.second = []event{{Kind: kindRequest, Start: 100 * ms}, {Kind: kindHeld, Token: 8, Start: 2900 * ms, End: 2901 * ms, Deadline: 3000 * ms}}
	for _, testCase := range []struct {
		token      uint64
		at         instant
		isPossible bool
	}{{6, 2100 * ms, true}, {5, 2100 * ms, false}, {9, 2100 * ms, false}, {6, 1000 * ms, false}, {6, 2950 * ms, false}, {6, 3500 * ms, false}} {
		answer := event{Kind: kindLookup, Server: "g2", Token: testCase.token, Start: testCase.at, End: testCase.at + ms}
		r := &result{history: buildHistory(s.manifest, map[string][]event{"s1.0": s.first, "g2.0": s.second, "v1.0": {answer}})}
		if r.history.checkAnswers(r); (len(r.violations) == 0) != testCase.isPossible {
			t.Errorf("%+v: %d violations", testCase, len(r.violations))
		}
	}
	answer := nodeEvent{event: event{Server: "g2", Token: 6, Start: 150 * ms, End: 151 * ms}}
	if buildHistory(s.manifest, map[string][]event{"s1.0": s.first}).fitsTokenOrder(answer) {
		t.Error("token 6 fits before another server's term with token 5")
	}
}

// The client of g2 is killed at 3.2 s, between the agent's grant of token 7 and the response to its Acquire.
func TestAnswersAboutUnrecordedRequest(t *testing.T) {
	s := newSample()
	s.KilledAt = map[string]instant{"g2.0": 3200 * ms}
	s.second = append(s.second[:2], event{Kind: kindRelease, Start: 3000 * ms}, event{Kind: kindEnded, End: 3100 * ms})
	for token, isPossible := range map[uint64]bool{6: false, 7: true} {
		answer := event{Kind: kindLookup, Server: "g2", Token: token, Start: 3150 * ms, End: 3151 * ms}
		r := &result{history: buildHistory(s.manifest, map[string][]event{"s1.0": s.first, "g2.0": s.second, "v1.0": {answer}})}
		if r.history.checkAnswers(r); (len(r.violations) == 0) != isPossible {
			t.Errorf("token %d: %d violations, expected isPossible = %t", token, len(r.violations), isPossible)
		}
	}
}

func TestSilentStreamIsDetectedBesideReportingStream(t *testing.T) {
	for streamEnd, expectedCount := range map[instant]int{5000 * ms: 0, 8000 * ms: 1} {
		s := newSample()
		events := []event{{Kind: kindWatch, Start: 4000 * ms, End: 4001 * ms}, {Kind: kindWatchEnd, Start: 4000 * ms, End: streamEnd}}
		for at := 200 * ms; at < s.End; at += s.Renew {
			events = append(events, event{Kind: kindWatch, Start: 100 * ms, End: at})
		}
		r := &result{history: buildHistory(s.manifest, map[string][]event{"g1.0": events})}
		r.history.checkWatchInterval(r)
		if len(r.violations) != expectedCount {
			t.Errorf("stream end %s: %d violations, expected %d", streamEnd, len(r.violations), expectedCount)
		}
	}
}

// The agent g3 is a third candidate, and its client records no grant. s1 releases at 2 s and wins again.
func TestOnlyPossibleUnreportedTermsExcuseRelease(t *testing.T) {
	drain := func(start instant) manifest {
		return manifest{Drains: map[string][]interval{"g3": {{start, 8000 * ms}}}}
	}
	stop := func(start instant) manifest {
		return manifest{Faults: []fault{{"g3", faultStopped, interval{start, 8000 * ms}}}}
	}
	for name, testCase := range map[string]struct {
		faults             manifest
		endedBy, grantedBy instant
		isExcused          bool
	}{
		"drain passes the grant on":      {drain(1500 * ms), 2030 * ms, 2020 * ms, true},
		"drain passes it on late":        {drain(1500 * ms), 3030 * ms, 3020 * ms, false},
		"drain has withdrawn it before":  {drain(1500 * ms), 1600 * ms, 2020 * ms, false},
		"drain withdraws it much later":  {drain(1500 * ms), 6000 * ms, 2020 * ms, false},
		"drain starts after the grant":   {drain(2025 * ms), 2030 * ms, 2020 * ms, false},
		"agent stops after the release":  {stop(2050 * ms), 8100 * ms, 4700 * ms, true},
		"agent stops before the release": {stop(1950 * ms), 8100 * ms, 4700 * ms, false},
		"grant is later than its term":   {stop(2050 * ms), 8100 * ms, 7100 * ms, false},
	} {
		s := newSample()
		s.Drains, s.Faults, s.KilledAt = testCase.faults.Drains, testCase.faults.Faults, map[string]instant{"s2.0": s.End}
		s.first = append(s.first, event{Kind: kindRequest, Start: 2002 * ms},
			event{Kind: kindHeld, Token: 7, Start: testCase.grantedBy, End: testCase.grantedBy, Deadline: s.End})
		agent := []event{s.second[0], {Kind: kindEnded, End: testCase.endedBy, Detail: reasonDraining}}
		r := &result{history: buildHistory(s.manifest, map[string][]event{"s1.0": s.first, "s2.0": s.second[:1], "g3.0": agent})}
		if r.history.checkReleaseDelay(r); (len(r.violations) == 0) != testCase.isExcused {
			t.Errorf("%s: %d violations, expected isExcused = %t", name, len(r.violations), testCase.isExcused)
		}
	}
}
