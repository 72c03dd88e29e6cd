package inventory

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// FindingHistory follows the volumes without a holder through successive checks. The zero value is ready for use.
type FindingHistory struct {
	firstFoundAt map[placement.VolumeKey]time.Time
}

// CountFrozen records the findings of a check, and returns how many were in every check for control.MinFrozenDuration.
// StateNoMajority is no evidence, because this host may be cut off: it neither counts, nor starts or resets that duration.
func (h *FindingHistory) CountFrozen(checkedAt time.Time, findings []Finding) (frozenCount int) {
	firstFoundAt := make(map[placement.VolumeKey]time.Time, len(findings))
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
		if firstFoundAt[key] = foundAt; isChecked && checkedAt.Sub(foundAt) >= control.MinFrozenDuration {
			frozenCount++
		}
	}
	h.firstFoundAt = firstFoundAt
	return frozenCount
}
