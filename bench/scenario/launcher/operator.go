package launcher

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario/node"
	"github.com/jinhae-cloud/volease/bench/scenario/sharedstate"
	"github.com/jinhae-cloud/volease/internal/engine/handover"
	"github.com/jinhae-cloud/volease/internal/frontend/inventory"
	"github.com/jinhae-cloud/volease/internal/membership/operator"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// mapVersion is a map with the hosts of each of its cells.
type mapVersion struct {
	clusterMap *placement.Map
	cellHosts  [][]int32
}

// mapOperator runs the product's controller, and applies one change of the topology at a time.
// It connects from the fleet's last host, so partitions affect it too.
type mapOperator struct {
	launcher   *launcher
	procedures operator.Operator
	current    atomic.Pointer[mapVersion]
	// retired receives the hosts of each completed retirement.
	retired chan []int32

	changes         serialQueue
	running         sync.WaitGroup
	unfinishedCount atomic.Int32
	// changeDuration is the sum over the completed changes.
	changeDuration atomic.Int64
	// isMember is indexed by host and belongs to the tasks of changes.
	isMember []bool
	cells    cellState
}

func newMapOperator(l *launcher) *mapOperator {
	o := &mapOperator{launcher: l, retired: make(chan []int32)}
	o.procedures = operator.Operator{
		SigningKey: l.cluster.SigningKey, Keyring: l.cluster.Keyring, OnMap: o.observeMap,
		MapFile: l.files.getPath("controller.map"), MarkerFile: l.files.getPath("first-start"),
		DialContext: node.NewDialer(l.state, int32(len(l.layout.Hosts)-1), l.roundTrips).DialContext,
		// This is the only controller, and has the newest map, so it may recover from the wipe of a majority (M7).
		RecoversMajority: true, IsEphemeral: true,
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

// observeMap is called concurrently by the controller and by a change.
func (o *mapOperator) observeMap(m *placement.Map) {
	o.cells.mutex.Lock()
	defer o.cells.mutex.Unlock()
	if m.Version <= o.getMap().Version {
		return
	}
	o.recordCells(m)
	o.setMap(m)
	jointCount := 0
	for _, cell := range m.Cells {
		if cell.IsJoint() {
			jointCount++
		}
	}
	o.launcher.printStep("-- map version %d: %d acceptors, %d joint cells", m.Version, len(m.Acceptors), jointCount)
}

// startCluster enrols the acceptors, and then runs the controller until the run ends.
func (o *mapOperator) startCluster() error {
	l := o.launcher
	ctx, cancel := context.WithTimeout(l.ctx, startTimeout)
	defer cancel()
	o.cells.recorder.ObserveCommit(sharedstate.ReadReferenceClock(), l.cluster.InitialMap)
	if err := o.procedures.Initialize(ctx, l.cluster.InitialMap); err != nil {
		return err
	}
	if _, err := o.procedures.Start(ctx); err != nil {
		return err
	}
	o.running.Go(func() { o.procedures.Run(l.ctx) })
	return nil
}

// changeMembers adds or retires the acceptors of hosts in the background.
func (o *mapOperator) changeMembers(hosts []int32, isAdded bool) {
	ctx := o.launcher.ctx
	o.running.Add(1)
	o.unfinishedCount.Add(1)
	o.changes.addTask(func() {
		defer o.running.Done()
		startedAt := time.Now()
		if err := o.applyChange(hosts, isAdded); err != nil {
			o.launcher.fail(fmt.Errorf("change the cluster map: %w", err))
			return
		}
		o.unfinishedCount.Add(-1)
		o.changeDuration.Add(int64(time.Since(startedAt)))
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
	var lost []placement.MemberID
	for _, host := range hosts {
		o.isMember[host] = isAdded
		if !isAdded && l.layout.Hosts[host].HasAcceptor && l.hosts[host].decommissionIfOff() {
			lost = append(lost, l.cluster.GetAcceptor(host).ID)
		}
	}
	topology := l.cluster.BuildTopology(func(host int32) bool { return o.isMember[host] })
	if len(lost) > 0 {
		if _, err := o.procedures.Recover(l.ctx, lost); err != nil {
			return err
		}
	}
	_, err := o.procedures.Apply(l.ctx, topology)
	return err
}

// decommissionIfOff reports whether the host's acceptor is off. If so, it never starts again,
// which makes the operator's statement true (M7). Any goroutine may call it.
func (h *host) decommissionIfOff() bool {
	isOff := make(chan bool)
	h.queue.addTask(func() {
		h.isDecommissioned = h.children[history.RoleAcceptor] == nil
		isOff <- h.isDecommissioned
	})
	return <-isOff
}

// planRebalance reads the standbys as `volease rebalance` does. The cells that a fault hides are left out.
func (o *mapOperator) planRebalance() *handover.RebalancePlan {
	client := control.Client{Keyring: o.procedures.Keyring, PublicKey: placement.DerivePublicKey(o.procedures.SigningKey), DialContext: o.procedures.DialContext}
	cluster, plan := inventory.Cluster{Client: client, Map: o.getMap()}, &handover.RebalancePlan{}
	err := cluster.VisitCandidates(o.launcher.ctx, "", func(standby control.Candidate) { plan.AddStandby(standby.Volume, standby.Server, standby.Rank) })
	if err != nil {
		o.launcher.printStep("-- rebalance: %v", err)
	}
	return plan
}

func (o *mapOperator) recordFigures() {
	if duration := time.Duration(o.changeDuration.Load()); duration > 0 {
		o.launcher.recorder.RecordFigure("map_change_s", duration.Seconds())
	}
	if count := o.unfinishedCount.Load(); count > 0 {
		o.launcher.printStep("-- %d changes of the map were still in progress at the end", count)
		o.launcher.recorder.RecordFigure("unfinished_map_changes", float64(count))
	}
}

// waitUntilIdle returns when no change is running. The launcher's context must have ended.
func (o *mapOperator) waitUntilIdle() { o.running.Wait() }
