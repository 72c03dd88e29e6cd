package cli

import (
	"log/slog"
	"sync"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/membership/controller"
	"github.com/jinhae-cloud/volease/internal/membership/operator"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/observability/metrics"
)

const replaceAfterFlag = "replace-after"

func addReplaceAfterFlag(command *cobra.Command) {
	command.Flags().Duration(replaceAfterFlag, controller.DefaultReplaceAfter, "`duration` after which an unresponsive acceptor is replaced, and a responsive one readmitted")
}

func newControllerCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "controller",
		Short: "Repair the cells and complete changes of the map",
		Long: `Runs until SIGINT or SIGTERM. It enrols acceptors with new state directories, replaces those that
answer neither it nor their peers, and moves the cells to the topology that "map apply" declared.
It also counts the inventory's volumes without a primary, for the status page and the alerts.

Any number of controllers may run, and no lease depends on them. Each writes only beside its map_file.`,
		Args: cobra.NoArgs,
		RunE: runController,
	}
	addClusterFlags(command)
	addNodeFlags(command, "signing-key-file", "metrics-listen", "inventory-file")
	addReplaceAfterFlag(command)
	return command
}

func runController(command *cobra.Command, _ []string) error {
	finishStartup := prepareDaemon(command)
	settings, err := loadNode(command)
	if err != nil {
		return err
	}
	loaded, err := loadOperator(command)
	if err != nil {
		return err
	}
	logger, flushLogger := newLogger(command)
	defer flushLogger()
	passes, probe := &passLogger{logger: logger}, metrics.NewControllerProbe()
	loaded.OnPass = func(pass operator.Pass) {
		passes.logPass(pass)
		probe.RecordPass(pass)
	}
	monitor, err := startControllerMonitoring(settings.MetricsListen, logger, probe)
	if err != nil {
		return err
	}
	logger.Info("controller started", "replace_after", loaded.ReplaceAfter)
	finishStartup()
	var checks sync.WaitGroup
	checks.Go(func() { runInventoryChecks(command, logger) })
	loaded.Run(command.Context())
	checks.Wait()
	return monitor.Close()
}

// passLogger logs each commit, and each other pass whose outcome differs from the previous one.
type passLogger struct {
	logger      *slog.Logger
	lastOutcome string
}

func (l *passLogger) logPass(pass operator.Pass) {
	step, unresponsive := pass.Step, control.JoinLimited(pass.Step.Unresponsive)
	outcome := step.String() + unresponsive + step.RepairRefusal
	if pass.Err != nil {
		outcome = pass.Err.Error()
	}
	switch {
	case outcome == l.lastOutcome && (pass.Err != nil || step.Action == ""):
	case pass.Err != nil:
		l.logger.Error("the map cannot be changed", "error", explainMapError(pass.Err))
	case step.Action != "":
		l.logger.Info("committed a map", "map_version", pass.Map.Version, "action", step.Action, "change", step.String())
	case step.RepairRefusal != "":
		l.logger.Warn("unresponsive acceptors are not replaced", "unresponsive", unresponsive, "reason", step.RepairRefusal)
	default:
		l.logger.Info("nothing to commit", "map_version", pass.Map.Version, "state", step.String(), "unresponsive", unresponsive)
	}
	l.lastOutcome = outcome
}
