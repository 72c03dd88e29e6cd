package scenario

import (
	"fmt"
	"maps"
	"slices"

	"go.yaml.in/yaml/v3"
)

func (v *validator) checkEvents() {
	events := v.scenario.Events
	v.require(len(events) <= maxEventCount, "events", "has %d entries, the limit is %d", len(events), maxEventCount)
	for index := range events {
		path := fmt.Sprintf("events.%d", index)
		v.checkEventKeys(path, events[index].Do)
		v.checkEventTimes(path, &events[index])
		v.checkEventNumbers(path, &events[index])
		v.checkActionValues(path, &events[index])
	}
	// References come second, because they may name a rack that a later entry adds.
	for index := range events {
		v.checkEventReferences(fmt.Sprintf("events.%d", index), &events[index])
	}
}

func (v *validator) checkEventKeys(path string, action Action) {
	keys, isKnown := actionKeys[action]
	v.require(isKnown, path+".do", "is %q, expected one of %v", action, slices.Sorted(maps.Keys(actionKeys)))
	var present map[string]yaml.Node
	err := v.findNode(path).Decode(&present)
	v.require(err == nil, path, "is invalid: %v", err)
	required := append([]string{"at"}, keys.required...)
	for _, key := range required {
		value, isPresent := present[key]
		v.require(isPresent && value.Tag != "!!null", path, "(%s) needs the key %s", action, key)
	}
	allowed := slices.Concat(commonKeys, keys.required, keys.optional)
	for _, key := range slices.Sorted(maps.Keys(present)) {
		v.require(slices.Contains(allowed, key), path+"."+key, "does not apply to %s, which takes %v", action, allowed)
	}
	// Zero stands for an absent key in these fields, so an explicit zero would be ignored.
	for _, key := range []string{"for", "flow_share", "max_packets", "max_packet_bytes", "kbit_s"} {
		if value, isPresent := present[key]; isPresent {
			var number Range[float64]
			v.require(value.Decode(&number) == nil && !number.IsZero(), path+"."+key, "must be positive")
		}
	}
}

func (v *validator) checkEventTimes(path string, event *Event) {
	const maxMilliseconds = maxDurationSeconds * 1000
	checkNumber(v, path+".at", event.At, 0, v.scenario.Duration)
	checkRange(v, path+".for", event.For, 0, maxDurationSeconds)
	checkNumber(v, path+".spread", event.Spread, 0, maxDurationSeconds)
	checkNumber(v, path+".repeat.times", event.Repeat.Times, 1, maxRepeatCount)
	checkNumber(v, path+".repeat.every", event.Repeat.Every, 0, maxDurationSeconds)
	v.require(event.Repeat.Times == 1 || event.Repeat.Every > 0, path+".repeat.every", "must be positive")
	checkRange(v, path+".wall_step_s", event.WallStep, -maxWallSeconds, maxWallSeconds)
	checkRange(v, path+".by_s", event.StepBy, -maxWallSeconds, maxWallSeconds)
	checkNumber(v, path+".every", event.Every, 0, maxDurationSeconds)
	checkRange(v, path+".down", event.Down, 0, maxDurationSeconds)
	checkRange(v, path+".delay_ms", event.Delay, 0, maxMilliseconds)
	checkRange(v, path+".duplicate_delay_ms", event.DuplicateDelay, 0, maxMilliseconds)
	checkNumber(v, path+".queue_ms", event.Queue, 0, maxMilliseconds)
	checkNumber(v, path+".record_for", event.RecordFor, 0, maxDurationSeconds)
	checkRange(v, path+".deliver_after", event.DeliverAfter, 0, maxDurationSeconds)
	checkNumber(v, path+".over", event.Over, 0, maxDurationSeconds)
	checkRange(v, path+".old_replica_asks_for", event.OldReplicaAsksFor, 0, maxDurationSeconds)
	checkRange(v, path+".gap_ms", event.Gap, 0, maxMilliseconds)
}

func (v *validator) checkEventNumbers(path string, event *Event) {
	checkRange(v, path+".ppm", event.PPM, -maxPPM, maxPPM)
	checkRange(v, path+".loss", event.Loss, 0, 1)
	checkRange(v, path+".duplicate", event.Duplicate, 0, 1)
	checkRange(v, path+".corrupt", event.Corrupt, 0, 1)
	checkNumber(v, path+".flow_share", event.FlowShare, 0, 1)
	checkNumber(v, path+".max_packet_bytes", event.MaxPacketBytes, 0, 65_535)
	checkRange(v, path+".kbit_s", event.KbitPerSecond, 0, 1e9)
	checkNumber(v, path+".max_packets", event.MaxPackets, 0, 1_000_000)
	checkNumber(v, path+".x", event.Multiplier, 0, 1e6)
}

// checkActionValues checks the values whose limits depend on the action.
func (v *validator) checkActionValues(path string, event *Event) {
	switch event.Do {
	case ActionPause:
		v.checkChoice(path+".clock", event.Clock, ClockRuns, ClockStops)
	case ActionCPULimit:
		checkRange(v, path+".cores", event.Cores, 0.0001, 1024)
	case ActionRollingRestart:
		if !event.Batch.IsRack {
			checkNumber(v, path+".batch", event.Batch.Share, 1e-9, 1)
		}
	case ActionPartition:
		sides := event.Sides
		v.require(sides.EachRack || sides.EachZone || len(sides.Sets) >= 2, path+".sides", "needs at least two sides")
	case ActionHold:
		v.require(event.From != nil && event.To != nil, path, "(hold) needs either hosts, or from and to")
		v.require(event.Hosts == nil || slices.Equal(event.Hosts, event.From), path, "(hold) has both hosts and from")
	case ActionAddRack, ActionMove:
		v.require(v.rackCounts[event.Pod] > 0, path+".pod", "is %q, expected the location of a pod, such as a/p0", event.Pod)
		for repetition := 0; event.Do == ActionAddRack && repetition < event.Repeat.Times && v.err == nil; repetition++ {
			v.addRack(path+".servers", event.Pod, event.ServerCount)
		}
	case ActionHandover:
		v.require(len(event.To) == 1, path+".to", "has %d values, expected one", len(event.To))
		for _, target := range event.To {
			v.checkChoice(path+".to", target, TargetOtherReplica, TargetFirstPrimary)
		}
	case ActionAcquire:
		v.checkChoice(path+".by", event.By, TargetOtherReplica, TargetBoth)
	case ActionCreate:
		checkNumber(v, path+".share", event.Share, 1e-9, 1)
	default:
	}
}

func (v *validator) checkEventReferences(path string, event *Event) {
	v.checkHostSetNames(path+".hosts", event.Hosts)
	v.checkVolumeSetName(path+".volumes", event.Volumes)
	if event.Do == ActionHandover {
		return
	}
	restCount := 0
	checkSide := func(key string, side Names) {
		if slices.Equal(side, Names{SetRest}) {
			restCount++
			v.require(restCount == 1, path+"."+key, "names rest a second time")
			return
		}
		v.checkHostSetNames(path+"."+key, side)
	}
	checkSide("from", event.From)
	checkSide("to", event.To)
	for _, side := range event.Sides.Sets {
		checkSide("sides", side)
	}
}
