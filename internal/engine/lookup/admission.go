package lookup

import (
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// maxAdmittedCount bounds the queries for new and refreshed watches that expect a reply. More would spend their
// timeouts in the send queue, hedge, and end as "unknown".
const maxAdmittedCount = 4096

// watchAdmission starts the queries that the application causes in bulk, in order.
type watchAdmission struct {
	watches          *watchTable
	queued, admitted []*watchedVolume
}

// requestAnswer starts a query for v now, or when there is room.
func (a *watchAdmission) requestAnswer(now clock.Instant, v *watchedVolume) {
	if !v.isQueued {
		v.isQueued = true
		a.queued = append(a.queued, v)
		a.advance(now)
	}
}

// expectsReply is false for a query with only unresponsive peers, which must not delay the others.
func (a *watchAdmission) expectsReply(v *watchedVolume) bool {
	resolver := a.watches.resolver
	return len(v.watches) > 0 && v.state == watchQuerying && !v.isUnknown && resolver.expectsReply(resolver.queries.Find(v.ref.Key), false)
}

// advance returns when it must be called again.
func (a *watchAdmission) advance(now clock.Instant) clock.Instant {
	for len(a.admitted) > 0 && !a.expectsReply(a.admitted[0]) {
		a.admitted = removeFirst(a.admitted)
	}
	for len(a.queued) > 0 && len(a.admitted) < maxAdmittedCount {
		v := a.queued[0]
		a.queued = removeFirst(a.queued)
		v.isQueued = false
		if len(v.watches) == 0 {
			continue
		}
		if v.state == watchNew {
			v.answeredAt = now
		}
		a.admitted = append(a.admitted, v)
		a.watches.refresh(now, v.ref.Key)
	}
	if len(a.queued) == 0 {
		return clock.Never
	}
	return now.Add(timing.RepeatInterval)
}

func removeFirst[T any](values []T) []T {
	if len(values) == 1 {
		return nil
	}
	clear(values[:1])
	return values[1:]
}
