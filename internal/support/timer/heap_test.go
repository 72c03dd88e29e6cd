package timer

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/jinhae-cloud/volease/internal/node/clock"
)

func TestHeapYieldsEarliestTimer(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const timerCount = 40
		var heap Heap[int]
		var timers [timerCount]Timer[int]
		expected := slices.Repeat([]clock.Instant{clock.Never}, timerCount)
		for range 500 {
			index := rapid.IntRange(0, timerCount-1).Draw(t, "index")
			instant := clock.Instant(rapid.IntRange(1, 100).Draw(t, "instant"))
			timers[index].Value = index
			switch rapid.IntRange(0, 4).Draw(t, "operation") {
			case 0, 1:
				heap.Set(&timers[index], instant)
				expected[index] = instant
			case 2:
				heap.SetNoLaterThan(&timers[index], instant)
				expected[index] = min(expected[index], instant)
			case 3:
				heap.Stop(&timers[index])
				expected[index] = clock.Never
			default:
				earliest := slices.Min(expected)
				popped, isDue := heap.PopDue(instant)
				if isDue != (earliest <= instant) || (isDue && expected[popped] != earliest) {
					t.Fatalf("PopDue(%d) = %d, %t with the timers %v", instant, popped, isDue, expected)
				}
				if isDue {
					expected[popped] = clock.Never
				}
			}
			if heap.FindNext() != slices.Min(expected) || timers[index].IsSet() != (expected[index] != clock.Never) {
				t.Fatalf("FindNext() = %d and timer %d has IsSet() = %t with the timers %v", heap.FindNext(), index, timers[index].IsSet(), expected)
			}
		}
	})
}

func TestRunDueStopsAtMaxRunCount(t *testing.T) {
	var heap Heap[int]
	var repeating Timer[int]
	heap.Set(&repeating, 1)
	runCount := 0
	heap.RunDue(1, func(now clock.Instant, _ int) {
		runCount++
		heap.Set(&repeating, now)
	})
	if runCount != MaxRunCount || heap.FindNext() != 1 {
		t.Errorf("%d runs and FindNext() = %d, expected %d and 1", runCount, heap.FindNext(), MaxRunCount)
	}
}
