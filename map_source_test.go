package volease_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/membership/bootstrap"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/acceptornode"
	"github.com/jinhae-cloud/volease/internal/node/config"
	"github.com/jinhae-cloud/volease/internal/support/loopback"
)

// replacementFixture is a cluster whose three acceptors are all replaced.
type replacementFixture struct {
	*fixture
	files    *bootstrap.Cluster
	oldNodes []*acceptornode.Node
	newMap   *placement.Map
}

func newReplacementFixture(t *testing.T) *replacementFixture {
	t.Helper()
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 4*waitTimeout)
	t.Cleanup(cancel)
	f := &replacementFixture{fixture: &fixture{t: t, ctx: ctx}}
	var err error
	f.files, err = bootstrap.CreateLocalCluster(ctx, t.TempDir(), 3, placement.Timing{LeaseDuration: leaseDuration})
	f.requireError("CreateLocalCluster", err, nil)
	f.oldNodes = f.startAcceptors(f.files.Map.Acceptors)
	t.Cleanup(f.stopOldAcceptors)
	f.requireError("Activate", f.files.Activate(ctx), nil)
	f.id, err = f.files.Map.GenerateVolumeID("vol-1", []string{"a/p0/r0"}, rand.Reader)
	f.requireError("GenerateVolumeID", err, nil)
	return f
}

func (f *replacementFixture) startAcceptors(acceptors []placement.Acceptor) (nodes []*acceptornode.Node) {
	for _, acceptor := range acceptors {
		settings, err := acceptornode.LoadConfig(f.loadSettings(bootstrap.FormatAcceptorFile(acceptor.Name)))
		f.requireError("LoadConfig", err, nil)
		settings.Logger = slog.New(slog.DiscardHandler)
		node, err := acceptornode.Start(settings)
		f.requireError("Start", err, nil)
		nodes = append(nodes, node)
	}
	return nodes
}

func (f *replacementFixture) loadSettings(fileName string) config.Node {
	settings, err := config.Load(f.files.GetPath(fileName))
	f.requireError("Load", err, nil)
	return settings
}

func (f *replacementFixture) stopNodes(nodes []*acceptornode.Node) {
	for _, node := range nodes {
		f.requireError("Close", node.Close(), nil)
	}
}

func (f *replacementFixture) stopOldAcceptors() {
	f.stopNodes(f.oldNodes)
	f.oldNodes = nil
}

// replaceAcceptors returns the new acceptors' addresses. The old ones keep running.
func (f *replacementFixture) replaceAcceptors() (addresses []string) {
	topology := placement.Topology{Timing: f.files.Map.Timing}
	for index := range 3 {
		address, err := loopback.FindFreeAddress()
		f.requireError("FindFreeAddress", err, nil)
		topology.Acceptors = append(topology.Acceptors, placement.Acceptor{Name: fmt.Sprint("new-", index), Address: address, Location: fmt.Sprint("a/p0/r", index)})
		addresses = append(addresses, address.String())
	}
	_, err := bootstrap.AddAcceptorFiles(f.t.Context(), f.files.Directory, f.loadSettings(bootstrap.ServerFile).ClusterPublicKey, topology)
	f.requireError("AddAcceptorFiles", err, nil)
	nodes := f.startAcceptors(topology.Acceptors)
	f.t.Cleanup(func() { f.stopNodes(nodes) })
	result, err := f.files.Operator.Apply(f.ctx, topology)
	f.requireError("Apply", err, nil)
	f.newMap = result.Map
	return addresses
}

func (f *replacementFixture) openServer(name string, configure func(*volease.Config)) *volease.Client {
	settings, err := volease.LoadConfig(f.files.GetPath(bootstrap.ServerFile))
	f.requireError("LoadConfig", err, nil)
	settings.Name = name
	configure(&settings)
	client, err := volease.Open(settings)
	f.requireError("Open", err, nil)
	f.t.Cleanup(func() { f.requireError("Close", client.Close(), nil) })
	return client
}

// copyMapFile returns a copy of the admin host's map, which no later commit updates.
func (f *replacementFixture) copyMapFile() string {
	document, err := os.ReadFile(f.files.GetPath(bootstrap.MapFile))
	f.requireError("ReadFile", err, nil)
	path := filepath.Join(f.t.TempDir(), bootstrap.MapFile)
	f.requireError("WriteFile", os.WriteFile(path, document, 0o600), nil)
	return path
}

func (f *replacementFixture) waitForNewMap(client *volease.Client) {
	f.t.Helper()
	f.waitUntil(client.Name()+" has the new map", func() bool { return client.Stats().MapVersion == f.newMap.Version })
}

func TestRunningClientsFollowReplacementOfAllAcceptors(t *testing.T) {
	f := newReplacementFixture(t)
	openServer := func(name string) *volease.Client {
		return f.openServer(name, func(settings *volease.Config) { settings.MapFile = f.copyMapFile() })
	}
	holder, standby, watcher, idle := openServer("holder"), openServer("standby"), openServer("watcher"), openServer("idle")
	f.acquire(holder)
	waitForGrant := f.startAcquire(f.ctx, standby)
	_, err := watcher.Watch(f.ctx, []volease.VolumeID{f.id})
	f.requireError("Watch", err, nil)
	f.replaceAcceptors()
	for _, client := range []*volease.Client{holder, standby, watcher, idle} {
		f.waitForNewMap(client)
	}
	f.stopOldAcceptors()
	f.requireError("Close", holder.Close(), nil)
	_, err = waitForGrant()
	f.requireError("Acquire", err, nil)
}

func TestClientThatKnowsNoRunningAcceptorFollowsItsFiles(t *testing.T) {
	f := newReplacementFixture(t)
	mapFile, otherMapFile := f.copyMapFile(), f.copyMapFile()
	addresses := f.replaceAcceptors()
	f.stopOldAcceptors()
	configFile := filepath.Join(t.TempDir(), "server.yaml")
	withNewMapFile := f.openServer("a", func(settings *volease.Config) { settings.MapFile = mapFile })
	withNewSeeds := f.openServer("b", func(settings *volease.Config) { settings.MapFile, settings.File = otherMapFile, configFile })

	settings := f.loadSettings(bootstrap.ServerFile)
	settings.Acceptors = addresses
	f.requireError("Save", settings.Save(configFile), nil)
	f.waitForNewMap(withNewSeeds)

	f.requireError("Rename", os.Rename(f.copyMapFile(), mapFile), nil)
	f.waitForNewMap(withNewMapFile)
	f.acquire(withNewMapFile)
}

func TestOpenAsksAcceptorsIfMapFileIsUnusable(t *testing.T) {
	f := newParallelFixture(t)
	createTruncatedFile := func() string {
		path := filepath.Join(t.TempDir(), "cluster.map")
		f.requireError("WriteFile", os.WriteFile(path, nil, 0o600), nil)
		return path
	}
	f.acquire(f.openClient("c", func(settings *volease.Config) { settings.MapFile = createTruncatedFile() }))
	truncated := createTruncatedFile() // The first client repairs its own.
	settings := f.NewConfig("d")
	settings.MapFile, settings.Acceptors = truncated, nil
	if _, err := volease.Open(settings); err == nil || !strings.Contains(err.Error(), truncated) {
		t.Errorf("without acceptors, Open returned error %v, expected one that names %s", err, truncated)
	}
}

func TestRestartedClientFindsClusterThroughItsOwnMapFile(t *testing.T) {
	f := newReplacementFixture(t)
	mapFile := filepath.Join(t.TempDir(), "cluster.map")
	useMapFile := func(settings *volease.Config) { settings.MapFile = mapFile }
	client := f.openServer("a", useMapFile)
	f.replaceAcceptors()
	f.waitForNewMap(client)
	f.requireError("Close", client.Close(), nil)
	f.stopOldAcceptors()
	f.acquire(f.openServer("a", useMapFile))
}
