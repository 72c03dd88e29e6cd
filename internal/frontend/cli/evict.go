package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/engine/handover"
	"github.com/jinhae-cloud/volease/internal/frontend/inventory"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

func newEvictCommand() *cobra.Command {
	var e eviction
	command := &cobra.Command{
		Use:   "evict SERVER [ID|NAME...]",
		Short: "Ask a server to hand all its volumes to their standbys",
		Long: `Moves the volumes of which SERVER is primary. It remains a standby, unless --remove-copies also asks the
primaries to take it out of their replica sets. Further arguments name the volumes instead of the acceptors,
and "-" reads a list from standard input. The exit code is 3 if no acceptor knows a volume of SERVER.`,
		Example: "  volease evict server-1",
		Args:    cobra.MinimumNArgs(1),
		PreRunE: func(_ *cobra.Command, arguments []string) error {
			e.server = arguments[0]
			return checkServerName("SERVER", e.server)
		},
	}
	command.Flags().BoolVar(&e.removesCopies, "remove-copies", false, "also take the server's copies out of the replica sets, which then have one copy less")
	markFlagExplicit(command, "remove-copies")
	return completeHandoverCommand(command, 1, func(s *handoverSession, ctx context.Context) error {
		e.handoverSession = s
		return e.evictServer(ctx)
	})
}

// eviction is one call of evict.
type eviction struct {
	*handoverSession
	server        string
	removesCopies bool
	// isHeld has a key for each volume that server has held or waited for, with the value of the latest listing.
	isHeld map[placement.VolumeRef]bool
	// listErr is nil or inventory.ErrIncomplete.
	listErr error
}

// evictionPassInterval lets the acceptors' records catch up with the handovers.
const evictionPassInterval = 100 * time.Millisecond

func (e *eviction) evictServer(ctx context.Context) error {
	e.isHeld = map[placement.VolumeRef]bool{}
	err := e.repeatPasses(ctx, handover.GoalEvict, func(volume placement.VolumeRef, latest handover.Outcome) bool {
		// The server can win a volume at any time, also one that it has handed over.
		return isRetryable(latest) || e.isHeld[volume] && (latest == "" || latest.IsSuccess())
	})
	if err == nil && len(e.isHeld) == 0 && e.listErr == nil {
		return &exitError{exitUnknown, fmt.Errorf("no acceptor knows a volume that %q holds or waits for", e.server)}
	}
	if err == nil && e.removesCopies {
		err = e.repeatPasses(ctx, handover.GoalRemoveCopy, func(volume placement.VolumeRef, latest handover.Outcome) bool {
			moved := e.report.getOutcome(volume.Key, handover.GoalEvict)
			return isRetryable(latest) || latest == "" && (moved == "" || moved.IsSuccess())
		})
	}
	return errors.Join(err, e.listErr)
}

// isRetryable reports whether outcome shows only that the volume was between two terms.
func isRetryable(outcome handover.Outcome) bool {
	return outcome == handover.OutcomeNoPrimary || outcome == handover.OutcomeOtherSuccessor
}

// repeatPasses asks for goal on the volumes that are due, until none is or the timeout has passed since the first pass.
func (e *eviction) repeatPasses(ctx context.Context, goal handover.Goal, isDue func(placement.VolumeRef, handover.Outcome) bool) error {
	var deadline time.Time
	for isFirstPass := true; ; isFirstPass = false {
		if err := e.listVolumes(ctx, isFirstPass); err != nil {
			return err
		}
		var due []placement.VolumeRef
		for volume := range e.isHeld {
			if isDue(volume, e.report.getOutcome(volume.Key, goal)) {
				due = append(due, volume)
			}
		}
		if len(due) == 0 {
			return nil
		}
		if !isFirstPass && time.Now().After(deadline) {
			return fmt.Errorf("%d volumes still needed a request after --%s %v", len(due), timeoutFlag, e.job.Timeout)
		}
		if err := e.runRequests(ctx, handover.BuildRequests(due, goal, e.server)); err != nil || e.job.IsDryRun {
			return err
		}
		if isFirstPass {
			deadline = time.Now().Add(e.job.Timeout)
		}
		time.Sleep(evictionPassInterval)
	}
}

// listVolumes updates isHeld. The volumes of the arguments count as held in the first pass.
func (e *eviction) listVolumes(ctx context.Context, isFirstPass bool) error {
	for volume := range e.isHeld {
		e.isHeld[volume] = false
	}
	for _, volume := range e.listed {
		e.isHeld[volume] = isFirstPass
	}
	if len(e.listed) > 0 {
		return nil
	}
	e.listErr = e.cluster.VisitCandidates(ctx, e.server, func(candidate control.Candidate) {
		// A minority can keep the record of a released term, which a lookup has then refuted.
		latest := e.report.getOutcome(candidate.Volume.Key, handover.GoalEvict)
		isRefuted := latest == handover.OutcomeUnchanged || latest == handover.OutcomeDeleted
		e.isHeld[candidate.Volume] = e.isHeld[candidate.Volume] || candidate.IsHolder && !isRefuted
	})
	if errors.Is(e.listErr, inventory.ErrIncomplete) {
		return nil
	}
	err := e.listErr
	e.listErr = nil
	return err
}
