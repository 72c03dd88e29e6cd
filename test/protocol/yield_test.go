package protocol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/proposer"
)

// The holder has the better rank, and competes again as soon as its claim has ended.
func TestServerThatStopsRenewingYieldsToStandby(t *testing.T) {
	for name, test := range map[string]struct{ isAbandoned, isTry bool }{
		"hung": {}, "abandoned": {isAbandoned: true}, "hung, with tries": {isTry: true}, "abandoned, with tries": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			runOnCells(t, func(c *cell) {
				holder := c.a.Hold(volume, func(claim *proposer.Claim) {
					if !test.isAbandoned {
						claim.KeepAliveTimeout = leaseDuration
					}
				})
				standby := c.b.Acquire(volume, func(claim *proposer.Claim) { claim.Rank = 1 })
				c.delayLinks(c.b, 20*time.Millisecond)
				c.RunFor(leaseDuration)
				if test.isAbandoned {
					holder.Abandon()
				}
				latest := holder
				c.RunUntilTrue("the standby holds", 2*leaseDuration, func() bool {
					if latest != holder && latest.Token() != 0 {
						c.t.Fatal("the former holder has won the lease back")
					}
					if latest.EndReason != 0 {
						latest = c.a.Acquire(volume, func(claim *proposer.Claim) { claim.Try = test.isTry })
					}
					return standby.IsHeld()
				})
			})
		})
	}
}
