package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/membership/mapstore"
	"github.com/jinhae-cloud/volease/internal/membership/operator"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
	"github.com/jinhae-cloud/volease/internal/node/config"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
)

func (a *application) newMapCommand() *cobra.Command {
	group := &cobra.Command{
		Use:   "map",
		Short: "Change the cluster map",
		Long: `Edit the topology file, review the change with "map plan", start any new acceptors, and run
"map apply". These commands need the operator's configuration: map_store, signing_key_file and
keyring_file. Each may be interrupted and run again, by any operator.`,
	}
	group.AddCommand(a.newMapPlanCommand(), a.newMapApplyCommand(), a.newMapAbortCommand(), a.newMapPushCommand(), a.newMapExportCommand())
	for _, command := range group.Commands() {
		addNodeFlags(command, "keyring-file", "signing-key-file")
	}
	return group
}

// mapSession is one run of a map command. The caller closes Store.
type mapSession struct {
	operator.Operator
	settings config.Node
	progress *progressPrinter
}

func (a *application) openMapSession(command *cobra.Command) (*mapSession, error) {
	settings, err := a.loadNode(command, "keyring-file", "signing-key-file")
	if err != nil {
		return nil, err
	}
	session := &mapSession{settings: settings, progress: newProgressPrinter(command.ErrOrStderr())}
	session.OnProgress, session.OnAcceptorError = session.progress.printProgress, session.progress.recordError
	session.KeyringFile = settings.KeyringFile
	session.SigningKeyFile = settings.SigningKeyFile
	session.MapFile, session.Seeds, session.ChecksLeasePaths = settings.MapFile, settings.Acceptors, true
	session.IsStoreCurrent, _ = command.Flags().GetBool(storeIsCurrentFlag) // Most commands lack the flag.
	// An unset or invalid cluster_public_key adds no trusted key.
	if trusted, err := placement.ParsePublicKey(settings.ClusterPublicKey); err == nil {
		session.TrustedKeys = &trusted
	}
	if session.Keyring, err = keyring.Load(settings.KeyringFile); err != nil {
		return nil, err
	}
	if !session.Keyring.IsMember() {
		return nil, newUsageError("%s: %w", settings.KeyringFile, keyring.ErrNotMember)
	}
	if session.SigningKey, err = keyring.LoadSigningKey(settings.SigningKeyFile); err != nil {
		return nil, newUsageError("%w", err)
	}
	if session.Store, err = mapstore.Open(settings.MapStore); err != nil {
		return nil, newUsageError("%w", err)
	}
	return session, nil
}

// loadTopology reads the file in arguments, or else topology_file.
func loadTopology(settings config.Node, arguments []string) (placement.Topology, error) {
	path := settings.TopologyFile
	if len(arguments) > 0 {
		path = arguments[0]
	}
	if path == "" {
		return placement.Topology{}, newUsageError("no topology: name a file, or set topology_file")
	}
	return placement.LoadTopologyChange(path)
}

// storeIsCurrentFlag sets operator.Operator.IsStoreCurrent.
const storeIsCurrentFlag = "store-is-current"

func addStoreIsCurrentFlag(command *cobra.Command) {
	command.Flags().Bool(storeIsCurrentFlag, false, "state that the map store has the cluster's newest version, if too few acceptors can confirm that")
	markFlagExplicit(command, storeIsCurrentFlag)
}

// shortProcedureTimeout limits the commands that commit a version and move no cell.
const shortProcedureTimeout = time.Minute

// runProcedure runs procedure for at most timeout, and adds the operator's next step to its error.
func (s *mapSession) runProcedure(ctx context.Context, timeout time.Duration, procedure func(context.Context) (reconfig.Result, error)) (reconfig.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	result, err := procedure(ctx)
	if err != nil && ctx.Err() != nil {
		return result, s.progress.explainInterruption(err)
	}
	return result, explainMapError(err)
}

func (a *application) newMapPushCommand() *cobra.Command {
	var wait time.Duration
	var isFollowing bool
	command := &cobra.Command{
		Use:   "push",
		Short: "Give the stored map to every acceptor",
		Long: `Gives the newest map in the map store to every acceptor. A new cluster needs this once, and so
does a cell in which too many state directories were wiped. It does not start an interrupted
change whose new members cannot vote. The exit code is 1 if an acceptor has not confirmed the map.

With --follow it pushes every second until it is interrupted, so that wiped acceptors vote again
without an operator, if two of a cell's five members (one of three) still have the map. It starts
no change. Leases do not depend on that process.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if isFollowing {
				return a.runContinuousPush(command)
			}
			return a.runMapPush(command, wait)
		},
	}
	command.Flags().DurationVar(&wait, "wait", 0, "keep pushing for up to this `duration` until every acceptor has confirmed")
	command.Flags().BoolVar(&isFollowing, "follow", false, "keep running, and push to every acceptor that restarts")
	addStoreIsCurrentFlag(command)
	command.MarkFlagsMutuallyExclusive("wait", "follow")
	command.MarkFlagsMutuallyExclusive(storeIsCurrentFlag, "follow")
	return command
}

func (a *application) runMapPush(command *cobra.Command, wait time.Duration) error {
	session, err := a.openMapSession(command)
	if err != nil {
		return err
	}
	defer session.Store.Close()
	result, err := session.Push(command.Context())
	if err != nil {
		return explainMapError(err)
	}
	if len(result.Lagging) > 0 && wait > 0 {
		ctx, cancel := context.WithTimeout(command.Context(), wait)
		defer cancel()
		last, err := session.PushToAll(ctx)
		if err != nil && ctx.Err() == nil {
			return explainMapError(err)
		}
		if last.Map != nil {
			result = last
		}
	}
	if len(result.Lagging) == 0 {
		return a.printMapResult(command, session, result, "The map is pushed")
	}
	return &exitError{code: exitFailure, err: a.printMapResult(command, session, result, "The push is incomplete")}
}

func (a *application) newMapExportCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "export FILE",
		Short: "Write the newest signed map to a file, for the map_file setting",
		Long:  "Writes the newest map in the map store. It fails unless a majority of each cell that last changed has stored that map.",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			session, err := a.openMapSession(command)
			if err != nil {
				return err
			}
			defer session.Store.Close()
			previous, err := session.loadExportTarget(arguments[0])
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			m, err := session.LoadPublished(command.Context())
			if err != nil {
				return explainMapError(err)
			}
			if previous != nil {
				if err := operator.CheckIsInChain(previous, m, arguments[0]); err != nil {
					return explainMapError(err)
				}
			}
			if err := atomicfile.WriteShared(arguments[0], placement.SignMap(m, session.SigningKey), 0o644); err != nil {
				return err
			}
			return a.printResult(command, map[string]uint64{"version": m.Version}, func(table io.Writer) {
				fmt.Fprintf(table, "Wrote map version %d to %s.\n", m.Version, arguments[0])
			})
		},
	}
}

// loadExportTarget returns the export at path. It fails for any other file, which an export must not replace.
func (s *mapSession) loadExportTarget(path string) (*placement.Map, error) {
	target, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if store, err := os.Stat(s.settings.MapStore.File); err == nil && os.SameFile(store, target) {
		return nil, newUsageError("%s is the map store", path)
	}
	m, err := placement.LoadMap(path, placement.DerivePublicKey(s.SigningKey))
	if err != nil {
		return nil, newUsageError("%s exists and is not a map that the key in signing_key_file has signed", path)
	}
	return m, nil
}

type mapResult struct {
	Version        uint64   `json:"version"`
	IsChanged      bool     `json:"changed"`
	AcceptorCount  int      `json:"acceptor_count"`
	JointCellCount int      `json:"joint_cell_count"`
	Lagging        []string `json:"lagging"`
	Retired        []string `json:"retired"`
}

func (a *application) printMapResult(command *cobra.Command, session *mapSession, result reconfig.Result, summary string) error {
	output := mapResult{
		Version: result.Map.Version, IsChanged: result.IsChanged, AcceptorCount: len(result.Map.Acceptors),
		JointCellCount: len(reconfig.ListChangingCells(result.Map)), Lagging: []string{}, Retired: listRetiredSelectors(result.Retired, result.Map),
	}
	for _, blocker := range result.Lagging {
		output.Lagging = append(output.Lagging, blocker.Acceptor.Name)
	}
	return a.printResult(command, output, func(table io.Writer) {
		fmt.Fprintf(table, "%s. Version %d is stored on %d of %d acceptors.\n",
			summary, output.Version, output.AcceptorCount-len(output.Lagging), output.AcceptorCount)
		for _, blocker := range result.Lagging {
			fmt.Fprintf(table, "  %s\n", session.progress.describeBlocker(blocker))
		}
		if len(output.Retired) > 0 {
			fmt.Fprintf(table, "No longer in the map, and safe to stop: %s\n", strings.Join(output.Retired, ", "))
		}
	})
}

// listRetiredSelectors returns the name of each retired acceptor, or its address if an acceptor of m has the same name.
func listRetiredSelectors(retired []placement.Acceptor, m *placement.Map) []string {
	selectors, currentNames := listAcceptorNames(retired), listAcceptorNames(m.Acceptors)
	for index, acceptor := range retired {
		if slices.Contains(currentNames, acceptor.Name) {
			selectors[index] = acceptor.Address.String()
		}
	}
	return selectors
}

func listAcceptorNames(acceptors []placement.Acceptor) []string {
	names := make([]string, len(acceptors))
	for index, acceptor := range acceptors {
		names[index] = acceptor.Name
	}
	return names
}

// explainMapError adds the operator's next step to err.
func explainMapError(err error) error {
	if stranded, found := errors.AsType[*reconfig.StrandedError](err); found {
		return fmt.Errorf("%w: %s; keep the old members running, check the firewalls and keys between those servers and the acceptors, and apply again. "+
			"If the map store was restored, they may have a version that it has lost: first restart them with the file from \"volease map export\"",
			err, control.JoinLimited(stranded.Servers))
	}
	switch {
	case errors.Is(err, placement.ErrForkedChain):
		return fmt.Errorf("%w; follow \"Restoring the map store\" in operations.md, whose last paragraphs cover a map file that is damaged or from a discarded chain", err)
	case errors.Is(err, operator.ErrUnverifiedStore):
		return fmt.Errorf("%w. If the cluster has changed since, going on gives volumes two primaries; follow \"Restoring the map store\" in operations.md. "+
			"If the store was never restored, copied or rebuilt on another host, repeat the command with --%s", err, storeIsCurrentFlag)
	case errors.Is(err, operator.ErrChangeInProgress):
		return fmt.Errorf("%w; finish or abort it first, with the key that has signed it. If that key is lost, add --%s "+
			"once every server trusts the new one", err, previousKeyIsLostFlag)
	case errors.Is(err, reconfig.ErrUnpublished):
		return fmt.Errorf("%w; run \"volease map push\" first", err)
	case errors.Is(err, reconfig.ErrConflict):
		return fmt.Errorf("%w; this command has stopped. \"volease map plan\" shows the current state", err)
	case errors.Is(err, reconfig.ErrLostMajority):
		return newUsageError("%w; add --force once you are certain that they are off", err)
	case errors.Is(err, reconfig.ErrNotOff):
		return newUsageError("--off: %w", err)
	}
	return err
}
