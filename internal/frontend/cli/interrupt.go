package cli

import (
	"context"
	"os"
	"time"
)

// exitIfBlocked ends the process with exitCode if it still runs blockedIOTimeout after SIGINT or SIGTERM has ended ctx.
// It is for commands that hold no lease, and that can block in a pipe or in a computation that takes no context.
func exitIfBlocked(ctx context.Context, exitCode int) {
	context.AfterFunc(ctx, func() { time.AfterFunc(blockedIOTimeout, func() { os.Exit(exitCode) }) })
}
