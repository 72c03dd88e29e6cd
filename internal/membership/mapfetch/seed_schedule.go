package mapfetch

import (
	"math/rand/v2"
	"sync"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// SeedSchedule decides which of the seeds that a server's map lacks are told the server's version. A seed stays due until it
// accepts a connection, so a new acceptor is told within SilentCellInterval of its start, and a running one gets no more load.
//
// The zero value is ready for use. A SeedSchedule is safe for concurrent use.
type SeedSchedule struct {
	mutex sync.Mutex
	dueAt map[string]clock.Instant
}

// ListDueSeeds is called every SilentCellInterval. It returns a random sample of the due seeds that are no acceptors of current.
func (s *SeedSchedule) ListDueSeeds(now clock.Instant, current *placement.Map, seeds []string, random *rand.Rand) (due []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, index := range random.Perm(len(seeds)) {
		if _, isListed := findMemberID(current, seeds[index]); !isListed && now >= s.dueAt[seeds[index]] && len(due) < maxSampleCount {
			due = append(due, seeds[index])
		}
	}
	return due
}

// ObserveConnection reports that seed has accepted a connection.
func (s *SeedSchedule) ObserveConnection(now clock.Instant, seed string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.dueAt == nil {
		s.dueAt = map[string]clock.Instant{}
	}
	s.dueAt[seed] = now.Add(UnlistedSeedInterval)
}
