// Package multimachine runs one machine's share of a scenario.
//
// There is no coordinator. Every machine derives the same fleet and the same commands from
// the scenario and its seed, carries out those for its own hosts at the agreed times, and
// packs its own history. Machine 0 has two further duties: it pushes the first cluster map,
// and its clock is the reference that the others measure theirs against.
//
// The caller starts all machines with the same scenario, host list and start time, early
// enough for the warm-up, on a trusted network: clock probes are not authenticated.
//
// Times of one machine are compared exactly, and between two machines the error bounds of their clocks add up. Only an overlap
// or a stale answer beyond that bound is a violation. Terms that are closer are ordered by causal markers in the datagrams if
// possible. The window of an external partition or link excuses its hosts throughout.
package multimachine

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"net"
	"net/netip"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/history/packed"
	"github.com/jinhae-cloud/volease/bench/phases"
	"github.com/jinhae-cloud/volease/bench/scenario"
	"github.com/jinhae-cloud/volease/bench/scenario/director"
	"github.com/jinhae-cloud/volease/bench/scenario/launcher"
	"github.com/jinhae-cloud/volease/bench/scenario/sharedstate"
)

// referenceLinger is how long machine 0 answers probes after the end, while the others stop.
const referenceLinger = time.Second

const maxGarbageBytes = 512 << 20

// Config configures one machine.
type Config struct {
	Layout   *scenario.Fleet
	Machines []Machine
	Index    int
	// StartTime is the scenario's time 0 on the wall clock of machine 0.
	StartTime time.Time
	// External lists the actions that are recorded for the checker but not carried out.
	External []scenario.Action
	// KeepsPathsOpen is for networks that delay the first datagram to a peer after an idle period.
	// It is off by default, because its cost grows with the machine count (journal/decisions/multi-machine.md).
	KeepsPathsOpen  bool
	OutputDirectory string
	NodeArguments   []string
	Progress        io.Writer
}

// Run carries out this machine's share and returns the path of its packed history.
func Run(ctx context.Context, config Config) (string, error) {
	if config.Index < 0 || config.Index >= len(config.Machines) {
		return "", fmt.Errorf("machine index is %d, but the host list has %d machines", config.Index, len(config.Machines))
	}
	if err := validateScenario(config.Layout.Scenario, config.External); err != nil {
		return "", err
	}
	hosts, err := assignHosts(config.Layout.Hosts, config.Machines)
	if err != nil {
		return "", err
	}
	prober, err := newClockProber(&config, hosts)
	if err != nil {
		return "", err
	}
	probeContext, stopProbes := context.WithCancel(ctx)
	var probing, answering sync.WaitGroup
	probing.Go(func() { prober.recordProbes(probeContext) })
	var samples phases.Samples
	probing.Go(func() { samples = phases.CollectSamples(probeContext) })
	if config.Index == 0 {
		answering.Go(prober.answerProbes)
	}
	resumeCollection := func() {}
	var timeZero history.Time
	measureTimeZero := func() (_ history.Time, err error) {
		resumeCollection = suspendGarbageCollection()
		timeZero, err = prober.estimateTimeZero()
		return timeZero, err
	}
	err = launcher.Run(ctx, launcher.Config{
		Layout: config.Layout, OutputDirectory: config.OutputDirectory, NodeArguments: config.NodeArguments, Progress: config.Progress,
		GetAddress: func(host scenario.HostIndex) netip.AddrPort { return hosts.addresses[host] },
		Machine: &launcher.MachineConfig{
			IsLocal:    func(host scenario.HostIndex) bool { return hosts.machines[host] == config.Index },
			IsOperator: config.Index == 0, External: config.External,
			PlannedTimeZero: prober.wallTimeZero, MeasureTimeZero: measureTimeZero,
			ObserveCommand: func(command *director.Command) {
				if disturbance := describeDisturbance(command, len(config.Layout.Hosts)); len(disturbance.Hosts)+len(disturbance.Volumes) > 0 {
					prober.recorder.RecordDisturbance(disturbance)
				}
			},
		},
	})
	resumeCollection()
	if err == nil && config.Index == 0 {
		time.Sleep(referenceLinger)
	}
	stopProbes()
	probing.Wait()
	err = errors.Join(err, prober.socket.Close(), prober.recorder.Close())
	answering.Wait()
	if err == nil {
		err = samples.Save(config.OutputDirectory, config.Index, timeZero)
	}
	if err != nil {
		return "", err
	}
	return packed.Pack(config.OutputDirectory, false)
}

// suspendGarbageCollection postpones collections until the heap has grown by maxGarbageBytes.
// Marking the tables of a whole fleet would take a small machine's only core from its nodes.
func suspendGarbageCollection() (resume func()) {
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	percent, limit := debug.SetGCPercent(-1), debug.SetMemoryLimit(int64(memory.Sys)+maxGarbageBytes)
	return func() {
		debug.SetGCPercent(percent)
		debug.SetMemoryLimit(limit)
	}
}

func newClockProber(config *Config, hosts assignment) (*clockProber, error) {
	runID, err := computeRunID(config)
	if err != nil {
		return nil, err
	}
	share := history.MachineShare{RunID: runID, Index: config.Index, Count: len(config.Machines), CoreCount: runtime.NumCPU()}
	for host, machine := range hosts.machines {
		if machine == config.Index {
			share.Hosts = append(share.Hosts, history.HostID(host))
		}
	}
	socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(config.Machines[config.Index].Address))
	if err != nil {
		return nil, fmt.Errorf("bind the address of machine %d: %w", config.Index, err)
	}
	recorder, err := history.NewFileRecorder(config.OutputDirectory, "machine")
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	recorder.SetShare(share)
	recorder.RecordFirstPrimaries(listFirstPrimaries(config.Layout))
	timeZero := sharedstate.ReadReferenceClock().Add(time.Until(config.StartTime))
	return &clockProber{
		socket: socket, machines: config.Machines, share: share, recorder: recorder,
		wallTimeZero: timeZero, keepsPathsOpen: config.KeepsPathsOpen,
	}, nil
}

// computeRunID hashes everything that must be equal on all machines.
func computeRunID(config *Config) (uint64, error) {
	hash := fnv.New64a()
	err := json.NewEncoder(hash).Encode([]any{config.Layout.Scenario, config.Machines, config.StartTime.UnixNano(), config.External})
	return hash.Sum64(), err
}
