// Package sim runs a scenario on the simulator kernel, with the production acceptor and client
// engines, wire format, admission queue, catch-up and reconfiguration code.
//
// The history of a run depends only on the scenario and its seed: not on the machine, the number
// of cores or the time.
//
// The rest is a model:
//   - The network adds half the scenario's round trip each way, and then its faults. topology.bottleneck does not apply to
//     HTTP, which takes two round trips, or times out if a direction is blocked.
//   - Each process has one core with costModel, and 4 MiB of socket buffer per traffic class. Memory is not modelled.
//   - A write of an acceptor's state takes 10 ms, and is lost if the process stops first.
//   - Servers and VMs call the engine as volease.Client would. Package copies models the data path.
//
// Fleets of 80 servers or more use several cores if rtt_ms.pod, zone and region are at least 0.04.
package sim

import (
	"context"
	"fmt"
	"io"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario"
	"github.com/jinhae-cloud/volease/bench/scenario/cluster"
	"github.com/jinhae-cloud/volease/bench/scenario/copies"
	"github.com/jinhae-cloud/volease/bench/scenario/director"
	"github.com/jinhae-cloud/volease/bench/scenario/lookupload"
	"github.com/jinhae-cloud/volease/bench/scenario/netfault"
	"github.com/jinhae-cloud/volease/bench/sim/kernel"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// ModeName is the name of this mode in a history.
const ModeName = "sim"

const (
	// A fleet gets one shard per serversPerShard servers, if its round trips allow windows of
	// minLookahead. The count does not depend on the machine, so neither does the history.
	// Shards of whole pods have more work per window, which pays for more of them.
	serversPerShard   = 40
	maxRackShardCount = 25
	maxPodShardCount  = 64
	minLookahead      = 20 * time.Microsecond

	acceptorPort = 7000
	clientPort   = 7100
)

// costModel is measured on the production event loop and engines; see journal/decisions/simulator.md.
var costModel = kernel.CostModel{Wake: 70 * time.Microsecond, Iteration: 2 * time.Microsecond, Datagram: 3 * time.Microsecond, Byte: 4}

// callCost is the CPU time of one call of the public API.
const callCost = 500 * time.Nanosecond

// Options configures a run. The zero value is valid.
type Options struct {
	// Progress receives a line per step of the warm-up and per progressInterval of the run.
	Progress io.Writer
	// Trace receives every datagram that is sent from time 0 on. It makes the run use one shard.
	Trace io.Writer
	// IsSequential keeps the run on one core, for callers that make several runs at once. It does not
	// change the history.
	IsSequential bool
	// SharedCores, if positive, makes all nodes share that many cores from time 0, with priority for the acceptors.
	SharedCores float64
}

// simulation is the fleet of one run. Only world context changes it.
type simulation struct {
	options  Options
	scenario *scenario.Scenario
	layout   *scenario.Fleet
	cluster  *cluster.Cluster
	network  *netfault.Model
	world    *kernel.World
	director *director.Director
	operator *operator
	// recorders has one element per shard. The first one also serves world context.
	recorders []*history.Recorder

	hosts      []*host
	catalogs   []*lookupload.Catalog // by pod
	surges     []director.Command
	volumes    []placement.VolumeRef
	throughput *lookupThroughput
	// tracedIDs maps a volume's index to its ID, if Options.Trace is set.
	tracedIDs sync.Map
	// holders is indexed by volume. Nodes update it atomically.
	holders []int32
	// copies is nil unless the scenario has generations.
	copies *copies.Model
	// origin is the reference time of time 0, once isStarted is set.
	origin    time.Duration
	isStarted bool
	err       error
}

// Run simulates the scenario of layout, and returns the recorders that together hold its history.
func Run(ctx context.Context, layout *scenario.Fleet, options Options) ([]*history.Recorder, error) {
	s, err := newSimulation(layout, options)
	if err != nil {
		return nil, err
	}
	if options.Trace != nil {
		s.world.Intercept = newTracer(s).traceMessage
	}
	stopController := s.operator.startController()
	defer stopController()
	if err := s.warmUp(ctx); err != nil {
		return nil, err
	}
	if err := s.runScenario(ctx); err != nil {
		return nil, err
	}
	return s.recorders, nil
}

func getAddress(host int32, port uint16) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(host >> 16), byte(host >> 8), byte(host)}), port)
}

// findHost is the inverse of getAddress.
func (s *simulation) findHost(address netip.AddrPort) *host {
	octets := address.Addr().As4()
	return s.hosts[int(octets[1])<<16|int(octets[2])<<8|int(octets[3])]
}

func newSimulation(layout *scenario.Fleet, options Options) (*simulation, error) {
	s := &simulation{options: options, scenario: layout.Scenario, layout: layout, network: director.NewNetworkModel(layout)}
	var err error
	if s.cluster, err = cluster.New(layout, func(host int32) netip.AddrPort { return getAddress(host, acceptorPort) }); err != nil {
		return nil, err
	}
	shards, shardCount, lookahead := assignShards(layout, options.Trace == nil)
	s.world = kernel.NewWorld(kernel.Config{
		Start: time.Second, Network: s.network, Seed: s.scenario.Seed, Cost: costModel,
		ShardCount: shardCount, Lookahead: lookahead, IsSequential: options.IsSequential || options.SharedCores > 0,
	})
	for range shardCount {
		s.recorders = append(s.recorders, history.NewMemoryRecorder())
	}
	s.recorders[0].SetManifest(s.cluster.BuildManifest(ModeName))
	for index, shard := range shards {
		if s.hosts = append(s.hosts, newHost(s, int32(index), shard)); s.err != nil {
			return nil, s.err
		}
	}
	for _, podVolumes := range lookupload.ListPodVolumes(layout) {
		s.catalogs = append(s.catalogs, lookupload.NewCatalog(s.scenario.Lookups, podVolumes))
	}
	s.throughput = newLookupThroughput(s.scenario.Duration.Duration())
	if s.operator, err = newOperator(s); err != nil {
		return nil, err
	}
	s.director = director.New(layout, s.recorders[0])
	s.startStores()
	return s, s.addInitialVolumes()
}

// assignShards returns the shard of each host, and the least delay between shards. A shard has whole
// racks, or whole pods if there are enough of them, which allows longer windows.
func assignShards(layout *scenario.Fleet, isParallel bool) (shards []int, shardCount int, lookahead time.Duration) {
	roundTrips := layout.Scenario.Topology.RoundTrips
	isByPod := len(layout.Pods) >= maxRackShardCount
	lookahead, shardCount = min(roundTrips.Zone, roundTrips.Region).Duration()/2, min(len(layout.Pods), maxPodShardCount)
	if !isByPod {
		lookahead, shardCount = min(lookahead, roundTrips.Pod.Duration()/2), maxRackShardCount
	}
	shardCount = min(max(layout.ServerCount/serversPerShard, 1), shardCount)
	if lookahead < minLookahead || !isParallel {
		shardCount = 1
	}
	for index, host := range layout.Hosts {
		group := host.Rack
		if isByPod {
			group = host.Pod
		} else if host.Role == scenario.RoleVM {
			group = len(layout.Racks) + index - layout.ServerCount
		}
		shards = append(shards, group%shardCount)
	}
	return shards, shardCount, lookahead
}

func (s *simulation) addInitialVolumes() error {
	volumeCount := len(s.layout.Volumes)
	s.volumes, s.holders = make([]placement.VolumeRef, volumeCount), make([]int32, volumeCount)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for shard, recorder := range s.recorders {
		group.Go(func() error {
			for index := volumeCount * shard / len(s.recorders); index < volumeCount*(shard+1)/len(s.recorders); index++ {
				if err := s.declareVolume(recorder, int32(index), s.layout.Volumes[index]); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func (s *simulation) declareVolume(recorder *history.Recorder, index int32, volume scenario.Volume) error {
	id, reference, err := s.cluster.GenerateVolumeID(index, volume)
	if err != nil {
		return err
	}
	s.volumes[index], s.holders[index] = reference, director.NoHost
	recorder.RecordVolume(history.VolumeIndex(index), int32(reference.Cell), id.String())
	if s.options.Trace != nil {
		s.tracedIDs.Store(int(index), id)
	}
	return nil
}

// fail ends the run with err, unless err is nil or the run has already failed.
func (s *simulation) fail(err error) {
	if s.err == nil {
		s.err = err
	}
}

// schedule runs action in world context after delay.
func (s *simulation) schedule(delay time.Duration, action func()) {
	s.world.Schedule(s.world.Now()+delay, action)
}

func (s *simulation) getTime() history.Time { return history.Time(s.world.Now()) }

func (s *simulation) printProgress(format string, arguments ...any) {
	if s.options.Progress != nil {
		fmt.Fprintf(s.options.Progress, format+"\n", arguments...)
	}
}
