package multimachine

import (
	"fmt"
	"maps"
	"slices"

	"github.com/jinhae-cloud/volease/bench/scenario"
)

// ExternalActions lists the actions that something other than volease-bench may carry out.
var ExternalActions = []scenario.Action{scenario.ActionPartition, scenario.ActionLink, scenario.ActionPowerOff}

const needsHolder = "it needs the current holders, which no single machine knows"

// validateScenario rejects what the machines cannot carry out without a coordinator.
func validateScenario(s *scenario.Scenario, external []scenario.Action) error {
	for _, action := range external {
		if !slices.Contains(ExternalActions, action) {
			return fmt.Errorf("external action is %q, expected one of %v", action, ExternalActions)
		}
	}
	refuse := func(subject, reason string) error {
		return fmt.Errorf("%s cannot run across machines: %s", subject, reason)
	}
	for _, name := range slices.Sorted(maps.Keys(s.HostSets)) {
		if set := s.HostSets[name]; set.HolderOf != "" || set.OtherReplicaOf != "" || set.Busiest > 0 {
			return refuse("host_sets."+name, needsHolder)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(s.VolumeSets)) {
		if set := s.VolumeSets[name]; set.HeldIn != nil || set.HeldOutside != nil {
			return refuse("volume_sets."+name, needsHolder)
		}
	}
	for index := range s.Events {
		event := &s.Events[index]
		if reason := findObstacle(event, slices.Contains(external, event.Do)); reason != "" {
			return refuse(fmt.Sprintf("events.%d (%s)", index, event.Do), reason)
		}
	}
	return nil
}

// findObstacle returns why event cannot run across machines, or "".
func findObstacle(event *scenario.Event, isExternal bool) string {
	const storesDatagrams = "datagrams that are stored for 1 s or more cannot be delivered to another machine"
	if event.ReleaseOnRestart {
		return "packed histories omit proven exits"
	}
	switch event.Do {
	case scenario.ActionRelease, scenario.ActionAbandon, scenario.ActionRemirror:
		return needsHolder
	case scenario.ActionHandover, scenario.ActionDrain:
		if !event.For.IsZero() {
			return "with `for`, " + needsHolder
		}
	case scenario.ActionRebalance:
		return "the forecast of the packed histories would miss its handovers"
	case scenario.ActionAddRack, scenario.ActionRetire, scenario.ActionMove:
		return "only machine 0 would learn when the change of the map is complete"
	case scenario.ActionHold, scenario.ActionReplay:
		return storesDatagrams
	case scenario.ActionLink:
		if !isExternal && event.Delay.Max+event.DuplicateDelay.Max >= 1000 {
			return storesDatagrams
		}
	case scenario.ActionPowerOff:
		if isExternal && !event.For.IsZero() {
			return "a machine that has really lost power does not rejoin the run; remove `for`"
		}
	default:
	}
	return ""
}
