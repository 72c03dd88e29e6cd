package cli

import (
	"context"
	"errors"
	"io"
	"net"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/frontend/agent"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
	"github.com/jinhae-cloud/volease/voleasetest"
)

// Bug 1182.
func TestSlowShutdownDoesNotDelayExitOfAgent(t *testing.T) {
	const uptime, promisedDuration = time.Hour, 13 * time.Second
	for shutdownDuration, expected := range map[time.Duration]error{agent.ShutdownTimeout: io.EOF, time.Minute: nil} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), uptime)
			defer cancel()
			startTime := time.Now()
			err := runWithExitTimeout(ctx, agent.ExitTimeout, func() error {
				time.Sleep(uptime + shutdownDuration)
				return io.EOF
			})
			if duration := time.Since(startTime) - uptime; !errors.Is(err, expected) || duration < agent.ShutdownTimeout || duration >= promisedDuration {
				t.Errorf("the result is %v after %s, expected %v after %s to %s", err, duration, expected, agent.ShutdownTimeout, promisedDuration)
			}
			time.Sleep(shutdownDuration)
		})
	}
}

// Bug 1182. The shutdown blocks until runAgent has returned, or until the test has failed.
func TestAgentExitsDuringBlockedShutdown(t *testing.T) {
	cluster := voleasetest.NewCluster(t)
	ctx, stopAgent := context.WithCancel(t.Context())
	defer stopAgent()
	serve := func(_ context.Context, config agent.Config, _ string, _ []net.Listener, finishStartup func()) error {
		finishStartup()
		_ = config.Client.Close() // It must not outlive the cluster.
		stopAgent()
		select {
		case <-t.Context().Done():
		case <-time.After(time.Minute):
		}
		return context.DeadlineExceeded
	}
	options := agentOptions{socketPath: filepath.Join(testenv.CreateShortDirectory(t), "agent.sock")}
	command := newAgentCommand()
	addGlobalFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error { return runAgent(command, options, serve, 0) }
	command.SetArgs([]string{"--config", cluster.ConfigFile(), "--name", "s1"})
	if err := command.ExecuteContext(ctx); err != nil {
		t.Errorf("runAgent = %v, expected nil before the end of the shutdown", err)
	}
}
