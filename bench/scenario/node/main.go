package node

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario/sharedstate"
	"github.com/jinhae-cloud/volease/internal/node/platform"
	"github.com/jinhae-cloud/volease/internal/observability/logging"
	"github.com/jinhae-cloud/volease/internal/support/probe"
)

const processName = "volease-bench\x00"

// process holds what all roles share.
type process struct {
	spec     Spec
	state    *sharedstate.State
	host     *sharedstate.Host
	recorder *history.Recorder
	logger   *slog.Logger
	filter   *faultFilter
	// markers is nil unless spec.SendsMarkers is set.
	markers  *causalFilter
	platform platform.Platform

	reportMutex sync.Mutex
	reports     *gob.Encoder
}

// Run runs a node until the launcher closes the control socket. It must be the only activity
// of the process. A failure on another goroutine ends the process with exit code 2.
func Run() error {
	// The kernel names the process "exe", after /proc/self/exe. The name is only for top and ps.
	_ = unix.Prctl(unix.PR_SET_NAME, uintptr(unsafe.Pointer(unsafe.StringData(processName))), 0, 0, 0)
	// A non-blocking descriptor is served by the runtime's poller instead of a thread.
	if err := unix.SetNonblock(ControlDescriptor, true); err != nil {
		return fmt.Errorf("descriptor %d is not a control socket of volease-bench run: %w", ControlDescriptor, err)
	}
	socket := os.NewFile(ControlDescriptor, "control socket")
	commands := gob.NewDecoder(bufio.NewReader(socket))
	p := &process{reports: gob.NewEncoder(socket)}
	if err := commands.Decode(&p.spec); err != nil {
		return fmt.Errorf("read the node specification: %w", err)
	}
	handleCommand, err := p.start()
	if err != nil {
		return fmt.Errorf("%s: %w", p.spec.Name, err)
	}
	p.sendReport(Report{IsReady: true})
	for {
		var command Command
		if err := commands.Decode(&command); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("%s: read a command: %w", p.spec.Name, err)
		}
		if command.Datagram != nil {
			p.filter.injectDatagram(command.Datagram)
		} else {
			handleCommand(command)
			// The clock's rate may have changed during the event loop's sleep.
			p.filter.link.Wake()
		}
	}
}

// start starts the process's role and returns its command handler.
func (p *process) start() (func(Command), error) {
	var err error
	if p.state, err = sharedstate.Open(os.NewFile(StateDescriptor, "shared state")); err != nil {
		return nil, err
	}
	if p.recorder, err = history.NewFileRecorder(p.spec.OutputDirectory, p.spec.Name); err != nil {
		return nil, err
	}
	p.host = p.state.GetHost(p.spec.Host)
	probe.Register(int(p.spec.Host), int(p.spec.Role))
	options := &slog.HandlerOptions{Level: slog.LevelWarn, ReplaceAttr: p.applyWallOffset}
	p.logger = slog.New(logging.NewHandler(slog.NewTextHandler(os.Stderr, options))).With("node", p.spec.Name)
	p.filter = newFaultFilter(p)
	dialer := NewDialer(p.state, p.spec.Host, p.spec.RoundTrips)
	p.platform = platform.Platform{Clock: &p.host.Clock, ReadWallClock: p.readWallClock, Filter: p.filter, DialContext: dialer.DialContext}
	if p.spec.SendsMarkers {
		p.markers = &causalFilter{faultFilter: p.filter}
		p.platform.Filter = p.markers
	}
	switch p.spec.Role {
	case history.RoleAcceptor:
		return startAcceptor(p)
	case history.RoleServer:
		return startServer(p)
	default:
		return startVMs(p)
	}
}

func (p *process) readWallClock() time.Time {
	return time.Now().Add(time.Duration(p.host.WallOffset.Load()))
}

// applyWallOffset shows the host's wall clock in log records.
func (p *process) applyWallOffset(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Key == slog.TimeKey && attribute.Value.Kind() == slog.KindTime {
		attribute.Value = slog.TimeValue(attribute.Value.Time().Add(time.Duration(p.host.WallOffset.Load())))
	}
	return attribute
}

func (p *process) sendReport(report Report) {
	p.reportMutex.Lock()
	defer p.reportMutex.Unlock()
	p.exitOnError("send a report", p.reports.Encode(&report))
}

// exitOnError ends the process unless err is nil. The launcher then fails the run.
func (p *process) exitOnError(operation string, err error) {
	if err != nil {
		fmt.Fprintf(os.Stderr, "%s: %s: %v\n", p.spec.Name, operation, err)
		os.Exit(2)
	}
}

func (p *process) openClient(harness volease.Harness) (*volease.Client, error) {
	harness.Platform = p.platform
	return volease.Open(volease.Config{
		Name: p.spec.Name, Location: p.spec.Location, Listen: p.spec.Address.String(),
		ClusterPublicKey: p.spec.ClusterPublicKey, KeyringFile: p.spec.KeyringFile,
		MapFile: p.spec.MapFile, Acceptors: p.spec.Acceptors, Logger: p.logger, Harness: &harness,
		SoleWriterFile: p.spec.SoleWriterFile, FailoverTimeout: p.spec.FailoverTimeout,
	})
}

// lookUp records one lookup. onAnswer runs on the client's event loop.
func (p *process) lookUp(client *volease.Client, volume int32, id volease.VolumeID, onAnswer func(history.Answer)) {
	answer := history.Answer{
		Volume: max(history.VolumeIndex(volume), history.NoVolume), Observer: history.HostID(p.spec.Host),
		Holder: history.NoHost, Call: sharedstate.ReadReferenceClock(),
	}
	client.LookupAsync(id, p.spec.Lookups.Timeout.Duration(), func(holder volease.Holder, err error) {
		answer.Return = sharedstate.ReadReferenceClock()
		if err == nil {
			answer.Holder, answer.Token = p.parseServerName(holder.Server), holder.Token
		}
		p.recorder.RecordLookup(answer)
		onAnswer(answer)
	})
}

// recordObservation records one result of Watcher.Next, which returned at returnedAt.
func (p *process) recordObservation(watch *history.WatchRecord, volume int32, observation *volease.Observation, returnedAt history.Time) {
	answer := history.Answer{
		Volume: history.VolumeIndex(volume), Observer: history.HostID(p.spec.Host),
		Holder: p.parseServerName(observation.Holder.Server), Token: observation.Holder.Token, Return: returnedAt,
	}
	answer.Call = min(p.host.Clock.ConvertToReference(observation.AskedAt), returnedAt)
	p.recorder.RecordObservation(watch, answer)
}

func (p *process) parseVolumeID(text string) volease.VolumeID {
	id, err := volease.ParseVolumeID(text)
	p.exitOnError("parse a volume ID", err)
	return id
}

// parseServerName returns the host of the server with the given name, or NoHost for "".
func (p *process) parseServerName(name string) history.HostID {
	if name == "" {
		return history.NoHost
	}
	host, err := strconv.ParseInt(strings.TrimPrefix(name, "server-"), 10, 32)
	p.exitOnError("parse the name of a holder", err)
	return history.HostID(host)
}
