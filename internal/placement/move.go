package placement

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// The text of a joint ID is jointIDPrefix followed by the escaped name, the suffixes of the source and the
// destination, and the phase, separated by ".".
const (
	jointIDPrefix = "vl2."
	phasePrepare  = "prepare"
	phaseCommit   = "commit"
)

// ErrMoveConflict means that an ID is not a step of the move that a replica is in.
var ErrMoveConflict = errors.New("conflicting move")

// Move is the change of a volume's ID from Source to Destination, through two joint IDs. The lease of a joint
// ID consists of the leases of both, so the IDs of any two consecutive steps exclude each other.
type Move struct{ Source, Destination VolumeID }

// GetPrepareID returns the first joint ID. Its tokens and lookups are those of Source.
func (m Move) GetPrepareID() VolumeID { return m.buildJointID(m.Source, phasePrepare) }

// GetCommitID returns the second joint ID. Its tokens and lookups are those of Destination.
func (m Move) GetCommitID() VolumeID { return m.buildJointID(m.Destination, phaseCommit) }

func (m Move) buildJointID(id VolumeID, phase string) VolumeID {
	destinationSuffix := m.Destination.text[len(m.Destination.text)-suffixLength:]
	id.text = jointIDPrefix + m.Source.text[len(volumeIDPrefix):] + "." + destinationSuffix + "." + phase
	return id
}

func (m Move) listSteps() []VolumeID {
	return []VolumeID{m.Source, m.GetPrepareID(), m.GetCommitID(), m.Destination}
}

func isJointID(text string) bool { return strings.HasPrefix(text, jointIDPrefix) }

// parseMove takes the text of a joint ID, and ignores its phase.
func parseMove(text string) (move Move, isValid bool) {
	if !isJointID(text) || strings.Count(text, ".") != 4 {
		return Move{}, false
	}
	fields := strings.Split(text, ".")
	source, sourceError := ParseVolumeID(volumeIDPrefix + fields[1] + "." + fields[2])
	destination, destinationError := ParseVolumeID(volumeIDPrefix + fields[1] + "." + fields[3])
	isValid = sourceError == nil && destinationError == nil && source != destination && source.clusterTag == destination.clusterTag
	return Move{source, destination}, isValid
}

func parseJointID(text string) (VolumeID, error) {
	if move, isValid := parseMove(text); isValid {
		for _, id := range move.listSteps() {
			if id.text == text {
				return id, nil
			}
		}
	}
	return VolumeID{}, fmt.Errorf("%w %.100q: the joint ID is truncated or altered", ErrInvalidVolumeID, text)
}

// FindGuardID returns the part of a joint ID to which Map.Resolve does not resolve it.
func FindGuardID(id VolumeID) (guard VolumeID, isJoint bool) {
	if !isJointID(id.text) {
		return VolumeID{}, false
	}
	move, _ := parseMove(id.text)
	if id.key == move.Source.key {
		return move.Destination, true
	}
	return move.Source, true
}

// PlanMove returns the move of id to the home of replicaLocations. If that is its home, Destination equals Source.
// Equal arguments give an equal move. For a joint ID it returns the move in progress, and replicaLocations may be empty.
func (m *Map) PlanMove(id VolumeID, replicaLocations []string) (Move, error) {
	if _, err := m.Resolve(id); err != nil {
		return Move{}, err
	}
	current, isJoint := parseMove(id.text)
	if isJoint && len(replicaLocations) == 0 {
		return current, nil
	}
	seed := sha256.Sum256([]byte("volease move v1\n" + id.text))
	destination, err := m.GenerateVolumeID(id.Name(), replicaLocations, bytes.NewReader(seed[:]))
	switch {
	case err != nil:
		return Move{}, err
	case isJoint && destination.homeLabel != current.Destination.homeLabel:
		return Move{}, fmt.Errorf("%w: %s is moving to another home; finish that move first, without replica locations", ErrMoveConflict, id)
	case isJoint:
		return current, nil
	case destination.homeLabel == id.homeLabel:
		return Move{id, id}, nil
	default:
		return Move{id, destination}, nil
	}
}

// AdvanceVolumeID returns offered if it directly follows stored, and stored if offered is the same or an earlier step.
func AdvanceVolumeID(stored, offered VolumeID) (VolumeID, error) {
	storedMove, isStoredJoint := parseMove(stored.text)
	offeredMove, isOfferedJoint := parseMove(offered.text)
	steps := []VolumeID{stored}
	switch {
	case isStoredJoint:
		steps = storedMove.listSteps()
	case isOfferedJoint:
		steps = offeredMove.listSteps()
	}
	if isStoredJoint && isOfferedJoint && offeredMove.Source == storedMove.Destination {
		// The next move has begun at a replica that had the last step of this one.
		steps[len(steps)-1] = offeredMove.GetPrepareID()
	}
	storedIndex := slices.Index(steps, stored)
	offeredIndex := slices.Index(steps, offered)
	switch {
	case storedIndex < 0 || offeredIndex < 0 || offeredIndex > storedIndex+1 || offered == storedMove.Source:
		return VolumeID{}, fmt.Errorf("%w: the stored ID %s cannot advance to %s; repeat the move with the stored ID", ErrMoveConflict, stored, offered)
	case offeredIndex > storedIndex:
		return offered, nil
	default:
		return stored, nil
	}
}
