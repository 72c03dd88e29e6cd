package volease

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/mapfetch"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

var errFetchSuperseded = errors.New("the map changed during the fetch")

// mapSource keeps a client's cluster map current, with the fetches that mapfetch.Policy admits.
type mapSource struct {
	client    *Client
	publicKey placement.ClusterPublicKey
	current   atomic.Pointer[placement.Map]
	// searches and announcers carry the admitted fetches to their goroutines.
	searches   notifier
	announcers chan netip.AddrPort
	downloads  control.DownloadQueue
	// forks carries an acceptor that may have a map of another chain to resolveForks.
	forks chan placement.Acceptor
	// seedChecks tells resolveForks that a search has found no newer map. A seed that the map lacks may have a lower version of another chain.
	seedChecks notifier
	// seeds is Config.Acceptors, with those of a changed Config.File.
	seeds               atomic.Pointer[[]string]
	mapFile, configFile polledFile
	// stores is notified of each change of fetched.
	stores notifier
	// hasClaims is set by the first acquisition. Only then can the version reports confirm a map.
	hasClaims atomic.Bool

	mutex  sync.Mutex
	policy mapfetch.Policy
	// fetched is the newest map from an acceptor.
	fetched control.SignedMap
	// hasSilentCell is set if a silent cell has caused the next search, and hasRequest if anything else has.
	hasSilentCell, hasRequest bool
	// nextSearchDone is closed when a search that has not begun yet has ended.
	nextSearchDone chan struct{}
	// versionContext ends when the next map is adopted.
	versionContext context.Context
	endVersion     context.CancelFunc
}

func newMapSource(client *Client) (*mapSource, error) {
	publicKey, err := placement.ParsePublicKey(client.config.ClusterPublicKey)
	if err != nil {
		return nil, fmt.Errorf("cluster_public_key: %w", err)
	}
	s := &mapSource{
		client: client, publicKey: publicKey, searches: make(notifier, 1), nextSearchDone: make(chan struct{}),
		announcers: make(chan netip.AddrPort, mapfetch.MaxDirectFetchCount), stores: make(notifier, 1), forks: make(chan placement.Acceptor, 1),
		mapFile: polledFile{path: client.config.MapFile}, configFile: polledFile{path: client.config.File}, seedChecks: make(notifier, 1),
	}
	s.versionContext, s.endVersion = context.WithCancel(context.Background())
	s.seeds.Store(&client.config.Acceptors)
	s.mapFile.checkForChange()
	s.configFile.checkForChange()
	clusterMap, err := s.loadFirstMap()
	if err != nil {
		return nil, err
	}
	s.current.Store(clusterMap)
	return s, nil
}

// loadFirstMap reads map_file, and asks the acceptors if that is missing or unusable.
func (s *mapSource) loadFirstMap() (*placement.Map, error) {
	config := &s.client.config
	if config.MapFile == "" {
		return s.fetch(context.Background(), s.planSearch(false))
	}
	clusterMap, fileError := s.loadMapFile()
	if fileError == nil || len(config.Acceptors) == 0 {
		return clusterMap, fileError
	}
	clusterMap, err := s.fetch(context.Background(), s.planSearch(false))
	if err != nil {
		return nil, fmt.Errorf("%w; %w", fileError, err)
	}
	s.mapFile.info = nil // The first poll logs the error.
	return clusterMap, nil
}

func (s *mapSource) getMap() *placement.Map { return s.current.Load() }

// requestRefresh schedules a search without blocking. It returns a channel that is closed at its end.
func (s *mapSource) requestRefresh() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasRequest = true
	if s.policy.RequestSearch() {
		s.searches.notify()
	}
	return s.nextSearchDone
}

// refresh waits until a new search has ended, or ctx has.
func (s *mapSource) refresh(ctx context.Context) {
	_ = s.client.waitFor(ctx, s.requestRefresh()) // Either way the caller goes on with the current map.
}

// suggestRefresh implements clientengine.Config.OnSilentCell.
func (s *mapSource) suggestRefresh(isInformed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.policy.ObserveSilentCell(s.client.Now(), isInformed) {
		s.hasSilentCell = true
		s.searches.notify()
	}
}

// followAnnouncement implements clientengine.Config.OnNewerMap.
func (s *mapSource) followAnnouncement(acceptor netip.AddrPort) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.policy.ObserveAnnouncement(s.client.Now(), acceptor) {
		s.announcers <- acceptor // The channel has room for all admitted fetches.
	}
}

func (s *mapSource) fetchFromAnnouncers(ctx context.Context) {
	var fetches sync.WaitGroup
	defer fetches.Wait()
	for {
		select {
		case <-ctx.Done():
			return
		case acceptor := <-s.announcers:
			fetches.Go(func() {
				err := s.update(ctx, control.FetchOptions{Addresses: []string{acceptor.String()}}) // The next announcement causes a retry.
				s.mutex.Lock()
				defer s.mutex.Unlock()
				s.policy.FinishDirectFetch(acceptor, err == nil)
			})
		}
	}
}

// run carries out the searches.
func (s *mapSource) run(ctx context.Context) {
	for {
		var recheck <-chan time.Time
		if s.client.KeyError() != nil {
			recheck = time.After(recheckInterval)
		}
		select {
		case <-ctx.Done():
			return
		case <-recheck:
			s.requestRefresh()
			continue
		case <-s.searches:
		}
		s.mutex.Lock()
		done := s.nextSearchDone
		s.nextSearchDone = make(chan struct{})
		hasSilentCell, isLimited := s.hasSilentCell, !s.hasRequest
		s.hasSilentCell, s.hasRequest = false, false
		s.mutex.Unlock()
		err := errFetchSuperseded
		for errors.Is(err, errFetchSuperseded) {
			err = s.update(ctx, s.planSearch(isLimited))
		}
		s.client.updateKeyError(err)
		if errors.Is(err, control.ErrNoNewerMap) {
			s.seedChecks.notify()
			if hasSilentCell {
				s.client.config.Logger.Warn("acceptors answer on TCP, but a cell does not answer on UDP; run `volease status` on this host")
			}
		}
		close(done)
		select {
		case <-ctx.Done():
			return
		case <-time.After(mapfetch.MinInterval):
		}
		s.mutex.Lock()
		if s.policy.FinishSearch() {
			s.searches.notify()
		}
		s.mutex.Unlock()
	}
}

// update adopts a newer map from options.Addresses, and returns the error of the fetch.
func (s *mapSource) update(ctx context.Context, options control.FetchOptions) error {
	s.mutex.Lock()
	versionContext := s.versionContext
	s.mutex.Unlock()
	// After another fetch has succeeded, this one would probably download the same map.
	fetchContext, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(versionContext, cancel)()
	clusterMap, err := s.fetch(fetchContext, options)
	switch {
	case err == nil:
		if err = s.adoptMap(ctx, clusterMap); err != nil {
			s.observeFork(clusterMap.Acceptors[rand.N(len(clusterMap.Acceptors))]) //nolint:gosec // It only spreads load.
		}
		return err
	case versionContext.Err() != nil:
		return errFetchSuperseded
	case ctx.Err() == nil && !errors.Is(err, control.ErrNoNewerMap):
		s.client.config.Logger.Warn("cannot fetch the cluster map", "error", err)
	}
	return err
}

// adoptMap replaces the current map if clusterMap is newer. It logs and returns the error for a map of another chain (C1).
func (s *mapSource) adoptMap(ctx context.Context, clusterMap *placement.Map) error {
	c := s.client
	if err := placement.CheckSameChain(s.getMap(), clusterMap); err != nil {
		c.config.Logger.Error("cluster map refused; keeping the current map", "error", err)
		return err
	}
	// The engine must know a cell before any call can resolve an ID to it.
	_ = c.runOnLoop(ctx, transport.ClassRenewal, func(now Instant) { // It fails only after Close.
		if clusterMap.Version > s.getMap().Version {
			c.engine.SetMap(now, clusterMap)
			c.setDelayTolerance(clusterMap.Timing)
			s.current.Store(clusterMap)
			s.beginVersion()
			c.config.Logger.Info("adopted a new cluster map", "version", clusterMap.Version)
		}
	})
	return nil
}

func (s *mapSource) beginVersion() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.endVersion()
	s.versionContext, s.endVersion = context.WithCancel(context.Background())
}

func newRandom() *rand.Rand {
	return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) //nolint:gosec // It only spreads load.
}

// planSearch returns the options of fetch for a search. isLimited tells that only a silent cell has caused it.
func (s *mapSource) planSearch(isLimited bool) control.FetchOptions {
	current, location, seeds := s.getMap(), s.client.config.Location, *s.seeds.Load()
	if isLimited {
		addresses := mapfetch.ListSilentCellAddresses(current, location, seeds, newRandom())
		return control.FetchOptions{Addresses: addresses, MaxReachedCount: mapfetch.MaxSilentCellReachedCount}
	}
	return control.FetchOptions{Addresses: mapfetch.ListAddresses(current, location, seeds, newRandom())}
}

// fetch completes options, which select the acceptors.
func (s *mapSource) fetch(ctx context.Context, options control.FetchOptions) (*placement.Map, error) {
	c := s.client
	options.PublicKey, options.Keyring, options.DialContext = s.publicKey, c.keys.Load(), c.config.Harness.DialContext
	options.Downloads, options.IdleTimeout = &s.downloads, mapfetch.Timeout
	if current := s.getMap(); current != nil {
		options.NewerThan = current.Version
	}
	fetched, err := control.FetchMap(ctx, options)
	if current := s.getMap(); err == nil && (current == nil || placement.CheckSameChain(current, fetched.Map) == nil) {
		s.scheduleStore(fetched)
	}
	return fetched.Map, err
}
