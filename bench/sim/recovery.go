package sim

import (
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// readPeer implements acceptor.Config.ReadPeer.
func (p *acceptorProcess) readPeer(member placement.Acceptor, request wire.RecoveryRequest) {
	s, node := p.host.sim, p.host.acceptorNode
	node.ScheduleAction(s.getExchangeDuration(), func() {
		peer := s.connectToAcceptor(p.host.index, s.findHost(member.Address).index)
		if peer == nil {
			p.host.runWhenActive(exchangeTimeout, p.isRunning, func() {
				node.Submit(func(now clock.Instant) { p.engine.ObserveRecoveryFailure(now, member.ID) })
			})
			return
		}
		page := peer.engine.ReadRecoveryPage(request)
		p.host.runWhenActive(s.getExchangeDuration(), p.isRunning, func() {
			node.Submit(func(now clock.Instant) { p.engine.ObserveRecoveryPage(now, member.ID, page) })
		})
	})
}
