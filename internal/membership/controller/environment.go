package controller

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// Environment performs a controller's I/O. Each call blocks, and an error ends the operation. A simulator runs the
// controller as a coroutine, and yields inside these calls.
type Environment interface {
	consensus.Environment
	// Observe queries the acceptors of m.
	Observe(m *placement.Map) (Observation, error)
	// Now reads a monotonic clock. No safety rule depends on it.
	Now() clock.Instant
	Sleep(duration time.Duration) error
}

// Report is an acceptor's description of itself.
type Report struct {
	DirectoryID placement.DirectoryID
	// Current is the map that the acceptor enforces, and Drained the result of consensus.Drain.GetDrained.
	Current, Drained consensus.MapID
	// IsUpgraded is that of consensus.State.
	IsUpgraded bool
	// Problem is why servers could not get the acceptor's vote if it joined a cell, such as "is in its restart wait", or empty.
	Problem         string
	IsInRestartWait bool
}

// Observation is the state of the acceptors of one map. Its functions are called only while something is to be changed, so
// they may perform I/O.
type Observation struct {
	// Reports has the acceptors that have answered under their own name.
	Reports map[placement.MemberID]Report
	// StoreErrors has the cause for each acceptor that answers, but cannot write its state or rejects the key. Such a one has no report.
	StoreErrors map[placement.MemberID]string
	// IsReady reports whether member votes in the current configuration of cell, and has its terms and generations.
	IsReady func(member placement.MemberID, cell placement.CellID) bool
	// GetHolderPaths returns the same value on each call.
	GetHolderPaths func() HolderPaths
	// HoldersFollowMap reports whether the live holders and standbys of cell can fetch and verify new versions.
	HoldersFollowMap func(cell placement.CellID) bool
	// HoldersReachJoiningMembers is called for joint cells. It also requires that the standbys reach a majority of the new set.
	HoldersReachJoiningMembers func(cell placement.CellID) bool
	// ListRunning returns those of acceptors, which have no report, that answer a peer or refuse the controller's key.
	ListRunning func(acceptors []placement.Acceptor) ([]placement.MemberID, error)
}
