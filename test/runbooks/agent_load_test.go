//go:build long

package runbooks

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/frontend/agent"
	"github.com/jinhae-cloud/volease/internal/node/hostclock"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const (
	agentVolumeCount = 300
	daemonInterval   = 50 * time.Millisecond
)

// term is the latest grant of a volume, as its storage daemon knows it.
type term struct {
	server         string
	leaseID, token uint64
	deadline       hostclock.Time
	isStopped      bool
	// lastHeldAt is the last time at which the agent reported the term as held.
	lastHeldAt time.Time
	// freeze is the time from lastHeldAt of the previous term until this one was first reported.
	freeze time.Duration
}

func (t term) isValid() bool { return !t.isStopped && t.deadline.GetTimeLeft(hostclock.Now()) > 0 }

// agentLoad is one storage daemon per server, which competes for every volume through its agent as
// docs/guides/agent.md describes. It fails the test if terms overlap, tokens fall or a lease expires.
type agentLoad struct {
	*fleet
	volumes []string
	// agents has the clients of the servers and the VM host.
	agents map[string]voleasev1.AgentServiceClient
	// random selects the targets of transfers.
	random *rand.Rand
	// allowsExpiry is set while holders may lack a majority.
	allowsExpiry atomic.Bool

	// transferMutex keeps a transfer from overtaking a KeepAlive response, whose deadline the
	// daemon would then have to ignore.
	transferMutex sync.RWMutex

	mutex sync.Mutex
	terms []term
	// releasedLeaseIDs are ignored in KeepAlive responses, which their Release may have overtaken.
	releasedLeaseIDs map[uint64]bool
}

func (f *fleet) startAgentLoad(servers []string, racks ...string) *agentLoad {
	const vmHost = "v1"
	l := &agentLoad{fleet: f, agents: map[string]voleasev1.AgentServiceClient{}, terms: make([]term, agentVolumeCount)}
	l.releasedLeaseIDs = map[uint64]bool{}
	l.random = rand.New(rand.NewPCG(1, 0))
	for _, host := range append(slices.Clone(servers), vmHost) {
		l.startAgent(host)
	}
	for index := range agentVolumeCount {
		response, err := l.agents[servers[0]].GenerateVolumeID(f.t.Context(), &voleasev1.GenerateVolumeIDRequest{
			Name: fmt.Sprint("volume-", index), ReplicaLocations: []string{racks[index%len(racks)], racks[index/2%len(racks)]},
		})
		requireNoError(f.t, err)
		l.volumes = append(l.volumes, response.VolumeId)
	}
	for _, server := range servers {
		l.startDaemon(server)
	}
	return l
}

func (l *agentLoad) startAgent(host string) {
	l.startService(host)
	l.agents[host] = agent.NewUnixClient(l.getSocketPath(host))
}

func (l *agentLoad) startDaemon(server string) {
	client := l.agents[server]
	var daemon sync.WaitGroup
	l.t.Cleanup(daemon.Wait)
	daemon.Go(func() { l.runDaemon(l.t.Context(), server, client) })
}

// addServer makes one more server compete for every volume.
func (l *agentLoad) addServer(server string) {
	l.startAgent(server)
	l.startDaemon(server)
}

// runDaemon retries every failed call, because its agent restarts.
func (l *agentLoad) runDaemon(ctx context.Context, server string, client voleasev1.AgentServiceClient) {
	leaseIDs := make([]uint64, len(l.volumes))
	for ; ctx.Err() == nil; time.Sleep(daemonInterval) {
		l.acquireMissingLeases(ctx, client, leaseIDs)
		l.transferMutex.RLock()
		response, _ := client.KeepAlive(ctx, &voleasev1.KeepAliveRequest{LeaseIds: leaseIDs})
		var stopped []uint64
		for index, lease := range response.GetLeases() {
			l.recordState(server, index, lease)
			if lease.State == voleasev1.State_STATE_ENDED {
				leaseIDs[index] = 0
			} else if lease.Reason == voleasev1.Reason_REASON_DRAINING {
				stopped = append(stopped, lease.LeaseId)
			}
		}
		l.transferMutex.RUnlock()
		if len(stopped) > 0 {
			_, _ = client.Release(ctx, &voleasev1.ReleaseRequest{LeaseIds: stopped}) // A failure is repeated in the next iteration.
		}
	}
}

// acquireMissingLeases replaces the zeros in leaseIDs. It makes one call, because the agent releases a grant that no
// KeepAlive has fetched within 0.5 s.
func (l *agentLoad) acquireMissingLeases(ctx context.Context, client voleasev1.AgentServiceClient, leaseIDs []uint64) {
	request := &voleasev1.AcquireRequest{Standby: true}
	var indexes []int
	for index, leaseID := range leaseIDs {
		if leaseID == 0 {
			indexes, request.VolumeIds = append(indexes, index), append(request.VolumeIds, l.volumes[index])
		}
	}
	if len(indexes) > 0 {
		response, _ := client.Acquire(ctx, request) // A failure is repeated in the next iteration.
		for position, lease := range response.GetLeases() {
			leaseIDs[indexes[position]] = lease.LeaseId
		}
	}
}

func (l *agentLoad) recordState(server string, index int, lease *voleasev1.Lease) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	current := &l.terms[index]
	deadline := hostclock.Time{Boottime: lease.DeadlineBoottimeNs, MonotonicRaw: lease.DeadlineMonotonicRawNs}
	switch isHeld := lease.State == voleasev1.State_STATE_HELD; {
	case l.releasedLeaseIDs[lease.LeaseId]:
	case lease.Reason == voleasev1.Reason_REASON_EXPIRED && !l.allowsExpiry.Load():
		l.t.Errorf("%s lost the lease of volume %d", server, index)
	case lease.LeaseId == current.leaseID:
		current.deadline = deadline
		if isHeld {
			current.lastHeldAt = time.Now()
		} else {
			current.isStopped = true
		}
	case isHeld:
		if current.isValid() || lease.Token <= current.token {
			l.t.Errorf("%s won volume %d with token %d after %+v, whose validity is %v", server, index, lease.Token, *current, current.isValid())
		}
		*current = term{
			server: server, leaseID: lease.LeaseId, token: lease.Token, deadline: deadline,
			lastHeldAt: time.Now(), freeze: time.Since(current.lastHeldAt),
		}
	}
}

func (l *agentLoad) listTerms() []term {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.terms)
}

func (l *agentLoad) waitUntilAllHeld(timeout time.Duration) {
	l.t.Helper()
	testenv.WaitUntil(l.t, timeout, "every volume has a holder", func() bool {
		return !slices.ContainsFunc(l.listTerms(), func(t term) bool { return !t.isValid() })
	})
}

// transferLease requires that target, which must have had time to register, wins the volume.
func (l *agentLoad) transferLease(index int, target string) {
	l.t.Helper()
	l.transferMutex.Lock()
	defer l.transferMutex.Unlock()
	l.mutex.Lock()
	previous := l.terms[index]
	l.terms[index].isStopped = previous.server != target
	l.mutex.Unlock()
	if previous.server == target {
		return
	}
	response, err := l.agents[previous.server].Transfer(l.t.Context(), &voleasev1.TransferRequest{LeaseIds: []uint64{previous.leaseID}, Server: target})
	requireNoError(l.t, err)
	if lease := response.Leases[0]; lease.Reason != voleasev1.Reason_REASON_RELEASED {
		l.t.Fatalf("the transfer of volume %d from %s to %s returned {%v}", index, previous.server, target, lease)
	}
}
