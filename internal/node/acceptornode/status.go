package acceptornode

import (
	"context"
	"encoding/hex"
	"errors"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/acceptor"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// Status is a node's state and counters.
type Status struct {
	control.Status
	// Engine is zero while the node has no map.
	Engine    acceptor.Status
	Transport transport.Stats
	// RejectedRequestCount counts control requests that failed authentication.
	RejectedRequestCount uint64
}

// GetStatus reads the status on the event loop, so its success also shows that the loop runs.
func (n *Node) GetStatus(ctx context.Context) (Status, error) {
	// The view is read first: the engine is never behind it.
	stored, view := n.maps.stored.Load(), n.maps.getView()
	var engine acceptor.Status
	var drained consensus.MapID
	var chain control.ChainStatus
	var votingCellCount int
	var refillLeft, uptime time.Duration
	err := n.runOnLoop(ctx, func(now clock.Instant) {
		uptime, drained = now.Sub(n.voter.startedAt), n.maps.limitDrained(n.voter.drain.GetDrained(now))
		if n.voter.engine != nil {
			engine = n.voter.engine.GetStatus(now)
			engine.RestartWaitLeft, refillLeft = n.voter.computeWaitLeft(now), n.voter.computeRefillLeft(now)
			chain, votingCellCount = n.voter.getChainStatus(engine), len(n.voter.votingCells)
		}
	})
	if err != nil {
		return Status{}, err
	}
	keys, version := n.keyring.Load(), getVersion(view.Current.Map)
	status := control.Status{
		ID: n.id, Name: n.config.Name, Address: n.Address(), Incarnation: n.incarnation,
		MapVersion: version, MapHash: view.mapHash, StoredVersion: stored.mapID.Version, StoredHash: stored.mapHash, ForkedPeers: n.listForkedPeers(),
		DrainedVersion: drained.Version, DrainedHash: hex.EncodeToString(drained.Hash[:]),
		DirectoryID: view.DirectoryID, IsEnrolled: view.IsEnrolled(n.id), CellCount: view.cellCount, VotingCellCount: len(view.votingCells),
		RestartWaitLeft: engine.RestartWaitLeft, RefillLeft: refillLeft, Uptime: uptime,
		UnrecoveredCells: control.NewCellBitmap(engine.UnrecoveredCells), UnreadPeers: engine.UnreadPeers, PathReportCount: len(n.ListPathReports()),
		RecordCount: engine.RecordCount, OwnerCount: engine.OwnerCount, MinRenewalMargin: engine.MinRenewalMargin,
		LapseReportCount: engine.Monitor.Counters.Reports, EarlyExpiryCount: engine.Counters.EarlyExpiries, IsHoldingDownReports: engine.Monitor.IsHoldingDown,
		PrimaryKeyID: keys.PrimaryID, OldKeyUse: engine.OldKeyUse, BuildVersion: n.config.BuildVersion, WireFormat: wire.FormatVersion,
	}
	if status.ChainStatus = chain; chain.MissingVersion != 0 {
		status.IsEnrolled, status.VotingCellCount = false, votingCellCount
	}
	status.InventoryCheck = n.getInventoryCheck()
	for _, count := range engine.FailureCounts {
		status.FailedLeaseCount += count
	}
	for _, key := range keys.Keys {
		status.KeyIDs = append(status.KeyIDs, key.ID)
	}
	status.State = classifyState(view, status)
	if err := n.maps.storeError.Load(); err != nil {
		status.StoreError = (*err).Error()
	}
	return Status{Status: status, Engine: engine, Transport: n.loop.Stats(), RejectedRequestCount: n.handler.GetRejectedCount()}, nil
}

func classifyState(view *mapView, status control.Status) control.State {
	if view.Current.Map == nil {
		return control.StateNoMap
	}
	switch _, isMember := view.Current.Map.FindAcceptor(status.ID); {
	case !isMember:
		return control.StateNotMember
	case !status.IsEnrolled:
		return control.StateNotEnrolled
	case status.RestartWaitLeft > 0:
		return control.StateRestartWait
	case status.RefillLeft > 0 || status.UnrecoveredCells != nil:
		return control.StateRefilling
	}
	return control.StateReady
}

// CheckReady returns nil if the acceptor votes in all its cells, has recovered their generations, and every healthy
// holder has had time to renew with it. Otherwise the error gives the reason.
func (n *Node) CheckReady(ctx context.Context) error {
	status, err := n.GetStatus(ctx)
	if err != nil || status.State == control.StateReady {
		return err
	}
	return errors.New(status.Describe())
}

// ProbePeers probes two acceptors, and reports by the name of each that answers on TCP whether it does on UDP. They are at
// fixed offsets in the map, so that every acceptor is probed by a near and a distant one.
func (n *Node) ProbePeers(ctx context.Context) map[string]bool {
	m := n.GetMap()
	if m == nil {
		return nil
	}
	index := slices.IndexFunc(m.Acceptors, func(member placement.Acceptor) bool { return member.ID == n.id })
	if index < 0 {
		return nil
	}
	acceptorCount := len(m.Acceptors)
	results := control.CallEach([]int{1, acceptorCount/2 + 1}, func(offset int) (control.Status, error) {
		return n.newClient().ProbeStatus(ctx, m.Acceptors[(index+offset)%acceptorCount])
	})
	isReachable := map[string]bool{}
	for _, result := range results {
		if result.Err == nil && result.Value.State != control.StateNoMap {
			isReachable[result.Value.Name] = result.Value.State != control.StateUDPUnreachable
		}
	}
	return isReachable
}
