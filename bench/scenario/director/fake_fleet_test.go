package director

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario"
)

// baseScenario has servers 0 to 11 in racks of 3 (two racks per pod), then 4 VM hosts per pod.
const baseScenario = `
schema: 1
name: test
duration_s: 100
topology: {zones: [{name: a, pods: [{count: 2, racks: [3, 3]}]}], vms: 80}
volumes: {count: 40}
lookups: {vm_per_s: 10, hot: {keys: 2, share: 0.5}}
`

var testCell = []int32{0, 1, 3, 4, 6}

// fakeFleet applies commands at once, grants each lease to its asking replica of lowest rank,
// and fails the test on a command that breaks the contract of CommandKind.
type fakeFleet struct {
	t                   *testing.T
	layout              *scenario.Fleet
	director            *Director
	commands            []Command
	isStarted, isPaused map[int32]bool
	replicas            map[replicaKey]Replica
}

func startFakeFleet(t *testing.T, text string) *fakeFleet {
	t.Helper()
	parsed, err := scenario.Parse([]byte(baseScenario+text), scenario.Options{})
	if err != nil {
		t.Fatal(err)
	}
	layout, err := scenario.GenerateFleet(parsed)
	if err != nil {
		t.Fatal(err)
	}
	f := &fakeFleet{
		t: t, layout: layout, director: New(layout, history.NewMemoryRecorder()),
		isStarted: map[int32]bool{}, isPaused: map[int32]bool{}, replicas: map[replicaKey]Replica{},
	}
	for index, host := range layout.Hosts {
		if !host.IsAdded && (parsed.Start == scenario.StartWarm || host.Role == scenario.RoleVM) {
			f.Execute(Command{Kind: StartHost, Host: int32(index), Replicas: f.director.ListReplicas(int32(index))})
		}
	}
	f.commands = nil
	return f
}

func (f *fakeFleet) advanceTo(seconds float64) *fakeFleet {
	if err := f.director.Advance(time.Duration(seconds*float64(time.Second)), f); err != nil {
		f.t.Fatal(err)
	}
	return f
}

func (f *fakeFleet) Execute(command Command) {
	f.commands = append(f.commands, command)
	host := command.Host
	needsStarted := slices.Contains([]CommandKind{StopHost, SetReplicas, HandOver, WatchVolumes, WaitForHolders, AcceptAnyHolder}, command.Kind)
	if needsStarted && !f.isStarted[host] || command.Kind == StartHost && (f.isStarted[host] || f.isPaused[host]) {
		f.t.Fatalf("%+v was sent to a host with isStarted=%v and isPaused=%v", command, f.isStarted[host], f.isPaused[host])
	}
	switch command.Kind {
	case StartHost, StopHost:
		f.isStarted[host] = command.Kind == StartHost
		for key := range f.replicas {
			if key.host == host {
				delete(f.replicas, key)
			}
		}
	case PauseHost, ResumeHost:
		f.isPaused[host] = command.Kind == PauseHost
	default:
	}
	for _, replica := range command.Replicas {
		f.replicas[replicaKey{replica.Volume, host}] = replica
	}
}

// listAskingServers returns the servers that ask for volume, in rank order.
func (f *fakeFleet) listAskingServers(volume int32) []int32 {
	hosts := f.director.filterHosts(func(host int32) bool { return f.replicas[replicaKey{volume, host}].State == ReplicaAsking })
	slices.SortStableFunc(hosts, func(a, b int32) int {
		return int(f.replicas[replicaKey{volume, a}].Rank) - int(f.replicas[replicaKey{volume, b}].Rank)
	})
	return hosts
}

func (f *fakeFleet) FindHolder(volume int32) int32 {
	return append(f.listAskingServers(volume), NoHost)[0]
}

func (*fakeFleet) GetToken(volume int32) uint64 { return 1000 + uint64(volume) }

func (*fakeFleet) ListCellMembers(int32) []int32 { return testCell }

func (f *fakeFleet) listCommands(kind CommandKind) []Command {
	return slices.DeleteFunc(slices.Clone(f.commands), func(command Command) bool { return command.Kind != kind })
}

// listTimes returns the times, in seconds, of the commands of one kind for host.
func (f *fakeFleet) listTimes(kind CommandKind, host int32) []float64 {
	var times []float64
	for _, command := range f.listCommands(kind) {
		if command.Host == host {
			times = append(times, command.At.Seconds())
		}
	}
	return times
}

func (f *fakeFleet) listStoppedServers() []int32 {
	return f.director.filterHosts(func(host int32) bool { return int(host) < f.layout.ServerCount && !f.isStarted[host] })
}

func requireEqual[Element comparable](t *testing.T, name string, actual []Element, expected ...Element) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Fatalf("%s: %v, expected %v", name, actual, expected)
	}
}
