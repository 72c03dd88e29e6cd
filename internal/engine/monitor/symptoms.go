package monitor

import (
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// maxUnrelatedFailureCount is the number of owners whose symptoms are never taken to have a common cause.
const maxUnrelatedFailureCount = 2

// minSymptomCount is the number of late beacons that shows the overload of an owner or a rack. One pause causes one.
const minSymptomCount = 2

// minCrashLoopCount is the number of replaced owners with one name that shows a crash loop. One restart causes one.
const minCrashLoopCount = 2

// conditionCounts counts the registered owners of one rack, or of all, by their condition.
type conditionCounts struct{ total, overdue, late int }

func (c *conditionCounts) add(now clock.Instant, o *owner) {
	switch {
	case o.isOverdue(now):
		c.overdue++
	case o.isDeregistered():
		return
	case o.countLateBeacons(now, timing.LatenessPeriod+o.announcedDelay) > 0:
		c.late++
	}
	c.total++
}

func (c conditionCounts) subtract(other conditionCounts) conditionCounts {
	return conditionCounts{c.total - other.total, c.overdue - other.overdue, c.late - other.late}
}

// isMostlySilent reports whether more than half of the owners send no beacons (F9).
func (c conditionCounts) isMostlySilent() bool {
	return c.overdue > max(maxUnrelatedFailureCount, c.total/2)
}

// isSaturated reports whether more than a quarter of the owners, and more than one, are late or
// overdue. Failures cause no late beacon, so one must be late (F13).
func (c conditionCounts) isSaturated() bool {
	return c.late > 0 && c.late+c.overdue > max(1, c.total/4)
}

// isOverloaded reports whether more than an eighth of the owners, and more than two, are late. That is
// enough for a scheduler to starve a further one (F13).
func (c conditionCounts) isOverloaded() bool {
	return c.isSaturated() || c.late > max(maxUnrelatedFailureCount, c.total/8)
}

// hasFailed reports whether all owners of a rack are overdue. Saturated CPUs that several racks share starve single
// processes instead (F13).
func (c conditionCounts) hasFailed() bool {
	return c.overdue > maxUnrelatedFailureCount && c.overdue == c.total
}

// rackSymptoms describes a monitor's owners in one rack.
type rackSymptoms struct {
	conditionCounts
	// symptomCount counts their recent late beacons. A failure causes none, whereas servers that share
	// CPUs or an uplink are late before one of them is silent for a whole timeout (F13).
	symptomCount int
}

// symptoms describes all owners of a monitor at one scan.
type symptoms struct {
	all conditionCounts
	// racks is keyed by rack hash.
	racks map[uint64]rackSymptoms
	// replacedCounts counts the replaced owners of each server.
	replacedCounts map[*server]int
}

// update takes owners in the order of their registration.
func (s *symptoms) update(now clock.Instant, owners []*owner) {
	s.all = conditionCounts{}
	clear(s.racks)
	clear(s.replacedCounts)
	for _, o := range owners {
		if o.isReplaced(now) {
			s.replacedCounts[o.server]++
			continue
		}
		// Each process selects its own monitor, so the successor in a crash loop is usually unknown here.
		if o.isOverdue(now) && o.id == o.server.newestOwner && s.replacedCounts[o.server] >= minCrashLoopCount {
			continue
		}
		rack := s.racks[o.rack.hash]
		s.all.add(now, o)
		rack.add(now, o)
		rack.symptomCount += o.countLateBeacons(now, timing.LatenessPeriod+timing.ReportHoldDown)
		s.racks[o.rack.hash] = rack
	}
}

// hasCommonCause reports whether the symptoms point to the network, the load or this node, because the failure of no
// single rack explains them.
func (s *symptoms) hasCommonCause(isWidespread func(conditionCounts) bool) bool {
	for _, rack := range s.racks {
		if !isWidespread(s.all.subtract(rack.conditionCounts)) {
			return false
		}
	}
	return s.all.overdue+s.all.late > maxUnrelatedFailureCount
}
