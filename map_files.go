package volease

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/config"
)

// filePollInterval is the longest time that a client takes to notice a new map_file or a new list of acceptors.
const filePollInterval = 2 * time.Second

// polledFile detects the changes of a file.
type polledFile struct {
	path string
	info os.FileInfo
}

// checkForChange reports whether the path names a regular file that differs from the one at the last call.
func (f *polledFile) checkForChange() bool {
	previous := f.info
	info, err := os.Stat(f.path)
	if err != nil || !info.Mode().IsRegular() {
		return false
	}
	f.info = info
	return previous == nil || !os.SameFile(info, previous) || info.Size() != previous.Size() || !info.ModTime().Equal(previous.ModTime())
}

func (s *mapSource) loadMapFile() (*placement.Map, error) {
	path := s.client.config.MapFile
	clusterMap, err := placement.LoadMap(path, s.publicKey)
	if err == nil && clusterMap.ClusterID != s.client.keys.Load().ClusterID {
		return nil, fmt.Errorf("keyring_file %s belongs to another cluster than the map %s", s.client.config.KeyringFile, path)
	}
	return clusterMap, err
}

// followFiles finds the cluster again after all acceptors that the client knows have been replaced. On an
// unresponsive file system it outlasts ctx.
func (s *mapSource) followFiles(ctx context.Context) {
	for ticks := time.Tick(filePollInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if s.mapFile.checkForChange() {
			s.reloadMapFile(ctx)
		}
		if s.configFile.checkForChange() {
			s.reloadSeeds()
		}
	}
}

func (s *mapSource) reloadMapFile(ctx context.Context) {
	clusterMap, err := s.loadMapFile()
	if err != nil {
		s.client.config.Logger.Warn("map_file is unusable; keeping the current map", "error", err)
		return
	}
	_ = s.adoptMap(ctx, clusterMap) // It logs its error.
}

func (s *mapSource) reloadSeeds() {
	node, err := config.Load(s.configFile.path)
	if err != nil {
		s.client.config.Logger.Warn("the configuration file is unusable; keeping the current list of acceptors", "error", err)
		return
	}
	seeds := slices.Compact(slices.Sorted(slices.Values(slices.Concat(node.Acceptors, s.client.config.Acceptors))))
	s.seeds.Store(&seeds)
	s.requestRefresh()
}
