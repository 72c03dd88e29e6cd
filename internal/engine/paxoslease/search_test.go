package paxoslease

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

// path is a state, as the events that lead to it. Replaying them costs less than storing states.
type path struct {
	parent *path
	last   event
}

func (p *path) replay(m *model, s *state) {
	if p != nil {
		p.parent.replay(m, s)
		m.applyEvent(s, p.last)
	}
}

func (p *path) String() string {
	var lines []string
	for ; p != nil; p = p.parent {
		lines = append(lines, p.last.String())
	}
	slices.Reverse(lines)
	return strings.Join(lines, "\n")
}

// search is a parallel breadth-first search, so a violation comes with a shortest trace.
type search struct {
	model   *model
	visited [1024]struct {
		sync.Mutex
		fingerprints map[fingerprint]struct{}
	}
	stateCount, transitionCount atomic.Int64
	// holderCounts counts the states in which each candidate holds.
	holderCounts [maxCandidates]atomic.Int64
	failure      atomic.Pointer[string]
}

// markVisited reports whether f is new.
func (s *search) markVisited(f fingerprint) bool {
	shard := &s.visited[f%fingerprint(len(s.visited))]
	shard.Lock()
	defer shard.Unlock()
	if shard.fingerprints == nil {
		shard.fingerprints = map[fingerprint]struct{}{}
	}
	count := len(shard.fingerprints)
	shard.fingerprints[f] = struct{}{}
	return len(shard.fingerprints) > count
}

// expand returns the unvisited successors of paths.
func (s *search) expand(paths []*path) (successors []*path) {
	var events []event
	var current, next state
	for _, p := range paths {
		current = state{}
		p.replay(s.model, &current)
		s.count(&current)
		events = s.model.appendEvents(events[:0], &current)
		s.transitionCount.Add(int64(len(events)))
		own := s.model.computeFingerprint(&current)
		for _, e := range events {
			next = current
			s.model.applyEvent(&next, e)
			if next.violation != "" {
				failure := fmt.Sprintf("%s, after:\n%s", next.violation, &path{p, e})
				s.failure.Store(&failure)
				return nil
			}
			if f := s.model.computeFingerprint(&next); f != own && s.markVisited(f) {
				successors = append(successors, &path{p, e})
			}
		}
	}
	return successors
}

func (s *search) count(current *state) {
	s.stateCount.Add(1)
	for index := range s.model.candidates {
		if current.isHeld(index) {
			s.holderCounts[index].Add(1)
		}
	}
}

// runSearch visits every reachable state of m.
func runSearch(t *testing.T, m *model) {
	t.Helper()
	// The race detector, which runs with -short, makes a search ten times slower and would find nothing.
	if testing.Short() {
		t.Skip("the exhaustive search is too slow for -short")
	}
	s := &search{model: m}
	s.markVisited(m.computeFingerprint(&state{}))
	depth := 0
	for frontier := []*path{nil}; len(frontier) > 0; depth++ {
		chunks := slices.Collect(slices.Chunk(frontier, len(frontier)/(4*runtime.GOMAXPROCS(0))+1))
		var workers sync.WaitGroup
		for index := range chunks {
			workers.Go(func() { chunks[index] = s.expand(chunks[index]) })
		}
		workers.Wait()
		if failure := s.failure.Load(); failure != nil {
			t.Fatal(*failure)
		}
		frontier = slices.Concat(chunks...)
	}
	t.Logf("%d states, %d transitions, depth %d", s.stateCount.Load(), s.transitionCount.Load(), depth)
	for index := range m.candidates {
		if s.holderCounts[index].Load() == 0 {
			t.Errorf("candidate %d holds in no state, so the search proves nothing", index)
		}
	}
}
