package acceptornode

import (
	"encoding/hex"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// mapState is what the node knows about maps.
type mapState struct {
	// mutex serializes updates, and is never held during a file operation. Readers use view.
	mutex   sync.Mutex
	catchUp *reconfig.CatchUp
	view    atomic.Pointer[mapView]
	// announcedVersion is the highest version that another acceptor has announced to this incarnation. mutex guards it.
	announcedVersion uint64
	// isMarkCleared is set once storeMaps, to which it belongs, has removed the provisional mark.
	isMarkCleared bool
}

// mapView is an immutable summary of mapState.
type mapView struct {
	// current is the map that the engine enforces.
	current       control.SignedMap
	currentHash   string
	storedVersion uint64
	storedHash    string
	// storeError is the failure of the last write to the state directory, or empty.
	storeError   string
	isPushed     bool
	cellCount    int
	votingCells  []placement.CellID
	pendingPeers []placement.MemberID
}

func (s *mapState) initialize(self placement.MemberID, stored control.SignedMap, isProvisional bool) {
	s.catchUp = reconfig.NewCatchUp(self, stored.Map, isProvisional)
	view := &mapView{}
	if stored.Map != nil {
		view.setStored(stored.Map)
	}
	s.view.Store(view)
}

func (s *mapState) getView() *mapView { return s.view.Load() }

func (v *mapView) setStored(m *placement.Map) {
	v.storedVersion, v.storedHash = m.Version, formatHash(m)
}

func formatHash(m *placement.Map) string {
	hash := m.ComputeHash()
	return hex.EncodeToString(hash[:])
}

// checkSeedMap fails if map_file is unusable and the acceptor has no other source of a map.
func (n *Node) checkSeedMap(stored control.SignedMap) error {
	err := n.config.SeedMapError
	if err != nil && (stored.Map != nil || len(n.config.Seeds) > 0) {
		n.logger.Warn("map_file is unusable; starting without it", "error", err)
		return nil
	}
	return err
}

func (n *Node) observeInitialMaps(stored control.SignedMap) error {
	for _, m := range []control.SignedMap{stored, n.config.SeedMap} {
		if m.Map == nil {
			continue
		}
		if err := n.observeMap(m); err != nil {
			return err
		}
	}
	return n.storeMaps()
}

func (n *Node) observeMap(m control.SignedMap) error {
	return n.updateMaps(m, func(catchUp *reconfig.CatchUp) error { return catchUp.ObserveMap(m.Map) })
}

// updateMaps applies event to the catch-up, reconfigures the engine and wakes runMapWrites, in
// that order. offered is the map that event passes on, if any.
func (n *Node) updateMaps(offered control.SignedMap, event func(*reconfig.CatchUp) error) error {
	n.maps.mutex.Lock()
	defer n.maps.mutex.Unlock()
	if err := n.ctx.Err(); err != nil {
		return err
	}
	catchUp := n.maps.catchUp
	if err := event(catchUp); err != nil {
		return err
	}
	previous := n.maps.getView()
	view := *previous
	if offered.Map != nil && catchUp.GetMap() == offered.Map {
		view.current, view.currentHash = offered, formatHash(offered.Map)
	}
	view.isPushed, view.pendingPeers = catchUp.IsPushed(), catchUp.ListPendingPeers()
	view.cellCount, view.votingCells = catchUp.CountCells(), catchUp.ListVotingCells()
	if view.current.Map != previous.current.Map || !slices.Equal(view.votingCells, previous.votingCells) {
		if err := n.configureEngine(previous, &view); err != nil {
			// The engine and the catch-up would disagree from here on.
			n.cancel(err)
			return err
		}
	}
	n.maps.view.Store(&view)
	for _, wake := range []chan struct{}{n.catchUpWake, n.writeWake} {
		select {
		case wake <- struct{}{}:
		default:
		}
	}
	return nil
}

func (n *Node) configureEngine(previous, next *mapView) error {
	m := next.current.Map
	if err := n.runOnLoop(n.ctx, func(now clock.Instant) { n.voter.configure(now, m, next.votingCells) }); err != nil {
		return err
	}
	if _, isMember := m.FindAcceptor(n.id); !isMember {
		n.logger.Warn("the map has no acceptor with this name and address; casting no vote", "map_version", m.Version)
	} else if m != previous.current.Map || len(next.votingCells) == next.cellCount {
		n.logger.Info("map in force", "map_version", m.Version, "cell_count", next.cellCount, "voting_cell_count", len(next.votingCells))
	}
	return nil
}

func getVersion(m *placement.Map) uint64 {
	if m == nil {
		return 0
	}
	return m.Version
}
