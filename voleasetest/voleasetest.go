// Package voleasetest runs a volease cluster inside a test process.
//
//	cluster := voleasetest.NewCluster(t)
//	primary, standby := cluster.NewClient("server-1"), cluster.NewClient("server-2")
//	id := cluster.GenerateVolumeID("vol-1")
//	lease, err := primary.Acquire(t.Context(), id)
//
// The acceptors and the controller are the production code on loopback sockets and the real clock, with
// short leases. Every start of an acceptor costs the restart wait, about one lease duration.
// Clusters are independent, so tests may run in parallel.
//
// Everything is stopped when the test ends. The methods report failures with t.Fatal, so
// call them from the test's goroutine. To simulate the crash of a server, close its client:
// its leases then expire without a release.
package voleasetest

import (
	"context"
	"crypto/rand"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/membership/bootstrap"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/acceptornode"
	"github.com/jinhae-cloud/volease/internal/node/config"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// Defaults of a Cluster.
const (
	DefaultAcceptorCount = 5
	DefaultLeaseDuration = time.Second
)

// startTimeout bounds the start of acceptors, apart from their restart wait.
const startTimeout = 30 * time.Second

// Option changes a setting of NewCluster.
type Option func(*settings)

type settings struct {
	acceptorCount int
	timing        placement.Timing
}

// WithAcceptorCount sets the number of acceptors, from 3 to 100. With 3 or 5, every acceptor
// votes on every volume.
func WithAcceptorCount(count int) Option { return func(s *settings) { s.acceptorCount = count } }

// WithLeaseDuration sets the lease duration, which is at least 500 ms. The renewal interval
// is 30% of it, and at most 3 s.
func WithLeaseDuration(duration time.Duration) Option {
	return func(s *settings) { s.timing.LeaseDuration = duration }
}

// Cluster is a running set of acceptors in one pod, each in its own rack.
type Cluster struct {
	t     testing.TB
	files *bootstrap.Cluster
	// nodes is parallel to the map's acceptors. A stopped acceptor is nil.
	nodes []*acceptornode.Node
}

// NewCluster starts a cluster and returns once leases can be won.
func NewCluster(t testing.TB, options ...Option) *Cluster {
	t.Helper()
	s := settings{
		acceptorCount: DefaultAcceptorCount,
		timing:        placement.Timing{LeaseDuration: DefaultLeaseDuration},
	}
	for _, option := range options {
		option(&s)
	}
	c := &Cluster{t: t}
	var err error
	c.files, err = bootstrap.CreateLocalCluster(t.Context(), t.TempDir(), s.acceptorCount, s.timing)
	c.requireSuccess("create the cluster", err)
	c.nodes = make([]*acceptornode.Node, s.acceptorCount)
	t.Cleanup(func() {
		for index := range c.nodes {
			c.StopAcceptor(index)
		}
	})
	for index := range c.nodes {
		c.StartAcceptor(index)
	}
	ctx, cancel := c.newStartContext()
	defer cancel()
	c.requireSuccess("activate the cluster", c.files.Activate(ctx))
	var controller sync.WaitGroup
	t.Cleanup(controller.Wait)
	controller.Go(func() { c.files.Operator.Run(t.Context()) })
	return c
}

// AcceptorCount returns the number of acceptors, stopped ones included.
func (c *Cluster) AcceptorCount() int { return len(c.nodes) }

// LeaseDuration returns the cluster's lease duration.
func (c *Cluster) LeaseDuration() time.Duration { return c.files.Map.Timing.LeaseDuration }

// ConfigFile returns the path of a configuration file for volease.LoadConfig or --config. It
// sets no server name.
func (c *Cluster) ConfigFile() string { return c.files.GetPath(bootstrap.ServerFile) }

// ReadOnlyConfigFile is ConfigFile with a read-only credential.
func (c *Cluster) ReadOnlyConfigFile() string { return c.files.GetPath(bootstrap.LookupFile) }

// NewConfig returns the configuration of the storage server serverName, for volease.Open.
func (c *Cluster) NewConfig(serverName string) volease.Config {
	c.t.Helper()
	return c.loadConfig(c.ConfigFile(), serverName)
}

// NewClient opens a client for the storage server serverName.
func (c *Cluster) NewClient(serverName string) *volease.Client {
	c.t.Helper()
	return c.openClient(c.NewConfig(serverName))
}

// NewReadOnlyClient opens a client that can only look up and watch, as on a VM host.
func (c *Cluster) NewReadOnlyClient() *volease.Client {
	c.t.Helper()
	return c.openClient(c.loadConfig(c.ReadOnlyConfigFile(), bootstrap.ReaderName))
}

// GenerateVolumeID returns a new ID for a volume with the given name.
func (c *Cluster) GenerateVolumeID(name string) volease.VolumeID {
	c.t.Helper()
	id, err := c.files.Map.GenerateVolumeID(name, []string{c.files.Map.Acceptors[0].Location}, rand.Reader)
	c.requireSuccess("generate a volume ID", err)
	return id
}

// StopAcceptor stops the acceptor with the given index, if it runs. It loses its records.
func (c *Cluster) StopAcceptor(index int) {
	c.t.Helper()
	if node := c.nodes[index]; node != nil {
		c.nodes[index] = nil
		if err := node.Close(); err != nil {
			c.t.Errorf("voleasetest: stop acceptor %d: %v", index, err)
		}
	}
}

// StartAcceptor starts the acceptor with the given index, if it is stopped. It returns
// before the acceptor votes; see WaitUntilReady.
func (c *Cluster) StartAcceptor(index int) {
	c.t.Helper()
	if c.nodes[index] != nil {
		return
	}
	name := c.files.Map.Acceptors[index].Name
	node, err := config.Load(c.files.GetPath(bootstrap.FormatAcceptorFile(name)))
	c.requireSuccess("load the configuration of "+name, err)
	nodeConfig, err := acceptornode.LoadConfig(node)
	c.requireSuccess("load the configuration of "+name, err)
	nodeConfig.Logger = slog.New(slog.DiscardHandler)
	c.nodes[index], err = acceptornode.Start(nodeConfig)
	c.requireSuccess("start "+name, err)
}

// RestartAcceptor is StopAcceptor followed by StartAcceptor.
func (c *Cluster) RestartAcceptor(index int) {
	c.t.Helper()
	c.StopAcceptor(index)
	c.StartAcceptor(index)
}

// WaitUntilReady waits until every running acceptor votes and every holder has had time to
// renew with it. After that, stopping a minority costs no lease. A restarted acceptor becomes
// ready only while a majority runs.
func (c *Cluster) WaitUntilReady() {
	c.t.Helper()
	var running []placement.Acceptor
	for index, node := range c.nodes {
		if node != nil {
			running = append(running, c.files.Map.Acceptors[index])
		}
	}
	ctx, cancel := c.newStartContext()
	defer cancel()
	c.requireSuccess("wait for the acceptors", c.files.WaitForState(ctx, running, control.StateReady))
}

func (c *Cluster) newStartContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.Background(), startTimeout+2*c.LeaseDuration())
}

func (c *Cluster) loadConfig(path, name string) volease.Config {
	c.t.Helper()
	loaded, err := volease.LoadConfig(path)
	c.requireSuccess("load the client configuration", err)
	loaded.Name, loaded.Logger = name, slog.New(slog.DiscardHandler)
	return loaded
}

func (c *Cluster) openClient(clientConfig volease.Config) *volease.Client {
	c.t.Helper()
	client, err := volease.Open(clientConfig)
	c.requireSuccess("open client "+clientConfig.Name, err)
	c.t.Cleanup(func() { c.requireSuccess("close client "+clientConfig.Name, client.Close()) })
	return client
}

func (c *Cluster) requireSuccess(operation string, err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatalf("voleasetest: %s: %v", operation, err)
	}
}
