package lookup

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/node/clock"
)

func TestRelayOnHostWithLongUptimeConfirmsWatches(t *testing.T) {
	const day = 24 * time.Hour
	for _, uptime := range []time.Duration{105 * day, 30 * 365 * day} {
		c := &relayedCell{cell: newCell(t)}
		for _, acceptor := range c.Acceptors {
			acceptor.Stop()
			acceptor.Host().SetClock(clock.Instant(uptime))
		}
		c.RestartCell()
		c.holder, c.vm = c.holdSteadily(), c.AddReader("vm")
		c.answers = c.vm.Watch(volume)
		c.requireRelayed("a")
	}
}
