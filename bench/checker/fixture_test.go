package checker_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/jinhae-cloud/volease/bench/checker"
	"github.com/jinhae-cloud/volease/bench/history"
)

// The fixture's hosts: two servers, a cell of three acceptors, a VM and a spare acceptor.
const (
	serverA history.HostID = iota
	serverB
	acceptor0
	acceptor1
	acceptor2
	vm
	spareAcceptor
	hostCount
)

// origin is time 0 on the recorder's clock.
const origin = history.Time(1000 * time.Second)

func toTime(seconds float64) history.Time { return origin + history.Time(seconds*1e9) }

// fixture is a 60 s run with one volume. All processes start at -20 s, and both servers are
// candidates from -1 s.
type fixture struct {
	*history.Recorder
	manifest    history.Manifest
	firstTokens map[history.HostID]uint64
	// edit changes the decoded history before it is judged.
	edit func(*history.History)
}

func newFixture() *fixture {
	f := &fixture{Recorder: history.NewMemoryRecorder(), firstTokens: map[history.HostID]uint64{}, manifest: history.Manifest{
		LeaseDuration: 10 * time.Second, MaxLeaseDuration: 10 * time.Second, Always: checker.ListCheckNames(),
	}}
	for host := range hostCount {
		f.manifest.Hosts = append(f.manifest.Hosts, history.Host{Name: fmt.Sprint("host-", host), Rack: int32(host), IsVM: host == vm})
	}
	f.MarkStart(toTime(0))
	f.MarkEnd(toTime(60))
	f.RecordCell(history.CellChange{Members: []history.HostID{acceptor0, acceptor1, acceptor2}})
	f.RecordVolume(0, 0, "vol")
	for _, host := range []history.HostID{acceptor0, acceptor1, acceptor2, spareAcceptor} {
		f.RecordStart(toTime(-20), host, history.RoleAcceptor)
	}
	for _, host := range []history.HostID{serverA, serverB} {
		f.RecordStart(toTime(-20), host, history.RoleServer)
		f.RecordCandidate(toTime(-1), host, 0)
	}
	return f
}

// addTerm records a term whose last deadline is deadline.
func (f *fixture) addTerm(host history.HostID, start, deadline float64) history.TermRecord {
	token := uint64(1000 * (start + 100))
	if f.firstTokens[host] == 0 {
		f.firstTokens[host] = token
	}
	term := f.BeginTerm(toTime(start), host, 0, token, int64(min(toTime(start+1), toTime(deadline))))
	term.SetDeadline(int64(toTime(deadline)))
	return term
}

// addCrash records that serverA crashes at 12 s with its deadline at 20 s.
func (f *fixture) addCrash() history.TermRecord {
	f.RecordStop(toTime(12), serverA, history.RoleServer)
	return f.addTerm(serverA, -1, 20)
}

// addRelease records that serverA releases at 20 s with its deadline at 28 s.
func (f *fixture) addRelease() { f.addTerm(serverA, -1, 28).EndByRelease(toTime(20)) }

func (f *fixture) addFault(start, end float64, fault history.Fault) {
	fault.Start = toTime(start)
	f.EndFault(toTime(end), f.BeginFault(fault))
}

func (f *fixture) addPartition(start, end float64, isolated ...history.HostID) {
	rest := []history.HostID{}
	for host := range hostCount {
		if !slices.Contains(isolated, host) {
			rest = append(rest, host)
		}
	}
	f.addFault(start, end, history.Fault{Kind: history.FaultPartition, Sides: [][]history.HostID{isolated, rest}})
}

// impairInbound impairs all traffic to host for the whole run.
func (f *fixture) impairInbound(host history.HostID, impairment history.Impairment) {
	f.addFault(0, 61, history.Fault{Kind: history.FaultLink, FromAll: true, To: []history.HostID{host}, Impairment: impairment})
}

func (f *fixture) restartAcceptor(at float64, hosts ...history.HostID) {
	for _, host := range hosts {
		f.RecordStop(toTime(at), host, history.RoleAcceptor)
		f.RecordStart(toTime(at), host, history.RoleAcceptor)
	}
}

// newAnswer names the first term of holder.
func (f *fixture) newAnswer(holder history.HostID, call, returned float64) history.Answer {
	return history.Answer{Observer: vm, Holder: holder, Token: f.firstTokens[holder], Call: toTime(call), Return: toTime(returned)}
}

func (f *fixture) addLookup(holder history.HostID, call, returned float64) {
	f.RecordLookup(f.newAnswer(holder, call, returned))
}

// addWatch records one observation of holder at each of the times.
func (f *fixture) addWatch(holder history.HostID, times ...float64) {
	var watch history.WatchRecord
	for _, at := range times {
		f.RecordObservation(&watch, f.newAnswer(holder, at, at+0.001))
	}
}

func (f *fixture) judge(t *testing.T) *checker.Result {
	t.Helper()
	f.SetManifest(f.manifest)
	h, err := f.Snapshot()
	if err != nil {
		t.Fatal(err)
	}
	if f.edit != nil {
		f.edit(h)
	}
	result, err := checker.Check(h)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

// verdictCase is a history and the checks that it breaks, once each.
type verdictCase struct {
	name     string
	expected []checker.CheckID
	record   func(*fixture)
}

func runVerdictCases(t *testing.T, cases []verdictCase) {
	t.Helper()
	for _, current := range cases {
		t.Run(current.name, func(t *testing.T) {
			f := newFixture()
			current.record(f)
			result := f.judge(t)
			expected, actual := map[string]int64{}, maps.Clone(result.Report.Violations)
			for _, check := range current.expected {
				expected[check.String()]++
			}
			actual[checker.HealthyLeasesLost.String()] = result.Report.HealthyLeasesLost
			maps.DeleteFunc(actual, func(_ string, count int64) bool { return count == 0 })
			if difference := cmp.Diff(expected, actual); difference != "" {
				t.Errorf("violation counts differ (-expected +actual):\n%s%v", difference, result.Violations)
			}
			if len(result.Violations) != len(current.expected) {
				t.Errorf("got %d described violations, expected %d", len(result.Violations), len(current.expected))
			}
		})
	}
}

func listChecks(checks ...checker.CheckID) []checker.CheckID { return checks }
