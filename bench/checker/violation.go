package checker

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/jinhae-cloud/volease/bench/history"
)

// CheckID identifies a check.
type CheckID uint8

// The checks. A scenario can deselect only GrantIn5s and ReleaseAtOnce.
const (
	NoOverlap CheckID = iota
	StopsFirst
	RestartWait
	SurvivesMinority
	GrantIn5s
	ReleaseAtOnce
	LookupNotStale
	TokenOrder
	NoStaleGrant
	HealthyLeasesLost
	checkCount
)

var checkNames = [checkCount]string{
	"no_overlap", "stops_first", "restart_wait", "survives_minority",
	"grant_in_5s", "release_at_once", "lookup_not_stale", "token_order", "no_stale_grant", "healthy_leases_lost",
}

func (id CheckID) String() string { return checkNames[id] }

// MarshalText returns the check's name.
func (id CheckID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText parses a check's name.
func (id *CheckID) UnmarshalText(text []byte) error {
	index := slices.Index(checkNames[:], string(text))
	if index < 0 {
		return fmt.Errorf("unknown check %q; expected one of %v", text, checkNames)
	}
	*id = CheckID(index)
	return nil
}

// ListCheckNames returns the names of the checks that a scenario can select.
func ListCheckNames() []string { return slices.Clone(checkNames[:HealthyLeasesLost]) }

// maxExampleCount limits the violations of one check that are described in detail.
const maxExampleCount = 20

// Violation is one broken promise.
type Violation struct {
	Check CheckID `json:"check"`
	// Volume is NoVolume for restart_wait.
	Volume history.VolumeIndex `json:"volume_index"`
	At     history.Time        `json:"at_ns"`
	Detail string              `json:"detail"`
}

func (v Violation) String() string {
	return fmt.Sprintf("%s at %s: %s", v.Check, formatTime(v.At), v.Detail)
}

func formatTime(at history.Time) string {
	switch at {
	case history.Never:
		return "never"
	case history.NoTime:
		return "the beginning"
	}
	return fmt.Sprintf("%.6fs", at.Sub(0).Seconds())
}

// finding is a violation before it is classified. describe runs only for the examples.
type finding struct {
	check  CheckID
	volume history.VolumeIndex
	// period is when the promise was broken, both ends included.
	period   interval
	describe func() string
}

func compareFindings(a, b finding) int {
	return cmp.Or(cmp.Compare(a.period.start, b.period.start), cmp.Compare(a.volume, b.volume), cmp.Compare(a.period.end, b.period.end))
}

// findingList counts findings and keeps the earliest of each check.
type findingList struct {
	counts   [checkCount]int64
	examples [checkCount][]finding
}

func (l *findingList) add(next finding) {
	l.counts[next.check]++
	l.addExample(next)
}

func (l *findingList) addExample(next finding) {
	examples := l.examples[next.check]
	if index, _ := slices.BinarySearchFunc(examples, next, compareFindings); index < maxExampleCount {
		l.examples[next.check] = slices.Insert(examples[:min(len(examples), maxExampleCount-1)], index, next)
	}
}

func (l *findingList) merge(other *findingList) {
	for check, examples := range other.examples {
		l.counts[check] += other.counts[check]
		for _, next := range examples {
			l.addExample(next)
		}
	}
}

func (l *findingList) describeExamples() []Violation {
	violations := []Violation{}
	for _, example := range slices.Concat(l.examples[:]...) {
		violations = append(violations, Violation{example.check, example.volume, example.period.start, example.describe()})
	}
	return violations
}

// listCounts returns the counts of the checks below limit, by name.
func (l *findingList) listCounts(limit CheckID) map[string]int64 {
	counts := make(map[string]int64, limit)
	for check := range limit {
		counts[check.String()] = l.counts[check]
	}
	return counts
}

// addFinding classifies a finding as a violation, as out of the model, or as belonging to
// a check that the scenario does not expect to hold at that time.
func (w *worker) addFinding(next finding, isOutOfModel bool) {
	if isOutOfModel {
		w.outOfModel.add(next)
		return
	}
	isExpected := w.isAlwaysChecked[next.check]
	for index := range w.checkpoints {
		if w.checkpoints[index].matches(next) {
			w.checkpointViolations[index]++
			isExpected = true
		}
	}
	if isExpected {
		w.violations.add(next)
	} else {
		w.unchecked.add(next)
	}
}

// addVolumeFinding reports a finding about a volume.
func (w *worker) addVolumeFinding(check CheckID, volume history.VolumeIndex, period interval, format string, arguments ...any) {
	w.addFinding(w.newVolumeFinding(check, volume, period, format, arguments...), w.isVolumeOutOfModel(volume, period.end))
}

// newVolumeFinding returns a finding whose arguments are formatted later.
func (w *worker) newVolumeFinding(check CheckID, volume history.VolumeIndex, period interval, format string, arguments ...any) finding {
	describe := func() string {
		return fmt.Sprintf("volume %s: %s%s", w.history.GetVolumeLabel(volume),
			fmt.Sprintf(format, w.formatArguments(arguments)...), w.describeVolume(volume, period.start))
	}
	return finding{check, volume, period, describe}
}
