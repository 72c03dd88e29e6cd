package proposer

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/jinhae-cloud/volease/internal/clock"
)

type taskFunc func()

func (f taskFunc) run(*Engine, clock.Instant) { f() }

// limiterModel is a limiter and the tickets that it must have.
type limiterModel struct {
	limiter
	queued, inFlight []*ticket
}

func (m *limiterModel) remove(removed *ticket) {
	isRemoved := func(other *ticket) bool { return other == removed }
	m.queued, m.inFlight = slices.DeleteFunc(m.queued, isRemoved), slices.DeleteFunc(m.inFlight, isRemoved)
}

// expectStart returns the task of started, which checks the order and the window.
func (m *limiterModel) expectStart(t *rapid.T, started *ticket) taskFunc {
	return func() {
		if slices.Index(m.queued, started) != 0 || len(m.inFlight) >= m.getWindow() {
			t.Fatalf("ticket %d of the queue started with %d in flight and window %d", slices.Index(m.queued, started), len(m.inFlight), m.getWindow())
		}
		m.queued, m.inFlight = m.queued[1:], append(m.inFlight, started)
	}
}

func TestLimitersStartTicketsInOrderWithinTheirWindows(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shared := &scheduler{window: 6}
		models := []*limiterModel{{limiter: limiter{scheduler: shared}}, {limiter: limiter{scheduler: shared}}}
		var tickets [24]ticket
		drawTicket := func(t *rapid.T) *ticket { return &tickets[rapid.IntRange(0, len(tickets)-1).Draw(t, "ticket")] }
		drawModel := func(t *rapid.T) *limiterModel { return models[rapid.IntRange(0, 1).Draw(t, "limiter")] }
		forget := func(removed *ticket) {
			for _, m := range models {
				m.remove(removed)
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"enqueue": func(t *rapid.T) {
				for range 4 {
					m, chosen := drawModel(t), drawTicket(t)
					if !slices.Contains(m.queued, chosen) {
						forget(chosen)
						m.queued = append(m.queued, chosen)
					}
					m.enqueue(chosen, m.expectStart(t, chosen))
				}
			},
			"finish": func(t *rapid.T) {
				chosen := drawTicket(t)
				forget(chosen)
				chosen.finish()
			},
			"shrink": func(t *rapid.T) { drawModel(t).shrinkWindow() },
			"grow":   func(t *rapid.T) { drawModel(t).growWindow() },
			"start":  func(t *rapid.T) { shared.startQueued(nil, 0, rapid.IntRange(0, 8).Draw(t, "budget")) },
			"": func(t *rapid.T) {
				for _, m := range models {
					canStart := len(m.queued) > 0 && len(m.inFlight) < m.getWindow()
					if m.inFlightCount != len(m.inFlight) || m.getWindow() < 1 || (canStart && !slices.Contains(shared.ready, &m.limiter)) {
						t.Fatalf("limiter %+v with %d queued and %d in flight", m.limiter, len(m.queued), len(m.inFlight))
					}
				}
			},
		})
	})
}
