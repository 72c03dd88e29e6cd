package reconfig

import (
	"errors"
	"fmt"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// PushInterval is the pause between two runs of Push in a long-running command.
const PushInterval = time.Second

// ErrUnpublished means that too few acceptors have confirmed the newest version in the store.
var ErrUnpublished = errors.New("the acceptors have not confirmed the newest map")

// Result is the state in which a procedure left the cluster.
type Result struct {
	// Map is the newest version in the store.
	Map *placement.Map
	// IsChanged reports whether the procedure committed a version.
	IsChanged bool
	// Retired lists the acceptors that the procedure, or else the last change, removed from the map.
	Retired []placement.Acceptor
	// Lagging lists the acceptors of Map that have not confirmed a push of it. They fetch it
	// from their peers when they return.
	Lagging []Blocker
}

// Push gives the newest map in the store to each of its acceptors that answers (C4). It is
// how a new cluster starts, and how a cell with too few stored maps recovers.
func Push(environment Environment) (Result, error) {
	p, err := startProcedure(environment, Request{})
	if err != nil {
		return Result{}, err
	}
	return p.pushOnce()
}

// PushUnattended is Push for a process that nobody watches. Another store may have superseded
// this one, so it pushes only configurations that their members confirm (C4). Bug 389 is the case that this does not cover.
func PushUnattended(environment Environment) (Result, error) {
	p, err := startProcedure(environment, Request{})
	if err != nil {
		return Result{}, err
	}
	p.startsNoChange, p.isUnattended = true, true
	return p.pushOnce()
}

func (p *procedure) pushOnce() (Result, error) {
	p.environment.ReportProgress(Progress{Step: StepPublish, Version: p.head.Version})
	if _, err := p.syncAcceptors(p.head.Acceptors); err != nil {
		return Result{}, err
	}
	if p.survey.retryDelay > 0 {
		if err := p.environment.Sleep(p.survey.retryDelay); err != nil {
			return Result{}, err
		}
		if _, err := p.syncAcceptors(p.head.Acceptors); err != nil {
			return Result{}, err
		}
	}
	return Result{Map: p.head, Lagging: p.listLagging()}, nil
}

// LoadPublished returns the newest map in the store if the acceptors hold it, and otherwise an error that
// wraps ErrUnpublished. A version that exists only in the store and in clients would be lost with the store (C1).
func LoadPublished(environment Environment) (*placement.Map, error) {
	head, err := environment.LoadMap()
	if err != nil {
		return nil, err
	}
	reports, _, err := QueryChain(environment, head, head.Acceptors)
	if err != nil {
		return nil, err
	}
	pendingCount, _ := findMissingMajorities(head, listCellsChangedSince(head, findLastChangeVersion(head)), nil, func(member placement.MemberID) Reason {
		return reportSet(reports).checkStoredVersion(member, head.Version)
	})
	// Version 1 has no alternative.
	if pendingCount > 0 && head.Version > 1 {
		return nil, fmt.Errorf("%w: %d cells have no majority that answers with version %d", ErrUnpublished, pendingCount, head.Version)
	}
	return head, nil
}

// QueryChain returns the reports of acceptors, and the result of a later LoadMap. It fails with ErrConflict
// if head is no longer the newest version, and if an acceptor has a version that is not in the chain of head.
func QueryChain(environment Environment, head *placement.Map, acceptors []placement.Acceptor) (map[placement.MemberID]Report, *placement.Map, error) {
	reports, err := environment.QueryAcceptors(acceptors)
	if err != nil {
		return nil, nil, err
	}
	// C4: the store is read after the incarnations are known.
	loaded, err := environment.LoadMap()
	if err != nil {
		return nil, nil, err
	}
	if loaded.Version != head.Version {
		return nil, nil, fmt.Errorf("%w: the store has version %d, expected %d", ErrConflict, loaded.Version, head.Version)
	}
	for _, acceptor := range acceptors {
		report := reports[acceptor.ID]
		version := max(report.StoredVersion, report.MapVersion)
		if version > head.Version || head.Contradicts(report.StoredVersion, report.StoredHash) || head.Contradicts(report.MapVersion, report.MapHash) {
			return nil, nil, fmt.Errorf("%w: acceptor %q has a version %d that the map store, at version %d, never committed; "+
				"the store is not the cluster's own or was restored from a backup", placement.ErrForkedChain, acceptor.Name, version, head.Version)
		}
	}
	return reports, loaded, nil
}
