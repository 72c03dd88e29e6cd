package voleasesystem

import (
	"context"
	"fmt"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/membership/bootstrap"
	"github.com/jinhae-cloud/volease/peers/internal/fleet"
	"github.com/jinhae-cloud/volease/peers/internal/ledger"
	"github.com/jinhae-cloud/volease/peers/internal/workload"
)

// Name selects OpenServer in a server process.
const Name = "volease"

// StartFleet starts a cluster, and a process for each server.
func StartFleet(ctx context.Context, environment workload.Environment) (workload.System, error) {
	cluster, err := Options{hasNoServers: true}.StartSystem(ctx, environment)
	if err != nil {
		return nil, err
	}
	return fleet.Start(Name, cluster, environment)
}

// GetEndpoint implements fleet.Cluster. It returns the path of the servers' configuration file.
func (s *System) GetEndpoint() string { return s.Cluster.GetPath(bootstrap.ServerFile) }

// FormatKey implements fleet.Cluster.
func (s *System) FormatKey(volume int) string { return s.VolumeIDs[volume].String() }

// processServer implements fleet.Server.
type processServer struct {
	client   *volease.Client
	leaseSet *volease.LeaseSet
}

// OpenServer implements fleet.OpenFunc.
func OpenServer(_ context.Context, config fleet.ServerConfig, _ context.CancelCauseFunc) (fleet.Server, error) {
	client, err := openServerClient(config.Endpoint, config.Index, 0)
	if err != nil {
		return nil, err
	}
	return &processServer{client: client, leaseSet: client.NewLeaseSet()}, nil
}

func (s *processServer) Acquire(ctx context.Context, keys []string) ([]ledger.Term, error) {
	if err := s.AddStandbys(keys); err != nil {
		return nil, err
	}
	terms := make([]ledger.Term, 0, len(keys))
	for len(terms) < len(keys) {
		events, err := s.leaseSet.Next(ctx)
		if err != nil {
			return nil, err
		}
		for _, event := range events {
			if event.Err != nil {
				return nil, fmt.Errorf("volume %s: %w", event.ID, event.Err)
			}
			terms = append(terms, term{lease: event.Lease, client: s.client})
		}
	}
	return terms, nil
}

func (s *processServer) AddStandbys(keys []string) error {
	for _, key := range keys {
		id, err := volease.ParseVolumeID(key)
		if err != nil {
			return err
		}
		if err := s.leaseSet.Add(id); err != nil {
			return err
		}
	}
	return nil
}
