package acceptornode

import (
	"context"
	"encoding/hex"
	"fmt"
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

// mapState is the node's consensus.State.
type mapState struct {
	// updateSlot is full during an update, including its write. Readers use view.
	updateSlot chan struct{}
	view       atomic.Pointer[mapView]
	// storeError is the failure of the last write, or nil.
	storeError atomic.Pointer[error]
}

// mapView is a state that is synced and enforced. It is immutable.
type mapView struct {
	consensus.State
	mapHash     string
	cellCount   int
	votingCells []placement.CellID
}

func (s *mapState) getView() *mapView { return s.view.Load() }

// enforceInitialState fails if map_file is unusable and the acceptor has no other source of a map.
func (n *Node) enforceInitialState(stored consensus.State) error {
	if err := n.config.SeedMapError; err != nil {
		if stored.Current.Map == nil && len(n.config.Seeds) == 0 {
			return err
		}
		n.logger.Warn("map_file is unusable; starting without it", "error", err)
	}
	if err := n.enforceState(stored); err != nil || n.config.SeedMap.Map == nil {
		return err
	}
	return n.adoptMap(n.config.SeedMap)
}

func (n *Node) adoptMap(offered control.SignedMap) error {
	return n.updateState(n.ctx, func(state consensus.State) (consensus.State, bool, error) { return state.AdoptMap(offered) })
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

// retryFailedWrite clears the error of a write that no request repeats.
func (n *Node) retryFailedWrite() {
	if n.maps.storeError.Load() != nil {
		_ = n.updateState(n.ctx, func(state consensus.State) (consensus.State, bool, error) { return state, true, nil }) // storeState logs it.
	}
}

// updateState syncs the result of transition, and only then enforces it (M2).
func (n *Node) updateState(ctx context.Context, transition func(consensus.State) (next consensus.State, isChanged bool, err error)) error {
	select {
	case n.maps.updateSlot <- struct{}{}:
		defer func() { <-n.maps.updateSlot }()
	case <-time.After(stalledWriteDuration):
		return errStalledWrite
	case <-ctx.Done():
		return ctx.Err()
	}
	next, isChanged, err := transition(n.maps.getView().State)
	if err != nil || !isChanged {
		return err
	}
	if err := n.storeState(next); err != nil {
		return err
	}
	if err = n.enforceState(next); err != nil {
		n.cancel(err) // The engine may still get the map, and then disagree with the view.
	}
	return err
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
		hash := m.ComputeHash()
		view = mapView{mapHash: hex.EncodeToString(hash[:])}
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
