package generations

import (
	"context"
	"errors"
	"net/netip"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/node/platform"
	"github.com/jinhae-cloud/volease/internal/node/transport"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// minToken is far above the wall clock, so only a token floor preserves it.
const minToken = 1 << 51

// dropFilter is a transport.Filter that drops the outgoing datagrams that satisfy isDropped.
type dropFilter struct {
	isDropped func(class transport.Class, to netip.AddrPort) bool
	link      transport.Link
}

func (f *dropFilter) Attach(link transport.Link) { f.link = link }

func (f *dropFilter) FilterOutgoing(class transport.Class, to netip.AddrPort, payload []byte) {
	if !f.isDropped(class, to) {
		f.link.Transmit(class, to, payload)
	}
}

func (f *dropFilter) FilterIncoming(class transport.Class, from netip.AddrPort, payload []byte) {
	f.link.Deliver(class, from, payload)
}

func (*dropFilter) ReleaseDue() (time.Duration, bool) { return 0, false }

// volume has a published generation above the first.
type volume struct {
	id         volease.VolumeID
	lease      *volease.Lease
	generation volease.Generation
}

func (c *cluster) acquireCopy(client *volease.Client, id volease.VolumeID, options ...volease.AcquireOption) (*volease.Lease, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), takeoverTimeout)
	defer cancel()
	return client.Acquire(ctx, id, options...)
}

func (c *cluster) holdAdvancedVolume(client *volease.Client, name string) volume {
	c.t.Helper()
	id, err := client.GenerateVolumeID(name, []string{"a/p0/r0"})
	requireNoError(c.t, err)
	lease, err := c.acquireCopy(client, id, volease.WithMinToken(minToken), volease.WithReplica(volease.Replica{IsSoleCopy: true}))
	requireNoError(c.t, err)
	generation := volease.Generation{}.Next(lease.Token())
	requireNoError(c.t, lease.PublishGeneration(c.t.Context(), generation))
	return volume{id, lease, generation}
}

// requireFailover requires that the cell alone refuses the stale copy, and grants the lease to the current one (G3).
func (c *cluster) requireFailover(secondary *volease.Client, v volume) {
	c.t.Helper()
	if _, err := c.acquireCopy(secondary, v.id, volease.WithReplica(volease.Replica{})); !errors.Is(err, volease.ErrStale) {
		c.t.Fatalf("Acquire for the stale copy returned %v, expected ErrStale", err)
	}
	_, err := c.acquireCopy(secondary, v.id, volease.WithReplica(volease.Replica{Generation: v.generation}))
	requireNoError(c.t, err)
}

// Bugs 381 and 410: the holder never reaches the first member, and then releases one volume and crashes with the other.
func TestGenerationsSurvivePacedRestartsWithoutHolder(t *testing.T) {
	c := startCluster(t, testenv.BuildBinary(t, "cmd/volease"), 3)
	filter := &dropFilter{isDropped: func(_ transport.Class, to netip.AddrPort) bool { return to == c.topology.Acceptors[0].Address }}
	holder := c.openClient("server.yaml", "holder", &volease.Harness{Platform: platform.Platform{Filter: filter}})
	released, expired := c.holdAdvancedVolume(holder, "released"), c.holdAdvancedVolume(holder, "expired")
	requireNoError(t, released.lease.Release(t.Context()))
	requireNoError(t, holder.Close())
	c.restartInTurn(c.acceptors[1], c.acceptors[2], c.acceptors[0])

	secondary := c.openClient("server.yaml", "secondary", nil)
	id, err := secondary.GenerateVolumeID("plain", []string{"a/p0/r0"})
	requireNoError(t, err)
	lease, err := c.acquireCopy(secondary, id)
	if requireNoError(t, err); lease.Token() <= expired.lease.Token() {
		t.Errorf("token %d follows token %d", lease.Token(), expired.lease.Token())
	}
	c.requireFailover(secondary, released)
	c.requireFailover(secondary, expired)
}

func TestGenerationsSurviveCellChangesWithoutHolder(t *testing.T) {
	c := startCluster(t, testenv.BuildBinary(t, "cmd/volease"), 6)
	holder := c.openClient("server.yaml", "holder", nil)
	v := c.holdAdvancedVolume(holder, "volume")
	requireNoError(t, holder.Close())
	c.applyAcceptors(c.topology.Acceptors[:3])
	c.applyAcceptors(c.topology.Acceptors[3:])
	for _, retired := range c.acceptors[:3] {
		requireNoError(t, syscall.Kill(retired.PID, syscall.SIGKILL))
	}
	c.requireFailover(c.openClient("server.yaml", "secondary", nil), v)
}

func TestRollingUpgradeKeepsLeasesAndGenerations(t *testing.T) {
	release := testenv.BuildCommit(t, testenv.MapStoreCommit)
	c := startCluster(t, release, 3)
	holder := c.openClient("server.yaml", "holder", nil)
	v := c.holdAdvancedVolume(holder, "volume")
	id, err := holder.GenerateVolumeID("plain", []string{"a/p0/r0"})
	requireNoError(t, err)
	oldHolder := testenv.StartProcess(t, exec.Command(release, "run", id.String(), "--name", "old", "--config", c.getPath("server.yaml"),
		"--", "sh", "-c", "echo serving; exec sleep 600"))
	oldHolder.WaitForOutput("serving", commandTimeout)
	optedIn := c.acquireWithFailoverTimeout()
	c.restartInTurn(c.acceptors...)
	if !optedIn.IsHeld() {
		t.Errorf("the lease of the server with a failover timeout has ended with %v", optedIn.Err())
	}
	if found, err := holder.Lookup(t.Context(), id); !v.lease.IsValid() || found.Server != "old" {
		t.Fatalf("IsValid = %t, and the lookup returned %+v (%v), expected both leases to be held", v.lease.IsValid(), found, err)
	}
	requireNoError(t, holder.Close())
	c.requireFailover(c.openClient("server.yaml", "secondary", nil), v)
}

// acquireWithFailoverTimeout requires that acceptors without fast failover give a plain term.
func (c *cluster) acquireWithFailoverTimeout() *volease.Lease {
	c.t.Helper()
	config, err := volease.LoadConfig(c.getPath("server.yaml"))
	requireNoError(c.t, err)
	config.Name, config.FailoverTimeout = "opted-in", volease.DefaultFailoverTimeout
	client, err := volease.Open(config)
	requireNoError(c.t, err)
	c.t.Cleanup(func() { requireNoError(c.t, client.Close()) })
	id, err := client.GenerateVolumeID("opted-in", []string{"a/p0/r0"})
	requireNoError(c.t, err)
	lease, err := client.Acquire(c.t.Context(), id)
	requireNoError(c.t, err)
	if expiry := lease.Expiry(); lease.Deadline() < expiry {
		c.t.Errorf("the deadline is %s before the expiry, expected a plain term", expiry.Sub(lease.Deadline()))
	}
	return lease
}
