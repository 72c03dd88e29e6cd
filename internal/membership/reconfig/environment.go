package reconfig

import (
	"errors"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// ErrConflict means that another operator committed a version first (C1).
var ErrConflict = errors.New("another operator changed the map")

// Environment performs the operator's I/O. Each call blocks until it is complete, and an
// error ends the procedure. A simulator runs the procedure as a coroutine (iter.Pull) and
// yields inside these calls.
type Environment interface {
	// LoadMap returns the newest version in the map store, with a linearizable read.
	LoadMap() (*placement.Map, error)
	// CommitMap stores next if the newest version is its predecessor, and otherwise returns
	// an error that wraps ErrConflict. No node may see next before it is committed.
	CommitMap(next *placement.Map) error
	// QueryAcceptors returns the reports that acceptors produced during the call. It leaves
	// out those that do not answer in time.
	QueryAcceptors(acceptors []placement.Acceptor) (map[placement.MemberID]Report, error)
	// PushMap sends m, from the last LoadMap or CommitMap, to targets and waits until each has
	// answered or timed out. An acceptor ignores a push for another incarnation.
	PushMap(m *placement.Map, targets []PushTarget) error
	// Sleep returns after at least duration on a clock whose rate is within 1%.
	Sleep(duration time.Duration) error
	// ReportProgress is called whenever the procedure starts a step or has to wait.
	ReportProgress(Progress)
}

// Report is an acceptor's answer to QueryAcceptors.
type Report struct {
	Incarnation uint64
	// StoredVersion and StoredHash describe CatchUp.GetStoredMap, and are zero without one.
	StoredVersion uint64
	StoredHash    [32]byte
	// MapVersion and MapHash describe CatchUp.GetMap, and may be zero.
	MapVersion uint64
	MapHash    [32]byte
	// IsPushed is CatchUp.IsPushed.
	IsPushed        bool
	RestartWaitLeft time.Duration
	// UnrecoveredCells is acceptor.Status.UnrecoveredCells.
	UnrecoveredCells []placement.CellID
	// IsUDPUnreachable is set if a port that leases use does not answer.
	IsUDPUnreachable bool
	// PrimaryKeyID and KeyIDs describe the acceptor's keyring.
	PrimaryKeyID uint32
	KeyIDs       []uint32
	// RefusesKey is set, instead of all other fields, if the acceptor runs and does not accept the operator's key.
	RefusesKey bool
}

// PushTarget is one incarnation of an acceptor.
type PushTarget struct {
	Acceptor    placement.Acceptor
	Incarnation uint64
}

// Step names a part of a change.
type Step string

// The steps of a change, in order.
const (
	StepPrepare Step = "prepare" // C2: waiting for the new members
	StepVerify  Step = "verify"  // C1: waiting for current members to answer with a version of the store's chain
	StepProbe   Step = "probe"   // C2: the probe version is committed; waiting for the servers to reach the new members
	StepJoint   Step = "joint"   // the joint version is committed
	StepBarrier Step = "barrier" // C3: waiting for the old members to store it
	StepWait    Step = "wait"    // C3: waiting for leases of the old configuration to expire
	StepConfirm Step = "confirm" // waiting for a voting majority of each new member set

	StepExpire   Step = "expire"   // C1: waiting for the leases that announced acceptors may have granted before they were off
	StepAnnounce Step = "announce" // C1: waiting for a majority of every cell to store a version that lists the members of new homes

	StepRecover Step = "recover" // G6: waiting for the new members to recover the generations
	StepPublish Step = "publish" // the last version is committed; waiting for a majority of each changed cell to store it
)

// Progress describes what the procedure is doing.
type Progress struct {
	Step Step
	// Version is the newest version in the store.
	Version uint64
	// CellCount is the number of cells that the step still concerns.
	CellCount int
	// Blockers are the acceptors that the step is waiting for.
	Blockers []Blocker
	// Servers are the servers that the step is waiting for.
	Servers []string
	// Duration is the length of StepWait or StepExpire.
	Duration time.Duration
}

// Blocker is an acceptor that delays a step.
type Blocker struct {
	Acceptor placement.Acceptor
	Reason   Reason
}

// Reason is why an acceptor delays a step.
type Reason string

// The reasons of a Blocker.
const (
	ReasonUnreachable Reason = "unreachable"
	ReasonNotStored   Reason = "has not stored the map"
	ReasonRestartWait Reason = "in its restart wait"
	ReasonRestarted   Reason = "restarted between the two passes"
	ReasonRefusesKey  Reason = "does not accept the key of this host"
	ReasonNoUDP       Reason = "answers on TCP, but not on all its UDP ports"
	ReasonLacksKey    Reason = "lacks a key that current members send with"
	ReasonGenerations Reason = "is reading the generations of the old members"
	ReasonWithheld    Reason = "gets no push while too few new members can vote; start them, or abort the change"
	ReasonUnstarted   Reason = "gets no automatic push of a change that no acceptor has; resume or abort the change"
	ReasonUnconfirmed Reason = "gets no automatic push while too few members of one of its cells (of any cell, if it is in none) have stored the map"

	ReasonMayHaveNewHome Reason = "returns no status, and may have a later version that adds its pod; start it, or declare it off"

	ReasonNoCensus       Reason = "answers, but has not returned its census of the holders"
	ReasonUnknownHolders Reason = "gets no push of a change while too few old members return their census of the holders"

	ReasonUnconfirmedServers Reason = "gets no push of a change while a server has not confirmed that it reaches the new members; resume or abort the change"
)
