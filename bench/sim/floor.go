package sim

import (
	"github.com/jinhae-cloud/volease/internal/engine/tokenfloor"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// wallClockOrigin is the true wall clock at reference time 0, in microseconds since 1970.
const wallClockOrigin = 1_800_000_000_000_000

// readWallClock is for either context.
func (h *host) readWallClock() int64 {
	return wallClockOrigin + (h.machine.GetTime() + h.wallOffset).Microseconds()
}

// requestFloorReport implements tokenfloor.Config.AskPeer.
func (p *acceptorProcess) requestFloorReport(member placement.Acceptor) {
	s := p.host.sim
	p.host.acceptorNode.ScheduleAction(s.getExchangeDuration(), func() {
		peer := s.connectToAcceptor(p.host.index, s.findHost(member.Address).index)
		if peer == nil || !p.isRunning() {
			return
		}
		report := tokenfloor.Report{
			HighestCounter: peer.engine.GetStatus(peer.host.machine.Now()).HighestCounter,
			WallClock:      peer.host.readWallClock(),
		}
		pages := []wire.RecoveryPage{peer.engine.ReadRecoveryPage(wire.RecoveryRequest{})}
		for pageIndex := uint32(1); pageIndex < pages[0].PageCount; pageIndex++ {
			pages = append(pages, peer.engine.ReadRecoveryPage(wire.RecoveryRequest{PageIndex: pageIndex}))
		}
		p.host.acceptorNode.Submit(func(now clock.Instant) {
			p.keeper.ObserveReport(now, member.ID, report)
			for _, page := range pages {
				p.engine.RaiseVolumeFloors(page.IterateFloors)
			}
		})
	})
}
