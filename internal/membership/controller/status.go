package controller

import (
	"fmt"
	"strings"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// Action is what a step has committed.
type Action string

// The actions, in the order in which a step considers them.
const (
	ActionEnrol      Action = "enrol"
	ActionFinish     Action = "finish"
	ActionAbort      Action = "abort"
	ActionReadmit    Action = "readmit"
	ActionExclude    Action = "exclude"
	ActionUpdatePods Action = "update_pods"
	ActionRebind     Action = "rebind"
	ActionBeginWave  Action = "begin_wave"
	ActionRetire     Action = "retire"
)

// Blocker is an acceptor for which the controller waits.
type Blocker struct {
	Name string `json:"name"`
	// Reason completes a sentence whose subject is the acceptor.
	Reason string `json:"reason"`
}

// Status describes one step. Acceptors appear by name.
type Status struct {
	// Map is the newest version after the step.
	Map *placement.Map `json:"-"`
	// Action is empty if the step has committed nothing. Otherwise the next step should follow at once.
	Action Action `json:"action,omitempty"`
	// Acceptors and CellCount are what Action has changed.
	Acceptors []string `json:"acceptors,omitempty"`
	CellCount int      `json:"cell_count,omitempty"`
	// PendingCellCount counts the cells that are joint, differ from the plan or are yet to be added.
	PendingCellCount int `json:"pending_cell_count"`
	JointCellCount   int `json:"joint_cell_count"`
	// MovingVolumeCount counts the volumes that have yet to reach the targets of their moves.
	MovingVolumeCount int `json:"moving_volume_count,omitempty"`
	// LostCellCount counts the cells without a majority of enrolled directories that answer.
	LostCellCount int       `json:"lost_cell_count"`
	Blockers      []Blocker `json:"blockers,omitempty"`
	Unresponsive  []string  `json:"unresponsive,omitempty"`
	Excluded      []string  `json:"excluded,omitempty"`
	// RepairRefusal is why an unresponsive acceptor will not be excluded, or empty.
	RepairRefusal string `json:"repair_refusal,omitempty"`
	// IsConverged means that a majority has confirmed Map as the newest version, that it equals the plan, and that no volume is moving.
	IsConverged bool `json:"is_converged"`
	// MatchesTopology means that, in addition, every declared acceptor is enrolled, and none is excluded.
	MatchesTopology bool `json:"matches_topology"`
}

// String returns one line about what the controller has done or waits for.
func (s Status) String() string {
	switch s.Action {
	case ActionEnrol:
		return "enrolled " + joinFirst(s.Acceptors)
	case ActionFinish:
		return "finished the change of " + formatCellCount(s.CellCount)
	case ActionAbort:
		return "aborted the change of " + formatCellCount(s.CellCount) + s.formatBlockers()
	case ActionReadmit:
		return "readmitted " + joinFirst(s.Acceptors)
	case ActionExclude:
		return "excluded " + joinFirst(s.Acceptors)
	case ActionUpdatePods:
		return "updated the pods and added " + formatCellCount(s.CellCount)
	case ActionRebind:
		return "rebound the moving volumes of " + formatCellCount(s.CellCount)
	case ActionBeginWave:
		return "began to change " + formatCellCount(s.CellCount)
	case ActionRetire:
		return "retired " + joinFirst(s.Acceptors)
	}
	switch {
	case s.MatchesTopology:
		return "the map matches the topology"
	case s.PendingCellCount == 0:
		return "waiting" + s.formatBlockers()
	}
	return "waiting to change " + formatCellCount(s.PendingCellCount) + s.formatBlockers()
}

func (s Status) formatBlockers() string {
	if len(s.Blockers) == 0 {
		return ""
	}
	var sentences []string
	for _, blocker := range s.Blockers {
		sentences = append(sentences, blocker.Name+" "+blocker.Reason)
	}
	return ": " + joinFirst(sentences)
}

func formatCellCount(count int) string {
	if count == 1 {
		return "1 cell"
	}
	return fmt.Sprintf("%d cells", count)
}

func joinFirst(texts []string) string {
	const maxListedCount = 5
	if len(texts) > maxListedCount {
		return fmt.Sprintf("%s and %d more", strings.Join(texts[:maxListedCount], ", "), len(texts)-maxListedCount)
	}
	return strings.Join(texts, ", ")
}
