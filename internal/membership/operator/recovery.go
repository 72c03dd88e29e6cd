package operator

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/membership/controller"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// ErrOutdatedMap means that a recovery has changed nothing, because it would abandon versions that a server has.
var ErrOutdatedMap = errors.New("a server has a newer map than this host and the acceptors")

// Recover is RecoverFromBackup for a caller that has made all commits of its cluster, so that MapFile is the newest version.
func (o Operator) Recover(ctx context.Context, lost []placement.MemberID) (Result, error) {
	return o.runCommand(ctx, func(s *session) error { return s.runRecovery(controller.Recovery{Lost: lost}) })
}

// RecoverFromBackup makes the statements of controller.Controller.Recover (M7). It returns once each cell has a majority,
// or no change can give it one. It calls loadTopology only if every acceptor is lost.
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

// checkServerMaps implements controller.Recovery.CheckServers. An acceptor without a map drops all datagrams, so it
// first waits for one heartbeat of each server.
func (s *session) checkServerMaps(m *placement.Map) error {
	if err := s.Sleep(m.Timing.RenewInterval + timing.MaxRoundTrip); err != nil {
		return err
	}
	newest := control.UnknownMap{Version: m.Version}
	for _, status := range s.observeStatuses(m, false).statuses {
		for _, unknown := range status.Value.UnknownMaps {
			if unknown.Version > newest.Version {
				newest = unknown
			}
		}
	}
	if newest.Version > m.Version {
		return fmt.Errorf("%w: %s has version %d, and the recovery would follow version %d", ErrOutdatedMap, newest.Server, newest.Version, m.Version)
	}
	return context.Cause(s.ctx)
}
