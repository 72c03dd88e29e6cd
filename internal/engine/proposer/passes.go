package proposer

import (
	"slices"

	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// maxVolumesPerIteration bounds the volumes that one step of a pass or of an adoption reads, to a few milliseconds (P7).
const maxVolumesPerIteration = 1024

// passQueue holds the changes that concern every volume, and that some have yet to get.
type passQueue struct {
	// visits is in order. The last has the number lastNumber.
	visits     []func(clock.Instant, *volume)
	lastNumber uint32
	// nextHandle is the progress of visits[0].
	nextHandle int
}

// beginPass calls visit once for each current volume, in steps. No answer counts for a volume before that call.
func (p *Proposer) beginPass(now clock.Instant, visit func(clock.Instant, *volume)) {
	p.passes.visits = append(p.passes.visits, visit)
	p.passes.lastNumber++
	if len(p.passes.visits) == 1 {
		p.advancePasses(now)
	}
}

func (p *Proposer) advancePasses(now clock.Instant) {
	q := &p.passes
	for count := 0; len(q.visits) > 0 && count < maxVolumesPerIteration; q.nextHandle++ {
		if q.nextHandle >= p.volumes.CountHandles() {
			q.visits, q.nextHandle = slices.Delete(q.visits, 0, 1), -1
		} else if v := p.volumes.FindByHandle(uint32(q.nextHandle)); v != nil {
			count += max(1, int(q.lastNumber-v.passNumber))
			q.updateVolume(now, v)
		}
	}
}

// updateVolume gives v the changes that it lacks.
func (q *passQueue) updateVolume(now clock.Instant, v *volume) {
	for v.passNumber != q.lastNumber {
		visit := q.visits[len(q.visits)-int(q.lastNumber-v.passNumber)]
		v.passNumber++
		visit(now, v)
	}
}

// HasUnfinishedPass reports whether some volume has yet to get a change, such as that of BeginClose.
func (p *Proposer) HasUnfinishedPass() bool { return len(p.passes.visits) > 0 }
