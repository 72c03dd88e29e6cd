package controller

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// No acceptor is excluded while more than minFailureLimit acceptors, and more than one in failureLimitDivisor, have failed.
const (
	minFailureLimit     = 2
	failureLimitDivisor = 10
)

// liveness is how long an acceptor has been responsive, or unresponsive outside an outage.
type liveness struct {
	isResponsive bool
	duration     time.Duration
	// wasReached tells that it has answered a probe since the last observation. It may only have restarted in between.
	wasReached bool
}

// isDown includes the restart wait after a failure, because an acceptor in a crash loop answers and never votes.
func (s *step) isDown(member placement.MemberID) bool {
	entry, isKnown := s.liveness[member]
	return s.isUnresponsive(member) || s.Reports[member].IsInRestartWait && isKnown && !entry.isResponsive
}

// updateLiveness counts no time of an outage, so that the last acceptors to return from one are not excluded.
func (s *step) updateLiveness() {
	outages, updated := s.findOutages(), make(map[placement.MemberID]liveness, len(s.m.Acceptors))
	for _, acceptor := range s.m.Acceptors {
		entry, isKnown := s.liveness[acceptor.ID]
		outage := outages[placement.GetPod(acceptor.Location)]
		switch isResponsive := !s.isDown(acceptor.ID); {
		case !isKnown || entry.isResponsive != isResponsive || entry.wasReached && s.isUnresponsive(acceptor.ID):
			entry = liveness{isResponsive: isResponsive}
		case isResponsive || outage == "":
			entry.duration += s.now.Sub(s.observedAt)
		}
		entry.wasReached = false
		updated[acceptor.ID], s.status.RepairRefusal = entry, cmp.Or(s.status.RepairRefusal, outage)
	}
	s.liveness, s.observedAt = updated, s.now
}

// findOutages returns, by pod, why its failures probably have a common cause that a replacement would not repair.
func (s *step) findOutages() map[string]string {
	declared, failureCount := s.m.GetTopology().Acceptors, 0
	podSizes, podFailureCounts := map[string]int{}, map[string]int{}
	for _, acceptor := range declared {
		pod := placement.GetPod(acceptor.Location)
		podSizes[pod]++
		if s.isDown(acceptor.ID) || s.isExcluded(acceptor.ID) {
			podFailureCounts[pod]++
			failureCount++
		}
	}
	outages, limit := map[string]string{}, max(minFailureLimit, len(declared)/failureLimitDivisor)
	for pod, podFailureCount := range podFailureCounts {
		if failureCount > limit {
			outages[pod] = fmt.Sprintf("%d acceptors are unresponsive or excluded, and the limit is %d", failureCount, limit)
		} else if podFailureCount > podSizes[pod]/2 {
			outages[pod] = fmt.Sprintf("%d of the %d acceptors of pod %s are unresponsive or excluded", podFailureCount, podSizes[pod], cmp.Or(pod, "default"))
		}
	}
	return outages
}

func (s *step) hasStableLiveness(member placement.MemberID, isResponsive bool) bool {
	return s.liveness[member].isResponsive == isResponsive && s.liveness[member].duration >= s.replaceAfter
}

func setExcluded(isExcluded bool) func(*placement.Map, placement.MemberID) {
	return func(next *placement.Map, member placement.MemberID) {
		next.EditState(member, func(state *placement.AcceptorState) { state.IsExcluded = isExcluded })
	}
}

// readmitAcceptors waits for the end of a restart wait, which an acceptor in a crash loop never reaches. A recovery
// does not, because it ends when no change is possible, and a lost cell takes any responsive acceptor.
func (s *step) readmitAcceptors() (*change, error) {
	isRecovery := s.readmitsAtOnce && slices.ContainsFunc(s.m.Cells, func(cell placement.Cell) bool { return s.isCellLost(&cell) })
	returned := s.selectAcceptors(func(member placement.MemberID) bool {
		hasReturned := s.hasStableLiveness(member, true) || s.readmitsAtOnce && s.isResponsive(member)
		return s.isExcluded(member) && hasReturned && (isRecovery || !s.Reports[member].IsInRestartWait)
	})
	return changeAcceptors(ActionReadmit, returned, setExcluded(false)), nil
}

// excludeAcceptors excludes all failed acceptors at once if the placement rules allow that, and otherwise the first for which they do.
func (s *step) excludeAcceptors() (*change, error) {
	failed, err := s.listFailedAcceptors()
	if len(failed) == 0 || err != nil {
		return nil, err
	}
	for _, group := range append([][]placement.Acceptor{failed}, slices.Collect(slices.Chunk(failed, 1))...) {
		refusal, err := s.checkExclusion(group)
		if refusal == "" || err != nil {
			return changeAcceptors(ActionExclude, group, setExcluded(true)), err
		}
		if len(group) == 1 {
			s.exclusionRefusals[group[0].ID], s.status.RepairRefusal = refusal, refusal
		}
	}
	return nil, nil
}

// listFailedAcceptors returns the eligible acceptors that have been unresponsive for replaceAfter, and either answer
// no peer, or cannot store the controller's maps.
func (s *step) listFailedAcceptors() ([]placement.Acceptor, error) {
	var failed []placement.Acceptor
	outages := s.findOutages()
	for _, acceptor := range s.selectAcceptors(func(member placement.MemberID) bool {
		return s.isEligible(member) && s.isUnresponsive(member) && s.hasStableLiveness(member, false)
	}) {
		if refusal := cmp.Or(outages[placement.GetPod(acceptor.Location)], s.exclusionRefusals[acceptor.ID]); refusal != "" {
			s.status.RepairRefusal = refusal
		} else {
			failed = append(failed, acceptor)
		}
	}
	if len(failed) == 0 {
		return nil, nil
	}
	running, err := s.ListRunning(failed)
	running = slices.DeleteFunc(running, func(member placement.MemberID) bool { return s.StoreErrors[member] != "" })
	for _, member := range running {
		s.liveness[member] = liveness{duration: s.liveness[member].duration, wasReached: true}
	}
	return slices.DeleteFunc(failed, func(acceptor placement.Acceptor) bool { return slices.Contains(running, acceptor.ID) }), err
}

// checkExclusion returns why the cells should keep acceptors, or "".
func (s *step) checkExclusion(acceptors []placement.Acceptor) (string, error) {
	plan, err := s.planWithout(acceptors)
	if err != nil {
		return "", err
	}
	names := joinFirst(placement.ListNames(acceptors))
	if len(plan.Acceptors) != len(s.plan.Acceptors)-len(acceptors) {
		return "no spare acceptor can replace " + names, nil
	}
	cellCounts := map[placement.WarningKind]int{}
	for _, warning := range s.plan.ListWarnings() {
		cellCounts[warning.Kind] = warning.CellCount
	}
	for _, warning := range plan.ListWarnings() {
		if warning.CellCount > cellCounts[warning.Kind] {
			return fmt.Sprintf("replacing %s would leave %v", names, warning), nil
		}
	}
	return "", nil
}
