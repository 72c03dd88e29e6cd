package control

import (
	"fmt"
	"strings"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// MaxListedCount limits the items that a message or a table cell names.
const MaxListedCount = 8

// StateUnreachable is the state of an acceptor that did not answer.
const StateUnreachable State = "unreachable"

// MemberStatus is a survey's result for one acceptor of the map.
type MemberStatus struct {
	Status
	Location string `json:"location"`
	Error    string `json:"error,omitempty"`
}

// NewMemberStatus returns the status of acceptor, also if it did not answer.
func NewMemberStatus(acceptor placement.Acceptor, answer Result[Status]) MemberStatus {
	if answer.Err != nil {
		return MemberStatus{
			Status:   Status{ID: acceptor.ID, Name: acceptor.Name, Address: acceptor.Address, State: StateUnreachable},
			Location: acceptor.Location, Error: answer.Err.Error(),
		}
	}
	return MemberStatus{Status: answer.Value, Location: acceptor.Location}
}

// Describe returns the state, and the cause if the acceptor did not answer.
func (s MemberStatus) Describe() string {
	if s.Error != "" {
		return fmt.Sprintf("%s: %s", s.State, s.Error)
	}
	return s.Status.Describe()
}

// JoinLimited joins at most MaxListedCount items, and counts the rest.
func JoinLimited(items []string) string {
	if len(items) <= MaxListedCount {
		return strings.Join(items, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(items[:MaxListedCount], ", "), len(items)-MaxListedCount)
}
