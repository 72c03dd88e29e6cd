package acceptornode

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

const (
	// announceInterval is the mean time between two rounds of runAnnouncements. An acceptor also receives about one
	// comparison per interval, whatever the size of the cluster.
	announceInterval = 2 * time.Second
	// announcerCount is the number of acceptors that compare versions with each retired one.
	announcerCount = 5
	// startRoundCount is the number of rounds of compareAfterStart in one restart wait.
	startRoundCount = 10
	// confirmationRetryInterval is the pause of confirmUpgradedDirectory after a round without a majority.
	confirmationRetryInterval = time.Second
)

// runAnnouncements compares versions with the peers in turn, and with the retired acceptors. That reaches an acceptor
// whose map lists no running member: one that was off during a change, restored from a backup, or excluded behind a partition.
func (n *Node) runAnnouncements() {
	n.goroutines.Go(n.compareAfterStart)
	for round := rand.N(placement.MaxAcceptorCount); n.sleep(announceInterval/2 + rand.N(announceInterval)); round++ {
		n.retryFailedWrite()
		m := n.GetMap()
		if m == nil {
			continue
		}
		var targets []placement.Acceptor
		if peers := slices.Sorted(maps.Keys(n.findPeers(m))); len(peers) > 0 {
			peer, _ := m.FindAcceptor(peers[round%len(peers)])
			targets = append(targets, *peer)
		}
		if retired := n.listAssignedRetired(m); len(retired) > 0 {
			targets = append(targets, retired[round%len(retired)])
		}
		control.CallEach(targets, n.compareVersions)
	}
}

// compareAfterStart compares versions with all peers and a sample of the other acceptors at once, and repeats the unanswered
// calls until the restart wait ends (M10). No round waits for the preceding one, whose calls can outlast that wait.
func (n *Node) compareAfterStart() {
	var compared *placement.Map
	var answered *sync.Map // It has the IDs of the acceptors that have answered under compared.
	for m := n.GetMap(); m != nil; m = n.GetMap() {
		if m != compared {
			compared, answered = m, &sync.Map{}
		}
		n.startComparisons(m, answered)
		restartWait := paxoslease.ComputeRestartWait(m.Timing.MaxLeaseDuration)
		if !n.sleep(restartWait/startRoundCount) || n.config.Platform.Clock.Now().Sub(n.voter.startedAt) >= restartWait {
			return
		}
	}
}

// startComparisons begins one round of compareAfterStart, and does not wait for it.
func (n *Node) startComparisons(m *placement.Map, answered *sync.Map) {
	isPeer, sampleSize := n.findPeers(m), maxFetchAddresses
	var targets, others []placement.Acceptor
	for _, index := range rand.Perm(len(m.Acceptors)) {
		target := m.Acceptors[index]
		switch _, hasAnswered := answered.Load(target.ID); {
		case target.ID == n.id, hasAnswered && isPeer[target.ID]:
		case hasAnswered:
			sampleSize--
		case isPeer[target.ID]:
			targets = append(targets, target)
		default:
			others = append(others, target)
		}
	}
	targets = append(targets, others[:min(len(others), max(0, sampleSize))]...)
	n.goroutines.Go(func() {
		control.CallEach(targets, func(peer placement.Acceptor) (control.Versions, error) {
			versions, err := n.compareVersions(peer)
			if err == nil { // A rejected key is no answer, because the download that follows it can fail.
				answered.Store(peer.ID, true)
			}
			return versions, err
		})
	})
}

// confirmUpgradedDirectory lets the directory of a release with a map store vote once a majority of all acceptors have
// such a directory with the same map. None has after the migration, so a backup from before it stays without a vote.
func (n *Node) confirmUpgradedDirectory() {
	for view := n.maps.getView(); view.IsUnconfirmed; view = n.maps.getView() {
		m := view.Current.Map
		results := control.CallEach(m.Acceptors, n.compareVersions)
		confirming := slices.DeleteFunc(results, func(result control.Result[control.Versions]) bool { return result.Value.StoredVersion != m.Version })
		if len(confirming) > len(m.Acceptors)/2 && n.updateState(n.ctx, confirmState) == nil || !n.sleep(confirmationRetryInterval) {
			return
		}
	}
}

func confirmState(state consensus.State) (next consensus.State, isChanged bool, err error) {
	isChanged, state.IsUnconfirmed = state.IsUnconfirmed, false
	return state, isChanged, nil
}

// findPeers returns the other members of the acceptor's cells.
func (n *Node) findPeers(m *placement.Map) map[placement.MemberID]bool {
	isPeer := map[placement.MemberID]bool{}
	for _, cell := range m.Cells {
		if cell.HasMember(n.id) {
			for _, member := range slices.Concat(cell.Members, cell.NextMembers) {
				isPeer[member] = true
			}
		}
	}
	delete(isPeer, n.id)
	return isPeer
}

func (n *Node) listAssignedRetired(m *placement.Map) []placement.Acceptor {
	ownIndex := slices.IndexFunc(m.Acceptors, func(member placement.Acceptor) bool { return member.ID == n.id })
	var assigned []placement.Acceptor
	for index, retired := range m.History.Retired {
		if ownIndex >= 0 && (ownIndex+index)%len(m.Acceptors) < announcerCount {
			assigned = append(assigned, retired.Acceptor)
		}
	}
	return assigned
}

// compareVersions returns the versions of peer, and obtains its map if that is a later one of the acceptor's chain.
func (n *Node) compareVersions(peer placement.Acceptor) (control.Versions, error) {
	own := n.getVersions()
	versions, err := n.newClient().CompareVersions(n.ctx, peer, own)
	isForked := versions.IsForked || n.contradictsPeer(versions)
	n.recordFork(peer, isForked)
	switch {
	case errors.Is(err, control.ErrUnauthenticated):
		n.fetchMapWithoutKey(peer, own)
		// The peer may have the keyring of an old backup, and then needs the version for a recovery (M7). It rejects this call too.
		_ = n.newClient().ReportVersion(n.ctx, peer.Address.String(), own.MapVersion, "")
	case err != nil || isForked:
		n.logger.Debug("versions not compared", "peer", peer.Name, "forked", isForked, "error", err)
	case versions.MapVersion > own.MapVersion:
		// It fails only if the loop is full or closed.
		_ = n.runOnLoop(n.ctx, func(now clock.Instant) { n.voter.requireVersion(now, versions.MapVersion, versions.UnchangedCells) })
		n.requestMap(mapHint{version: versions.MapVersion, address: peer.Address})
	}
	return versions, err
}

// fetchMapWithoutKey adopts the later map of a peer that rejects the acceptor's key, which a rollback may have restored (M10).
// Anybody can send a rejection, so only the map's signature counts.
func (n *Node) fetchMapWithoutKey(peer placement.Acceptor, own control.Versions) {
	m, err := n.newClient().GetMapWithoutKey(n.ctx, peer, own)
	if err == nil {
		err = n.adoptMap(m)
	}
	n.logger.Debug("a peer rejects the key", "peer", peer.Name, "fetch_error", err)
}

func (n *Node) getVersions() control.Versions {
	view := n.maps.getView()
	versions := control.Versions{ID: n.id, Address: n.Address(), MapVersion: getVersion(view.Current.Map), MapHash: view.mapHash}
	if view.IsUnmigrated() {
		versions.StoredVersion = versions.MapVersion
	}
	return versions
}

// contradictsPeer reports whether the map of peer is known not to be in the chain of the acceptor's own (C1).
func (n *Node) contradictsPeer(peer control.Versions) bool {
	m := n.GetMap()
	return m != nil && control.ContradictsHash(m, peer.MapVersion, peer.MapHash)
}

// recordFork notes the outcome of the last comparison with peer.
func (n *Node) recordFork(peer placement.Acceptor, isForked bool) {
	if !isForked {
		n.forkedPeers.Delete(peer.ID)
	} else if _, isKnown := n.forkedPeers.Swap(peer.ID, peer.Name); !isKnown {
		n.logger.Error("a peer has a map from another chain; volumes can have two primaries", "peer", peer.Name, "address", peer.Address)
	}
}

func (n *Node) listForkedPeers() []string {
	var names []string
	for _, name := range n.forkedPeers.Range {
		names = append(names, name.(string))
	}
	slices.Sort(names)
	return names
}
