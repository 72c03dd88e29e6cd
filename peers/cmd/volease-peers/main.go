// Command volease-peers compares volease with etcd and with Redlock on Valkey, on loopback.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	root := &cobra.Command{
		Use:           "volease-peers",
		Short:         "Compare volease with etcd and with Redlock on Valkey",
		Long:          "Compare volease with etcd and with Redlock on Valkey.\nThe programs volease, etcd and valkey-server must be on PATH.",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(newMeasureCommand(), newCompareCommand(), newServeCommand())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "volease-peers:", err)
		os.Exit(1)
	}
}
