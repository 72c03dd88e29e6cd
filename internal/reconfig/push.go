package reconfig

import (
	"fmt"
	"maps"
	"time"

	"github.com/jinhae-cloud/volease/internal/placement"
)

// PushInterval is the pause between two runs of Push in a long-running command.
const PushInterval = time.Second

// Result is the state in which a procedure left the cluster.
type Result struct {
	// Map is the newest version in the store.
	Map *placement.Map
	// IsChanged reports whether the procedure committed a version.
	IsChanged bool
	// Retired lists the acceptors that the procedure removed from the map.
	Retired []placement.Acceptor
	// Lagging lists the acceptors of Map that have not confirmed a push of it. They fetch it
	// from their peers when they return.
	Lagging []Blocker
}

// Push gives the newest map in the store to each of its acceptors that answers (C4). It is
// how a new cluster starts, and how a cell with too few stored maps recovers.
func Push(environment Environment) (Result, error) {
	head, err := environment.LoadMap()
	if err != nil {
		return Result{}, err
	}
	return publishMap(environment, head, head)
}

// publishMap pushes head to its own acceptors and to those of previous, which then refuse
// the configurations that they have left.
func publishMap(environment Environment, previous, head *placement.Map) (Result, error) {
	environment.ReportProgress(Progress{Step: StepPublish, Version: head.Version})
	reports, err := syncAcceptors(environment, head, mergeAcceptors(head, previous))
	if err != nil {
		return Result{}, err
	}
	result := Result{Map: head, IsChanged: head.Version != previous.Version, Retired: ListAbsentAcceptors(previous.Acceptors, head)}
	for _, acceptor := range head.Acceptors {
		if reason := reports.checkStored(acceptor.ID, head); reason != "" {
			result.Lagging = append(result.Lagging, Blocker{acceptor, reason})
		}
	}
	return result, nil
}

// reportSet is the result of one pass over acceptors.
type reportSet map[placement.MemberID]Report

// checkStored returns why member has not confirmed a push of head, or "".
func (r reportSet) checkStored(member placement.MemberID, head *placement.Map) Reason {
	switch report, found := r[member]; {
	case !found:
		return ReasonUnreachable
	case !report.IsPushed || report.StoredVersion < head.Version:
		return ReasonNotStored
	}
	return ""
}

// selectAnswering returns the acceptors that are in r.
func (r reportSet) selectAnswering(acceptors []placement.Acceptor) []placement.Acceptor {
	var answering []placement.Acceptor
	for _, acceptor := range acceptors {
		if _, found := r[acceptor.ID]; found {
			answering = append(answering, acceptor)
		}
	}
	return answering
}

// syncAcceptors pushes head to the acceptors that need it, and returns their reports. It
// fails with ErrConflict if head is no longer the newest version.
func syncAcceptors(environment Environment, head *placement.Map, acceptors []placement.Acceptor) (reportSet, error) {
	answers, err := environment.QueryAcceptors(acceptors)
	if err != nil {
		return nil, err
	}
	reports := reportSet(answers)
	// C4: the store is read after the incarnations are known.
	loaded, err := environment.LoadMap()
	if err != nil {
		return nil, err
	}
	if loaded.Version != head.Version {
		return nil, fmt.Errorf("%w: the store has version %d, expected %d", ErrConflict, loaded.Version, head.Version)
	}
	var targets []PushTarget
	var pushed []placement.Acceptor
	hash := head.ComputeHash()
	for _, acceptor := range reports.selectAnswering(acceptors) {
		report := reports[acceptor.ID]
		if report.StoredVersion > head.Version || (report.StoredVersion == head.Version && report.StoredHash != hash) {
			return nil, fmt.Errorf("%w: acceptor %q has a version %d that the map store, at version %d, never committed; "+
				"the store is not the cluster's own or was restored from a backup", ErrForkedChain, acceptor.Name, report.StoredVersion, head.Version)
		}
		if reports.checkStored(acceptor.ID, head) != "" {
			targets, pushed = append(targets, PushTarget{acceptor, report.Incarnation}), append(pushed, acceptor)
		}
	}
	if len(targets) == 0 {
		return reports, nil
	}
	if err := environment.PushMap(loaded, targets); err != nil {
		return nil, err
	}
	updated, err := environment.QueryAcceptors(pushed)
	maps.Copy(reports, updated)
	return reports, err
}
