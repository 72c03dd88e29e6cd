package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/membership/controller"
	"github.com/jinhae-cloud/volease/internal/membership/mapfetch"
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

// checkServerMaps implements controller.Recovery.CheckServers. An acceptor without a map drops all datagrams, so it first waits
// for one heartbeat of each server. A server whose cells are all silent only requests maps, so it also waits for one of those.
func (s *session) checkServerMaps(m *placement.Map, version uint64) error {
	var requestWait time.Duration
	for _, status := range s.observeStatuses(m, false).statuses {
		if status.Err == nil {
			requestWait = max(requestWait, mapfetch.SilentCellInterval-status.Value.Uptime)
		}
	}
	if err := s.Sleep(requestWait + m.Timing.RenewInterval + timing.MaxRoundTrip); err != nil {
		return err
	}
	var named, unnamed []control.UnknownMap
	for _, status := range s.observeStatuses(m, false).statuses {
		requester := status.Value.RequesterMap
		named = append(named, status.Value.UnknownMaps...)
		unnamed = append(unnamed, control.UnknownMap{Server: "the host " + requester.Host, Version: requester.Version})
	}
	newest := slices.MaxFunc(append(named, unnamed...), func(a, b control.UnknownMap) int { return cmp.Compare(a.Version, b.Version) })
	if newest.Version > version {
		return fmt.Errorf("%w: %s has version %d, and the recovery would follow version %d", ErrOutdatedMap, newest.Server, newest.Version, version)
	}
	return context.Cause(s.ctx)
}
