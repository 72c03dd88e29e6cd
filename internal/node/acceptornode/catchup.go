package acceptornode

import (
	"math/rand/v2"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

const (
	// compareSpacing paces the comparisons, so that a whole cluster can restart at once, and
	// so that early answers make later questions unnecessary.
	compareSpacing = 5 * time.Millisecond
	// maxConcurrentCompares limits the connections of the catch-up.
	maxConcurrentCompares = 128
	minCompareBackoff     = 100 * time.Millisecond
	// maxUnreachableBackoff is short, because the end of a partition starts the clock of P4.
	maxUnreachableBackoff = time.Second
	// maxEmptyBackoff applies to a peer without a stored map, which is waiting itself.
	maxEmptyBackoff = 4 * time.Second
)

// peerSchedule says when a pending peer is asked again.
type peerSchedule struct {
	// dueAt is clock.Never while a comparison is in flight.
	dueAt   clock.Instant
	backoff time.Duration
}

type compareResult struct {
	peer       placement.MemberID
	startedAt  clock.Instant
	maxBackoff time.Duration
}

// runCatchUp compares versions with the peers that C4 still needs. It is idle once the
// acceptor votes in all its cells.
func (n *Node) runCatchUp() {
	schedules := map[placement.MemberID]peerSchedule{}
	results := make(chan compareResult, maxConcurrentCompares)
	inFlightCount := 0
	var nextStartAt clock.Instant
	for {
		view, now := n.maps.getView(), n.config.Platform.Clock.Now()
		peer, dueAt := selectNextPeer(view.pendingPeers, schedules)
		var timer <-chan time.Time
		switch dueAt = max(dueAt, nextStartAt); {
		case dueAt == clock.Never || inFlightCount == maxConcurrentCompares:
		case dueAt > now:
			timer = time.After(dueAt.Sub(now))
		default:
			schedules[peer] = peerSchedule{dueAt: clock.Never, backoff: schedules[peer].backoff}
			inFlightCount++
			nextStartAt = now.Add(compareSpacing)
			member, _ := view.current.Map.FindAcceptor(peer)
			n.goroutines.Go(func() { results <- compareResult{peer, now, n.compareVersions(*member)} })
			continue
		}
		select {
		case <-n.ctx.Done():
			return
		case <-n.catchUpWake:
		case <-timer:
		case result := <-results:
			inFlightCount--
			backoff := min(max(minCompareBackoff, 2*schedules[result.peer].backoff), result.maxBackoff)
			// Counted from the start, so that no pause follows a timeout.
			schedules[result.peer] = peerSchedule{dueAt: result.startedAt.Add(backoff/2 + rand.N(backoff/2)), backoff: backoff}
		}
	}
}

// selectNextPeer returns the pending peer that is due first, or clock.Never. Ties are broken
// at random, which spreads the load of many acceptors that start together.
func selectNextPeer(pending []placement.MemberID, schedules map[placement.MemberID]peerSchedule) (placement.MemberID, clock.Instant) {
	var selected placement.MemberID
	dueAt := clock.Never
	offset := rand.N(len(pending) + 1)
	for index := range pending {
		if peer := pending[(index+offset)%len(pending)]; schedules[peer].dueAt < dueAt {
			selected, dueAt = peer, schedules[peer].dueAt
		}
	}
	return selected, dueAt
}

// compareVersions asks one peer, and returns the longest pause before it is asked again.
func (n *Node) compareVersions(peer placement.Acceptor) time.Duration {
	versions, err := n.newClient().CompareVersions(n.ctx, peer, n.getVersions())
	isForked := versions.IsForked || n.contradictsPeer(versions)
	n.recordFork(peer, isForked)
	if err != nil || isForked {
		n.logger.Debug("versions not compared", "peer", peer.Name, "forked", isForked, "error", err)
		return maxUnreachableBackoff
	}
	n.logMapError(n.updateMaps(control.SignedMap{}, func(catchUp *reconfig.CatchUp) error {
		catchUp.ObserveReport(peer.ID, versions.StoredVersion)
		return nil
	}))
	n.requestMap(mapHint{version: versions.MapVersion, address: peer.Address})
	if versions.StoredVersion == 0 {
		return maxEmptyBackoff
	}
	return maxUnreachableBackoff
}

func (n *Node) getVersions() control.Versions {
	view := n.maps.getView()
	return control.Versions{ID: n.id, Address: n.Address(), MapVersion: getVersion(view.current.Map), MapHash: view.currentHash, StoredVersion: view.storedVersion}
}

func (n *Node) logMapError(err error) {
	if err != nil && n.ctx.Err() == nil {
		n.logger.Error("map not updated", "error", err)
	}
}
