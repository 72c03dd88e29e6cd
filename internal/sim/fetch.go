package sim

import (
	"net/netip"
	"time"

	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/sim/kernel"
)

// The HTTP exchanges between nodes are modelled, in world context: one takes getExchangeDuration,
// and succeeds if connectToAcceptor does at its end.
const (
	exchangeServiceTime = 2 * time.Millisecond
	// exchangeTimeout is the time that an exchange with an unreachable acceptor costs.
	exchangeTimeout = 2500 * time.Millisecond
	// A fetch tries up to fetchSampleSize acceptors, and moves on after fetchStagger of silence.
	fetchSampleSize       = 16
	fetchStagger          = 100 * time.Millisecond
	minFetchInterval      = 100 * time.Millisecond
	minSuggestionInterval = 5 * time.Second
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

// mapFetcher follows control.FetchMap and its callers: one fetch at a time, over a random sample of
// the acceptors.
type mapFetcher struct {
	host      *host
	node      *kernel.Node
	isRunning func() bool
	getMap    func() *placement.Map
	setMap    func(*placement.Map)
	// onFailure, if set, is called when a fetch finds no map while some acceptors do not answer.
	onFailure func()

	isRequested, isFetching              bool
	nextSuggestionAt, nextAnnouncementAt time.Duration
}

// request schedules a fetch. It is for node context.
func (f *mapFetcher) request(uint64) {
	if !f.isFetching {
		f.isFetching = true
		f.node.ScheduleAction(0, f.startFetch)
	} else {
		f.isRequested = true
	}
}

// suggest is request for a silent cell, at a lower rate.
func (f *mapFetcher) suggest() {
	if now := f.host.machine.GetTime(); now >= f.nextSuggestionAt {
		f.nextSuggestionAt = now + minSuggestionInterval
		f.request(0)
	}
}

// followAnnouncement fetches from one acceptor, whatever else is in progress. It is for node context.
func (f *mapFetcher) followAnnouncement(acceptor netip.AddrPort) {
	now, s := f.host.machine.GetTime(), f.host.sim
	if now < f.nextAnnouncementAt {
		return
	}
	f.nextAnnouncementAt = now + minFetchInterval
	f.node.ScheduleAction(0, func() {
		f.host.runWhenActive(s.getExchangeDuration(), f.isRunning, func() {
			peer := s.connectToAcceptor(f.host.index, s.findHost(acceptor).index)
			if peer != nil && getVersion(peer.catchUp.GetMap()) > getVersion(f.getMap()) {
				f.setMap(peer.catchUp.GetMap())
			}
		})
	})
}

func (f *mapFetcher) startFetch() {
	s := f.host.sim
	f.isRequested, f.isFetching = false, true
	newer, duration := f.findNewerMap()
	if newer == nil && duration > 0 && f.onFailure != nil {
		f.onFailure()
	}
	f.host.runWhenActive(s.getExchangeDuration()+duration, f.isRunning, func() {
		if getVersion(newer) > getVersion(f.getMap()) {
			f.setMap(newer)
		}
		f.host.runWhenActive(minFetchInterval, f.isRunning, func() {
			if f.isFetching = false; f.isRequested || f.getMap() == nil {
				f.startFetch()
			}
		})
	})
}

// findNewerMap returns the result of a fetch that starts now, and the time that it waits for
// acceptors that do not answer.
func (f *mapFetcher) findNewerMap() (*placement.Map, time.Duration) {
	s := f.host.sim
	seeds := s.operator.acceptorHosts
	var staggerDelay, failureDelay time.Duration
	offset := f.host.random.IntN(len(seeds))
	for step := range min(fetchSampleSize, len(seeds)) {
		peer := s.connectToAcceptor(f.host.index, seeds[(offset+step)%len(seeds)])
		if peer == nil {
			failureDelay = staggerDelay + exchangeTimeout
			staggerDelay += fetchStagger
		} else if m := peer.catchUp.GetMap(); getVersion(m) > getVersion(f.getMap()) {
			return m, staggerDelay
		}
	}
	return nil, failureDelay
}
