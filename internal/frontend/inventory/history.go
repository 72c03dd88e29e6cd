package inventory

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// FindingHistory follows the volumes without a holder through successive checks. The zero value is ready for use.
type FindingHistory struct {
	firstFoundAt map[placement.VolumeKey]time.Time
	// alertAt is when the first volume becomes frozen. It is zero if there is no such volume, or if one is frozen already.
	alertAt time.Time
}

// LimitPause shortens pause, which begins at now, so that the next check starts when the first volume becomes frozen.
func (h *FindingHistory) LimitPause(now time.Time, pause time.Duration) time.Duration {
	if h.alertAt.IsZero() {
		return pause
	}
	return min(pause, h.alertAt.Sub(now))
}

// CountFrozen records the findings of a check, and returns how many were in every check for control.MinFrozenDuration.
// StateNoMajority is no evidence, because this host may be cut off: it neither counts, nor starts or resets that duration.
func (h *FindingHistory) CountFrozen(checkedAt time.Time, findings []Finding) (frozenCount int) {
	firstFoundAt := make(map[placement.VolumeKey]time.Time, len(findings))
	h.alertAt = time.Time{}
	for _, finding := range findings {
		key := placement.GetVolumeKey(finding.ID)
		foundAt, wasFound := h.firstFoundAt[key]
		isChecked := finding.State != StateNoMajority
		if !wasFound {
			if !isChecked {
				continue
			}
			foundAt = checkedAt
		}
		firstFoundAt[key] = foundAt
		switch frozenAt := foundAt.Add(control.MinFrozenDuration); {
		case !isChecked:
		case !checkedAt.Before(frozenAt):
			frozenCount++
		case h.alertAt.IsZero() || frozenAt.Before(h.alertAt):
			h.alertAt = frozenAt
		}
	}
	if frozenCount > 0 {
		h.alertAt = time.Time{}
	}
	h.firstFoundAt = firstFoundAt
	return frozenCount
}
