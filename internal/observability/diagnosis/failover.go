package diagnosis

import (
	"fmt"

	"github.com/jinhae-cloud/volease/internal/node/control"
)

// describeFailover returns a further sentence about the holder's fast failover, or "". It follows the member whose record
// has the most time left, which has had the latest renewal.
func describeFailover(members []Member, diagnosis string) string {
	var latest control.Record
	for _, member := range members {
		if member.Record.LapsedHolder != "" && diagnosis != Held {
			return fmt.Sprintf(" The records of %s expired early, because its monitor reported a lapse.", member.Record.LapsedHolder)
		}
		if member.Record.TimeLeft > latest.TimeLeft {
			latest = member.Record
		}
	}
	switch {
	case latest.HolderFailover == control.FailoverFallback:
		return fmt.Sprintf(" %s has fallen back from fast failover, so a takeover must wait until its records expire.", latest.Holder)
	case latest.HolderFailover == control.FailoverIsolated:
		return fmt.Sprintf(" %s has had no replies, and has suspended its leases.", latest.Holder)
	case latest.HolderFailover == control.FailoverFast && diagnosis == Held:
		return " It uses fast failover."
	case latest.HolderFailover == control.FailoverFast && diagnosis == HolderSilent:
		return " It uses fast failover, but no report has arrived: its monitor has failed too, or reports nobody."
	}
	return ""
}
