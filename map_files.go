package volease

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/config"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// filePollInterval is the longest time that a client takes to notice a new map_file or a new list of acceptors.
const filePollInterval = 2 * time.Second

// storeTimeout is how long Close waits for a write to map_file.
const storeTimeout = 2 * time.Second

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

func (s *mapSource) scheduleStore(fetched control.SignedMap) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.mapFile.path != "" && (s.fetched.Map == nil || fetched.Map.Version > s.fetched.Map.Version) {
		s.fetched = fetched
		s.stores.notify()
	}
}

// storeMaps writes fetched maps to map_file, so that the next start finds the cluster after all seeds have been retired.
// An unresponsive file system delays its return by at most storeTimeout.
func (s *mapSource) storeMaps(ctx context.Context) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		for ctx.Err() == nil || len(s.stores) > 0 {
			select {
			case <-ctx.Done():
			case <-s.stores:
				s.storeFetchedMap()
			}
		}
	}()
	<-ctx.Done()
	select {
	case <-done:
	case <-time.After(storeTimeout):
	}
}

func (s *mapSource) storeFetchedMap() {
	s.mutex.Lock()
	fetched := s.fetched
	s.mutex.Unlock()
	verifier := control.Client{Keyring: s.client.keys.Load(), PublicKey: s.publicKey}
	if err := verifier.StoreMapFile(s.mapFile.path, fetched); err != nil {
		s.client.config.Logger.Warn("map_file not updated; the next start needs one of its acceptors or of the seeds", "version", fetched.Map.Version, "error", err)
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
