package sim

import (
	"net/netip"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/kernel"
	"github.com/jinhae-cloud/volease/internal/membership/mapfetch"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// The HTTP exchanges between nodes are modelled, in world context: one takes getExchangeDuration,
// and succeeds if connectToAcceptor does.
const (
	exchangeServiceTime = 2 * time.Millisecond
	// exchangeTimeout is the time that an exchange with an unreachable acceptor costs.
	exchangeTimeout = 2500 * time.Millisecond
	// A fetch moves on to its next address after fetchStagger of silence.
	fetchStagger = 100 * time.Millisecond
	// resumePollInterval is how often a paused process's pending step is tried again.
	resumePollInterval = 50 * time.Millisecond
)

// getExchangeDuration allows for a handshake and a request across the widest part of the topology.
func (s *simulation) getExchangeDuration() time.Duration {
	return exchangeServiceTime + 4*s.network.GetBaseDelay(0, int32(s.layout.InitialServerCount-1))
}

// connectToAcceptor returns the acceptor on the host to, or nil if it would not answer the host from.
func (s *simulation) connectToAcceptor(from, to int32) *acceptorProcess {
	if s.hosts[to].machine.IsPaused() || !s.network.CanConnect(s.world.Now(), from, to) {
		return nil
	}
	return s.hosts[to].acceptor
}

// runWhenActive runs a step of a process after delay, or as much later as the host is paused.
// It drops the step if the process has stopped.
func (h *host) runWhenActive(delay time.Duration, isRunning func() bool, step func()) {
	h.sim.schedule(delay, func() {
		switch {
		case !isRunning():
		case h.machine.IsPaused():
			h.runWhenActive(resumePollInterval, isRunning, step)
		default:
			step()
		}
	})
}

func getVersion(m *placement.Map) uint64 {
	if m == nil {
		return 0
	}
	return m.Version
}

// mapFetcher carries out the fetches that mapfetch.Policy admits. Acceptors use its searches too,
// in place of their own refresh loop.
type mapFetcher struct {
	host      *host
	node      *kernel.Node
	isRunning func() bool
	getMap    func() *placement.Map
	setMap    func(*placement.Map)
	// onFailure, if set, is called when a search finds no map.
	onFailure func()

	policy mapfetch.Policy
	// seeds is the process's configured list of acceptors.
	seeds []string
}

// requestSearch implements acceptor.Config.OnNewerMap.
func (f *mapFetcher) requestSearch(uint64) {
	if f.policy.RequestSearch() {
		f.node.ScheduleAction(0, f.runSearch)
	}
}

// observeSilentCell implements clientengine.Config.OnSilentCell.
func (f *mapFetcher) observeSilentCell(isInformed bool) {
	if f.policy.ObserveSilentCell(f.host.machine.Now(), isInformed) {
		f.node.ScheduleAction(0, f.runSearch)
	}
}

// followAnnouncement implements clientengine.Config.OnNewerMap.
func (f *mapFetcher) followAnnouncement(acceptor netip.AddrPort) {
	if f.policy.ObserveAnnouncement(f.host.machine.Now(), acceptor) {
		previous := f.getMap()
		f.node.ScheduleAction(0, func() {
			f.fetchMap([]string{acceptor.String()}, func() { f.policy.FinishDirectFetch(acceptor, f.getMap() != previous) })
		})
	}
}

func (f *mapFetcher) runSearch() {
	h := f.host
	f.fetchMap(mapfetch.ListAddresses(f.getMap(), h.layout.Location, f.seeds, h.random), func() {
		h.runWhenActive(mapfetch.MinInterval, f.isRunning, func() {
			if f.getMap() == nil {
				f.policy.RequestSearch()
			}
			if f.policy.FinishSearch() {
				f.runSearch()
			}
		})
	})
}

// fetchMap models control.FetchMap.
func (f *mapFetcher) fetchMap(addresses []string, onFinished func()) {
	newer, duration := f.findNewerMap(addresses)
	if newer == nil && f.onFailure != nil {
		f.onFailure()
	}
	f.host.runWhenActive(min(duration, mapfetch.Timeout), f.isRunning, func() {
		if duration <= mapfetch.Timeout && getVersion(newer) > getVersion(f.getMap()) {
			f.setMap(newer)
		}
		onFinished()
	})
}

// findNewerMap returns the result and the duration of a fetch that starts now.
func (f *mapFetcher) findNewerMap(addresses []string) (newer *placement.Map, duration time.Duration) {
	s := f.host.sim
	var startDelay time.Duration
	for _, address := range addresses {
		exchange := s.getExchangeDuration()
		peer := s.connectToAcceptor(f.host.index, s.findHost(netip.MustParseAddrPort(address)).index)
		if peer == nil {
			exchange = exchangeTimeout
		} else if m := peer.getMap(); getVersion(m) > getVersion(f.getMap()) {
			return m, startDelay + exchange
		}
		duration = max(duration, startDelay+exchange)
		startDelay += min(exchange, fetchStagger)
	}
	return nil, duration
}
