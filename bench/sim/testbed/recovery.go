package testbed

import (
	"slices"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// readPeer implements acceptor.Config.ReadPeer. The exchange uses TCP, so no Rule applies to it.
func (a *Acceptor) readPeer(member placement.Acceptor, request wire.RecoveryRequest) {
	b, engine := a.testbed, a.Engine
	peer := b.Acceptors[slices.IndexFunc(b.Acceptors, func(other *Acceptor) bool { return other.id == member.ID })]
	a.ScheduleAction(Delay, func() {
		deliver := func(now clock.Instant) { engine.ObserveRecoveryFailure(now, member.ID) }
		if peer.IsRunning() && !peer.RefusesRecoveryReads {
			page := peer.Engine.ReadRecoveryPage(request)
			deliver = func(now clock.Instant) { engine.ObserveRecoveryPage(now, member.ID, page) }
		}
		b.Schedule(b.Now()+Delay+a.RecoveryPageDelay, func() {
			if a.Engine == engine {
				a.Submit(deliver)
			}
		})
	})
}
