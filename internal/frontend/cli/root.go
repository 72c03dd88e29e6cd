// Package cli implements the volease command, with one file per subcommand.
//
// For every command, flags override VOLEASE_* variables, which override the file named by
// --config. Results go to standard output, as a table or with --json as JSON; errors and
// progress go to standard error. exit.go defines the exit codes.
//
// A command sets RunE and Args, returns when its context ends (SIGINT or SIGTERM), and is
// listed in commands.go.
package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/frontend/supervisor"
	"github.com/jinhae-cloud/volease/internal/observability/logging"
)

// application holds the global flags.
type application struct {
	configFile string
	isJSON     bool
	logLevel   slog.Level
	// hasStarted distinguishes a command's own errors from errors in its arguments.
	hasStarted bool
	// isDaemon is set by prepareDaemon.
	isDaemon bool
}

// Main runs the command in os.Args and returns the process's exit code.
func Main() int {
	// Only a signal may end ctx: exitIfBlocked would otherwise replace the exit code of a slow exit.
	ctx := context.Background()
	if os.Args[0] != guardCommandName { // The guard's auxiliary processes avoid the two threads of a subscription.
		var stop context.CancelFunc
		ctx, stop = signal.NotifyContext(ctx, os.Interrupt, syscall.SIGTERM)
		context.AfterFunc(ctx, stop) // a second signal has its default effect
	}

	app := &application{}
	root := app.newRootCommand()
	root.SetErr(supervisor.DuplicateStandardError())
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	if !app.hasStarted {
		fmt.Fprintf(os.Stderr, "volease: %s\nRun '%s --help' for usage.\n", strings.TrimSpace(err.Error()), command.CommandPath())
		return exitUsage
	}
	if exit, ok := errors.AsType[*exitError](err); !ok || exit.err != nil {
		// Errors of package volease already start with its name.
		app.printExitMessage(root, "volease: "+strings.TrimPrefix(err.Error(), "volease: "))
	}
	return selectExitCode(err)
}

func (a *application) newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "volease",
		Short: "Leases that keep at most one primary per block volume",
		Long: `volease keeps at most one primary per block volume, and finds the next one quickly.

Flags override VOLEASE_* variables, which override the file named by --config.
Exit codes: 0 success, 1 failure, 2 usage or bad input, 3 unknown or held elsewhere, 4 lease lost.`,
		Version:           getBuildVersion(),
		SilenceErrors:     true,
		SilenceUsage:      true,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error { return applyEnvironment(command) },
	}
	flags := root.PersistentFlags()
	flags.StringVarP(&a.configFile, "config", "c", "", "node configuration `file`")
	flags.BoolVar(&a.isJSON, "json", false, "print results and logs as JSON")
	flags.TextVar(&a.logLevel, "log-level", slog.LevelInfo, "lowest `level` to log: debug, info, warn or error")
	root.AddCommand(a.listCommands()...)
	root.InitDefaultCompletionCmd()
	for _, command := range root.Commands() {
		a.prepareCommand(command)
	}
	return root
}

// prepareCommand makes command record its start, and makes a group refuse an unknown subcommand.
func (a *application) prepareCommand(command *cobra.Command) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			a.hasStarted = true
			return run(command, arguments)
		}
	} else if command.HasSubCommands() {
		command.Args = cobra.NoArgs
		command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
	}
	for _, child := range command.Commands() {
		a.prepareCommand(child)
	}
}

// newLogger returns a non-blocking logger on standard error, and a function that flushes it.
func (a *application) newLogger(command *cobra.Command) (logger *slog.Logger, flush func()) {
	options := &slog.HandlerOptions{Level: a.logLevel}
	var output slog.Handler = slog.NewTextHandler(command.ErrOrStderr(), options)
	if a.isJSON {
		output = slog.NewJSONHandler(command.ErrOrStderr(), options)
	}
	handler := logging.NewHandler(output)
	return slog.New(handler), func() { handler.Close() }
}
