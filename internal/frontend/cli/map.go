package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

func newMapCommand() *cobra.Command {
	group := &cobra.Command{
		Use:   "map",
		Short: "Show and change the cluster map",
		Long: `Edit the topology file, review the change with "map plan", start any new acceptors, and run
"map apply". Only that needs signing_key_file. It may be interrupted and run again, by any operator.`,
	}
	group.AddCommand(newMapPlanCommand(), &cobra.Command{
		Use: "show", Short: "Print the acceptors of the newest map, and its change in progress", Args: cobra.NoArgs, RunE: runMapShow,
	}, &cobra.Command{
		Use: "export FILE", Short: "Write the newest signed map to a file", Args: cobra.ExactArgs(1), RunE: runMapExport,
	})
	for _, command := range group.Commands() {
		addClusterFlags(command)
	}
	group.AddCommand(newMapApplyCommand())
	return group
}

// loadTopology reads the file in arguments, or else topology_file.
func loadTopology(command *cobra.Command, arguments []string) (placement.Topology, error) {
	if len(arguments) > 0 {
		return placement.LoadTopologyChange(arguments[0])
	}
	settings, err := loadNode(command, "topology-file")
	if err != nil {
		return placement.Topology{}, err
	}
	return placement.LoadTopologyChange(settings.TopologyFile)
}

func runMapExport(command *cobra.Command, arguments []string) error {
	newest, client, err := loadNewestMap(command)
	if err != nil {
		return err
	}
	if err := client.StoreMapFile(arguments[0], newest); err != nil {
		return err
	}
	if newest, err = client.LoadMapFile(arguments[0]); err != nil {
		return err
	}
	return printResult(command, map[string]uint64{"version": newest.Map.Version}, func(table io.Writer) {
		fmt.Fprintf(table, "%s has map version %d.\n", arguments[0], newest.Map.Version)
	})
}
