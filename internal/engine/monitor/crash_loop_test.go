package monitor

import (
	"fmt"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
)

// sendNamedBeacon sends the beacon of the owner with index, as the server with serverIndex, which has a rack of its own.
func (f *fixture) sendNamedBeacon(index, serverIndex int) {
	f.sendAs(wire.Identity{Sender: makeOwner(index), Name: fmt.Sprint("server-", serverIndex)}, f.keys, wire.Header{SentAt: f.now},
		wire.Entry{Kind: wire.KindBeacon, Duration: failoverTimeout, Value: uint64(serverIndex)})
}

func TestCrashLoopsDelayNoReportOfAnotherServer(t *testing.T) {
	const loopCount, beaconsPerIncarnation, lastBeaconIndex = 2, 3, 150
	f := newFixture(t)
	failedAt := f.now.Add(lastBeaconIndex * beaconInterval)
	for beaconIndex := range lastBeaconIndex + 6 {
		if beaconIndex <= lastBeaconIndex {
			f.sendNamedBeacon(0, 0)
		}
		for loopIndex := range loopCount {
			f.sendNamedBeacon(1+loopIndex+beaconIndex/beaconsPerIncarnation*loopCount, 1+loopIndex)
		}
		f.runFor(beaconInterval)
	}
	for _, reported := range f.monitor.lapses {
		if reported.owner == makeOwner(0) && reported.reportedAt > failedAt {
			return
		}
	}
	t.Errorf("no report within %v of the failure; status: %+v", f.now.Sub(failedAt), f.monitor.GetStatus(f.now))
}

func TestMassSilenceOfProcessesThatShareNamesIsNotReported(t *testing.T) {
	const serverCount, processCount = 2, 10
	f := newFixture(t)
	for range 10 {
		for index := range processCount {
			f.sendNamedBeacon(index, index%serverCount)
			f.runFor(beaconInterval / processCount)
		}
	}
	f.runFor(3 * time.Second)
	f.requireLapseCount(0)
}
