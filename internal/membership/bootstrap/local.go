package bootstrap

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/support/loopback"
	"github.com/jinhae-cloud/volease/internal/support/statefile"
)

// MaxLocalAcceptorCount bounds the acceptors of a local cluster.
const MaxLocalAcceptorCount = 100

// CreateLocalCluster is CreateCluster for acceptors on free loopback addresses. They are
// named acceptor-0, acceptor-1 and so on, at the locations a/p0/r0, a/p0/r1 and so on.
func CreateLocalCluster(ctx context.Context, directory string, acceptorCount int, timing placement.Timing) (*Cluster, error) {
	if acceptorCount > MaxLocalAcceptorCount {
		return nil, fmt.Errorf("acceptor count %d exceeds the limit of %d", acceptorCount, MaxLocalAcceptorCount)
	}
	topology := placement.Topology{Timing: timing}
	for i := range acceptorCount {
		address, err := loopback.FindFreeAddress()
		if err != nil {
			return nil, err
		}
		topology.Acceptors = append(topology.Acceptors, placement.Acceptor{
			Name: fmt.Sprintf("acceptor-%d", i), Address: address, Location: fmt.Sprintf("a/p0/r%d", i),
		})
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	return CreateCluster(ctx, Options{
		Directory: directory, Topology: topology, ServerLocation: "a/p0/r0", ServerListen: "127.0.0.1:0",
		IsEphemeral: errors.Is(statefile.CheckDurable(directory), statefile.ErrEphemeral),
	})
}
