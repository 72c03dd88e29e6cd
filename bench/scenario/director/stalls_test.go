package director

import (
	"slices"
	"testing"
)

const fastFailover = "timing: {failover_timeout_s: 0.45}\n"

func TestVMsWaitForHoldersOnceRequestsTimeOut(t *testing.T) {
	for name, event := range map[string]string{
		"power loss":    "do: power_off, hosts: a/p0/r0",
		"hang":          "do: pause, hosts: a/p0/r0",
		"partition":     "do: partition, sides: [a/p0/r0, rest]",
		"only transmit": "do: link, from: rest, to: a/p0/r0, loss: 1",
	} {
		t.Run(name, func(t *testing.T) {
			f := startFakeFleet(t, fastFailover+"events: [{at: 1, for: 2, "+event+"}]").advanceTo(100)
			var expected []HolderWait
			for index, volume := range f.layout.Volumes {
				if holder := volume.Candidates[0]; f.layout.Hosts[holder].Rack == 0 {
					expected = append(expected, HolderWait{int32(index), f.GetToken(int32(index)), holder})
				}
			}
			for kind, at := range map[CommandKind]float64{WaitForHolders: 1.2, AcceptAnyHolder: 3} {
				var waits []HolderWait
				for _, command := range f.listCommands(kind) {
					requireEqual(t, "time", []float64{command.At.Seconds()}, at)
					waits = append(waits, command.Waits...)
				}
				slices.SortFunc(waits, func(a, b HolderWait) int { return int(a.Volume - b.Volume) })
				requireEqual(t, "waits", waits, expected...)
			}
			if len(expected) == 0 || len(f.listCommands(WatchVolumes)) > 0 {
				t.Errorf("got %d waits and the watches %v, expected waits only", len(expected), f.listCommands(WatchVolumes))
			}
		})
	}
}

func TestShortPauseTimesOutNoRequest(t *testing.T) {
	f := startFakeFleet(t, fastFailover+"events: [{at: 1, for: 0.19, do: pause, hosts: all}]").advanceTo(100)
	if commands := f.listCommands(WaitForHolders); len(commands) > 0 {
		t.Errorf("got %v, expected no waits", commands)
	}
}
