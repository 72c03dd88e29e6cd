package director

import (
	"reflect"
	"slices"
	"testing"
	"time"
)

func TestOverlappingCrashesAndPausesAddUp(t *testing.T) {
	f := startFakeFleet(t, `
events:
  - {at: 1, do: kill, hosts: a/p0/r0, for: 4}
  - {at: 3, do: power_off, hosts: a/p0/r0, for: 4, wipe_disk: true, wall_step_s: 60}
  - {at: 6, do: pause, hosts: a/p0/r0, for: 3}
  - {at: 20, do: kill, hosts: a/p0/r0, for: 1, repeat: {times: 2, every: 10}}
`).advanceTo(100)
	requireEqual(t, "stops", f.listTimes(StopHost, 0), 1, 20, 30)
	requireEqual(t, "starts", f.listTimes(StartHost, 0), 9, 21, 31)
	requireEqual(t, "wall clock steps", f.listTimes(StepWallClock, 0), 9)
	if starts := f.listCommands(StartHost); !starts[0].WipesDisk || !starts[0].IsPowerCycle || starts[3].WipesDisk {
		t.Fatalf("only the first start should wipe the disk: %+v", starts)
	}
}

func TestOverlappingSettingsAreRestored(t *testing.T) {
	f := startFakeFleet(t, `
host_sets: {one: {count: 1}}
events:
  - {at: 1, do: cpu_limit, hosts: one, cores: 0.1, for: 2}
  - {at: 2, do: cpu_limit, hosts: one, cores: 0.5, for: 2}
  - {at: 1, do: clock_rate, hosts: one, ppm: 100, for: 5}
  - {at: 2, do: clock_rate, hosts: one, ppm: -100, for: 1}
`).advanceTo(100)
	var cores, rates []float64
	for _, command := range f.listCommands(LimitCPU) {
		cores = append(cores, command.Cores)
	}
	for _, command := range f.listCommands(SetClockRate) {
		rates = append(rates, command.PPM)
	}
	requireEqual(t, "cores", cores, 0.1, 0.1, 0.5, 0)
	requireEqual(t, "rates", rates, 100, -100, 100, 0)
}

func TestBootSpreadsColdStart(t *testing.T) {
	f := startFakeFleet(t, "start: cold\nevents: [{at: 10, do: boot, hosts: all, spread: 20}]")
	if stopped := f.advanceTo(20).listStoppedServers(); len(stopped) == 0 || len(stopped) == 12 {
		t.Fatalf("servers %v are off halfway through the spread", stopped)
	}
	requireEqual(t, "stopped servers", f.advanceTo(30).listStoppedServers())
	requireEqual(t, "candidates", f.listAskingServers(7), f.layout.Volumes[7].Candidates...)
}

func TestRollingRestartDrainsEachRackAndEndsEarly(t *testing.T) {
	f := startFakeFleet(t, "events: [{at: 5, do: rolling_restart, hosts: all, batch: rack, every: 10, down: 2, drain: true, for: 25}]")
	f.advanceTo(15)
	for volume := range int32(40) {
		if hosts := f.listAskingServers(volume); len(intersectHosts(hosts, []int32{3, 4, 5})) > 0 {
			t.Fatalf("draining servers still ask for volume %d: %v", volume, hosts)
		}
	}
	f.advanceTo(100)
	requireEqual(t, "stops in the second rack", f.listTimes(StopHost, 3), 16)
	requireEqual(t, "starts in the third rack", f.listTimes(StartHost, 8), 28)
	requireEqual(t, "stops in the fourth rack", f.listTimes(StopHost, 9))
}

func TestPartitionOfPodTakesItsVMs(t *testing.T) {
	f := startFakeFleet(t, `
events:
  - {at: 1, do: partition, sides: [a/p1, rest], for: 1}
  - {at: 5, do: partition, sides: [a/p1/r0, rest], for: 1}
`).advanceTo(100)
	model := NewNetworkModel(f.layout)
	const server, localVM, remoteVM = 6, 16, 12
	for index, command := range f.listCommands(AddNetworkRule) {
		model.AddRule(command.At, command.Rule)
		reachable := []bool{model.CanConnect(command.At, server, localVM), model.CanConnect(command.At, server, remoteVM)}
		requireEqual(t, "reachable VMs", reachable, index == 0, false)
	}
}

func TestSpreadLinkImpairsEachHostForTheWholeDuration(t *testing.T) {
	f := startFakeFleet(t, "events: [{at: 1, do: link, from: rest, to: a/p0/r1, loss: 1, spread: 10, for: 2}]").advanceTo(100)
	starts := map[time.Duration]bool{}
	for _, command := range f.listCommands(AddNetworkRule) {
		starts[command.Rule.Start] = true
		if rule := command.Rule; !rule.ImpairsTo || rule.End-rule.Start != 2*time.Second || rule.From.Contains(3) || !rule.From.Contains(19) {
			t.Fatalf("unexpected rule %+v", rule)
		}
	}
	if len(starts) != 3 {
		t.Fatalf("rules start at %v, expected one time for each of 3 hosts", starts)
	}
}

func TestLinkRangeIsDrawnPerHost(t *testing.T) {
	f := startFakeFleet(t, "events: [{at: 1, do: link, from: a/p0/r1, to: rest, loss: [0.2, 0.4], kbit_s: [100, 200]}]").advanceTo(100)
	losses := map[float64]bool{}
	for _, command := range f.listCommands(AddNetworkRule) {
		link := command.Rule.Link
		if losses[link.Loss] = true; link.Loss < 0.2 || link.Loss > 0.4 || link.BitsPerSecond < 1e5 || link.BitsPerSecond > 2e5 {
			t.Fatalf("impairment %+v is outside the event's ranges", link)
		}
	}
	if len(losses) != 3 {
		t.Fatalf("the rules have the losses %v, expected one for each of 3 hosts", losses)
	}
}

func TestDerivedHostSetIsFixedWithItsVolumeSet(t *testing.T) {
	f := startFakeFleet(t, `
volume_sets: {probe: {count: 1}}
host_sets: {holder: {holder_of: probe}, standby: {other_replica_of: probe}}
events:
  - {at: 1, do: kill, hosts: holder}
  - {at: 2, do: kill, hosts: standby}
`).advanceTo(100)
	stops := f.listCommands(StopHost)
	candidates := f.layout.Volumes[f.director.listVolumes("probe")[0]].Candidates
	requireEqual(t, "killed servers", []int32{stops[0].Host, stops[1].Host}, candidates...)
}

func TestCellParts(t *testing.T) {
	for part, expectedCount := range map[string]int{"minority": 2, "majority": 3, "all": 5} {
		f := startFakeFleet(t, "host_sets: {part: {cell_of: all, part: "+part+"}}\nevents: [{at: 1, do: kill, hosts: part}]")
		if stopped := f.advanceTo(1).listStoppedServers(); len(intersectHosts(stopped, testCell)) != expectedCount || len(stopped) != expectedCount {
			t.Errorf("part %s is %v, expected %d of %v", part, stopped, expectedCount, testCell)
		}
	}
}

func TestVolumeFilters(t *testing.T) {
	f := startFakeFleet(t, `
volume_sets:
  held: {held_in: a/p0/r0}
  standby: {held_outside: a/p0/r0, replica_in: a/p0/r0}
  both: {both_replicas_in: a/p0, hot: false}
  tenth: {share: 0.1}
`).advanceTo(0)
	expected := map[string][]int32{}
	for index, volume := range f.layout.Volumes {
		for name, isMember := range map[string]bool{
			"held": volume.Candidates[0] < 3, "standby": volume.Candidates[1] < 3, "both": slices.Max(volume.Candidates) < 6 && index >= 2,
		} {
			if isMember {
				expected[name] = append(expected[name], int32(index))
			}
		}
	}
	for _, name := range []string{"held", "standby", "both"} {
		requireEqual(t, name, f.director.listVolumes(name), expected[name]...)
	}
	if volumes := f.director.listVolumes("tenth"); len(volumes) != 4 {
		t.Fatalf("a tenth of 40 volumes is %v", volumes)
	}
}

func TestReleaseAcquireAndAbandon(t *testing.T) {
	f := startFakeFleet(t, `
events:
  - {at: 1, do: release, volumes: all}
  - {at: 2, do: acquire, volumes: all, by: other_replica}
  - {at: 3, do: acquire, volumes: all, by: both}
  - {at: 4, do: abandon, volumes: all, for: 1}
`)
	candidates := f.layout.Volumes[5].Candidates
	for seconds, expected := range [][]int32{candidates, nil, candidates[1:], candidates, candidates[1:], candidates} {
		requireEqual(t, "asking servers", mergeHosts(f.advanceTo(float64(seconds)).listAskingServers(5), nil), mergeHosts(expected, nil)...)
	}
}

func TestRemirrorKeepsOldReplicaAskingForATime(t *testing.T) {
	f := startFakeFleet(t, "events: [{at: 1, do: remirror, volumes: all, old_replica_asks_for: 5}]")
	old := f.layout.Volumes[5].Candidates
	during := f.advanceTo(5).listAskingServers(5)
	if len(during) != 3 || during[0] != old[0] || !slices.Contains(during, old[1]) {
		t.Fatalf("servers %v ask, expected %v and one more", during, old)
	}
	requireEqual(t, "asking servers", f.advanceTo(6).listAskingServers(5), slices.DeleteFunc(during, func(host int32) bool { return host == old[1] })...)
}

func TestRecreatedVolumeKeepsNameAndSets(t *testing.T) {
	f := startFakeFleet(t, `
volume_sets: {hot: {hot: true, count: 1}}
events: [{at: 1, do: recreate, volumes: hot, gap_ms: 500, repeat: {times: 2, every: 1}}]
`).advanceTo(100)
	created := f.listCommands(CreateVolume)
	first := f.layout.Volumes[created[0].Replaces]
	requireEqual(t, "creation times", f.listTimes(CreateVolume, NoHost), 1.5, 2.5)
	requireEqual(t, "names", []string{created[0].Name, created[1].Name}, first.Name, first.Name)
	requireEqual(t, "shared servers", intersectHosts(first.Candidates, mergeHosts(created[0].Hosts, nil)))
	requireEqual(t, "servers of the deleted volume", f.listAskingServers(created[0].Volume))
	requireEqual(t, "servers of the recreated volume", f.listAskingServers(created[1].Volume), created[1].Hosts...)
}

func TestRetireMovesReplicasBeforeStoppingHosts(t *testing.T) {
	f := startFakeFleet(t, `
events:
  - {at: 1, do: add_rack, pod: a/p0, servers: 2}
  - {at: 2, do: retire, hosts: a/p0/r0}
`).advanceTo(10)
	requireEqual(t, "added hosts", f.listCommands(AddHosts)[0].Hosts, 12, 13)
	requireEqual(t, "stopped servers", f.listStoppedServers())
	for volume := range int32(40) {
		if hosts := f.listAskingServers(volume); len(hosts) != 2 || slices.Min(hosts) < 3 {
			t.Fatalf("servers %v ask for volume %d, expected two outside the retired rack", hosts, volume)
		}
	}
	f.director.FinishRetirement(10*time.Second, f, f.listCommands(RetireHosts)[0].Hosts)
	requireEqual(t, "stopped servers", f.listStoppedServers(), 0, 1, 2)
}

const churnScenario = `
churn: {create_per_s: 5, delete_per_s: 5, handover_per_s: 5}
events:
  - {at: 0, do: kill, hosts: a/p0/r0}
  - {at: 9, do: handover, volumes: all, to: first_primary, over: 3}
  - {at: 20, do: create, share: 0.5, for: 5}
  - {at: 30, do: drain, hosts: a/p1, spread: 4}
`

func TestChurnSkipsHotVolumesAndStoppedServers(t *testing.T) {
	f := startFakeFleet(t, churnScenario).advanceTo(100)
	created, deleted := f.listCommands(CreateVolume), f.listCommands(DeleteVolume)
	if len(created) < 400 || len(created) > 640 || len(deleted) < 300 {
		t.Fatalf("%d creations and %d deletions, expected about 520 of each", len(created), len(deleted))
	}
	if slices.ContainsFunc(created, func(command Command) bool { return slices.Min(command.Hosts) < 3 }) {
		t.Error("a volume was created on a stopped server")
	}
	if slices.ContainsFunc(deleted, func(command Command) bool { return command.Volume < 2 }) {
		t.Error("a hot volume was deleted")
	}
}

func TestCommandsDoNotDependOnWhenAdvanceIsCalled(t *testing.T) {
	stepped := startFakeFleet(t, churnScenario)
	for seconds := range 101 {
		stepped.advanceTo(float64(seconds))
	}
	if !reflect.DeepEqual(stepped.commands, startFakeFleet(t, churnScenario).advanceTo(100).commands) {
		t.Fatal("one call of Advance and 101 calls give different commands")
	}
}
