// Package voleasesystem runs volease through its public Go API, against `volease acceptor`
// processes and a controller, with authentication on. Each simulated server is a volease.Client with its own
// sockets and event loop, and lookups come from one more client with a read-only credential.
package voleasesystem

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"strconv"
	"sync"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/engine/liveness"
	"github.com/jinhae-cloud/volease/internal/membership/bootstrap"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/support/loopback"
	"github.com/jinhae-cloud/volease/peers/internal/ledger"
	"github.com/jinhae-cloud/volease/peers/internal/process"
	"github.com/jinhae-cloud/volease/peers/internal/workload"
)

const (
	lookupTimeout = 500 * time.Millisecond
	startTimeout  = time.Minute
	// serversPerRack is that of the reference fleet. A server's rack selects its tick slots.
	serversPerRack = 80
)

// Options selects the shape of the clients.
type Options struct {
	// SharesOneClient makes all servers use one client, so there can be no failover.
	SharesOneClient bool
	// FailoverTimeout is the servers' volease.Config.FailoverTimeout.
	FailoverTimeout time.Duration
	// hasNoServers leaves the servers to other processes.
	hasNoServers bool
}

// System implements workload.FailoverSystem.
type System struct {
	workload.Environment
	process.Group
	// Cluster is the cluster's directory.
	Cluster *bootstrap.Cluster
	// VolumeIDs is indexed by volume.
	VolumeIDs []volease.VolumeID

	servers      []*server
	lookupClient *volease.Client
}

// Start implements the start function of a benchmark case.
func (o Options) Start(ctx context.Context, environment workload.Environment) (workload.System, error) {
	system, err := o.StartSystem(ctx, environment)
	if err != nil {
		return nil, err
	}
	return system, nil
}

// StartSystem starts a cluster and its clients, and waits until leases can be won.
func (o Options) StartSystem(ctx context.Context, environment workload.Environment) (*System, error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	timing := placement.Timing{LeaseDuration: environment.LeaseDuration, RenewInterval: environment.RenewInterval}
	cluster, err := bootstrap.CreateLocalCluster(ctx, environment.Directory, environment.AcceptorCount, timing)
	if err != nil {
		return nil, err
	}
	s := &System{Environment: environment, Cluster: cluster, Group: process.Group{CPUList: environment.ServerCPUList}}
	for _, acceptor := range cluster.Map.Acceptors {
		configFile := cluster.GetPath(bootstrap.FormatAcceptorFile(acceptor.Name))
		err = errors.Join(err, s.Start([]string{"VOLEASE_LOG_LEVEL=error"}, "volease", "acceptor", "--config", configFile))
	}
	if err == nil {
		// The clients start during the acceptors' restart wait.
		activation := make(chan error, 1)
		go func() { activation <- cluster.Activate(ctx) }()
		err = errors.Join(s.openClients(o), <-activation)
	}
	if err == nil {
		err = s.Start([]string{"VOLEASE_LOG_LEVEL=error"}, "volease", "controller", "--config", cluster.GetPath(bootstrap.AdminFile))
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

func (s *System) openClients(options Options) (err error) {
	if s.lookupClient, err = openClient(s.Cluster.GetPath(bootstrap.LookupFile), "vm-host", 0, 0); err != nil {
		return err
	}
	s.VolumeIDs = make([]volease.VolumeID, s.CountAllVolumes())
	workerCount := runtime.GOMAXPROCS(0)
	err = workload.RunParallel(workerCount, workerCount, func(worker int) (err error) {
		for volume := worker; volume < len(s.VolumeIDs) && err == nil; volume += workerCount {
			s.VolumeIDs[volume], err = s.lookupClient.GenerateVolumeID(strconv.Itoa(volume), []string{s.Cluster.Map.Acceptors[0].Location})
		}
		return err
	})
	if options.hasNoServers {
		return err
	}
	for index := 0; index < s.ServerCount && err == nil; index++ {
		if index > 0 && options.SharesOneClient {
			s.servers = append(s.servers, s.servers[0])
			continue
		}
		var client *volease.Client
		if client, err = openServerClient(s.GetEndpoint(), index, options.FailoverTimeout); err == nil {
			s.servers = append(s.servers, &server{index: index, client: client, leaseSet: client.NewLeaseSet()})
			go s.servers[index].recordGrants(s.Environment)
		}
	}
	return err
}

func openServerClient(configPath string, index int, failoverTimeout time.Duration) (*volease.Client, error) {
	return openClient(configPath, strconv.Itoa(index), index/serversPerRack, failoverTimeout)
}

func openClient(configPath, name string, rack int, failoverTimeout time.Duration) (*volease.Client, error) {
	config, err := volease.LoadConfig(configPath)
	if err != nil {
		return nil, err
	}
	// An address for each client, because thousands would use up the ports of 127.0.0.1.
	address, err := loopback.FindFreeAddress()
	if err != nil {
		return nil, err
	}
	config.Name, config.Listen, config.Logger = name, address.String(), slog.New(slog.DiscardHandler)
	config.Location = fmt.Sprintf("%s/r%d", placement.GetPod(config.Location), rack)
	config.FailoverTimeout = failoverTimeout
	client, err := volease.Open(config)
	if err != nil {
		return nil, fmt.Errorf("open client %s: %w", name, err)
	}
	return client, nil
}

// Acquire implements workload.System.
func (s *System) Acquire(server int, volumes []int) { s.AddStandbys(server, volumes) }

// AddStandbys implements workload.StandbySystem.
func (s *System) AddStandbys(server int, volumes []int) {
	for _, volume := range volumes {
		if err := s.servers[server].leaseSet.Add(s.VolumeIDs[volume]); err != nil {
			s.Fail(err)
		}
	}
}

// Release implements workload.FailoverSystem.
func (s *System) Release(volumes []int) {
	for _, volume := range volumes {
		s.Ledger.RecordRelease(volume).(term).lease.StartRelease()
	}
}

// StopServer implements workload.FailoverSystem.
func (s *System) StopServer(server int) {
	if err := s.servers[server].client.Close(); err != nil {
		s.Fail(err)
	}
}

// CountDegradedServers implements workload.AdaptiveSystem.
func (s *System) CountDegradedServers() (count int) {
	for _, server := range s.servers {
		if server.client.FailoverTimeout() > 0 && server.client.Stats().Failover.State != liveness.StateMonitored {
			count++
		}
	}
	return count
}

// Lookup implements workload.FailoverSystem.
func (s *System) Lookup(volume int, done func(server int)) {
	s.lookupClient.LookupAsync(s.VolumeIDs[volume], lookupTimeout, func(holder volease.Holder, err error) {
		server := ledger.NoServer
		if err == nil {
			server, err = strconv.Atoi(holder.Server)
		}
		if err != nil && !errors.Is(err, volease.ErrUnknown) {
			s.Fail(err)
		}
		done(server)
	})
}

// Close implements workload.System. The results are complete by then, so errors are ignored.
func (s *System) Close() {
	var closing sync.WaitGroup
	for _, server := range s.servers {
		closing.Go(func() { _ = server.client.Close() })
	}
	if s.lookupClient != nil {
		_ = s.lookupClient.Close()
	}
	closing.Wait()
	s.Kill()
}
