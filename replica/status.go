package replica

import (
	"slices"
	"strings"

	"github.com/jinhae-cloud/volease"
)

// Role is what a copy knows about itself.
type Role string

// The roles.
const (
	RolePrimary Role = "primary"
	// RoleSecondary has a generation that the cell has not refused. Only the primary knows whether it is current.
	RoleSecondary  Role = "secondary"
	RoleStale      Role = "stale"
	RoleRebuilding Role = "rebuilding"
	RoleEmpty      Role = "empty"
	// RoleFailed cannot store its state, or is closed.
	RoleFailed Role = "failed"
)

// PeerState is what the primary knows about the copy on a peer.
type PeerState string

// The states of a peer.
const (
	PeerDisconnected PeerState = "disconnected"
	// PeerQueued waits for one of HostConfig.MaxResynchronizations.
	PeerQueued          PeerState = "queued"
	PeerResynchronizing PeerState = "resynchronizing"
	// PeerCurrent has equal data, and can become primary.
	PeerCurrent PeerState = "current"
)

// Status describes one copy.
type Status struct {
	Volume     volease.VolumeID   `json:"volume"`
	ID         CopyID             `json:"id"`
	Role       Role               `json:"role"`
	Generation volease.Generation `json:"generation"`
	// Members has the known IDs of the stored replica set.
	Members []CopyID `json:"members"`
	// The remaining fields are set only for RolePrimary. CurrentCopyCount includes the primary.
	CurrentCopyCount int `json:"current_copy_count"`
	// IsSuspended means that requests wait until the term resumes or ends.
	IsSuspended bool `json:"is_suspended"`
	// IsDegraded means that there are fewer other current copies than peers.
	IsDegraded bool         `json:"is_degraded"`
	Peers      []PeerStatus `json:"peers"`
}

// PeerStatus describes the copy on one peer.
type PeerStatus struct {
	Server string `json:"server"`
	// ID is empty while the copy does not answer.
	ID    CopyID    `json:"id"`
	State PeerState `json:"state"`
	// IsRemoved means that SetPeers has removed the server, and that Term.WaitForPeers would still wait.
	IsRemoved bool `json:"is_removed"`
	// Error tells why the last session failed, until one succeeds.
	Error string `json:"error,omitzero"`
}

// GetStatus waits for neither the disk nor the network.
func (c *Copy) GetStatus() Status {
	stored := c.state.getSnapshot()
	status := Status{Volume: c.config.Volume, ID: c.ID(), Generation: stored.Generation, Members: slices.Clone(stored.Members)}
	switch term, refused := c.getHeldTerm(), c.staleGeneration.Load(); {
	case stored.err != nil:
		status.Role = RoleFailed
	case term != nil:
		status.Role, status.CurrentCopyCount, status.IsSuspended = RolePrimary, 1, !term.lease.IsValid()
		for _, l := range term.links.listLinks() {
			peer := l.getStatus()
			if status.Peers = append(status.Peers, peer); peer.State == PeerCurrent {
				status.CurrentCopyCount++
			}
		}
		status.IsDegraded = status.CurrentCopyCount <= len(c.getPeers())
	case stored.IsRebuilding:
		status.Role = RoleRebuilding
	case !stored.HasGeneration:
		status.Role = RoleEmpty
	case stored.IsRolledBack, stored.isCopied() && !stored.isSoleCopy(), refused != nil && *refused == stored.Generation:
		status.Role = RoleStale
	default:
		status.Role = RoleSecondary
	}
	return status
}

func (l *link) getStatus() PeerStatus {
	c := l.term.owner
	status := PeerStatus{Server: l.server, State: PeerDisconnected, IsRemoved: !c.hasPeer(l.server)}
	if err := l.lastError.Load(); err != nil {
		status.Error = (*err).Error()
	}
	m := l.mirror.Load()
	if m == nil {
		return status
	}
	status.ID = m.report.ID
	// A current copy stays so during an advance, before it has stored the new generation.
	isMember := slices.Contains(c.state.getSnapshot().Members, status.ID)
	switch s := l.term.mirrors.getState(m); {
	case m.ctx.Err() != nil:
	case s.hasBeenCurrent && isMember, len(l.term.listCurrentMirrors([]string{l.server})) > 0:
		status.State = PeerCurrent
	case s.isCopying, s.hasEqualData():
		status.State = PeerResynchronizing
	default:
		status.State = PeerQueued
	}
	return status
}

// ListStatuses returns the status of each open copy, sorted by volume.
func (h *Host) ListStatuses() []Status {
	copies := h.listCopies()
	slices.SortFunc(copies, func(a, b *Copy) int { return strings.Compare(a.volume, b.volume) })
	statuses := make([]Status, len(copies))
	for index, c := range copies {
		statuses[index] = c.GetStatus()
	}
	return statuses
}

// CountDegradedVolumes returns the number of primaries with Status.IsDegraded. Export it as a gauge.
func (h *Host) CountDegradedVolumes() (count int) {
	for _, c := range h.listCopies() {
		if c.GetStatus().IsDegraded {
			count++
		}
	}
	return count
}
