// Command volease-bench runs a scenario against the production code and checks the recorded
// history against volease's promises. docs/reference/scenarios.md describes its files.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/bench/scenario/node"
)

// Exit codes.
const (
	exitPromisesHeld = 0
	exitViolation    = 1
	exitNotJudged    = 2
)

const (
	programName     = "volease-bench"
	nodeCommandName = "node"
)

// errViolation is the result of a run that broke a promise. The report has the details.
var errViolation = errors.New("a promise was violated")

func main() {
	// A node skips the command tree and the signal handlers, which would cost it two threads.
	if len(os.Args) > 1 && os.Args[1] == nodeCommandName {
		os.Exit(reportError(node.Run()))
	}
	os.Exit(reportError(newRootCommand().Execute()))
}

// reportError prints err and returns the exit code.
func reportError(err error) int {
	switch {
	case err == nil:
		return exitPromisesHeld
	case errors.Is(err, errViolation):
		return exitViolation
	case errors.Is(err, errAlreadyReported):
		return exitNotJudged
	default:
		fmt.Fprintf(os.Stderr, "%s: %v\n", programName, err)
		return exitNotJudged
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   programName,
		Short: "Run fault scenarios against volease and check its promises",
		Long: `volease-bench runs a scenario file against the production code, records what the public API
told its callers, and checks that history against the promises.

Exit codes: 0 every exercised promise held, 1 a violation, 2 the run could not be made or judged.`,
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.AddCommand(newRunCommand(), newCheckCommand(), newChartCommand(), newRandomCommand(), newRunMachineCommand(), newPackCommand(), newPhasesCommand())
	return root
}

// runUntilSignal calls run with a context that SIGINT, SIGTERM or SIGHUP ends. A second signal,
// and one after run has returned, has its default effect.
func runUntilSignal(run func(context.Context) error) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	context.AfterFunc(ctx, stop)
	return run(ctx)
}
