package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/membership/bootstrap"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/config"
)

// clusterInitTimeout bounds the wait for an unreachable etcd.
const clusterInitTimeout = 2 * time.Minute

func (a *application) newClusterCommand() *cobra.Command {
	var options bootstrap.Options
	command := &cobra.Command{
		Use:   "init TOPOLOGY_FILE --dir DIR",
		Short: "Build the keys, the map and the node configurations from a topology file",
		Long: `Writes a new cluster to DIR and commits version 1 of its map. It never replaces a file.
The map store is a file in DIR unless --etcd-endpoints is set.`,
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
			return a.runClusterInit(command, arguments[0], options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", "", "`directory` to write to")
	flags.StringSliceVar(&options.Etcd.Endpoints, "etcd-endpoints", nil, "`URLs` of an etcd cluster to use as the map store")
	flags.StringVar(&options.Etcd.Prefix, "etcd-prefix", "", "key `prefix` in etcd")
	flags.StringVar(&options.Etcd.CAFile, "etcd-ca-file", "", "CA certificate `file` for etcd")
	flags.StringVar(&options.Etcd.CertFile, "etcd-cert-file", "", "client certificate `file` for etcd")
	flags.StringVar(&options.Etcd.KeyFile, "etcd-key-file", "", "client key `file` for etcd")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("dir"), command.MarkFlagDirname("dir")))
	group := &cobra.Command{Use: "cluster", Short: "Create a cluster and its node configurations"}
	group.AddCommand(command, a.newClusterAddConfigsCommand())
	return group
}

func (a *application) runClusterInit(command *cobra.Command, topologyFile string, options bootstrap.Options) error {
	if etcd := options.Etcd; len(etcd.Endpoints) == 0 && etcd.Prefix+etcd.CAFile+etcd.CertFile+etcd.KeyFile != "" {
		return newUsageError("the --etcd-* flags need --etcd-endpoints")
	}
	if err := options.Etcd.ValidateEndpoints(); err != nil {
		return newUsageError("--etcd-endpoints: %w", err)
	}
	workingDirectory, err := os.Getwd()
	if err != nil {
		return err
	}
	if options.Topology, err = placement.LoadTopology(topologyFile); err != nil {
		return newUsageError("%w", err)
	}
	paths := config.Node{TopologyFile: topologyFile, MapStore: config.MapStore{Etcd: options.Etcd}}.ResolvePaths(workingDirectory)
	options.TopologyFile, options.Etcd = paths.TopologyFile, paths.MapStore.Etcd

	ctx, cancel := context.WithTimeout(command.Context(), clusterInitTimeout)
	defer cancel()
	cluster, err := bootstrap.CreateCluster(ctx, options)
	if errors.Is(err, bootstrap.ErrExists) {
		return newUsageError("%w", err)
	}
	if err != nil {
		return err
	}
	defer cluster.Close()
	m := cluster.Map
	result := struct {
		ClusterID     placement.ClusterID `json:"cluster_id"`
		Directory     string              `json:"directory"`
		AcceptorCount int                 `json:"acceptor_count"`
		HomeCount     int                 `json:"home_count"`
		CellCount     int                 `json:"cell_count"`
		Warnings      []placement.Warning `json:"warnings"`
	}{m.ClusterID, cluster.Directory, len(m.Acceptors), len(m.Homes), len(m.Cells), m.ListWarnings()}
	printWarnings(command, result.Warnings)
	return a.printResult(command, result, func(table io.Writer) {
		fmt.Fprintf(table, "cluster\t%v\nacceptors\t%d\nhomes\t%d\ncells\t%d\n\n", m.ClusterID, len(m.Acceptors), len(m.Homes), len(m.Cells))
		fmt.Fprintf(table, "Copy from %s\tto\n", options.Directory)
		fmt.Fprintf(table, "%s, %s\teach acceptor\n", bootstrap.FormatAcceptorFile("NAME"), bootstrap.KeyringFile)
		fmt.Fprintf(table, "%s, %s\teach storage server, with its credential from \"volease key server\" as keyring_file\n",
			bootstrap.ServerFile, bootstrap.MapFile)
		fmt.Fprintf(table, "%s, %s\teach lookup client, with its credential from \"volease key reader\" as %s\n\n",
			bootstrap.LookupFile, bootstrap.MapFile, bootstrap.ReaderFile)
		fmt.Fprintf(table, "Start each acceptor with: volease acceptor --config %s\n", bootstrap.FormatAcceptorFile("NAME"))
		fmt.Fprintf(table, "Then activate the cluster: volease map push --config %s\n", filepath.Join(options.Directory, bootstrap.AdminFile))
	})
}
