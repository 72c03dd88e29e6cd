package main

import (
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/peers/internal/etcdsystem"
	"github.com/jinhae-cloud/volease/peers/internal/fleet"
	"github.com/jinhae-cloud/volease/peers/internal/voleasesystem"
)

func newServeCommand() *cobra.Command {
	systems := map[string]fleet.OpenFunc{voleasesystem.Name: voleasesystem.OpenServer, etcdsystem.Name: etcdsystem.OpenServer}
	return &cobra.Command{
		Use:       fleet.ServeCommand + " SYSTEM",
		Short:     "Run one server of a case that has a process per server",
		Hidden:    true,
		ValidArgs: slices.Collect(maps.Keys(systems)),
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		RunE: func(command *cobra.Command, arguments []string) error {
			return fleet.Serve(command.Context(), systems[arguments[0]])
		},
	}
}
