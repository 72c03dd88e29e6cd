package cli

import (
	"context"
	"errors"
	"slices"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// checkTopologyKeepsChange refuses a topology that predates an unfinished change, as that of another admin host may.
func (s *mapSession) checkTopologyKeepsChange(ctx context.Context, head *placement.Map, topology placement.Topology, off []placement.MemberID) error {
	joining, leaving, err := reconfig.ListChangingAcceptors(head)
	if err != nil {
		return err
	}
	isOff := func(acceptor placement.Acceptor) bool { return slices.Contains(off, acceptor.ID) }
	if slices.ContainsFunc(joining, isOff) {
		return nil // The operator knows of the change, and has given up its target.
	}
	returning, err := selectReturningMembers(head, topology, leaving)
	if err != nil {
		return err
	}
	reverted := slices.Concat(slices.DeleteFunc(joining, func(acceptor placement.Acceptor) bool { return isInTopology(topology, acceptor.ID) }), returning)
	if len(reverted) == 0 {
		return nil
	}
	if len(reconfig.ListChangingCells(head)) == 0 {
		if _, err := s.LoadPublished(ctx); len(off) > 0 || !errors.Is(err, reconfig.ErrUnpublished) {
			return nil // The change has ended, and Apply reports any other error.
		}
	}
	return newUsageError("the topology would revert the unfinished change of version %d for %s; use the topology of that change, or end it first with \"volease map apply --resume\"",
		head.Version, control.JoinLimited(listAcceptorNames(reverted)))
}

// selectReturningMembers returns those of leaving that topology would give a cell again after the change in head. The
// topology of that change may itself list an acceptor that is left in no cell.
func selectReturningMembers(head *placement.Map, topology placement.Topology, leaving []placement.Acceptor) ([]placement.Acceptor, error) {
	listed := slices.DeleteFunc(leaving, func(acceptor placement.Acceptor) bool { return !isInTopology(topology, acceptor.ID) })
	if len(listed) == 0 {
		return nil, nil
	}
	finished, err := reconfig.DeriveFinished(head)
	if err != nil {
		return nil, err
	}
	target, _, err := placement.PlanMap(finished, topology)
	if err != nil {
		return nil, newUsageError("%w", err)
	}
	return slices.DeleteFunc(listed, func(acceptor placement.Acceptor) bool {
		return !slices.ContainsFunc(target.Cells, func(cell placement.Cell) bool { return cell.HasMember(acceptor.ID) })
	}), nil
}

// checkReturningAcceptors refuses a topology with an acceptor whose retirement this host may have missed. Only etcd
// has several admin hosts. Each change ends with an export, so the version in map_file is one that this host has seen.
func (s *mapSession) checkReturningAcceptors(head *placement.Map, topology placement.Topology, off []placement.MemberID) error {
	// An export needs the members that off declares lost.
	if len(s.settings.MapStore.Etcd.Endpoints) == 0 || len(off) > 0 {
		return nil
	}
	var exportedVersion uint64
	if exported, err := placement.LoadMap(s.MapFile, placement.DerivePublicKey(s.SigningKey)); err == nil {
		exportedVersion = exported.Version
	}
	var names []string
	for _, retired := range head.History.Retired {
		isFromAbortedChange := head.History.IsChangeAborted && retired.Version == head.History.ChangeVersion
		if retired.Version > exportedVersion && !isFromAbortedChange && isInTopology(topology, retired.ID) {
			names = append(names, retired.Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return newUsageError("the topology may be outdated: it lists %s, which were retired after the last export to map_file %q; "+
		"use the topology of that change, or, to add them again, first run \"volease map export\" with that file", control.JoinLimited(names), s.MapFile)
}
