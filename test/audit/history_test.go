//go:build long

package audit

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	manifestFile = "manifest.json"
	// maxMinorityCount is the largest minority of a cell, which has five members in every workload.
	maxMinorityCount = 2

	faultStopped   = "stopped"   // Dead, paused, or in its restart wait.
	faultCutOff    = "cut off"   // It may not reach its cells.
	faultSeparated = "separated" // It reaches every acceptor, but no other server.
)

type interval struct{ Start, End instant }

func (i interval) intersects(other interval) bool {
	return i.Start <= other.End && other.Start <= i.End
}

type fault struct {
	Node, Kind string
	interval
}

// manifest is what the test process knows about a run.
type manifest struct {
	Lease, Renew     time.Duration
	Start, End       instant
	MajorityKilledAt instant
	Faults           []fault
	hostDelays
	// LossPeriods holds the intervals in which lossRule was in effect.
	LossPeriods []interval
	// MajorityPause is a pause of most acceptors that plain leases survive, or empty.
	MajorityPause interval
	// In Overloads, an acceptor reported a late beacon, a hold-down or a server in a fallback.
	Overloads []interval
	// Drains holds, by agent, the time from the start of each `volease drain` to the end of its `--resume`.
	Drains map[string][]interval
	// FastFailoverNodes has the names of the servers and agents whose terms can be suspended.
	FastFailoverNodes []string
	// EffectiveAt holds, by node, the instants by which the packet filter of a crash, or a pause, was in effect.
	EffectiveAt map[string][]instant
	// KilledAt holds, by record file, until when a client ran. One that hangs records nothing, but still counts.
	KilledAt map[string]instant
}

// claim is one request for a lease, and its term if the client saw a grant.
type claim struct {
	node            string
	volume, rank    int
	minToken, token uint64
	requestedAt     instant
	grantedBy       instant // When the client first saw the lease valid.
	lastValidAt     instant
	deadline        instant
	releasedAt      instant
	target          string  // Of a transfer.
	endedBy         instant // When the claim was certainly over.
	withdrawnFrom   instant // The start of the drain that ended the claim. The client learns of it later.
	processEnd      instant
	hasExpired      bool
	validPeriods    []interval // In which the client knew that the lease was valid.
}

// getEnd returns the instant until which the client was entitled to act as primary.
func (c *claim) getEnd() instant { return min(c.deadline, c.releasedAt) }

// isEndedByDrain reports whether a drain may have ended c during the interval.
func (c *claim) isEndedByDrain(during interval) bool {
	return c.withdrawnFrom != never && during.intersects(interval{max(c.requestedAt, c.withdrawnFrom), c.endedBy})
}

type nodeEvent struct {
	event
	node string
}

type history struct {
	manifest
	claims, terms map[int][]*claim // By volume. Terms are in order of their grants.
	events        map[string][]nodeEvent
	suspensions   map[int][]nodeEvent // By volume.
	outages       []interval          // More than two acceptors are faulty, so a cell may lack a majority.
}

// A node's name starts with the letter of its role.
func isAcceptor(name string) bool { return name[0] == 'a' }
func isAgent(name string) bool    { return name[0] == 'g' }
func isCommand(name string) bool  { return name[0] == 'r' }

func readHistory(directory string) *history {
	data, err := os.ReadFile(filepath.Join(directory, manifestFile))
	exitOnError(err)
	var m manifest
	exitOnError(json.Unmarshal(data, &m))
	paths, err := filepath.Glob(filepath.Join(directory, "*.jsonl"))
	exitOnError(err)
	processes := map[string][]event{}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		exitOnError(err)
		var events []event
		for line := range bytes.Lines(data[:bytes.LastIndexByte(data, '\n')+1]) { // SIGKILL can truncate the last line.
			var e event
			exitOnError(json.Unmarshal(line, &e))
			events = append(events, e)
		}
		processes[filepath.Base(path)] = events
	}
	return buildHistory(m, processes)
}

// buildHistory takes the events of each process, under a key that starts with the node's name and a dot.
func buildHistory(m manifest, processes map[string][]event) *history {
	h := &history{manifest: m, claims: map[int][]*claim{}, terms: map[int][]*claim{}, events: map[string][]nodeEvent{}}
	for key, events := range processes {
		name, _, _ := strings.Cut(key, ".")
		h.addProcess(name, events, m.KilledAt[key])
	}
	h.suspensions = map[int][]nodeEvent{}
	for _, e := range h.events[kindSuspended] {
		h.suspensions[e.Volume] = append(h.suspensions[e.Volume], e)
	}
	for volume, claims := range h.claims {
		h.terms[volume] = slices.DeleteFunc(slices.Clone(claims), func(c *claim) bool { return c.grantedBy == never })
		slices.SortFunc(h.terms[volume], func(a, b *claim) int { return cmp.Compare(a.grantedBy, b.grantedBy) })
	}
	for at := m.Start; at < m.End; at += time.Millisecond {
		faulty := map[string]bool{}
		for _, f := range m.Faults {
			if isAcceptor(f.Node) && f.intersects(interval{at, at + time.Millisecond}) {
				faulty[f.Node] = true
			}
		}
		if last := len(h.outages) - 1; len(faulty) > maxMinorityCount && last >= 0 && h.outages[last].End == at {
			h.outages[last].End += time.Millisecond
		} else if len(faulty) > maxMinorityCount {
			h.outages = append(h.outages, interval{at, at + time.Millisecond})
		}
	}
	return h
}

func (h *history) addProcess(name string, events []event, processEnd instant) {
	for _, e := range events {
		processEnd = max(processEnd, e.Start, e.End)
	}
	current := map[int]*claim{}
	for _, e := range events {
		h.events[e.Kind] = append(h.events[e.Kind], nodeEvent{e, name})
		c := current[e.Volume]
		if e.Kind == kindRequest || isCommand(name) && (c == nil || c.token != e.Token) {
			c = &claim{node: name, volume: e.Volume, grantedBy: never, releasedAt: never, endedBy: never, withdrawnFrom: never, processEnd: processEnd}
			current[e.Volume] = c
			h.claims[e.Volume] = append(h.claims[e.Volume], c)
		}
		switch e.Kind {
		case kindRequest:
			c.requestedAt, c.minToken, c.rank = e.Start, e.Token, e.Rank
		case kindHeld:
			if e.Deadline >= e.End { // An agent's answer can arrive after its deadline.
				c.grantedBy = min(c.grantedBy, e.End)
				c.validPeriods = mergeIntervals(append(c.validPeriods, interval{e.End, e.Deadline}))
			}
			c.token, c.lastValidAt, c.deadline = e.Token, e.Start, max(c.deadline, e.Deadline)
			c.releasedAt, c.target = never, "" // A transfer found no standby.
		case kindRelease:
			c.releasedAt, c.target = min(c.releasedAt, e.Start), e.Server
		case kindEnded:
			c.token, c.lastValidAt = cmp.Or(c.token, e.Token), max(c.lastValidAt, e.Start)
			c.endedBy, c.hasExpired = e.End, e.Detail == reasonExpired
			for _, drain := range h.Drains[name] {
				if e.Detail == reasonDraining && drain.Start <= e.End {
					c.withdrawnFrom = drain.Start
				}
			}
		}
	}
	// An agent's client records a request with the response, so it may have been killed during one more. That is no candidate.
	for volume, c := range current {
		if isAgent(name) && c.endedBy != never {
			h.claims[volume] = append(h.claims[volume], &claim{
				node: name, volume: volume, requestedAt: c.endedBy, releasedAt: c.endedBy,
				grantedBy: never, endedBy: never, withdrawnFrom: never, processEnd: processEnd,
			})
		}
	}
}

func (h *history) hasFault(name string, during interval, kinds ...string) bool {
	return slices.ContainsFunc(h.Faults, func(f fault) bool {
		return f.Node == name && slices.Contains(kinds, f.Kind) && f.intersects(during)
	})
}

// findEffectiveStart returns when f took effect. A fault is recorded before `nft` has installed its filter, or the
// last thread has stopped.
func (h *history) findEffectiveStart(f fault) instant {
	for _, at := range h.EffectiveAt[f.Node] {
		if f.intersects(interval{at, at}) {
			return at
		}
	}
	return f.Start
}

// hasQuorum reports whether the node ran and reached a voting majority of every cell throughout.
func (h *history) hasQuorum(name string, during interval) bool {
	return during.End <= h.End && !h.hasFault(name, during, faultStopped, faultCutOff) && !slices.ContainsFunc(h.outages, during.intersects)
}

// canTalk reports whether both nodes had a quorum and reached each other throughout.
func (h *history) canTalk(a, b string, during interval) bool {
	return h.hasQuorum(a, during) && h.hasQuorum(b, during) && (!h.hasFault(a, during, faultSeparated) || !h.hasFault(b, during, faultSeparated))
}

// isCandidate reports whether c asked for the lease and had a quorum throughout.
func (h *history) isCandidate(c *claim, during interval) bool {
	return !isCommand(c.node) && c.requestedAt <= during.Start && during.End <= min(c.endedBy, c.withdrawnFrom, c.releasedAt, c.processEnd) && h.hasQuorum(c.node, during)
}

func (h *history) formatInstant(at instant) string {
	if at == 0 || at == never {
		return "-"
	}
	return fmt.Sprintf("%.3f", (at - h.Start).Seconds())
}

// describeVolume lists the claims of a volume that were open within 1 s of an instant.
func (h *history) describeVolume(volume int, at instant) string {
	var text strings.Builder
	for _, c := range h.claims[volume] {
		if (interval{c.requestedAt, min(c.endedBy, max(c.processEnd, c.deadline))}).intersects(interval{at - time.Second, at + time.Second}) {
			fmt.Fprintf(&text, "\n  %s rank %d token %d: requested %s, granted %s, deadline %s, released %s %s, ended %s", c.node, c.rank, c.token, h.formatInstant(c.requestedAt),
				h.formatInstant(c.grantedBy), h.formatInstant(c.deadline), h.formatInstant(c.releasedAt), c.target, h.formatInstant(c.endedBy))
		}
	}
	return text.String()
}
