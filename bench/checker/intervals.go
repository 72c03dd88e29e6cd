package checker

import (
	"cmp"
	"slices"
	"sort"

	"github.com/jinhae-cloud/volease/bench/history"
)

// interval is the times from start up to, but not including, end.
type interval struct{ start, end history.Time }

var allTime = interval{history.NoTime, history.Never}

func (i interval) isEmpty() bool { return i.start >= i.end }

func (i interval) intersect(other interval) interval {
	return interval{max(i.start, other.start), min(i.end, other.end)}
}

// touches reports whether i contains an instant of the closed interval window.
func (i interval) touches(window interval) bool {
	return i.start <= window.end && i.end > window.start
}

// intervalSet is sorted, non-empty intervals that neither overlap nor touch.
type intervalSet []interval

// add returns the set with next, which starts no earlier than any interval in it.
func (s intervalSet) add(next interval) intervalSet {
	if next.isEmpty() {
		return s
	}
	if last := len(s) - 1; last >= 0 && next.start <= s[last].end {
		s[last].end = max(s[last].end, next.end)
		return s
	}
	return append(s, next)
}

// buildUnion sorts intervals in place and returns their union.
func buildUnion(intervals []interval) intervalSet {
	slices.SortFunc(intervals, func(a, b interval) int { return cmp.Compare(a.start, b.start) })
	union := intervalSet(intervals[:0])
	for _, next := range intervals {
		union = union.add(next)
	}
	return union
}

// skipTo returns the intervals that end at or after at.
func (s intervalSet) skipTo(at history.Time) intervalSet {
	return s[sort.Search(len(s), func(index int) bool { return s[index].end >= at }):]
}

// touches reports whether the set contains an instant of the closed interval window.
func (s intervalSet) touches(window interval) bool {
	rest := s.skipTo(window.start + 1)
	return len(rest) > 0 && rest[0].touches(window)
}

// covers reports whether window lies within one interval of the set.
func (s intervalSet) covers(window interval) bool {
	rest := s.skipTo(window.end)
	return len(rest) > 0 && rest[0].start <= window.start
}

func (s intervalSet) intersect(other intervalSet) intervalSet {
	var result intervalSet
	for len(s) > 0 && len(other) > 0 {
		result = result.add(s[0].intersect(other[0]))
		if s[0].end < other[0].end {
			s = s[1:]
		} else {
			other = other[1:]
		}
	}
	return result
}

func (s intervalSet) complement() intervalSet {
	var result intervalSet
	start := history.NoTime
	for _, next := range s {
		result = result.add(interval{start, next.start})
		start = next.end
	}
	return result.add(interval{start, history.Never})
}

// findMajority returns the times that are in more than half of sets.
func findMajority(sets []intervalSet) intervalSet {
	type edge struct {
		at     history.Time
		change int
	}
	var edges []edge
	for _, set := range sets {
		for _, member := range set {
			edges = append(edges, edge{member.start, 1}, edge{member.end, -1})
		}
	}
	slices.SortFunc(edges, func(a, b edge) int { return cmp.Compare(a.at, b.at) })
	var result intervalSet
	count := 0
	for index, current := range edges {
		if count > len(sets)/2 {
			result = result.add(interval{edges[index-1].at, current.at})
		}
		count += current.change
	}
	return result
}
