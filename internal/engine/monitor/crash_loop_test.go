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
	newFixture(t).requireReportAmidCrashLoops(2, 1)
}

func TestCrashLoopsThatChangeMonitorsDelayNoReport(t *testing.T) {
	newFixture(t).requireReportAmidCrashLoops(8, 4)
}

// requireReportAmidCrashLoops lets one in monitorCount processes of each loop select this monitor.
func (f *fixture) requireReportAmidCrashLoops(loopCount, monitorCount int) {
	f.t.Helper()
	const beaconsPerIncarnation, lastBeaconIndex = 3, 150
	failedAt := f.now.Add(lastBeaconIndex * beaconInterval)
	for beaconIndex := range lastBeaconIndex + 6 {
		if beaconIndex <= lastBeaconIndex {
			f.sendNamedBeacon(0, 0)
		}
		for loopIndex := range loopCount {
			if incarnation := beaconIndex / beaconsPerIncarnation; (incarnation+loopIndex)%monitorCount == 0 {
				f.sendNamedBeacon(1+loopIndex+incarnation*loopCount, 1+loopIndex)
			}
		}
		f.runFor(beaconInterval)
	}
	for _, reported := range f.monitor.lapses {
		if reported.owner == makeOwner(0) && reported.reportedAt > failedAt {
			return
		}
	}
	f.t.Errorf("no report within %v of the failure; status: %+v", f.now.Sub(failedAt), f.monitor.GetStatus(f.now))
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

// requireUnreportedSilence starts processCount processes under serverCount names, after crashCount of each name have crashed.
func (f *fixture) requireUnreportedSilence(serverCount, processCount, crashCount int) {
	f.t.Helper()
	for index := range serverCount * crashCount {
		f.sendNamedBeacon(processCount+index, index%serverCount)
	}
	f.runFor(beaconInterval)
	for range 50 {
		for index := range processCount {
			f.sendNamedBeacon(index, index%serverCount)
		}
		f.runFor(beaconInterval)
	}
	f.requireLapseCount(serverCount * crashCount)
	f.runFor(3 * time.Second)
	f.requireLapseCount(serverCount * crashCount)
}

func TestMassSilenceAfterRestartsIsNotReported(t *testing.T) {
	newFixture(t).requireUnreportedSilence(10, 10, 1)
	newFixture(t).requireUnreportedSilence(2, 10, minCrashLoopCount)
}

func TestStartAmidMassSilenceReplacesOnlyOneProcess(t *testing.T) {
	const processCount = 10
	f := newFixture(t)
	sendBeacon := func(index int) {
		f.sendAs(wire.Identity{Sender: makeOwner(index), Name: "shared"}, f.keys, wire.Header{SentAt: f.now},
			wire.Entry{Kind: wire.KindBeacon, Duration: failoverTimeout, Value: uint64(index)})
	}
	for range 10 {
		for index := range processCount {
			sendBeacon(index)
		}
		f.runFor(beaconInterval)
	}
	for range 30 {
		sendBeacon(processCount)
		f.runFor(beaconInterval)
	}
	f.requireLapseCount(0)
}
