package etcdsystem

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/jinhae-cloud/volease/peers/internal/fleet"
	"github.com/jinhae-cloud/volease/peers/internal/ledger"
	"github.com/jinhae-cloud/volease/peers/internal/workload"
)

// Name selects OpenServer in a server process.
const Name = "etcd"

// StartFleet starts a cluster, and a process for each server.
func StartFleet(ctx context.Context, environment workload.Environment) (workload.System, error) {
	members := &fleetCluster{}
	if err := members.start(ctx, environment); err != nil {
		members.Close()
		return nil, err
	}
	return fleet.Start(Name, members, environment)
}

// fleetCluster implements fleet.Cluster.
type fleetCluster struct{ cluster }

func (c *fleetCluster) GetEndpoint() string { return c.leaderConnections[0].Target() }

func (c *fleetCluster) FormatKey(volume int) string { return string(encodeKey(volume)) }

func (c *fleetCluster) Close() { c.stop() }

// processServer implements fleet.Server with one connection to the leader, one lease and one watch stream.
type processServer struct {
	// system has this server alone, at index 0.
	system  *System
	watches etcdserverpb.Watch_WatchClient
}

// OpenServer implements fleet.OpenFunc.
func OpenServer(ctx context.Context, config fleet.ServerConfig, fail context.CancelCauseFunc) (fleet.Server, error) {
	s := &System{
		Environment: workload.Environment{Parameters: config.Parameters, Fail: fail},
		pattern:     LeasePerServer, ctx: ctx, leases: make(leaseTable, 1), isStopped: make([]atomic.Bool, 1),
	}
	var err error
	s.leaderConnections, err = s.connect(config.Endpoint, 1)
	if err != nil {
		return nil, err
	}
	if _, err := s.grantLease(0, 0); err != nil {
		return nil, err
	}
	s.startWorker(func() error {
		time.Sleep(rand.N(s.RenewInterval)) // Hosts do not start together.
		return s.renewLeases(s.leaderConnections[0], 0, 1)
	})
	return &processServer{system: s}, nil
}

func (s *processServer) Acquire(ctx context.Context, keys []string) ([]ledger.Term, error) {
	stop := context.AfterFunc(ctx, func() { s.system.Fail(context.Cause(ctx)) })
	defer stop()
	for chunk := range slices.Chunk(keys, s.system.pattern.batchSize) {
		batch := make([]acquisition, len(chunk))
		for index, key := range chunk {
			batch[index].volume = int(binary.BigEndian.Uint64([]byte(key)))
		}
		if _, err := s.system.createKeys(batch); err != nil {
			return nil, err
		}
	}
	return slices.Repeat([]ledger.Term{s.system.leases[0].Load()}, len(keys)), nil
}

// AddStandbys watches each key for its deletion. One watch of all keys would send every deletion to every server.
func (s *processServer) AddStandbys(keys []string) (err error) {
	if s.watches == nil {
		s.watches, err = etcdserverpb.NewWatchClient(s.system.pickLeaderConnection()).Watch(s.system.ctx)
		if err != nil {
			return err
		}
	}
	for _, key := range keys {
		if err := s.watches.Send(buildDeletionWatch([]byte(key), nil)); err != nil {
			return err
		}
	}
	for range keys {
		response, err := s.watches.Recv()
		if err != nil || !response.Created || response.Canceled {
			return errors.Join(err, fmt.Errorf("etcd did not create a watch: %v", response))
		}
	}
	return nil
}
