// Package lookupload generates the open-loop VM lookups of a scenario: when each starts and
// which volume it names. It reads no clock, and equal seeds give equal sequences.
//
// The caller keeps one Catalog per pod and one Source per VM host, issues the lookups, and
// retries them as scenario.Retry says.
package lookupload

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/bench/scenario/netfault"
)

// Never is the next time of a Source without further lookups.
const Never = netfault.Forever

// maxDrawAttempts bounds the draws that are repeated because they named a deleted volume.
const maxDrawAttempts = 8

// Source is the Poisson arrival process of one VM host. It is not safe for concurrent use.
type Source struct {
	catalog *Catalog
	random  *rand.Rand
	vmShare float64
	streams []stream
}

type stream struct {
	next, until time.Duration
	meanGap     float64
	volumes     []int32
}

// NewSource returns the source of a VM host that runs vmShare of all VMs. Its first lookup
// is after start, a time on the reference clock.
func NewSource(catalog *Catalog, vmShare float64, start time.Duration, random *rand.Rand) *Source {
	source := &Source{catalog: catalog, random: random, vmShare: vmShare}
	source.AddSurge(start, Never, catalog.lookups.VMPerSecond, nil)
	return source
}

// AddSurge adds this host's share of fleetPerSecond lookups between start and until. They are
// uniform over volumes, or follow the ordinary distribution if volumes is nil.
func (s *Source) AddSurge(start, until time.Duration, fleetPerSecond float64, volumes []int32) {
	if fleetPerSecond*s.vmShare <= 0 {
		return
	}
	meanGap := float64(time.Second) / (fleetPerSecond * s.vmShare)
	s.streams = append(s.streams, stream{next: start, until: until, meanGap: meanGap, volumes: volumes})
	s.advanceStream(len(s.streams) - 1)
}

// GetNextTime returns the start time of the next lookup, or Never.
func (s *Source) GetNextTime() time.Duration {
	if len(s.streams) == 0 {
		return Never
	}
	return s.streams[s.findNextStream()].next
}

// PopVolume consumes the next lookup, which must exist, and returns its volume index. A
// negative index names an ID that does not exist. It returns false if the lookup is to be
// skipped because its volumes are deleted.
func (s *Source) PopVolume() (volume int32, ok bool) {
	index := s.findNextStream()
	for attempt := 0; !ok && attempt < maxDrawAttempts; attempt++ {
		volume, ok = s.catalog.drawVolume(s.streams[index].volumes, s.random)
	}
	s.advanceStream(index)
	return volume, ok
}

func (s *Source) findNextStream() int {
	earliest := 0
	for index := 1; index < len(s.streams); index++ {
		if s.streams[index].next < s.streams[earliest].next {
			earliest = index
		}
	}
	return earliest
}

func (s *Source) advanceStream(index int) {
	stream := &s.streams[index]
	stream.next += time.Duration(min(s.random.ExpFloat64()*stream.meanGap, float64(Never)))
	if stream.next >= stream.until {
		s.streams = slices.Delete(s.streams, index, index+1)
	}
}
