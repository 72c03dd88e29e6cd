package director

import (
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/internal/engine/handover"
)

// runRebalance makes the first of the event's hosts that runs a server act as the admin host.
func (d *Director) runRebalance(event occurrence) {
	for _, host := range d.listHosts(event.Hosts) {
		if d.hosts[host].isStarted && int(host) < d.layout.ServerCount {
			d.flushReplicas()
			for volume := range d.volumes.entries {
				d.volumes.entries[volume].mayHaveMoved = true
			}
			d.execute(Command{Kind: Rebalance, Host: host})
			return
		}
	}
	d.recordEmptySet(event.Hosts[0], "rebalance")
}

// RebalanceTally counts the results of a Rebalance command.
type RebalanceTally struct{ movedCount, failedCount int }

// AddResult implements handover.Job.OnResult.
func (t *RebalanceTally) AddResult(result handover.Result) {
	if result.Outcome == handover.OutcomeMoved {
		t.movedCount++
	} else if !result.Outcome.IsSuccess() {
		t.failedCount++
	}
}

// RecordFigures records the counts and the command's duration.
func (t *RebalanceTally) RecordFigures(recorder *history.Recorder, duration time.Duration) {
	recorder.RecordFigure("rebalance_s", duration.Seconds())
	recorder.RecordFigure("rebalance_moved", float64(t.movedCount))
	recorder.RecordFigure("rebalance_failed", float64(t.failedCount))
}
