// Package launcher runs a scenario in process mode: every acceptor, storage server and group
// of VMs is a child process on real sockets, and the director's commands become signals,
// changes of the shared state and messages to the nodes.
//
// It needs no privileges. No child outlives Run, or the calling process if that is killed.
// The caller provides an output directory without an earlier history, and an executable that
// calls node.Run when it is started with Config.NodeArguments.
//
// Process mode differs from a real fleet in these ways:
//   - Network faults apply to each datagram inside the sending or receiving process. A TCP connection stalls while its path is
//     blocked, but has no loss or delay.
//   - A one-way delay below 1 ms is not added, because loopback with its wake-up takes about that long.
//   - Clock faults change what the nodes read, but neither Go's timers nor the kernel's wall clock.
//   - cpu_cores includes fault injection and recording. rss_bytes is the peak of each process's private memory.
//
// Each child needs one descriptor in the parent, and a few threads.
package launcher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario"
	"github.com/jinhae-cloud/volease/bench/scenario/cluster"
	"github.com/jinhae-cloud/volease/bench/scenario/director"
	"github.com/jinhae-cloud/volease/bench/scenario/netfault"
	"github.com/jinhae-cloud/volease/bench/scenario/sharedstate"
	"github.com/jinhae-cloud/volease/internal/support/statefile"
)

// ModeName is the name of process mode on the command line and in reports.
const ModeName = "process"

var errRunComplete = errors.New("the run is complete")

// Config configures one run.
type Config struct {
	Layout          *scenario.Fleet
	OutputDirectory string
	// StateDirectory is an empty directory for the acceptors' state. The default is ClusterDirectoryName in the output.
	StateDirectory string
	// NodeArguments is the command line of a node, starting with the program name. The node's
	// name is appended.
	NodeArguments []string
	// GetAddress returns the IPv4 address of a host and the first of its PortsPerHost ports.
	GetAddress func(scenario.HostIndex) netip.AddrPort
	// Machine is nil if the whole fleet runs on this machine.
	Machine  *MachineConfig
	Progress io.Writer
}

// launcher implements director.Fleet. Fields without a comment are set before any node starts,
// or belong to the goroutine that called Run.
type launcher struct {
	// ctx ends, with the first failure as its cause, when the run does.
	ctx    context.Context
	cancel context.CancelCauseFunc

	config     Config
	layout     *scenario.Fleet
	cluster    *cluster.Cluster
	files      clusterFiles
	roundTrips netfault.RoundTrips
	podVolumes [][]int32
	recorder   *history.Recorder
	director   *director.Director
	state      *sharedstate.State
	stateFile  *os.File
	log        *nodeLog
	spawner    *spawner
	operator   *mapOperator
	// copies is nil unless the scenario has generations. It is set before any server starts.
	copies *copyStore
	// hasEphemeralState is set if the file system of Config.StateDirectory cannot keep a directory ID (M1).
	hasEphemeralState bool
	// hosts is indexed by host, and nil for the hosts of other machines.
	hosts []*host
	// volumeCells is indexed by volume.
	volumeCells     []int32
	liveVolumeCount int

	isMeasuring               atomic.Bool
	processCount, storedCount atomic.Int64
}

// Run carries out the scenario and leaves its history in the output directory.
func Run(ctx context.Context, config Config) error {
	if config.Layout.Scenario.Volumes.HasGenerations && config.Machine != nil {
		return errors.New("volumes.generations cannot be applied across machines; remove the key, or use run")
	}
	if config.Layout.Scenario.Topology.Bottleneck != nil {
		return errors.New("topology.bottleneck cannot be applied to real processes; remove the key, or use run --mode sim")
	}
	l := &launcher{config: config, layout: config.Layout}
	l.ctx, l.cancel = context.WithCancelCause(ctx)
	err := l.prepare()
	if err == nil {
		context.AfterFunc(l.ctx, l.spawner.killAll)
		go l.detectOverload()
		err = l.warmUp()
	}
	if err == nil {
		err = l.runScenario()
	}
	l.cancel(errRunComplete)
	closeErr := l.close()
	if exit, isExit := errors.AsType[*exitError](err); isExit {
		err = fmt.Errorf("%w (%s); see %s\n%s", exit, exit.describeStatus(), l.log.path, l.log.readFailure())
	}
	return errors.Join(err, closeErr)
}

// fail ends the run unless err is nil. Any goroutine may call it.
func (l *launcher) fail(err error) {
	if err != nil {
		l.cancel(err)
	}
}

func (l *launcher) prepare() (err error) {
	if l.config.OutputDirectory, err = filepath.Abs(l.config.OutputDirectory); err != nil {
		return err
	}
	l.files = clusterFiles(filepath.Join(l.config.OutputDirectory, ClusterDirectoryName))
	if l.config.StateDirectory, err = filepath.Abs(cmp.Or(l.config.StateDirectory, string(l.files))); err != nil {
		return err
	}
	if l.cluster, err = cluster.New(l.layout, l.config.GetAddress); err != nil {
		return err
	}
	if l.recorder, err = history.NewFileRecorder(l.config.OutputDirectory, "launcher"); err != nil {
		return err
	}
	l.recorder.SetManifest(l.cluster.BuildManifest(ModeName))
	var locations []netfault.Location
	locations, l.roundTrips = director.DescribeNetwork(l.layout)
	if l.state, l.stateFile, err = sharedstate.Create(locations, l.listSockets(), len(l.layout.Volumes)); err != nil {
		return err
	}
	l.hosts = make([]*host, len(l.layout.Hosts))
	for index := range int32(len(l.hosts)) {
		if l.config.Machine == nil || l.config.Machine.IsLocal(index) {
			l.hosts[index] = newHost(l, index)
		}
	}
	if err := l.writeClusterFiles(); err != nil {
		return err
	}
	l.hasEphemeralState = errors.Is(statefile.CheckDurable(l.config.StateDirectory), statefile.ErrEphemeral)
	l.operator = newMapOperator(l)
	if l.log, err = openNodeLog(filepath.Join(l.config.OutputDirectory, NodeLogName)); err != nil {
		return err
	}
	nicenessSteps := computeNicenessSteps(l.countLocalHosts(history.RoleServer), l.countLocalHosts(history.RoleVM), runtime.NumCPU())
	l.spawner, err = newSpawner(l.config.NodeArguments, nicenessSteps, l.log.input, l.stateFile)
	return err
}

func (l *launcher) countLocalHosts(clientRole history.Role) int {
	count := 0
	for _, h := range l.hosts {
		if h != nil && h.clientRole == clientRole {
			count++
		}
	}
	return count
}

func (l *launcher) listSockets() []sharedstate.Socket {
	var sockets []sharedstate.Socket
	for index, host := range l.layout.Hosts {
		roles := []history.Role{history.RoleServer}
		if host.Role == scenario.RoleVM {
			roles[0] = history.RoleVM
		} else if host.HasAcceptor {
			roles = append(roles, history.RoleAcceptor)
		}
		for _, role := range roles {
			sockets = append(sockets, sharedstate.Socket{Address: l.getAddress(int32(index), role), Host: int32(index), Role: role})
		}
	}
	return sockets
}

// close releases whatever prepare has created. The context must have ended.
func (l *launcher) close() error {
	var err error
	if l.spawner != nil {
		l.runOnHosts((*host).stop)
		l.operator.waitUntilIdle()
		err = l.spawner.close()
	}
	if l.log != nil {
		err = errors.Join(err, l.log.close())
	}
	if l.stateFile != nil {
		err = errors.Join(err, l.stateFile.Close())
	}
	if l.recorder != nil {
		err = errors.Join(err, l.recorder.Close())
	}
	return err
}

// runOnHosts runs task in the queue of every local host and waits for all of them.
func (l *launcher) runOnHosts(task func(*host)) {
	var group sync.WaitGroup
	for _, h := range l.hosts {
		if h != nil {
			group.Add(1)
			h.queue.addTask(func() {
				defer group.Done()
				task(h)
			})
		}
	}
	group.Wait()
}
