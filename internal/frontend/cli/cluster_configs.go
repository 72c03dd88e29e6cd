package cli

import (
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/membership/bootstrap"
)

func newClusterAddConfigsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add-configs [TOPOLOGY]",
		Short: "Write configuration files for the acceptors that were added to the topology",
		Long: `Writes NAME.acceptor.yaml next to the file named by --config, for each acceptor of the topology
(default: topology_file) that has no such file. It never replaces a file.`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			settings, err := loadNode(command, "cluster-public-key")
			if err != nil {
				return err
			}
			topology, err := loadTopology(command, arguments)
			if err != nil {
				return err
			}
			paths, err := bootstrap.AddAcceptorFiles(command.Context(), filepath.Dir(getConfigFile(command)), settings.ClusterPublicKey, topology)
			if err != nil {
				return err
			}
			return printResult(command, map[string][]string{"files": append([]string{}, paths...)}, func(table io.Writer) {
				for _, path := range paths {
					fmt.Fprintln(table, path)
				}
			})
		},
	}
	addNodeFlags(command, "topology-file")
	return command
}
