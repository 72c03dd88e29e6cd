package etcdsystem

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/jinhae-cloud/volease/peers/internal/ledger"
	"github.com/jinhae-cloud/volease/peers/internal/workload"
)

// Pattern is a way to map volumes to etcd leases.
type Pattern struct {
	isPerVolume            bool
	hasConnectionPerServer bool
	// batchSize is the largest number of keys per transaction; etcd allows 128.
	batchSize   int
	workerCount int
}

var (
	// LeasePerServer attaches all keys of a server to one lease.
	LeasePerServer = Pattern{batchSize: 100, workerCount: 32}
	// ConnectionPerServer is LeasePerServer with each lease renewed over a connection of its own, as
	// on separate hosts.
	ConnectionPerServer = Pattern{hasConnectionPerServer: true, batchSize: 100, workerCount: 32}
	// LeasePerVolume gives each key its own lease, so one volume can fail alone.
	LeasePerVolume = Pattern{isPerVolume: true, batchSize: 1, workerCount: 1024}
)

// System implements workload.FailoverSystem.
type System struct {
	workload.Environment
	cluster
	pattern Pattern
	ctx     context.Context
	cancel  context.CancelFunc

	leases    leaseTable
	isStopped []atomic.Bool
	// standbys holds, for each volume, its standby server plus one, or 0.
	standbys     []atomic.Int32
	acquisitions chan acquisition
	lookups      chan lookup
}

type acquisition struct{ volume, server int }

type lookup struct {
	volume int
	done   func(server int)
}

// Start starts a cluster and its clients.
func (p Pattern) Start(ctx context.Context, environment workload.Environment) (workload.System, error) {
	s := &System{
		Environment: environment, pattern: p,
		leases:       make(leaseTable, environment.ServerCount),
		isStopped:    make([]atomic.Bool, environment.ServerCount),
		standbys:     make([]atomic.Int32, environment.CountAllVolumes()),
		acquisitions: make(chan acquisition, environment.CountAllVolumes()),
		lookups:      make(chan lookup, workload.MaxPendingLookups),
	}
	if p.isPerVolume {
		s.leases = make(leaseTable, environment.CountAllVolumes())
	}
	s.ctx, s.cancel = context.WithCancel(ctx)
	if err := s.startClients(); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

func (s *System) startClients() error {
	if err := s.start(s.ctx, s.Environment); err != nil {
		return err
	}
	if err := s.startRenewals(); err != nil {
		return err
	}
	for range s.pattern.workerCount {
		s.startWorker(s.serveAcquisitions)
	}
	for index := range workload.LookupsInFlight {
		go s.serveLookups(etcdserverpb.NewKVClient(s.connections[index%len(s.connections)]))
	}
	s.startWorker(s.watchDeletions)
	if s.pattern.isPerVolume {
		return nil
	}
	return workload.RunParallel(s.ServerCount, 64, func(server int) error {
		_, err := s.grantLease(server, server)
		return err
	})
}

func (s *System) startWorker(work func() error) {
	go func() {
		if err := work(); err != nil && s.ctx.Err() == nil {
			s.Fail(err)
		}
	}()
}

// Acquire implements workload.System.
func (s *System) Acquire(server int, volumes []int) {
	for _, volume := range volumes {
		s.acquisitions <- acquisition{volume: volume, server: server}
	}
}

// AddStandbys implements workload.StandbySystem.
func (s *System) AddStandbys(server int, volumes []int) {
	for _, volume := range volumes {
		s.standbys[volume].Store(int32(server + 1))
	}
}

// StopServer implements workload.FailoverSystem.
func (s *System) StopServer(server int) { s.isStopped[server].Store(true) }

// Lookup implements workload.FailoverSystem.
func (s *System) Lookup(volume int, done func(server int)) { s.lookups <- lookup{volume, done} }

// Release implements workload.FailoverSystem. It deletes each key that still has its lease.
func (s *System) Release(volumes []int) {
	for batch := range slices.Chunk(volumes, LeasePerServer.batchSize) {
		request := &etcdserverpb.TxnRequest{}
		for _, volume := range batch {
			key := encodeKey(volume)
			deletion := &etcdserverpb.RequestOp_RequestDeleteRange{RequestDeleteRange: &etcdserverpb.DeleteRangeRequest{Key: key}}
			held := s.Ledger.RecordRelease(volume).(*lease)
			appendIfLeaseIs(request, key, held.id, &etcdserverpb.RequestOp{Request: deletion})
			if s.pattern.isPerVolume {
				s.leases[volume].Store(nil)
			}
		}
		s.startWorker(func() error { return s.commit(request) })
	}
}

// Close implements workload.System.
func (s *System) Close() {
	s.cancel()
	s.stop()
}

// serveAcquisitions puts the acquisitions that are waiting into one transaction.
func (s *System) serveAcquisitions() error {
	for {
		var batch []acquisition
		select {
		case first := <-s.acquisitions:
			batch = append(batch, first)
		case <-s.ctx.Done():
			return nil
		}
		for isWaiting := true; isWaiting && len(batch) < s.pattern.batchSize; {
			select {
			case next := <-s.acquisitions:
				batch = append(batch, next)
			default:
				isWaiting = false
			}
		}
		leases, err := s.createKeys(batch)
		if err != nil {
			return err
		}
		for index, item := range batch {
			s.Ledger.RecordGrant(item.volume, item.server, leases[index])
		}
	}
}

// createKeys returns the lease of each new key.
func (s *System) createKeys(batch []acquisition) ([]*lease, error) {
	request := &etcdserverpb.TxnRequest{}
	leases := make([]*lease, len(batch))
	for index, item := range batch {
		var err error
		if !s.pattern.isPerVolume {
			leases[index] = s.leases[item.server].Load()
		} else if leases[index], err = s.grantLease(item.volume, item.server); err != nil {
			return nil, err
		}
		put := &etcdserverpb.PutRequest{
			Key: encodeKey(item.volume), Value: binary.BigEndian.AppendUint32(nil, uint32(item.server)), Lease: leases[index].id,
		}
		// An absent key compares as having lease 0, and every existing key has a lease.
		appendIfLeaseIs(request, put.Key, 0, &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: put}})
	}
	return leases, s.commit(request)
}

// appendIfLeaseIs adds a nested transaction, so that each key has its own condition.
func appendIfLeaseIs(request *etcdserverpb.TxnRequest, key []byte, leaseID int64, operation *etcdserverpb.RequestOp) {
	condition := &etcdserverpb.Compare{Key: key, Target: etcdserverpb.Compare_LEASE, TargetUnion: &etcdserverpb.Compare_Lease{Lease: leaseID}}
	nested := &etcdserverpb.TxnRequest{Compare: []*etcdserverpb.Compare{condition}, Success: []*etcdserverpb.RequestOp{operation}}
	request.Success = append(request.Success, &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestTxn{RequestTxn: nested}})
}

// commit runs request. A volume has one candidate at a time, so every condition must hold.
func (s *System) commit(request *etcdserverpb.TxnRequest) error {
	response, err := retryOnOverload(func() (*etcdserverpb.TxnResponse, error) {
		return etcdserverpb.NewKVClient(s.pickLeaderConnection()).Txn(s.ctx, request)
	})
	if err != nil {
		return fmt.Errorf("etcd transaction: %w", err)
	}
	for index, nested := range response.Responses {
		if !nested.GetResponseTxn().GetSucceeded() {
			return fmt.Errorf("etcd key %x has an unexpected lease", request.Success[index].GetRequestTxn().Compare[0].Key)
		}
	}
	return nil
}

// watchDeletions starts the acquisition by the standby of each deleted key.
func (s *System) watchDeletions() error {
	stream, err := etcdserverpb.NewWatchClient(s.pickLeaderConnection()).Watch(s.ctx)
	if err != nil {
		return err
	}
	err = stream.Send(buildDeletionWatch(encodeKey(0), encodeKey(s.CountAllVolumes())))
	for err == nil {
		var response *etcdserverpb.WatchResponse
		response, err = stream.Recv()
		for _, event := range response.GetEvents() {
			volume := int(binary.BigEndian.Uint64(event.Kv.Key))
			if standby := s.standbys[volume].Swap(0); standby != 0 {
				s.acquisitions <- acquisition{volume: volume, server: int(standby - 1)}
			}
		}
	}
	return err
}

// buildDeletionWatch returns the request to watch key or, unless rangeEnd is nil, the keys from there to rangeEnd.
func buildDeletionWatch(key, rangeEnd []byte) *etcdserverpb.WatchRequest {
	return &etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{
		CreateRequest: &etcdserverpb.WatchCreateRequest{
			Key: key, RangeEnd: rangeEnd,
			Filters: []etcdserverpb.WatchCreateRequest_FilterType{etcdserverpb.WatchCreateRequest_NOPUT},
		},
	}}
}

// serveLookups runs until the process exits, so that every callback is called.
func (s *System) serveLookups(client etcdserverpb.KVClient) {
	for request := range s.lookups {
		response, err := client.Range(s.ctx, &etcdserverpb.RangeRequest{Key: encodeKey(request.volume)})
		if err != nil || len(response.Kvs) == 0 {
			request.done(ledger.NoServer)
			continue
		}
		request.done(int(binary.BigEndian.Uint32(response.Kvs[0].Value)))
	}
}

func encodeKey(volume int) []byte { return binary.BigEndian.AppendUint64(nil, uint64(volume)) }

// retryOnOverload repeats call while etcd's apply queue is too long.
func retryOnOverload[T any](call func() (T, error)) (T, error) {
	for {
		response, err := call()
		if !errors.Is(rpctypes.Error(err), rpctypes.ErrTooManyRequests) {
			return response, err
		}
		time.Sleep(10 * time.Millisecond)
	}
}
