package cli

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
)

func (a *application) newMapAbortCommand() *cobra.Command {
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "abort",
		Short: "Return the cells of an unfinished change to their old members",
		Long: `Succeeds once a majority of each such cell has stored the version with its old members. It fails if
the last version of the change is already committed.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return a.runMapAbort(command, timeout) },
	}
	command.Flags().DurationVar(&timeout, "timeout", defaultApplyTimeout, "`duration` to wait for acceptors")
	addStoreIsCurrentFlag(command)
	return command
}

func (a *application) runMapAbort(command *cobra.Command, timeout time.Duration) error {
	if timeout <= 0 {
		return newUsageError("--timeout %v is not positive", timeout)
	}
	session, err := a.openMapSession(command)
	if err != nil {
		return err
	}
	defer session.Store.Close()
	result, err := session.runProcedure(command.Context(), timeout, session.Abort)
	if err != nil {
		return err
	}
	if result.IsChanged {
		return a.printMapResult(command, session, result, "The change is aborted")
	}
	if history := result.Map.History; history.ChangeVersion > 0 && !history.IsChangeAborted {
		if !session.hasUnstartedChange(result.Map) {
			return fmt.Errorf("nothing was aborted: version %d has completed the last change, so its new members must keep running; "+
				"to undo it, apply the previous topology", history.ChangeVersion)
		}
		result.Retired = nil
	}
	return a.printMapResult(command, session, result, "No change is in progress")
}

// hasUnstartedChange reports whether topology_file has an acceptor that m has never had, or m follows its last
// change and announces acceptors. The change that the operator wants to abort is then a later one than the last change of m.
func (s *mapSession) hasUnstartedChange(m *placement.Map) bool {
	if m.Version > m.History.ChangeVersion && len(reconfig.ListAnnouncedAcceptors(m)) > 0 {
		return true
	}
	topology, err := loadTopology(s.settings, nil)
	known := slices.Concat(m.Acceptors, m.ListRetiredSince(0))
	return err == nil && slices.ContainsFunc(topology.Acceptors, func(entry placement.Acceptor) bool {
		return !slices.ContainsFunc(known, func(acceptor placement.Acceptor) bool {
			return acceptor.Name == entry.Name && acceptor.Address == entry.Address
		})
	})
}
