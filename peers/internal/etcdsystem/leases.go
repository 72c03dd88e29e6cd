package etcdsystem

import (
	"fmt"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/jinhae-cloud/volease/peers/internal/ledger"
)

const (
	keepAliveStreamCount = 4
	// keepAliveTick is the granularity of renewals, which lets gRPC coalesce its writes.
	keepAliveTick       = 20 * time.Millisecond
	keepAlivesPerStream = 1024
)

// lease is one etcd lease.
type lease struct {
	ledger.RenewedTerm
	id     int64
	server int
}

// leaseTable holds the leases to renew. Its index is a server or a volume.
type leaseTable []atomic.Pointer[lease]

type keepAlive struct {
	lease  *lease
	sentAt time.Duration
}

// grantLease creates a lease for server, and renews it from then on at index.
func (s *System) grantLease(index, server int) (*lease, error) {
	request := &etcdserverpb.LeaseGrantRequest{TTL: int64(s.LeaseDuration.Seconds())}
	sentAt := ledger.Now()
	response, err := retryOnOverload(func() (*etcdserverpb.LeaseGrantResponse, error) {
		return etcdserverpb.NewLeaseClient(s.pickLeaderConnection()).LeaseGrant(s.ctx, request)
	})
	if err != nil {
		return nil, err
	}
	if response.TTL != request.TTL {
		return nil, fmt.Errorf("etcd granted a TTL of %d s, expected %d s", response.TTL, request.TTL)
	}
	granted := &lease{id: response.ID, server: server}
	granted.Extend(sentAt, s.LeaseDuration)
	s.leases[index].Store(granted)
	return granted, nil
}

// startRenewals starts one keep-alive stream on each connection that the pattern uses for renewals.
func (s *System) startRenewals() (err error) {
	connections := s.leaderConnections[:min(keepAliveStreamCount, len(s.leases))]
	if s.pattern.hasConnectionPerServer {
		connections, err = s.connect(connections[0].Target(), s.ServerCount)
	}
	for index, connection := range connections {
		s.startWorker(func() error { return s.renewLeases(connection, index, len(connections)) })
	}
	return err
}

// renewLeases renews every streamCount-th lease, from firstIndex on, over one
// stream. The renewals are spread evenly over the renewal interval.
func (s *System) renewLeases(connection *grpc.ClientConn, firstIndex, streamCount int) error {
	stream, err := etcdserverpb.NewLeaseClient(connection).LeaseKeepAlive(s.ctx)
	if err != nil {
		return err
	}
	pending := make(chan keepAlive, keepAlivesPerStream)
	defer close(pending)
	s.startWorker(func() error { return s.receiveKeepAlives(stream, pending) })

	for roundStart := ledger.Now(); s.ctx.Err() == nil; roundStart += s.RenewInterval {
		for index := firstIndex; index < len(s.leases); index += streamCount {
			dueAt := roundStart + time.Duration(float64(s.RenewInterval)*float64(index)/float64(len(s.leases)))
			time.Sleep(dueAt.Truncate(keepAliveTick) - ledger.Now())
			current := s.leases[index].Load()
			if current == nil || s.isStopped[current.server].Load() {
				continue
			}
			select {
			case pending <- keepAlive{lease: current, sentAt: ledger.Now()}:
			case <-s.ctx.Done():
				return nil
			}
			if err := stream.Send(&etcdserverpb.LeaseKeepAliveRequest{ID: current.id}); err != nil {
				return err
			}
		}
	}
	return nil
}

// receiveKeepAlives relies on etcd answering the requests of one stream in order.
func (s *System) receiveKeepAlives(stream etcdserverpb.Lease_LeaseKeepAliveClient, pending <-chan keepAlive) error {
	for request := range pending {
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		if response.TTL > 0 {
			request.lease.Extend(request.sentAt, s.LeaseDuration)
		}
	}
	return nil
}
