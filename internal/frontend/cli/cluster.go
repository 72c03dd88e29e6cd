package cli

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/membership/bootstrap"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

func newClusterCommand() *cobra.Command {
	var options bootstrap.Options
	command := &cobra.Command{
		Use:   "init TOPOLOGY_FILE --dir DIR",
		Short: "Build the keys, the map and the node configurations from a topology file",
		Long:  "Writes a new cluster to DIR. It never replaces a file, and contacts no acceptor.",
		Example: `  cat > topology.yaml <<END
  schema: 1
  acceptors:
    - {name: a1, address: "10.0.1.1:7400", location: p0/r1}
    - {name: a2, address: "10.0.2.1:7400", location: p0/r2}
    - {name: a3, address: "10.0.3.1:7400", location: p0/r3}
  END
  volease cluster init topology.yaml --dir cluster`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			exitIfBlocked(command.Context(), exitFailure)
			return runClusterInit(command, arguments[0], options)
		},
	}
	command.Flags().StringVar(&options.Directory, "dir", "", "`directory` to write to")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("dir"), command.MarkFlagDirname("dir")))
	group := &cobra.Command{Use: "cluster", Short: "Create, start and recover a cluster"}
	group.AddCommand(command, newClusterStartCommand(), newClusterAddConfigsCommand(), newClusterRecoverCommand())
	return group
}

func runClusterInit(command *cobra.Command, topologyFile string, options bootstrap.Options) (err error) {
	if options.Topology, err = placement.LoadTopology(topologyFile); err != nil {
		return newUsageError("%w", err)
	}
	if options.TopologyFile, err = filepath.Abs(topologyFile); err != nil {
		return err
	}
	cluster, err := bootstrap.CreateCluster(command.Context(), options)
	if errors.Is(err, bootstrap.ErrExists) {
		return newUsageError("%w", err)
	}
	if err != nil {
		return err
	}
	m := cluster.Map
	result := struct {
		ClusterID     placement.ClusterID `json:"cluster_id"`
		Directory     string              `json:"directory"`
		AcceptorCount int                 `json:"acceptor_count"`
		HomeCount     int                 `json:"home_count"`
		CellCount     int                 `json:"cell_count"`
		Warnings      []placement.Warning `json:"warnings"`
	}{m.ClusterID, cluster.Directory, len(m.Acceptors), len(m.Homes), len(m.Cells), m.ListWarnings()}
	printWarnings(command, m)
	return printResult(command, result, func(table io.Writer) {
		fmt.Fprintf(table, "cluster\t%v\nacceptors\t%d\nhomes\t%d\ncells\t%d\n\n", m.ClusterID, len(m.Acceptors), len(m.Homes), len(m.Cells))
		fmt.Fprintf(table, "Copy from %s\tto\n", options.Directory)
		fmt.Fprintf(table, "%s, %s\teach acceptor\n", bootstrap.FormatAcceptorFile("NAME"), bootstrap.KeyringFile)
		fmt.Fprintf(table, "%s\teach storage server, with its credential from \"volease key server\" as keyring_file\n", bootstrap.ServerFile)
		fmt.Fprintf(table, "%s\teach lookup client, with its credential from \"volease key reader\" as %s\n\n",
			bootstrap.LookupFile, bootstrap.ReaderFile)
		fmt.Fprintln(table, `"volease hosts deploy" copies these files over ssh.`)
		fmt.Fprintf(table, "Start each acceptor with: volease acceptor --config %s\n", bootstrap.FormatAcceptorFile("NAME"))
		fmt.Fprintf(table, "Then enrol them: volease cluster start --config %s\n", filepath.Join(options.Directory, bootstrap.AdminFile))
		fmt.Fprintf(table, "And keep a controller running: volease controller --config %s\n", filepath.Join(options.Directory, bootstrap.AdminFile))
	})
}
