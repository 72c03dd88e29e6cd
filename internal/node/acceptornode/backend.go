package acceptornode

import (
	"context"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

// backend is the node's control.Backend.
type backend struct{ node *Node }

func (b backend) GetKeyring() *keyring.Keyring { return b.node.keyring.Load() }

func (b backend) GetID() placement.MemberID { return b.node.id }

func (b backend) NewClient() control.Client { return b.node.newClient() }

func (b backend) GetSignedMap() control.SignedMap { return b.node.maps.getView().Current }

func (b backend) GetControlStatus(ctx context.Context) (control.Status, error) {
	status, err := b.node.GetStatus(ctx)
	return status.Status, err
}

func (b backend) GetRecord(ctx context.Context, id placement.VolumeID) (control.Record, error) {
	m := b.node.GetMap()
	if m == nil {
		return control.Record{}, errNoMap
	}
	volume, err := m.Locate(id)
	if err != nil {
		return control.Record{}, err
	}
	var record control.Record
	err = b.node.runOnLoop(ctx, func(now clock.Instant) {
		voter := &b.node.voter
		view := voter.engine.Inspect(now, volume.Key)
		record = control.Record{
			CanVote: voter.isVotingCell(volume.Cell) && voter.computeWaitLeft(now) == 0,
			Exists:  view.Exists, PromisedCounter: view.PromisedCounter, Holder: view.Holder, HolderAddress: view.HolderAddress,
			Token: view.Token, TimeLeft: view.TimeLeft, TombstoneCount: view.TombstoneCount, IsWaiterListFull: view.IsWaiterListFull,
			IsOverdue: view.IsOverdue, IsUnrenewed: view.IsUnrenewed, Generation: view.Generation.String(),
			HolderFailover: control.ClassifyCoverage(view.HolderCoverage), LapsedHolder: view.LapsedHolder,
		}
		for _, stale := range view.StaleCandidates {
			record.StaleCopies = append(record.StaleCopies, control.StaleCopy{Server: stale.Server, Generation: stale.Generation.String(), RefusedAgo: now.Sub(stale.RefusedAt)})
		}
	})
	if err != nil {
		return control.Record{}, err
	}
	return record, nil
}

func (b backend) CompareVersions(peer control.Versions) control.Versions {
	b.node.requestMap(mapHint{version: peer.MapVersion, address: peer.Address})
	own := b.node.getVersions()
	own.IsForked = b.node.contradictsPeer(peer)
	if !own.IsForked && peer.MapVersion < own.MapVersion {
		own.UnchangedCells = control.FindUnchangedCells(b.node.GetMap(), peer.ID, peer.MapVersion)
	}
	return own
}
