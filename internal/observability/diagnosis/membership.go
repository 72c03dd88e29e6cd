package diagnosis

import (
	"fmt"

	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/controller"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// Membership is the work of the controllers, as the map and the acceptors show it.
type Membership struct {
	// IsStarted is false until "volease cluster start" has enrolled the acceptors.
	IsStarted bool `json:"started"`
	// SpareVoterCount is how many more acceptors can fail before the map cannot be changed. It is negative if it cannot be now.
	SpareVoterCount int `json:"spare_map_voter_count"`
	// PendingCellCount counts the cells that differ from the plan, and includes JointCellCount.
	PendingCellCount int      `json:"pending_cell_count"`
	JointCellCount   int      `json:"joint_cell_count"`
	Excluded         []string `json:"excluded"`
	Retiring         []string `json:"retiring"`
}

// DiagnoseMembership needs no controller, because controllers keep their decisions in the map.
func DiagnoseMembership(survey control.Survey) Membership {
	m, running := survey.Map, consensus.Directories{}
	result := Membership{JointCellCount: m.CountJointCells(), Excluded: []string{}, Retiring: []string{}}
	for index, acceptor := range m.Acceptors {
		state := m.GetState(acceptor.ID)
		result.IsStarted = result.IsStarted || state.IsEnrolled()
		if state.IsExcluded {
			result.Excluded = append(result.Excluded, acceptor.Name)
		}
		if state.IsRetiring {
			result.Retiring = append(result.Retiring, acceptor.Name)
		}
		if status := survey.Statuses[index]; status.Err == nil && status.Value.StoreError == "" {
			running[acceptor.ID] = status.Value.DirectoryID
		}
	}
	result.SpareVoterCount, result.PendingCellCount = consensus.CountSpareVoters(m, running), controller.CountPendingCells(m)
	return result
}

// ListFindings returns one sentence for each condition that an operator should know.
func (m Membership) ListFindings() (findings []string) {
	if !m.IsStarted {
		return []string{`No acceptor is enrolled; run "volease cluster start" once every node has this build`}
	}
	if m.SpareVoterCount < 0 {
		findings = append(findings, `The map cannot be changed, because no majority of the enrolled acceptors answers; start them, or see "volease cluster recover --help"`)
	}
	if m.JointCellCount > 0 {
		findings = append(findings, fmt.Sprintf("A change of %d cells is in progress, and a controller finishes it", m.JointCellCount))
	}
	if waitingCount := m.PendingCellCount - m.JointCellCount; waitingCount > 0 {
		findings = append(findings, fmt.Sprintf("%d cells wait for a controller to change them; its log names any obstacle", waitingCount))
	}
	if len(m.Excluded) > 0 {
		findings = append(findings, "A controller has excluded "+control.JoinLimited(m.Excluded))
	}
	if len(m.Retiring) > 0 {
		findings = append(findings, "The topology retires "+control.JoinLimited(m.Retiring))
	}
	return findings
}
