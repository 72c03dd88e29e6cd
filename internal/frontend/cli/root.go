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
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/frontend/supervisor"
)

// Main runs the command in os.Args and returns the process's exit code.
func Main() int {
	// Only a signal may end ctx: exitIfBlocked would otherwise replace the exit code of a slow exit.
	ctx := context.Background()
	if os.Args[0] != guardCommandName { // The guard's auxiliary processes avoid the two threads of a subscription.
		var stop context.CancelFunc
		ctx, stop = signal.NotifyContext(ctx, os.Interrupt, syscall.SIGTERM)
		context.AfterFunc(ctx, stop) // a second signal has its default effect
	}

	// hasStarted distinguishes a command's own errors from errors in its arguments.
	hasStarted := false
	root := newRootCommand(func() { hasStarted = true })
	root.SetErr(supervisor.DuplicateStandardError())
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	if !hasStarted {
		fmt.Fprintf(os.Stderr, "volease: %s\nRun '%s --help' for usage.\n", strings.TrimSpace(err.Error()), command.CommandPath())
		return exitUsage
	}
	if exit, ok := errors.AsType[*exitError](err); !ok || exit.err != nil {
		// Errors of package volease already start with its name.
		printExitMessage(command, "volease: "+strings.TrimPrefix(err.Error(), "volease: "))
	}
	return selectExitCode(err)
}

// newRootCommand returns the tree of commands. Each calls onStart once its arguments have been accepted.
func newRootCommand(onStart func()) *cobra.Command {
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
	addGlobalFlags(root)
	root.AddCommand(listCommands()...)
	root.InitDefaultCompletionCmd()
	for _, command := range root.Commands() {
		prepareCommand(command, onStart)
	}
	return root
}

// prepareCommand makes command call onStart, and makes a group refuse an unknown subcommand.
func prepareCommand(command *cobra.Command, onStart func()) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			onStart()
			return run(command, arguments)
		}
	} else if command.HasSubCommands() {
		command.Args = cobra.NoArgs
		command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
	}
	for _, child := range command.Commands() {
		prepareCommand(child, onStart)
	}
}
