package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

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
