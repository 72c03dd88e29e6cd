package cli

import (
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/frontend/supervisor"
)

// blockedIOTimeout is how long a blocked read or write may delay a daemon's exit.
const blockedIOTimeout = time.Second

// daemonAnnotation marks a command that has called prepareDaemon.
const daemonAnnotation = "volease_daemon"

// prepareDaemon is the first call of a command that runs as a service. SIGHUP then does not end the
// process, and a blocked standard error does not keep it from exiting. Until finishStartup is called,
// SIGINT and SIGTERM end it even if it is blocked in reading a file, so it must hold no lease yet.
func prepareDaemon(command *cobra.Command) (finishStartup func()) {
	command.Annotations = map[string]string{daemonAnnotation: ""}
	// Child processes would inherit the effect of signal.Ignore, and must inherit that of nohup.
	if !signal.Ignored(syscall.SIGHUP) {
		signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	}
	stopRequests := make(chan os.Signal, 1)
	signal.Notify(stopRequests, syscall.SIGINT, syscall.SIGTERM)
	started := make(chan struct{})
	go func() {
		defer signal.Stop(stopRequests)
		select {
		case <-started:
		case received := <-stopRequests:
			exitCode := supervisor.GetSignalExitCode(received.(syscall.Signal))
			exitTimer := time.AfterFunc(blockedIOTimeout, func() { os.Exit(exitCode) })
			<-started
			exitTimer.Stop()
		}
	}()
	return func() { close(started) }
}

// printExitMessage writes message to standard error. A daemon waits at most blockedIOTimeout.
func printExitMessage(command *cobra.Command, message string) {
	var timeout <-chan time.Time
	if _, isDaemon := command.Annotations[daemonAnnotation]; isDaemon {
		timeout = time.After(blockedIOTimeout)
	}
	printed := make(chan struct{})
	go func() {
		defer close(printed)
		command.PrintErrln(message)
	}()
	select {
	case <-printed:
	case <-timeout:
	}
}
