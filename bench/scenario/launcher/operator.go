package launcher

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario/node"
	"github.com/jinhae-cloud/volease/internal/membership/mapstore"
	"github.com/jinhae-cloud/volease/internal/membership/operator"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
	"github.com/jinhae-cloud/volease/internal/node/acceptornode"
)

// mapVersion is a map with the hosts of each of its cells.
type mapVersion struct {
	clusterMap *placement.Map
	cellHosts  [][]int32
}

// mapOperator creates and changes the cluster map with the product's own procedures, one
// change at a time. It connects from the fleet's last host, so partitions affect it too. It
// is also the procedures' map store, in order to see every version.
type mapOperator struct {
	mapstore.Store
	launcher   *launcher
	procedures operator.Operator
	current    atomic.Pointer[mapVersion]
	// retired receives the hosts of each completed retirement.
	retired chan []int32

	changes         serialQueue
	running         sync.WaitGroup
	unfinishedCount atomic.Int32
	isPushing       atomic.Bool
	// isMember is indexed by host and belongs to the tasks of changes.
	isMember []bool
	cells    cellState
}

func newMapOperator(l *launcher) *mapOperator {
	o := &mapOperator{Store: mapstore.NewFile(l.files.getMapStorePath()), launcher: l, retired: make(chan []int32)}
	o.procedures = operator.Operator{
		Store: o, SigningKey: l.cluster.SigningKey, Keyring: l.cluster.Keyring,
		DialContext: node.NewDialer(l.state, int32(len(l.layout.Hosts)-1), l.roundTrips).DialContext,
	}
	for _, host := range l.layout.Hosts {
		o.isMember = append(o.isMember, !host.IsAdded)
	}
	o.cells.recorder = l.cluster.NewCellRecorder(l.recorder)
	o.setMap(l.cluster.InitialMap)
	return o
}

func (o *mapOperator) getMap() *placement.Map { return o.current.Load().clusterMap }

func (o *mapOperator) listCellHosts(cell int32) []int32 { return o.current.Load().cellHosts[cell] }

func (o *mapOperator) setMap(m *placement.Map) {
	version := &mapVersion{clusterMap: m}
	for _, cell := range m.Cells {
		version.cellHosts = append(version.cellHosts, o.launcher.cluster.ListMemberHosts(cell.Members))
	}
	o.current.Store(version)
}

// Swap implements mapstore.Store.
func (o *mapOperator) Swap(ctx context.Context, previous, next []byte) error {
	l := o.launcher
	m, err := placement.VerifyMap(next, l.cluster.PublicKey)
	if err != nil {
		return err
	}
	if err := o.Store.Swap(ctx, previous, next); err != nil {
		return err
	}
	o.recordCells(m)
	o.setMap(m)
	if previous != nil {
		l.printStep("-- map version %d: %d acceptors, %d joint cells", m.Version, len(m.Acceptors), len(reconfig.ListJointCells(m)))
	}
	return nil
}

func (o *mapOperator) createCluster() error {
	ctx, cancel := context.WithTimeout(o.launcher.ctx, startTimeout)
	defer cancel()
	return o.procedures.CreateCluster(ctx, o.launcher.cluster.InitialMap)
}

// changeMembers adds or retires the acceptors of hosts in the background.
func (o *mapOperator) changeMembers(hosts []int32, isAdded bool) {
	ctx := o.launcher.ctx
	o.running.Add(1)
	o.unfinishedCount.Add(1)
	o.changes.addTask(func() {
		defer o.running.Done()
		if err := o.applyChange(hosts, isAdded); err != nil {
			o.launcher.fail(fmt.Errorf("change the cluster map: %w", err))
			return
		}
		o.unfinishedCount.Add(-1)
		if !isAdded {
			select {
			case o.retired <- hosts:
			case <-ctx.Done():
			}
		}
	})
}

func (o *mapOperator) applyChange(hosts []int32, isAdded bool) error {
	l := o.launcher
	request := reconfig.Request{}
	for _, host := range hosts {
		o.isMember[host] = isAdded
		if !isAdded && l.layout.Hosts[host].HasAcceptor && l.hosts[host].decommissionIfOff() {
			request.Off, request.Force = append(request.Off, l.cluster.GetAcceptor(host).ID), true
		}
	}
	topology := l.cluster.BuildTopology(func(host int32) bool { return o.isMember[host] })
	request.Plan = func(current *placement.Map) (*placement.Map, error) {
		target, _, err := placement.PlanMap(current, topology)
		return target, err
	}
	_, err := o.procedures.Apply(l.ctx, request)
	return err
}

// decommissionIfOff reports whether the host's acceptor is off. If so, it never starts again,
// which makes the operator's statement true (C3, C6). Any goroutine may call it.
func (h *host) decommissionIfOff() bool {
	isOff := make(chan bool)
	h.queue.addTask(func() {
		h.isDecommissioned = h.children[history.RoleAcceptor] == nil
		isOff <- h.isDecommissioned
	})
	return <-isOff
}

// schedulePush follows the runbook for a wiped acceptor. One that finds too few peers with a
// stored map never votes (C4), so the operator pushes the map once per lease period until it has one.
func (h *host) schedulePush() {
	l := h.launcher
	pushIfEmpty := func() {
		_, err := os.Stat(filepath.Join(l.files.getStateDirectory(h.index), acceptornode.MapFileName))
		if err == nil || h.children[history.RoleAcceptor] == nil || l.ctx.Err() != nil {
			return
		}
		l.operator.pushMap()
		h.schedulePush()
	}
	time.AfterFunc(l.layout.Scenario.Timing.Lease.Duration(), func() { h.queue.addTask(pushIfEmpty) })
}

// pushMap pushes the current map in the background, unless a push is running.
func (o *mapOperator) pushMap() {
	if o.isPushing.Swap(true) {
		return
	}
	o.running.Go(func() {
		defer o.isPushing.Store(false)
		if _, err := o.procedures.Push(o.launcher.ctx); err != nil && !errors.Is(err, reconfig.ErrConflict) {
			o.launcher.fail(fmt.Errorf("push the cluster map: %w", err))
		}
	})
}

func (o *mapOperator) recordUnfinishedChanges() {
	if count := o.unfinishedCount.Load(); count > 0 {
		o.launcher.printStep("-- %d changes of the map were still in progress at the end", count)
		o.launcher.recorder.RecordFigure("unfinished_map_changes", float64(count))
	}
}

// waitUntilIdle returns when no change is running. The launcher's context must have ended.
func (o *mapOperator) waitUntilIdle() { o.running.Wait() }
