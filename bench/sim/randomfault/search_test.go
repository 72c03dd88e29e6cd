package randomfault

import (
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/bench/scenario"
)

func TestFixedSampleKeepsEveryPromise(t *testing.T) {
	count := uint64(1500)
	if testing.Short() {
		count = 50
	}
	requireSamplePasses(t, Range{Count: count})
	for _, options := range []Options{{Background: "loss: 0.1"}, {Background: "delay_ms: 239"}, {IsDense: true}} {
		requireSamplePasses(t, Range{Count: count / 10, Options: options})
	}
}

func TestFixedSampleWithGenerationsKeepsEveryPromise(t *testing.T) {
	count := uint64(500)
	if testing.Short() {
		count = 50
	}
	requireSamplePasses(t, Range{Count: count, Options: Options{HasGenerations: true}})
}

func TestFixedSampleWithFastFailoverKeepsEveryPromise(t *testing.T) {
	count := uint64(200)
	if testing.Short() {
		count = 30
	}
	requireSamplePasses(t, Range{Count: count, Options: Options{HasFailover: true}})
	requireSamplePasses(t, Range{FirstSeed: count, Count: count, Options: Options{HasFailover: true, HasGenerations: true}})
}

func TestFixedSampleWithTransitionsKeepsEveryPromise(t *testing.T) {
	count := uint64(100)
	if testing.Short() {
		count = 10
	}
	requireSamplePasses(t, Range{Count: count, Options: Options{HasFailover: true, HasTransitions: true}})
}

func requireSamplePasses(t *testing.T, seeds Range) {
	t.Helper()
	totals := Search(t.Context(), seeds, func(_ Totals, failure *Failure) {
		if failure != nil {
			t.Errorf("seed %d: %s\n%s", failure.Schedule.Seed, failure.Detail, failure.Schedule.FormatScenario())
		}
	})
	if expected := int64(seeds.Count); totals.ScheduleCount != expected || totals.TakeoverCount < expected/2 || totals.HandoverCount < expected {
		t.Errorf("totals of %+v are %+v, expected all its schedules, with takeovers and handovers", seeds, totals)
	}
}

func TestSchedulesUseEveryAction(t *testing.T) {
	actions := map[scenario.Action]bool{}
	for seed := range uint64(300) {
		parsed, err := scenario.Parse([]byte(Generate(seed, Options{}).FormatScenario()), scenario.Options{})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for _, event := range parsed.Events {
			actions[event.Do] = true
		}
	}
	if expectedCount := 14 + 9; len(actions) != expectedCount {
		t.Errorf("schedules use %v, expected all %d faults and traffic events", actions, expectedCount)
	}
}

func TestReduceKeepsOnlyTheCause(t *testing.T) {
	const cause = "{at: 1, do: pause, hosts: a/p0/r0, clock: stops, for: 15}"
	schedule := Schedule{
		Header:   "schema: 1\nduration_s: 20\ntopology: {zones: [{name: a, pods: [{count: 1, racks: [1, 1, 1]}]}]}\nvolumes: {count: 12}\n",
		Workload: []string{"lookups: {replica_poll_s: 3}", "churn: {handover_per_s: 0.1}"},
	}
	for _, event := range []string{"{at: 0, do: wall_step, hosts: all, by_s: 5}", cause, "{at: 19, do: kill, hosts: all}"} {
		schedule.Steps = append(schedule.Steps, Step{Events: []string{event}})
	}
	_, failure := JudgeSchedule(schedule)
	if failure == nil || failure.Kind != "no_overlap" {
		t.Fatalf("failure is %+v, expected no_overlap", failure)
	}
	if text := Reduce(*failure).Schedule.FormatScenario(); !strings.HasSuffix(text, "{replica_poll_s: 3}\nevents:\n  - "+cause+"\n") {
		t.Errorf("reduced schedule is:\n%s", text)
	}
}
