package proposer

import "github.com/jinhae-cloud/volease/internal/clock"

// Stop ends every claim with EndStopped and answers every lookup with "unknown". It sends nothing,
// so held leases are not released and expire as after a crash. The engine must not be used again.
func (e *Engine) Stop(now clock.Instant) {
	for v := range e.volumes.All {
		for claim := v.claim; claim != nil; claim = claim.next {
			claim.Invalidate()
			claim.Listener.OnEnded(now, claim, EndStopped)
		}
	}
	for l := range e.lookups.All {
		for _, w := range l.waiters {
			if w.listener != nil {
				w.listener.OnAnswer(now, Answer{AskedAt: w.startedAt})
			}
		}
	}
}
