package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

const (
	// fetchStagger is how long FetchMap waits for an address before it also tries the next.
	fetchStagger = 100 * time.Millisecond
	// maxConcurrentFetches limits the connections of one FetchMap call.
	maxConcurrentFetches = 16
)

// FetchOptions are the parameters of FetchMap.
type FetchOptions struct {
	// Addresses are acceptors' host:port pairs, in the order in which to try them.
	Addresses []string
	PublicKey placement.ClusterPublicKey
	Keyring   *keyring.Keyring
	// NewerThan is the version that the caller has, or 0.
	NewerThan uint64
	// DialContext is optional.
	DialContext DialFunc
	// Downloads, if set, is shared with the caller's concurrent fetches.
	Downloads *DownloadQueue
	// IdleTimeout, if positive, ends the fetch after that time, unless a download has received data within it.
	IdleTimeout time.Duration
	// MaxReachedCount, if positive, is the number of addresses that accept a connection after which no other is tried.
	MaxReachedCount int
}

// FetchMap returns the first verified map above options.NewerThan that an address offers.
// It moves on to the next address at once after a failure and after 100 ms of silence, and
// asks each address once. The downloads take turns. If any acceptor answered but none had such a map, the error is
// ErrNoNewerMap.
func FetchMap(ctx context.Context, options FetchOptions) (SignedMap, error) {
	client := Client{Keyring: options.Keyring, PublicKey: options.PublicKey, DialContext: options.DialContext}
	if options.MaxReachedCount > 0 {
		client.DialContext = limitReachedAddresses(client.dial, options.MaxReachedCount)
	}
	downloads := cmp.Or(options.Downloads, &DownloadQueue{})
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if options.IdleTimeout > 0 {
		go cancelWhenIdle(ctx, cancel, downloads, options.IdleTimeout)
	}
	return client.fetchInTurns(ctx, options.Addresses, options.NewerThan, downloads)
}

// limitReachedAddresses returns a DialFunc that refuses new addresses once dial has connected to maxCount.
func limitReachedAddresses(dial DialFunc, maxCount int) DialFunc {
	var mutex sync.Mutex
	reached := map[string]bool{}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		mutex.Lock()
		isAllowed := reached[address] || len(reached) < maxCount
		mutex.Unlock()
		if !isAllowed {
			return nil, fmt.Errorf("%d other acceptors have accepted a connection, but have not answered", maxCount)
		}
		connection, err := dial(ctx, network, address)
		if err == nil {
			mutex.Lock()
			reached[address] = true
			mutex.Unlock()
		}
		return connection, err
	}
}

func cancelWhenIdle(ctx context.Context, cancel context.CancelCauseFunc, downloads *DownloadQueue, timeout time.Duration) {
	for timeLeft := timeout; timeLeft > 0; timeLeft = timeout - downloads.getIdleTime() {
		select {
		case <-ctx.Done():
			return
		case <-time.After(timeLeft):
		}
	}
	cancel(context.DeadlineExceeded)
}

// FetchSignedMap is FetchMap for callers that also need the document.
func (c Client) FetchSignedMap(ctx context.Context, addresses []string, newerThan uint64) (SignedMap, error) {
	return c.fetchInTurns(ctx, addresses, newerThan, &DownloadQueue{})
}

// FetchNewestMap follows the chain from known, which may be zero, through seeds and samples of each map's acceptors. It
// returns the newest map that it has seen, together with an error if no acceptor has answered.
func (c Client) FetchNewestMap(ctx context.Context, known SignedMap, seeds []string) (SignedMap, error) {
	for {
		var addresses []string
		var version uint64
		if m := known.Map; m != nil {
			version = m.Version
			for _, index := range rand.Perm(len(m.Acceptors))[:min(len(m.Acceptors), maxConcurrentFetches)] {
				addresses = append(addresses, m.Acceptors[index].Address.String())
			}
		}
		fetched, err := c.FetchSignedMap(ctx, append(addresses, seeds...), version)
		if err == nil && known.Map != nil {
			err = placement.CheckSameChain(known.Map, fetched.Map)
		}
		if errors.Is(err, ErrNoNewerMap) && known.Map != nil {
			return known, nil
		} else if err != nil {
			return known, err
		}
		known = fetched
	}
}

func (c Client) fetchInTurns(ctx context.Context, addresses []string, newerThan uint64, downloads *DownloadQueue) (SignedMap, error) {
	c.DialContext = downloads.wrapDial(c.dial)
	if len(addresses) == 0 {
		return SignedMap{}, errors.New("fetch map: no acceptor address is configured")
	}
	type result struct {
		m   SignedMap
		err error
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	results := make(chan result, maxConcurrentFetches)
	var failure error
	for startedCount, failedCount := 0, 0; failedCount < len(addresses); {
		var stagger <-chan time.Time
		if startedCount < len(addresses) && startedCount-failedCount < maxConcurrentFetches {
			address := addresses[startedCount]
			startedCount++
			calls.Go(func() {
				m, err := c.GetMap(ctx, address, newerThan)
				results <- result{m, err}
			})
			stagger = time.After(fetchStagger)
		}
		select {
		case <-stagger:
		case <-ctx.Done():
			return SignedMap{}, fmt.Errorf("fetch map: %w", context.Cause(ctx))
		case received := <-results:
			if received.err == nil {
				return received.m, nil
			}
			failedCount++
			if failure == nil || rankFetchError(received.err) > rankFetchError(failure) {
				failure = received.err
			}
		}
	}
	return SignedMap{}, fmt.Errorf("fetch map from %d acceptor addresses: %w", len(addresses), failure)
}

// rankFetchError orders errors by how much they tell the caller.
func rankFetchError(err error) int {
	switch {
	case errors.Is(err, ErrNoNewerMap):
		return 2
	case errors.Is(err, ErrUnauthenticated):
		return 1
	}
	return 0
}
