package cli

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jinhae-cloud/volease/internal/frontend/agent"
)

// Bug 1182.
func TestSlowShutdownDoesNotDelayExitOfAgent(t *testing.T) {
	const uptime, promisedDuration = time.Hour, 13 * time.Second
	for shutdownDuration, expected := range map[time.Duration]error{agent.ShutdownTimeout: io.EOF, time.Minute: nil} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), uptime)
			defer cancel()
			startTime := time.Now()
			err := runWithExitTimeout(ctx, func() error {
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
