package checker

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jinhae-cloud/volease/bench/history"
)

// describedTermCount is how many terms on each side of a violation are printed.
const describedTermCount = 2

// formatArguments replaces times, hosts and terms by readable text.
func (r *run) formatArguments(arguments []any) []any {
	formatted := make([]any, len(arguments))
	for index, argument := range arguments {
		switch value := argument.(type) {
		case history.Time:
			formatted[index] = formatTime(value)
		case history.HostID:
			formatted[index] = r.getHostName(value)
		case *history.Term:
			formatted[index] = fmt.Sprintf("%s (token %d)", r.getHostName(value.Host), value.Token)
		default:
			formatted[index] = argument
		}
	}
	return formatted
}

func (r *run) getHostName(host history.HostID) string {
	if host == history.NoHost {
		return "an unrecorded host"
	}
	return r.history.Manifest.Hosts[host].Name
}

// describeVolume lists the volume's terms around at, its candidates and its cell.
func (r *run) describeVolume(volume history.VolumeIndex, at history.Time) string {
	if volume == history.NoVolume {
		return ""
	}
	var text strings.Builder
	terms := r.terms.get(volume)
	middle := countStartedTerms(terms, at)
	for index := max(middle-describedTermCount, 0); index < min(middle+describedTermCount, len(terms)); index++ {
		term := &terms[index]
		fmt.Fprintf(&text, "\n    term of %s from %s to %s, %s", r.formatArguments([]any{term, term.Start, term.End, term.Reason})...)
		for _, period := range r.listSuspensions(term) {
			fmt.Fprintf(&text, "; suspended from %s to %s", formatTime(period.start), formatTime(period.end))
		}
		if term.SuspendedTail > 0 && term.End < r.window.end {
			fmt.Fprintf(&text, "; suspended at its end, with a deadline of %s", formatTime(term.Deadline))
		}
	}
	var state volumeState
	r.loadVolume(&state, volume)
	for _, current := range state.candidacies {
		fmt.Fprintf(&text, "\n    candidate %s from %s to %s", r.formatArguments([]any{current.host, current.start, current.end})...)
	}
	var members []history.HostID
	var cell int32
	for index, change := range r.availability.cells[state.cell] {
		if index == 0 || change.At <= at {
			cell, members = change.Cell, slices.Concat(change.Members, change.NextMembers)
		}
	}
	for index, member := range members {
		if index == 0 {
			fmt.Fprintf(&text, "\n    cell %d:", cell)
		}
		fmt.Fprintf(&text, " %s", r.getHostName(member))
		if !r.availability.hosts[member].voting.covers(interval{at, at}) {
			text.WriteString(" (not voting)")
		}
	}
	return text.String()
}
