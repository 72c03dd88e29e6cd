package cli

import (
	"fmt"
	"io"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/config"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

type versionResult struct {
	Version   string         `json:"version"`
	GoVersion string         `json:"go_version"`
	Formats   map[string]int `json:"formats"`
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the build version and the format versions",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			result := versionResult{Version: getBuildVersion(), GoVersion: runtime.Version(), Formats: map[string]int{
				"configuration": config.Schema,
				"datagram":      wire.FormatVersion,
				"keyring":       keyring.Schema,
				"map":           placement.MapFormatVersion,
				"topology":      placement.TopologySchema,
				"volume_id":     placement.VolumeIDVersion,
			}}
			return printResult(command, result, func(table io.Writer) {
				fmt.Fprintf(table, "volease\t%s\ngo\t%s\n", result.Version, result.GoVersion)
				for _, format := range slices.Sorted(maps.Keys(result.Formats)) {
					fmt.Fprintf(table, "%s format\t%d\n", format, result.Formats[format])
				}
			})
		},
	}
}

// getBuildVersion returns the module version that the Go toolchain derived from the tag or
// the commit.
func getBuildVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
