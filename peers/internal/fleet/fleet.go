// Package fleet runs each storage server of a benchmark as a process of its own, as both volease and
// etcd are deployed. The parent calls each process over its standard input and output, which are idle
// while leases are held.
package fleet

import (
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"sync"
	"time"

	"github.com/jinhae-cloud/volease/peers/internal/ledger"
	"github.com/jinhae-cloud/volease/peers/internal/process"
	"github.com/jinhae-cloud/volease/peers/internal/workload"
)

// ServeCommand is the subcommand of this executable that calls Serve. Its argument is the system's name.
const ServeCommand = "serve"

const openConcurrency = 16

// serverEnvironment applies to every system. Thousands of processes share the machine's processors.
var serverEnvironment = []string{"GOMAXPROCS=1"}

// Cluster is the part of a system that stays in the parent process.
type Cluster interface {
	ListProcessIDs() []int
	// GetEndpoint returns ServerConfig.Endpoint.
	GetEndpoint() string
	// FormatKey returns the name of volume in calls of Server.
	FormatKey(volume int) string
	Close()
}

// System implements workload.StandbySystem and workload.ClientLister.
type System struct {
	Cluster
	environment workload.Environment
	processes   process.Group
	servers     []*rpc.Client
}

// Start starts the servers of the system called name. It takes ownership of cluster.
func Start(name string, cluster Cluster, environment workload.Environment) (workload.System, error) {
	s := &System{Cluster: cluster, environment: environment}
	if err := s.startServers(name); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

func (s *System) startServers(name string) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	for range s.environment.ServerCount {
		command := process.NewCommand("", executable, ServeCommand, name)
		input, inputErr := command.StdinPipe()
		output, outputErr := command.StdoutPipe()
		if err := errors.Join(inputErr, outputErr); err != nil {
			return err
		}
		if err := s.processes.StartCommand(serverEnvironment, command); err != nil {
			return err
		}
		s.servers = append(s.servers, rpc.NewClient(pipePair{output, input}))
	}
	return workload.RunParallel(len(s.servers), openConcurrency, func(server int) error {
		config := ServerConfig{Parameters: s.environment.Parameters, Index: server, Endpoint: s.GetEndpoint()}
		return s.callServer(server, "Open", config, nil)
	})
}

type pipePair struct {
	io.Reader
	io.WriteCloser
}

func (s *System) callServer(server int, method string, request, reply any) error {
	if err := s.servers[server].Call(serviceName+"."+method, request, reply); err != nil {
		return fmt.Errorf("%s on server %d: %w", method, server, err)
	}
	return nil
}

func (s *System) formatKeys(volumes []int) []string {
	keys := make([]string, len(volumes))
	for index, volume := range volumes {
		keys[index] = s.FormatKey(volume)
	}
	return keys
}

// ListClientProcessIDs implements workload.ClientLister.
func (s *System) ListClientProcessIDs() []int { return s.processes.ListProcessIDs() }

// Acquire implements workload.System.
func (s *System) Acquire(server int, volumes []int) {
	batch := &termBatch{system: s, server: server}
	if err := s.callServer(server, "Acquire", s.formatKeys(volumes), &batch.id); err != nil {
		s.environment.Fail(err)
		return
	}
	for index, volume := range volumes {
		s.environment.Ledger.RecordGrant(volume, server, remoteTerm{batch, index})
	}
}

// AddStandbys implements workload.StandbySystem.
func (s *System) AddStandbys(server int, volumes []int) {
	if err := s.callServer(server, "AddStandbys", s.formatKeys(volumes), nil); err != nil {
		s.environment.Fail(err)
	}
}

// Close implements workload.System.
func (s *System) Close() {
	s.processes.Kill()
	s.Cluster.Close()
}

// termBatch caches the deadlines of the terms of one Acquire, so that checking all takes one call per server.
type termBatch struct {
	system     *System
	server, id int

	mutex     sync.Mutex
	readAt    time.Duration
	timesLeft []time.Duration
}

// remoteTerm implements ledger.Term.
type remoteTerm struct {
	batch *termBatch
	index int
}

// GetDeadline returns a deadline of the term, which has passed only if the term has ended.
func (t remoteTerm) GetDeadline() time.Duration {
	batch := t.batch
	batch.mutex.Lock()
	defer batch.mutex.Unlock()
	if batch.timesLeft == nil || (batch.timesLeft[t.index] > 0 && batch.readAt+batch.timesLeft[t.index] <= ledger.Now()) {
		batch.readAt = ledger.Now()
		if err := batch.system.callServer(batch.server, "ListTimesLeft", batch.id, &batch.timesLeft); err != nil {
			batch.system.environment.Fail(err)
			return 0
		}
	}
	if batch.timesLeft[t.index] <= 0 {
		return 0
	}
	return batch.readAt + batch.timesLeft[t.index]
}
