package acceptor

import (
	"slices"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
)

// repairBackoffFactor spaces the repairs of a difference that persists: they follow 1, 8, 64, ... repeated observations.
const repairBackoffFactor = 8

// RepairSchedule decides when a member downloads the vacancies of one cell to add those of terms that it has missed.
type RepairSchedule struct {
	// differences has each member's digest minus the local one. A change that all members log leaves it unchanged.
	differences                 []uint64
	repeatCount, dueRepeatCount int
}

// ObserveDigests reports whether a majority of cell may share a vacancy that the log with the digest local lacks,
// and whether a repair is due. None is due while the differences change, as they do during a takeover.
func (s *RepairSchedule) ObserveDigests(local wire.ExpiryDigest, cell CellDigests) (mayLackVacancy, isDue bool) {
	var differences []uint64
	sourceCount := 0
	for _, digest := range cell.digests {
		differences = append(differences, digest.Vacancies-local.Vacancies)
		if digest.Vacancies != 0 && digest.Vacancies != local.Vacancies {
			sourceCount++
		}
	}
	mayLackVacancy = sourceCount > cell.memberCount/2
	if !mayLackVacancy || !slices.Equal(differences, s.differences) {
		*s = RepairSchedule{differences: differences}
		return mayLackVacancy, false
	}
	if s.repeatCount++; s.repeatCount < s.dueRepeatCount {
		return true, false
	}
	s.dueRepeatCount = s.repeatCount * repairBackoffFactor
	return true, true
}
