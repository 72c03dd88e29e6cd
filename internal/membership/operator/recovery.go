package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/membership/controller"
	"github.com/jinhae-cloud/volease/internal/membership/mapfetch"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

var (
	// ErrOutdatedMap means that a recovery has changed nothing, because it would abandon versions that a server has.
	ErrOutdatedMap = errors.New("a server has a newer map than this host and the acceptors")
	// ErrUnconfirmedMap means that a recovery has changed nothing, because only this host says which version is the last.
	ErrUnconfirmedMap = errors.New("no acceptor has kept its state, and no running server that acquires leases has confirmed the map")
)

// Recover is RecoverFromBackup for a caller that has made all commits of its cluster, so that MapFile is the newest version.
func (o Operator) Recover(ctx context.Context, lost []placement.MemberID) (Result, error) {
	return o.runCommand(ctx, func(s *session) error { return s.runRecovery(controller.Recovery{Lost: lost}) })
}

// RecoverFromBackup makes the statements of controller.Controller.Recover (M7). It returns once each cell has a majority,
// or no change can give it one. It needs loadTopology only if every acceptor is lost.
func (o Operator) RecoverFromBackup(ctx context.Context, lost []placement.MemberID, loadTopology func() (placement.Topology, error)) (Result, error) {
	return o.runCommand(ctx, func(s *session) error {
		return s.runRecovery(controller.Recovery{Lost: lost, CheckServers: s.checkServerMaps, LoadTopology: loadTopology})
	})
}

func (s *session) runRecovery(recovery controller.Recovery) error {
	err := s.retry(func() error {
		if err := s.checkLegacyServers(); err != nil {
			return err
		}
		_ = os.Truncate(s.MarkerFile, 0) // This may be the first start. Most hosts have no marker.
		return s.controller.Recover(recovery)
	})
	if err != nil {
		return err
	}
	err = s.stepUntil(func(status controller.Status) bool {
		return status.LostCellCount == 0 || status.Action == "" && status.JointCellCount == 0
	})
	s.result.LostCellCount = s.status.LostCellCount
	return err
}

// checkServerMaps implements controller.Recovery.CheckServers. It listens at the witnesses for one heartbeat, map request and
// version report of each server.
func (s *session) checkServerMaps(m *placement.Map, witnesses controller.Witnesses) error {
	before, err := s.getStatuses(witnesses.Acceptors)
	if err != nil {
		return err
	}
	if err := s.Sleep(mapfetch.SilentCellInterval + m.Timing.RenewInterval + timing.MaxRoundTrip); err != nil {
		return err
	}
	after, err := s.getStatuses(witnesses.Acceptors)
	if err != nil {
		return err
	}
	return checkServerReports(m, witnesses.HasIntactDirectory, before, after)
}

func (s *session) getStatuses(acceptors []placement.Acceptor) (statuses []control.Status, err error) {
	getStatus := func(acceptor placement.Acceptor) (control.Status, error) { return s.client.GetStatus(s.ctx, acceptor) }
	for index, result := range control.CallEach(acceptors, getStatus) {
		if result.Err != nil {
			return nil, fmt.Errorf("%w for the status of %s: %w", errWaiting, acceptors[index].Name, result.Err)
		}
		statuses = append(statuses, result.Value)
	}
	return statuses, nil
}

// checkServerReports takes the statuses of the witnesses at both ends of the interval of checkServerMaps. A later version at any of
// them refuses m. Otherwise a node that has used a map must confirm it: an acceptor with an intact directory, or a server that acquires
// leases. An empty acceptor and a lookup client have m from the backup, so they confirm nothing.
func checkServerReports(m *placement.Map, hasIntactDirectory bool, before, after []control.Status) error {
	var named, unnamed []control.UnknownMap
	for _, status := range after {
		named = append(named, status.UnknownMaps...)
		unnamed = append(unnamed, control.UnknownMap{Server: "the host " + status.RequesterMap.Host, Version: status.RequesterMap.Version})
	}
	newest := slices.MaxFunc(append(named, unnamed...), func(a, b control.UnknownMap) int { return cmp.Compare(a.Version, b.Version) })
	if newest.Version > m.Version {
		return fmt.Errorf("%w: %s has version %d, and the recovery would follow version %d", ErrOutdatedMap, newest.Server, newest.Version, m.Version)
	}
	isConfirmed := hasIntactDirectory
	for index, status := range after {
		switch {
		case status.Incarnation != before[index].Incarnation:
			return fmt.Errorf("%w for the servers' versions again, because %s has restarted", errWaiting, status.Name)
		case status.MapVersion > m.Version: // It has fetched a later map, and no longer lists the servers with that version.
			return fmt.Errorf("%w for version %d of %s", errWaiting, status.MapVersion, status.Name)
		}
		// A server opens sessions at the addresses that its map lists, and reports to the others. One of another chain has a session too.
		hasServerSession := status.OwnerCount > 0 && len(status.UnknownMaps) == 0
		isConfirmed = isConfirmed || hasServerSession || status.VersionReportCount > before[index].VersionReportCount
	}
	if !isConfirmed {
		return ErrUnconfirmedMap
	}
	return nil
}
