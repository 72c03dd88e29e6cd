package director

import (
	"maps"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/bench/scenario"
)

const (
	// requestTimeout is how long a VM of a scenario with fast failover waits for its primary before it asks for a new one.
	requestTimeout = 200 * time.Millisecond
	// minCrashStall makes requests time out even if the server restarts at once, because its terms have ended.
	minCrashStall = 2 * requestTimeout
)

// HolderWait is a VM's call of WaitForHolder.
type HolderWait struct {
	Volume int32
	// Token is that of the primary that does not answer, or 0 if the Fleet does not know it.
	Token uint64
	// StalledServer may still hold the lease. After an answer that names it, the VM waits again with that answer's token.
	StalledServer int32
}

func (d *Director) usesHolderWaits() bool {
	return d.scenario.Topology.VMCount > 0 && d.scenario.Timing.FailoverTimeout > 0 && !d.scenario.Lookups.VMsWatch
}

// stallRequests must precede a fault that keeps hosts from answering their VMs for duration. With fast failover,
// the VMs of their volumes wait for a new holder from requestTimeout after its start.
func (d *Director) stallRequests(hosts []int32, duration time.Duration) {
	if !d.usesHolderWaits() || duration <= requestTimeout {
		return
	}
	isFaulty := d.markHosts(hosts)
	waits := map[int32][]HolderWait{}
	for _, host := range hosts {
		for _, wait := range d.listStalledVolumes(host) {
			if vmHost := d.selectVMHost(wait.Volume, isFaulty); vmHost != NoHost {
				waits[vmHost] = append(waits[vmHost], wait)
			}
		}
	}
	sendWaits := func(kind CommandKind) {
		for _, vmHost := range slices.Sorted(maps.Keys(waits)) {
			if d.hosts[vmHost].isStarted {
				d.execute(Command{Kind: kind, Host: vmHost, Waits: waits[vmHost]})
			}
		}
	}
	d.scheduleAfter(requestTimeout, func() {
		sendWaits(WaitForHolders)
		if slices.ContainsFunc(hosts, func(host int32) bool { return d.layout.Hosts[host].HasAcceptor }) {
			d.watchVolumesAtRisk(hosts, false)
		}
	})
	d.scheduleAfter(duration, func() { sendWaits(AcceptAnyHolder) })
}

// listStalledVolumes returns the volumes that host holds. If the Fleet knows no holder, as on several machines, it
// includes a volume whose first primary is host, or that may have moved.
func (d *Director) listStalledVolumes(host int32) []HolderWait {
	if d.layout.Hosts[host].Role != scenario.RoleServer {
		return nil
	}
	var waits []HolderWait
	for _, volume := range d.hosts[host].volumes {
		entry := &d.volumes.entries[volume]
		switch holder := d.fleet.FindHolder(volume); {
		case entry.isDeleted:
			continue
		case holder == host:
			waits = append(waits, HolderWait{volume, d.fleet.GetToken(volume), host})
		case holder == NoHost && (entry.Candidates[0] == host || entry.mayHaveMoved || d.scenario.Start == scenario.StartCold):
			waits = append(waits, HolderWait{volume, 0, host})
		default:
			continue
		}
		entry.mayHaveMoved = true
	}
	return waits
}
