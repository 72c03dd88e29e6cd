// Package phases shows where the time of a run across machines goes: when the hosts finished each phase of
// the first fault, and what the CPUs of their machines did meanwhile.
package phases

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario"
)

// progress is the part of one host in a phase.
type progress struct {
	host        history.HostID
	first, last history.Time
	volumeCount int
}

// progressByHost collects the times at which each host finished a step for one volume.
type progressByHost map[history.HostID]progress

func (p progressByHost) addVolume(host history.HostID, at history.Time) {
	current, isKnown := p[host]
	if !isKnown {
		current = progress{host: host, first: at, last: at}
	}
	p[host] = progress{host, min(current.first, at), max(current.last, at), current.volumeCount + 1}
}

// sortByEnd returns the hosts in the order in which they finished.
func (p progressByHost) sortByEnd() []progress {
	return slices.SortedFunc(maps.Values(p), func(a, b progress) int { return cmp.Or(cmp.Compare(a.last, b.last), cmp.Compare(a.host, b.host)) })
}

// phase is one row of the table.
type phase struct {
	name string
	// The printed times count from origin. The CPU time is measured from start.
	origin, start history.Time
	hosts         progressByHost
	// workers are the hosts whose machines' CPU time is measured.
	workers progressByHost
}

// succession is the first term of a volume after that of a host of the fault.
type succession struct {
	previous, next *history.Term
	// observer is the VM host whose watch or wait first named the holder of next, at learnedAt.
	observer  history.HostID
	learnedAt history.Time
}

// findFirstFault returns when the first event with hosts began, and all hosts of the events at that time.
// A power loss or a kill begins with the first stop of a process, because the launcher first prepares the VMs' waits.
func findFirstFault(h *history.History) (start history.Time, isAffected map[history.HostID]bool) {
	start, isAffected = history.Never, map[history.HostID]bool{}
	var action scenario.Action
	for _, fault := range h.Faults {
		if len(fault.Hosts) == 0 || fault.Start > start {
			continue
		}
		if fault.Start < start {
			start, action = fault.Start, scenario.Action(fault.Kind)
			clear(isAffected)
		}
		for _, host := range fault.Hosts {
			isAffected[host] = true
		}
	}
	if action != scenario.ActionPowerOff && action != scenario.ActionKill {
		return start, isAffected
	}
	firstStop := history.Never
	for _, process := range h.Processes {
		if isAffected[process.Host] {
			firstStop = min(firstStop, process.Stop)
		}
	}
	return firstStop, isAffected
}

// findSuccessions returns the successions of the terms that the hosts in isAffected held at faultTime, and the number of
// such terms without a successor.
func findSuccessions(h *history.History, faultTime history.Time, isAffected map[history.HostID]bool) (map[history.VolumeIndex]*succession, int) {
	successions := map[history.VolumeIndex]*succession{}
	for index := range h.Terms {
		if term := &h.Terms[index]; isAffected[term.Host] && term.Start <= faultTime && term.GetNominalEnd() >= faultTime {
			successions[term.Volume] = &succession{previous: term, observer: history.NoHost, learnedAt: history.Never}
		}
	}
	for index := range h.Terms {
		term := &h.Terms[index]
		if s := successions[term.Volume]; s != nil && term.Start > faultTime && (s.next == nil || term.Start < s.next.Start) {
			s.next = term
		}
	}
	termCount := len(successions)
	maps.DeleteFunc(successions, func(_ history.VolumeIndex, s *succession) bool { return s.next == nil })
	for index := range h.Lookups {
		lookup := &h.Lookups[index]
		s := successions[lookup.Volume]
		if s != nil && lookup.Source == history.SourceWatch && h.Manifest.Hosts[lookup.Observer].IsVM &&
			lookup.Holder == s.next.Host && lookup.Return > faultTime && lookup.Return < s.learnedAt {
			s.observer, s.learnedAt = lookup.Observer, lookup.Return
		}
	}
	return successions, termCount - len(successions)
}

// measureLoading returns the phase in which the first primaries acquire their leases, before time 0.
func measureLoading(h *history.History) phase {
	start, servers := history.Never, progressByHost{}
	for _, change := range h.Candidacies {
		start = min(start, change.At)
	}
	firstTerms := map[history.VolumeIndex]*history.Term{}
	for index := range h.Terms {
		term := &h.Terms[index]
		if first := firstTerms[term.Volume]; term.Start < 0 && (first == nil || term.Start < first.Start) {
			firstTerms[term.Volume] = term
		}
	}
	for _, term := range firstTerms {
		servers.addVolume(term.Host, term.Start)
	}
	return phase{"servers hold their first leases", start, start, servers, servers}
}

// measurePhases returns the phases that have hosts, and the number of the fault's volumes that got no further holder.
func measurePhases(h *history.History) (_ []phase, vacantCount int, _ error) {
	faultTime, isAffected := findFirstFault(h)
	if faultTime == history.Never {
		return nil, 0, errors.New("the run has no event with hosts")
	}
	successions, vacantCount := findSuccessions(h, faultTime, isAffected)
	ended, replaced, standbys, vms := progressByHost{}, progressByHost{}, progressByHost{}, progressByHost{}
	firstGrant := history.Never
	for _, s := range successions {
		firstGrant = min(firstGrant, s.next.Start)
		ended.addVolume(s.previous.Host, s.previous.End)
		replaced.addVolume(s.previous.Host, s.next.Start)
		standbys.addVolume(s.next.Host, s.next.Start)
		if s.observer != history.NoHost {
			vms.addVolume(s.observer, s.learnedAt)
		}
	}
	// The history has no reports. The first grant follows a server's report by one round trip.
	for host, current := range replaced {
		current.last = current.first
		replaced[host] = current
	}
	all := []phase{
		measureLoading(h),
		{"old holders' terms end", faultTime, faultTime, ended, standbys},
		{"old holders have a first successor", faultTime, faultTime, replaced, standbys},
		{"standbys hold their leases", faultTime, firstGrant, standbys, standbys},
		{"VM hosts know the new holders", faultTime, firstGrant, vms, vms},
	}
	return slices.DeleteFunc(all, func(p phase) bool { return len(p.hosts) == 0 }), vacantCount, nil
}
