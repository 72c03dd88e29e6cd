package volease

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/jinhae-cloud/volease/internal/control"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/transport"
)

const (
	mapFetchTimeout = 5 * time.Second
	// maxFetchAddresses bounds the acceptors of the current map that one fetch asks.
	maxFetchAddresses = 16
	// minFetchInterval separates fetches, however often they are requested.
	minFetchInterval = 100 * time.Millisecond
	// minSuggestionInterval separates the fetches that a silent cell causes.
	minSuggestionInterval = 5 * time.Second
	// maxAnnouncerFetches bounds the concurrent fetches from acceptors that announced a newer map.
	maxAnnouncerFetches = 4
)

// mapSource keeps a client's cluster map current. It fetches only when there is a sign of a newer one.
type mapSource struct {
	client     *Client
	publicKey  ed25519.PublicKey
	current    atomic.Pointer[placement.Map]
	requests   notifier
	announcers chan netip.AddrPort
	// These two fields are used on the loop goroutine only.
	nextSuggestionAt, nextAnnouncementAt Instant

	mutex sync.Mutex
	// nextFetchDone is closed when a fetch that has not begun yet has ended.
	nextFetchDone chan struct{}
}

func newMapSource(client *Client) (*mapSource, error) {
	publicKey, err := placement.ParsePublicKey(client.config.ClusterPublicKey)
	if err != nil {
		return nil, fmt.Errorf("cluster_public_key: %w", err)
	}
	s := &mapSource{
		client: client, publicKey: publicKey, requests: make(notifier, 1), nextFetchDone: make(chan struct{}),
		announcers: make(chan netip.AddrPort, 1),
	}
	var clusterMap *placement.Map
	if client.config.MapFile != "" {
		clusterMap, err = placement.LoadMap(client.config.MapFile, publicKey)
	} else {
		clusterMap, err = s.fetch(context.Background(), s.listAddresses())
	}
	if err != nil {
		return nil, err
	}
	if clusterMap.ClusterID != client.keys.Load().ClusterID {
		return nil, fmt.Errorf("keyring_file %s belongs to another cluster than the map", client.config.KeyringFile)
	}
	s.current.Store(clusterMap)
	return s, nil
}

func (s *mapSource) getMap() *placement.Map { return s.current.Load() }

// requestRefresh schedules a fetch without blocking.
func (s *mapSource) requestRefresh() { s.requests.notify() }

// suggestRefresh is requestRefresh for weak signs, at a lower rate.
func (s *mapSource) suggestRefresh() {
	if now := s.client.Now(); now >= s.nextSuggestionAt {
		s.nextSuggestionAt = now.Add(minSuggestionInterval)
		s.requestRefresh()
	}
}

// followAnnouncement schedules a fetch from an acceptor that has a newer map, without blocking.
func (s *mapSource) followAnnouncement(acceptor netip.AddrPort) {
	if now := s.client.Now(); now >= s.nextAnnouncementAt {
		s.nextAnnouncementAt = now.Add(minFetchInterval)
		select {
		case s.announcers <- acceptor:
		default:
		}
	}
}

// fetchFromAnnouncers is separate from run, because renewals are refused until it succeeds. It must
// not wait for a fetch that is waiting for an unreachable acceptor.
func (s *mapSource) fetchFromAnnouncers(ctx context.Context) {
	var fetches errgroup.Group
	fetches.SetLimit(maxAnnouncerFetches)
	for {
		select {
		case <-ctx.Done():
			_ = fetches.Wait() // update logs its own errors.
			return
		case acceptor := <-s.announcers:
			fetches.TryGo(func() error {
				s.update(ctx, []string{acceptor.String()})
				return nil
			})
		}
	}
}

// refresh waits until a new fetch has ended, or ctx has.
func (s *mapSource) refresh(ctx context.Context) {
	s.mutex.Lock()
	done := s.nextFetchDone
	s.mutex.Unlock()
	s.requestRefresh()
	_ = s.client.waitFor(ctx, done) // Either way the caller goes on with the current map.
}

func (s *mapSource) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.requests:
		}
		s.mutex.Lock()
		done := s.nextFetchDone
		s.nextFetchDone = make(chan struct{})
		s.mutex.Unlock()
		s.update(ctx, s.listAddresses())
		close(done)
		select {
		case <-ctx.Done():
		case <-time.After(minFetchInterval):
		}
	}
}

func (s *mapSource) update(ctx context.Context, addresses []string) {
	c := s.client
	clusterMap, err := s.fetch(ctx, addresses)
	if err != nil {
		if ctx.Err() == nil && !errors.Is(err, control.ErrNoNewerMap) {
			c.config.Logger.Warn("cannot fetch the cluster map", "error", err)
		}
		return
	}
	// The engine must know a cell before any call can resolve an ID to it.
	adopted := make(chan struct{})
	err = c.submit(transport.ClassRenewal, func(now Instant) {
		if clusterMap.Version > s.getMap().Version {
			c.engine.SetMap(now, clusterMap)
			s.current.Store(clusterMap)
		}
		close(adopted)
	})
	if err == nil && c.waitFor(ctx, adopted) == nil {
		c.config.Logger.Info("adopted a new cluster map", "version", clusterMap.Version)
	}
}

// listAddresses returns random acceptors of the client's pod, which it reaches even if the pod is cut
// off, then random acceptors of the whole map, and then the configured ones.
func (s *mapSource) listAddresses() []string {
	var addresses []string
	if current := s.getMap(); current != nil {
		nearby := current.ListNearbyAcceptors(s.client.config.Location)
		for _, index := range rand.Perm(len(nearby))[:min(len(nearby), maxFetchAddresses/4)] { //nolint:gosec // It only spreads load.
			acceptor, _ := current.FindAcceptor(nearby[index])
			addresses = append(addresses, acceptor.Address.String())
		}
		for _, index := range rand.Perm(len(current.Acceptors))[:min(len(current.Acceptors), maxFetchAddresses)] { //nolint:gosec // It only spreads load.
			addresses = append(addresses, current.Acceptors[index].Address.String())
		}
	}
	seeds := s.client.config.Acceptors
	for _, index := range rand.Perm(len(seeds)) { //nolint:gosec // It only spreads load.
		if !slices.Contains(addresses, seeds[index]) {
			addresses = append(addresses, seeds[index])
		}
	}
	return addresses
}

func (s *mapSource) fetch(ctx context.Context, addresses []string) (*placement.Map, error) {
	ctx, cancel := context.WithTimeout(ctx, mapFetchTimeout)
	defer cancel()
	c := s.client
	options := control.FetchOptions{Addresses: addresses, PublicKey: s.publicKey, Keyring: c.keys.Load(), DialContext: c.config.Harness.DialContext}
	if current := s.getMap(); current != nil {
		options.NewerThan = current.Version
	}
	return control.FetchMap(ctx, options)
}
