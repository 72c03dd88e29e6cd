package acceptornode

import (
	"context"
	"encoding/hex"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// stalledWriteDuration is the time after which an unfinished write is reported. It is below the timeout of a
// request, so that the caller learns the cause.
const stalledWriteDuration = 4 * time.Second

var errStalledWrite = fmt.Errorf("the state directory has not completed a write within %s", stalledWriteDuration)

// mapState is the node's consensus.State. A change takes effect in view at once, and is written afterwards.
type mapState struct {
	// viewMutex serializes the changes of view. It is never held during a write.
	viewMutex sync.Mutex
	// view is the enforced state. stored is the synced one, which is view or one of its predecessors.
	view, stored atomic.Pointer[mapView]
	// updateSlot is full during a write.
	updateSlot chan struct{}
	// storeError is the failure of the last write, or nil.
	storeError atomic.Pointer[error]
}

// mapView is a state with the values that derive from its map. It is immutable.
type mapView struct {
	consensus.State
	mapID       consensus.MapID
	mapHash     string
	cellCount   int
	votingCells []placement.CellID
}

func (s *mapState) getView() *mapView { return s.view.Load() }

func (s *mapState) isSynced() bool { return s.stored.Load() == s.view.Load() }

// limitDrained returns the older of drained and the synced map. M4 promises that the acceptor never again supports a lease
// of an earlier version, and after a restart it enforces the synced one.
func (s *mapState) limitDrained(drained consensus.MapID) consensus.MapID {
	if stored := s.stored.Load().mapID; stored.Version < drained.Version {
		return stored
	}
	return drained
}

// stateTransition returns the successor of a state.
type stateTransition func(consensus.State) (next consensus.State, isChanged bool, err error)

// enforceInitialState fails if map_file is unusable and the acceptor has no other source of a map.
func (n *Node) enforceInitialState(stored consensus.State) error {
	if err := n.config.SeedMapError; err != nil {
		if stored.Current.Map == nil && len(n.config.Seeds) == 0 {
			return err
		}
		n.logger.Warn("map_file is unusable; starting without it", "error", err)
	}
	err := n.enforceState(stored)
	if n.maps.stored.Store(n.maps.getView()); err != nil || n.config.SeedMap.Map == nil {
		return err
	}
	return n.updateState(n.ctx, makeAdoption(n.config.SeedMap))
}

func makeAdoption(offered control.SignedMap) stateTransition {
	return func(state consensus.State) (consensus.State, bool, error) { return state.AdoptMap(offered) }
}

// adoptMap does not wait for the write, so that a stalled one delays no later map.
func (n *Node) adoptMap(offered control.SignedMap) error {
	defer n.retryFailedWrite()
	return n.applyTransition(makeAdoption(offered))
}

func (b backend) HandleCommitRequest(ctx context.Context, request consensus.Request) (reply consensus.Reply, err error) {
	err = b.node.updateState(ctx, func(state consensus.State) (next consensus.State, isChanged bool, err error) {
		next, isChanged, reply = state.HandleRequest(b.node.id, b.node.config.PublicKey, request)
		if m, expected := next.Current.Map, b.GetKeyring().ClusterID; m != nil && m.ClusterID != expected {
			err = fmt.Errorf("the map belongs to cluster %v, expected %v", m.ClusterID, expected)
		}
		return next, isChanged, err
	})
	return reply, err
}

// retryFailedWrite writes, in the background, a state for which no request waits.
func (n *Node) retryFailedWrite() {
	if !n.maps.isSynced() {
		n.goroutines.Go(func() { _ = n.syncState(context.WithoutCancel(n.ctx)) }) // storeState logs the error, and Close waits.
	}
}

// updateState returns nil once the result of transition, or a later state, is synced. Only then may a reply reveal a vote (M3).
func (n *Node) updateState(ctx context.Context, transition stateTransition) error {
	if err := n.applyTransition(transition); err != nil {
		return err
	}
	return n.syncState(ctx)
}

// applyTransition enforces the result of transition before it is written, so that no lease waits for a disk (P8). A map's signature
// proves its commit (M3). An acceptor that restarts without that map equals, after its restart wait, one that never got it.
func (n *Node) applyTransition(transition stateTransition) error {
	n.maps.viewMutex.Lock()
	defer n.maps.viewMutex.Unlock()
	next, isChanged, err := transition(n.maps.getView().State)
	if err != nil || !isChanged {
		return err
	}
	if err = n.enforceState(next); err != nil {
		n.cancel(err) // The engine may still get the map, and then disagree with the view.
	}
	return err
}

// syncState writes the current view, unless that is synced.
func (n *Node) syncState(ctx context.Context) error {
	select {
	case n.maps.updateSlot <- struct{}{}:
		defer func() { <-n.maps.updateSlot }()
	case <-time.After(stalledWriteDuration):
		return errStalledWrite
	case <-ctx.Done():
		return ctx.Err()
	}
	view := n.maps.getView()
	if view == n.maps.stored.Load() {
		return nil
	}
	if err := n.storeState(view.State); err != nil {
		return err
	}
	n.maps.stored.Store(view)
	return nil
}

// storeState writes state, and publishes a failure or a stall.
func (n *Node) storeState(state consensus.State) error {
	result := make(chan error, 1)
	go func() { result <- n.config.Platform.RunWrite(func() error { return n.directory.storeState(state) }) }()
	select {
	case err := <-result:
		return n.recordWrite(state, err)
	case <-time.After(stalledWriteDuration):
		_ = n.recordWrite(state, errStalledWrite)
		return n.recordWrite(state, <-result)
	}
}

func (n *Node) recordWrite(state consensus.State, err error) error {
	if err == nil {
		n.maps.storeError.Store(nil)
		return nil
	}
	err = fmt.Errorf("store map version %d: %w", getVersion(state.Current.Map), err)
	n.maps.storeError.Store(&err)
	n.logger.Error("state not stored", "error", err)
	return err
}

func (n *Node) enforceState(state consensus.State) error {
	view, m := *n.maps.getView(), state.Current.Map
	if m != view.Current.Map || state.IsUnconfirmed != view.IsUnconfirmed {
		id := consensus.ComputeMapID(m)
		view = mapView{mapID: id, mapHash: hex.EncodeToString(id.Hash[:])}
		for cell := range placement.CellID(len(m.Cells)) {
			if m.Cells[cell].HasMember(n.id) {
				view.votingCells = append(view.votingCells, cell)
			}
		}
		if view.cellCount = len(view.votingCells); !state.IsEnrolled(n.id) {
			view.votingCells = nil
		}
		if err := n.runOnLoop(n.ctx, func(now clock.Instant) { n.voter.configure(now, m, view.votingCells) }); err != nil {
			return err
		}
		if _, isListed := m.FindAcceptor(n.id); isListed {
			n.logger.Info("map in force", "map_version", m.Version, "cell_count", view.cellCount, "voting_cell_count", len(view.votingCells))
		} else {
			n.logger.Warn("the map has no acceptor with this name and address; casting no vote", "map_version", m.Version)
		}
	}
	view.State = state
	n.maps.view.Store(&view)
	return nil
}

func getVersion(m *placement.Map) uint64 {
	if m == nil {
		return 0
	}
	return m.Version
}
