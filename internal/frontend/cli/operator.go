package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/membership/bootstrap"
	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/controller"
	"github.com/jinhae-cloud/volease/internal/membership/operator"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// timeoutFlag limits the time without a new map version in each command that calls runMapChange.
const timeoutFlag = "timeout"

// addOperatorFlags adds the flags of a command that calls runMapChange.
func addOperatorFlags(command *cobra.Command, defaultTimeout time.Duration) {
	addNodeFlags(command, "cluster-public-key", "map-file", "acceptors", "signing-key-file")
	addTimeoutFlag(command, defaultTimeout)
}

func addTimeoutFlag(command *cobra.Command, defaultTimeout time.Duration) {
	command.Flags().Duration(timeoutFlag, defaultTimeout, "`duration` to wait for acceptors without progress, in addition to restart waits")
}

func loadOperator(command *cobra.Command) (operator.Operator, error) {
	settings, err := loadNode(command, "keyring-file", "signing-key-file")
	if err != nil {
		return operator.Operator{}, err
	}
	loaded, err := bootstrap.LoadOperator(settings, filepath.Dir(cmp.Or(getConfigFile(command), settings.SigningKeyFile)))
	if err != nil {
		return loaded, newUsageError("%w", err)
	}
	if command.Flags().Lookup(replaceAfterFlag) != nil {
		if loaded.ReplaceAfter, err = command.Flags().GetDuration(replaceAfterFlag); err != nil || loaded.ReplaceAfter <= 0 {
			return loaded, newUsageError("--%s %v is not positive", replaceAfterFlag, loaded.ReplaceAfter)
		}
	}
	return loaded, nil
}

// runMapChange calls change with a timeout that each new version restarts. It prints each distinct pass once.
func runMapChange(command *cobra.Command, change func(operator.Operator, context.Context) (operator.Result, error)) (operator.Result, error) {
	timeout, err := command.Flags().GetDuration(timeoutFlag)
	if err != nil || timeout <= 0 {
		return operator.Result{}, newUsageError("--%s %v is not positive", timeoutFlag, timeout)
	}
	loaded, err := loadOperator(command)
	if err != nil {
		return operator.Result{}, err
	}
	ctx, cancel := context.WithCancelCause(command.Context())
	defer cancel(nil)
	timer := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("no progress within --%s %v", timeoutFlag, timeout)) })
	defer timer.Stop()
	loaded.OnMap = func(m *placement.Map) {
		// A version can need the restart wait of a new acceptor, or the drain of an old one.
		if isStarted := len(m.Membership.States) > 0; isStarted {
			timer.Reset(timeout + 2*m.Timing.MaxLeaseDuration)
		}
	}
	var lastText string
	loaded.OnPass = func(pass operator.Pass) {
		text := pass.Step.String()
		switch {
		case pass.Map == nil || pass.Err == nil && pass.Step.MatchesTopology || pass.Err != nil && !operator.IsTemporary(pass.Err):
			return
		case pass.Err != nil:
			text = pass.Err.Error()
		}
		if text = fmt.Sprintf("version %d: %s", pass.Map.Version, text); text != lastText {
			fmt.Fprintln(command.ErrOrStderr(), text)
		}
		lastText = text
	}
	result, err := change(loaded, ctx)
	return result, explainMapError(err)
}

// explainMapError adds the operator's next step to err.
func explainMapError(err error) error {
	switch {
	case errors.Is(err, controller.ErrNotStarted):
		return fmt.Errorf("%w; start its acceptors, and run \"volease cluster start\"", err)
	case errors.Is(err, controller.ErrNotMigrated):
		return fmt.Errorf("%w; upgrade all acceptors, servers and clients, and then run \"volease cluster start\"", err)
	case errors.Is(err, operator.ErrNoMarker):
		return fmt.Errorf("%w; run this in the directory that \"volease cluster init\" wrote. If that is gone and the cluster has never run, use \"volease cluster recover\"", err)
	case errors.Is(err, consensus.ErrOtherSigner):
		return fmt.Errorf("%w; use that key, or replace it with \"volease signing-key use\"", err)
	case errors.Is(err, consensus.ErrNoQuorum):
		return fmt.Errorf("%w; if those state directories are lost for good, see \"volease cluster recover --help\"", err)
	case errors.Is(err, operator.ErrOutdatedMap):
		return fmt.Errorf("%w; copy the map_file of that server over this host's, and repeat the command. If it has none, stop that server, and wait 2 minutes", err)
	case errors.Is(err, operator.ErrUnconfirmedMap):
		return fmt.Errorf("%w, so this host's map may be outdated; on every storage server, put the new addresses under \"acceptors\", "+
			"upgrade volease to this release, because earlier ones send no report, and start the storage daemon. Then repeat the command", err)
	case errors.Is(err, controller.ErrNotLost):
		return newUsageError("--lost: %w", err)
	case errors.Is(err, operator.ErrOutdatedTopology):
		return newUsageError("%w; use that host's topology file, or pass --revert", err)
	case errors.Is(err, operator.ErrInvalidTopology):
		return newUsageError("%w", err)
	}
	return err
}

type mapResult struct {
	Version        uint64   `json:"version"`
	IsChanged      bool     `json:"changed"`
	AcceptorCount  int      `json:"acceptor_count"`
	JointCellCount int      `json:"joint_cell_count"`
	LostCellCount  int      `json:"lost_cell_count,omitempty"`
	Lagging        []string `json:"lagging"`
	Retired        []string `json:"retired"`
}

func printMapResult(command *cobra.Command, result operator.Result, summary string) error {
	output := mapResult{
		Version: result.Map.Version, IsChanged: result.IsChanged, AcceptorCount: len(result.Map.Acceptors),
		JointCellCount: result.Map.CountJointCells(), LostCellCount: result.LostCellCount,
		Lagging: placement.ListNames(result.Lagging), Retired: listRetiredSelectors(result.Retired, result.Map),
	}
	return printResult(command, output, func(table io.Writer) {
		fmt.Fprintf(table, "%s. Version %d is stored on %d of %d acceptors.\n",
			summary, output.Version, output.AcceptorCount-len(output.Lagging), output.AcceptorCount)
		if len(output.Lagging) > 0 {
			fmt.Fprintf(table, "Not confirmed by: %s\n", control.JoinLimited(output.Lagging))
		}
		if len(output.Retired) > 0 {
			fmt.Fprintf(table, "No longer in the map: %s\nRun \"volease ok-to-stop\" before you stop them.\n", strings.Join(output.Retired, ", "))
		}
	})
}

// printEnforcedResult is printMapResult with exit code 1 if a member of a cell lacks the version.
func printEnforcedResult(command *cobra.Command, result operator.Result, summary, incompleteSummary string) error {
	if slices.ContainsFunc(result.Lagging, func(acceptor placement.Acceptor) bool { return result.Map.IsCellMember(acceptor.ID) }) {
		return &exitError{code: exitFailure, err: printMapResult(command, result, incompleteSummary+", but some members lack it")}
	}
	return printMapResult(command, result, summary)
}

// listRetiredSelectors returns the name of each retired acceptor, or its address if an acceptor of m has the same name.
func listRetiredSelectors(retired []placement.Acceptor, m *placement.Map) []string {
	selectors, currentNames := placement.ListNames(retired), placement.ListNames(m.Acceptors)
	for index, acceptor := range retired {
		if slices.Contains(currentNames, acceptor.Name) {
			selectors[index] = acceptor.Address.String()
		}
	}
	return selectors
}
