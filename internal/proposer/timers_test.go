package proposer

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/jinhae-cloud/volease/internal/clock"
)

func TestTimerHeapYieldsEarliestTimer(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var heap timerHeap
		var timers [64]timer
		expected := map[*timer]clock.Instant{}
		drawTimer := func(t *rapid.T) *timer { return &timers[rapid.IntRange(0, len(timers)-1).Draw(t, "timer")] }
		drawInstant := func(t *rapid.T) clock.Instant { return clock.Instant(rapid.IntRange(0, 200).Draw(t, "at")) }
		popEarliest := func(t *rapid.T) {
			next := heap.findNext()
			for _, at := range expected {
				if actual, isSet := expected[next]; !isSet || next.at != actual || at < actual {
					t.Fatalf("findNext() = %+v, but a timer is due at %d", next, at)
				}
			}
			if next != nil {
				heap.stop(next)
				delete(expected, next)
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"set": func(t *rapid.T) {
				for range 8 {
					chosen, at := drawTimer(t), drawInstant(t)
					heap.set(chosen, at)
					expected[chosen] = at
				}
			},
			"setNoLaterThan": func(t *rapid.T) {
				chosen, at := drawTimer(t), drawInstant(t)
				heap.setNoLaterThan(chosen, at)
				if previous, isSet := expected[chosen]; !isSet || at < previous {
					expected[chosen] = at
				}
			},
			"stop": func(t *rapid.T) {
				chosen := drawTimer(t)
				heap.stop(chosen)
				delete(expected, chosen)
			},
			"pop": popEarliest,
			"": func(t *rapid.T) {
				for index := range timers {
					if _, isSet := expected[&timers[index]]; timers[index].isSet() != isSet || len(heap) != len(expected) {
						t.Fatalf("timer %d: isSet() = %t; the heap has %d of %d timers", index, !isSet, len(heap), len(expected))
					}
				}
			},
		})
		for len(expected) > 0 {
			popEarliest(t)
		}
	})
}
