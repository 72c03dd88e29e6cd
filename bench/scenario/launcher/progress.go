package launcher

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/bench/scenario"
)

// maxProgressRowCount bounds the rows of a long run; a shorter one has a row per second.
const maxProgressRowCount = 120

// counters are sums over the local hosts.
type counters struct {
	heldCount                                           int
	grantCount, lookupCount, unknownCount, skippedCount int64
}

func (l *launcher) sumCounters() counters {
	var sum counters
	for _, h := range l.hosts {
		if h != nil {
			sum.heldCount += int(h.shared.HeldCount.Load())
			sum.grantCount += h.shared.GrantCount.Load()
			sum.lookupCount += h.shared.LookupCount.Load()
			sum.unknownCount += h.shared.UnknownCount.Load()
			sum.skippedCount += h.shared.SkippedLookupCount.Load()
		}
	}
	return sum
}

func (l *launcher) printStep(format string, arguments ...any) {
	fmt.Fprintf(l.config.Progress, "  "+format+"\n", arguments...)
}

// progress prints a table with one row per interval, and the events between the rows.
type progress struct {
	launcher          *launcher
	interval, nextRow time.Duration
	previous          counters
	// events holds the events that have not been printed, in time order.
	events []scenario.Event
}

func newProgress(l *launcher) *progress {
	s := l.layout.Scenario
	interval := max(time.Second, (s.Duration.Duration() / maxProgressRowCount).Round(time.Second))
	events := slices.Clone(s.Events)
	slices.SortStableFunc(events, func(a, b scenario.Event) int { return cmp.Compare(a.At, b.At) })
	fmt.Fprintf(l.config.Progress, "\n%8s %10s %22s %8s %11s %8s\n", "time", "processes", "volumes with a primary", "grants", "VM lookups", "unknown")
	return &progress{launcher: l, interval: interval, nextRow: interval, previous: l.sumCounters(), events: events}
}

// printDue prints what is due at elapsed and returns the time of the next row.
func (p *progress) printDue(elapsed time.Duration) time.Duration {
	l := p.launcher
	if elapsed >= p.nextRow {
		current := l.sumCounters()
		lookupCount := current.lookupCount - p.previous.lookupCount
		fmt.Fprintf(l.config.Progress, "%6.0f s %10d %22s %8d %11d %7.1f%%\n",
			elapsed.Seconds(), l.processCount.Load(), fmt.Sprintf("%d of %d", current.heldCount, l.liveVolumeCount),
			current.grantCount-p.previous.grantCount, lookupCount,
			100*float64(current.unknownCount-p.previous.unknownCount)/float64(max(1, lookupCount)))
		p.previous, p.nextRow = current, elapsed.Truncate(p.interval)+p.interval
	}
	for len(p.events) > 0 && p.events[0].At.Duration() <= elapsed {
		l.printStep("-- %s", describeEvent(&p.events[0]))
		p.events = p.events[1:]
	}
	return p.nextRow
}

func describeEvent(event *scenario.Event) string {
	text := fmt.Sprintf("at %g s: %s", event.At, event.Describe())
	if event.For.Min != event.For.Max {
		text += fmt.Sprintf(" for %g to %g s", event.For.Min, event.For.Max)
	} else if !event.For.IsZero() {
		text += fmt.Sprintf(" for %g s", event.For.Min)
	}
	if event.Repeat.Times > 1 {
		text += fmt.Sprintf(", %d times, every %g s", event.Repeat.Times, event.Repeat.Every)
	}
	return text
}
