package monitor

import (
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// maxUnrelatedFailureCount is the number of owners whose symptoms are never taken to have a common cause.
const maxUnrelatedFailureCount = 2

// minSymptomCount is the number of late beacons and hold-downs that shows the overload of an owner or a rack. One pause causes one.
const minSymptomCount = 2

// symptomCounts counts the registered owners of one rack, or of all.
type symptomCounts struct{ owners, overdue, overloaded, late int }

func (c *symptomCounts) add(now clock.Instant, o *owner) {
	switch {
	case o.isOverdue(now):
		c.overdue++
	case o.isOverloaded(now):
		c.overloaded++
	case o.isDeregistered():
		return
	case o.countLateBeacons(now, timing.LatenessPeriod) > 0:
		c.late++
	}
	c.owners++
}

func (c symptomCounts) subtract(other symptomCounts) symptomCounts {
	return symptomCounts{c.owners - other.owners, c.overdue - other.overdue, c.overloaded - other.overloaded, c.late - other.late}
}

// exceedsThresholds reports whether more than half of the owners are overdue (F9), or more than a quarter overloaded (F13).
func (c symptomCounts) exceedsThresholds() bool {
	return c.overdue+c.overloaded > max(maxUnrelatedFailureCount, c.owners/2) || c.overloaded > max(maxUnrelatedFailureCount, c.owners/4)
}

// isSaturated reports whether more than a quarter of the registered owners, and more than one, are late or overdue.
// Failures cause no late beacon, so one must be late (F13).
func (c symptomCounts) isSaturated() bool {
	return c.late > 0 && c.late+c.overdue > max(1, (c.owners-c.overloaded)/4)
}

// hasCommonCause reports whether the symptoms of owners point to the network, the load or this node, because the failure
// of no single rack explains them.
func hasCommonCause(now clock.Instant, owners []*owner, isWidespread func(symptomCounts) bool) bool {
	var total symptomCounts
	for _, o := range owners {
		total.add(now, o)
	}
	if total.overdue+total.overloaded+total.late <= maxUnrelatedFailureCount {
		return false
	}
	racks := map[uint64]symptomCounts{}
	for _, o := range owners {
		counts := racks[o.rackHash]
		counts.add(now, o)
		racks[o.rackHash] = counts
	}
	for _, rack := range racks {
		if !isWidespread(total.subtract(rack)) {
			return false
		}
	}
	return true
}

// countRackSymptoms returns, by rack hash, the number of hold-downs and recent late beacons of owners. A failure causes
// neither, whereas servers that share CPUs or an uplink are late before one of them is silent for a whole timeout (F13).
func countRackSymptoms(now clock.Instant, owners []*owner) map[uint64]int {
	counts := map[uint64]int{}
	for _, o := range owners {
		if o.isOverloaded(now) {
			counts[o.rackHash]++
		}
		counts[o.rackHash] += o.countLateBeacons(now, timing.LatenessPeriod+timing.ReportHoldDown)
	}
	return counts
}
