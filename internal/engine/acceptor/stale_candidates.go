package acceptor

import (
	"slices"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

const (
	// maxStaleVolumes is the number of volumes whose refusals are kept at least. At most twice as many are.
	maxStaleVolumes = 1 << 16
	// maxStaleCandidates is the number of servers that are kept per volume.
	maxStaleCandidates = 3
)

// StaleCandidate is a server whose request was refused for its generation (G3).
type StaleCandidate struct {
	Server     string
	Generation paxoslease.Generation
	RefusedAt  clock.Instant
}

// staleCandidateTable keeps recent refusals for diagnoses. No vote depends on it.
type staleCandidateTable struct {
	current, previous map[placement.VolumeKey][]StaleCandidate
}

// list returns the refusals of key, oldest first.
func (t *staleCandidateTable) list(key placement.VolumeKey) []StaleCandidate {
	if candidates, exists := t.current[key]; exists {
		return candidates
	}
	return t.previous[key]
}

func (t *staleCandidateTable) add(key placement.VolumeKey, added StaleCandidate) {
	t.remove(key, added.Server)
	candidates := append(t.list(key), added)
	t.store(key, candidates[max(0, len(candidates)-maxStaleCandidates):])
}

func (t *staleCandidateTable) remove(key placement.VolumeKey, server string) {
	candidates := t.list(key)
	if index := slices.IndexFunc(candidates, func(c StaleCandidate) bool { return c.Server == server }); index >= 0 {
		t.store(key, slices.Delete(candidates, index, index+1))
	}
}

func (t *staleCandidateTable) store(key placement.VolumeKey, candidates []StaleCandidate) {
	if t.current == nil || len(t.current) == maxStaleVolumes {
		t.previous, t.current = t.current, map[placement.VolumeKey][]StaleCandidate{}
	}
	t.current[key] = candidates
}
