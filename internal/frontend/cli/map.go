package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"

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

type shownMap struct {
	ClusterID placement.ClusterID `json:"cluster_id"`
	Version   uint64              `json:"version"`
	// Signer is empty until the cluster has migrated from its map store.
	Signer         string          `json:"signer,omitempty"`
	CellCount      int             `json:"cell_count"`
	JointCellCount int             `json:"joint_cell_count"`
	Acceptors      []shownAcceptor `json:"acceptors"`
	Cells          []shownCell     `json:"cells"`
}

type shownAcceptor struct {
	Name        string                `json:"name"`
	Address     string                `json:"address"`
	Location    string                `json:"location"`
	DirectoryID placement.DirectoryID `json:"directory_id,omitzero"`
	CellCount   int                   `json:"cell_count"`
	// States has those of "enrolled", "retiring", "excluded" and "lost" that apply.
	States []string `json:"states"`
}

type shownCell struct {
	Epoch       uint64   `json:"epoch"`
	Members     []string `json:"members"`
	NextMembers []string `json:"next_members,omitempty"`
}

func runMapShow(command *cobra.Command, _ []string) error {
	newest, _, err := loadNewestMap(command)
	if err != nil {
		return err
	}
	shown := describeMap(newest.Map)
	return printResult(command, shown, func(table io.Writer) {
		fmt.Fprintf(table, "Cluster %v, map version %d: %d cells, of which %d are changing.\n\n", shown.ClusterID, shown.Version, shown.CellCount, shown.JointCellCount)
		fmt.Fprintln(table, "NAME\tADDRESS\tLOCATION\tCELLS\tSTATE")
		for _, acceptor := range shown.Acceptors {
			fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%s\n", acceptor.Name, acceptor.Address, acceptor.Location, acceptor.CellCount,
				cmp.Or(strings.Join(acceptor.States, ", "), "not enrolled"))
		}
	})
}

func describeMap(m *placement.Map) shownMap {
	shown := shownMap{ClusterID: m.ClusterID, Version: m.Version, CellCount: len(m.Cells), JointCellCount: m.CountJointCells()}
	if !m.IsLegacy() {
		shown.Signer = m.Membership.Signer.String()
	}
	cellCounts := map[placement.MemberID]int{}
	for _, cell := range m.Cells {
		shown.Cells = append(shown.Cells, shownCell{cell.Epoch, listMemberNames(m, cell.Members), listMemberNames(m, cell.NextMembers)})
		for _, member := range append(placement.SubtractMembers(cell.Members, cell.NextMembers), cell.NextMembers...) {
			cellCounts[member]++
		}
	}
	for _, acceptor := range m.Acceptors {
		state, states := m.GetState(acceptor.ID), []string{}
		for index, applies := range []bool{state.IsEnrolled(), state.IsRetiring, state.IsExcluded, state.IsLost()} {
			if applies {
				states = append(states, []string{"enrolled", "retiring", "excluded", "lost"}[index])
			}
		}
		shown.Acceptors = append(shown.Acceptors,
			shownAcceptor{acceptor.Name, acceptor.Address.String(), acceptor.Location, state.DirectoryID, cellCounts[acceptor.ID], states})
	}
	return shown
}
