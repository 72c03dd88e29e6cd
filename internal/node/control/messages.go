package control

import (
	"fmt"
	"net/netip"
	"strings"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// The endpoints of format version 1.
const (
	mapPath     = "/v1/map"
	statusPath  = "/v1/status"
	recordPath  = "/v1/record"
	comparePath = "/v1/compare"
	floorPath   = "/v1/floor"
)

// omitVolumeFloorsParameter asks for a FloorReport without VolumeFloors.
const omitVolumeFloorsParameter = "omit_volume_floors"

// maxMessageSize limits every body that is not a map document.
const maxMessageSize = 64 << 10

// SignedMap is a verified map together with the document that it was decoded from.
type SignedMap = placement.SignedMap

// State summarizes whether an acceptor can be relied on.
type State string

// The states of an acceptor, in the order in which it normally passes through them.
const (
	// StateNoMap means that the acceptor has not obtained any map.
	StateNoMap State = "no-map"
	// StateNotMember means that its map lists no acceptor with its name and address (C5).
	StateNotMember State = "not-member"
	// StateNotEnrolled means that its map does not list the ID of its state directory (M2).
	StateNotEnrolled State = "not-enrolled"
	// StateRestartWait means that R3 keeps it from voting.
	StateRestartWait State = "restart-wait"
	// StateRefilling means that it votes, but not every holder has renewed with it yet, or it has UnrecoveredCells.
	StateRefilling State = "refilling"
	// StateReady means that it votes in all its cells, has recovered their generations, and has every healthy holder's record.
	StateReady State = "ready"
)

// StateUDPUnreachable replaces the state that an acceptor reports, if it does not answer the surveyor on UDP.
const StateUDPUnreachable State = "udp-unreachable"

// Status is an acceptor's report on itself.
type Status struct {
	ID          placement.MemberID `json:"id,string"`
	Name        string             `json:"name"`
	Address     netip.AddrPort     `json:"address"`
	Incarnation uint64             `json:"incarnation,string"`
	State       State              `json:"state"`
	// MapVersion is the version that the acceptor enforces, or 0.
	MapVersion uint64 `json:"map_version"`
	// MapHash is the hash of that map, in hexadecimal.
	MapHash string `json:"map_hash,omitempty"`
	// ForkedPeers are the acceptors whose map, in the last comparison, was from another chain (C1).
	ForkedPeers []string `json:"forked_peers,omitempty"`
	ChainStatus
	// StoredVersion and StoredHash describe the map in its state directory. It is the enforced one or an ancestor.
	StoredVersion uint64 `json:"stored_version"`
	StoredHash    string `json:"stored_hash"`
	// DrainedVersion and DrainedHash describe the map that it enforced one restart wait ago (M4).
	DrainedVersion uint64 `json:"drained_version"`
	DrainedHash    string `json:"drained_hash,omitempty"`
	// DirectoryID is zero for a build with a map store. IsEnrolled reports whether the acceptor votes under its map (M2).
	DirectoryID placement.DirectoryID `json:"directory_id,omitzero"`
	IsEnrolled  bool                  `json:"enrolled"`
	// StoreError is the failure of its last attempt to store its state.
	StoreError      string `json:"store_error,omitempty"`
	CellCount       int    `json:"cell_count"`
	VotingCellCount int    `json:"voting_cell_count"`

	Uptime          time.Duration `json:"uptime_ns"`
	RestartWaitLeft time.Duration `json:"restart_wait_left_ns"`
	// RefillLeft includes RestartWaitLeft.
	RefillLeft       time.Duration `json:"refill_left_ns"`
	RecordCount      int           `json:"record_count"`
	OwnerCount       int           `json:"owner_count"`
	MinRenewalMargin time.Duration `json:"min_renewal_margin_ns"`
	// InventoryCheck is nil unless a controller has recently published one.
	InventoryCheck *InventoryCheck `json:"inventory_check,omitempty"`
	// FailedLeaseCount counts the leases that this incarnation has seen end without a deliberate release.
	FailedLeaseCount uint64 `json:"failed_lease_count"`
	// LapseReportCount counts the lapses that it has reported as a monitor, and EarlyExpiryCount the reports that have expired records here.
	LapseReportCount uint64 `json:"lapse_report_count,omitempty"`
	EarlyExpiryCount uint64 `json:"early_expiry_count,omitempty"`
	// IsHoldingDownReports is set while it reports nobody (F9, F13).
	IsHoldingDownReports bool `json:"holding_down_reports,omitempty"`
	// UnrecoveredCells has its cells in which no majority has answered a recovery pass in the epoch that it enforces (G6).
	UnrecoveredCells CellBitmap `json:"unrecovered_cells,omitempty"`
	// UnreadPeers has the members that the latest recovery pass of some cell has yet to read.
	UnreadPeers []placement.MemberID `json:"unread_peers,omitempty"`

	PrimaryKeyID uint32         `json:"primary_key_id"`
	KeyIDs       []uint32       `json:"key_ids"`
	OldKeyUse    wire.OldKeyUse `json:"old_key_use,omitzero"`
	BuildVersion string         `json:"build_version"`
	// WireFormat is the version of its datagrams.
	WireFormat int `json:"wire_format"`
	// UnreachablePorts is set by the surveyor, together with StateUDPUnreachable.
	UnreachablePorts []uint16 `json:"unreachable_udp_ports,omitempty"`
	// CutOffServers is set by the surveyor. These servers renew leases in its cells, but not with it.
	CutOffServers []string `json:"cut_off_servers,omitempty"`
	// UnreachableFor is set by the surveyor. These servers and lookup clients report that it does not answer them.
	UnreachableFor []ClientFailure `json:"unreachable_for,omitempty"`
	// PathReportCount is the number of such reports, about any members, that it stores.
	PathReportCount int `json:"path_report_count,omitempty"`
}

// IsHealthy reports whether the acceptor is ready and has no failure that needs an operator.
func (s Status) IsHealthy() bool {
	return s.State == StateReady && s.StoreError == "" && len(s.CutOffServers) == 0 && len(s.UnreachableFor) == 0 && len(s.ForkedPeers) == 0 &&
		s.describeUnknownMaps() == ""
}

// Describe returns the state, what the acceptor is waiting for, StoreError, CutOffServers and ForkedPeers.
func (s Status) Describe() string {
	description := s.describeState()
	if s.StoreError != "" {
		description += ", but cannot " + strings.ReplaceAll(s.StoreError, "\n", "; ")
	}
	if len(s.CutOffServers) > 0 {
		description += ", but gets no renewals from " + JoinLimited(s.CutOffServers) + "; check the firewalls"
	}
	var clients []string
	for _, failure := range s.UnreachableFor {
		clients = append(clients, fmt.Sprintf("%s (UDP ports %v, %v ago)", failure.Client, failure.Ports, failure.Age.Round(time.Second)))
	}
	if len(clients) > 0 {
		description += ", but is unreachable for " + JoinLimited(clients)
	}
	if len(s.ForkedPeers) > 0 {
		description += ", but its map is not from one chain with that of " + JoinLimited(s.ForkedPeers) + "; volumes can have two primaries"
	}
	return description + s.describeUnknownMaps()
}

func (s Status) describeState() string {
	const precision = 100 * time.Millisecond
	switch s.State {
	case StateNoMap:
		return "no-map: waiting for a peer's map or for `volease cluster start`"
	case StateNotMember:
		return fmt.Sprintf("not-member: map version %d has no acceptor %q at %v", s.MapVersion, s.Name, s.Address)
	case StateNotEnrolled:
		if s.MissingVersion != 0 {
			return fmt.Sprintf("not-enrolled: a peer has map version %d; if the fetch keeps failing, check cluster_public_key", s.MissingVersion)
		}
		return "not-enrolled: its state directory is new; waiting for a controller or for `volease cluster start`"
	case StateRestartWait:
		return fmt.Sprintf("restart-wait: votes in %v", s.RestartWaitLeft.Round(precision))
	case StateRefilling:
		if s.RefillLeft == 0 {
			return "refilling: reading the generations of a majority of each of its cells, over TCP"
		}
		return fmt.Sprintf("refilling: ready in %v", s.RefillLeft.Round(precision))
	case StateUDPUnreachable:
		return fmt.Sprintf("udp-unreachable: answers on TCP, but not on UDP ports %v; check the firewalls", s.UnreachablePorts)
	default:
		return string(s.State)
	}
}

// Record is one acceptor's state for one volume. It is a hint, not a lookup (R9).
type Record struct {
	// CanVote reports whether the acceptor votes in the volume's cell now.
	CanVote         bool           `json:"can_vote"`
	Exists          bool           `json:"exists"`
	PromisedCounter uint64         `json:"promised_counter"`
	Holder          string         `json:"holder"`
	HolderAddress   netip.AddrPort `json:"holder_address"`
	Token           uint64         `json:"token"`
	TimeLeft        time.Duration  `json:"time_left_ns"`
	TombstoneCount  int            `json:"tombstone_count"`
	// IsWaiterListFull is set if the acceptor would refuse a further waiter for the volume.
	IsWaiterListFull bool `json:"waiter_list_full,omitempty"`
	// IsOverdue is set if Holder has missed a heartbeat.
	IsOverdue bool `json:"overdue"`
	// IsUnrenewed is set until the first renewal by Holder, which proves that it has begun a term.
	IsUnrenewed bool `json:"unrenewed,omitempty"`
	// HolderFailover is the mode of Holder.
	HolderFailover FailoverMode `json:"holder_failover,omitempty"`
	// LapsedHolder names the last holder of a free record, if a report of its lapse has expired that (F5).
	LapsedHolder string `json:"lapsed_holder,omitempty"`
	// Generation is the highest that the acceptor has, as "token.sequence".
	Generation  string      `json:"generation,omitempty"`
	StaleCopies []StaleCopy `json:"stale_copies,omitempty"`
}

// StaleCopy is a server that was refused for its generation, and has not asked with a current one since (G3).
type StaleCopy struct {
	Server string `json:"server"`
	// Generation is empty if the server stated none.
	Generation string        `json:"generation"`
	RefusedAgo time.Duration `json:"refused_ago_ns"`
}

// Versions is what two acceptors exchange to compare maps.
type Versions struct {
	ID         placement.MemberID `json:"id,string"`
	MapVersion uint64             `json:"map_version"`
	// StoredVersion is 0 unless the sender has kept the directory of a release with a map store, and no migration has begun.
	StoredVersion uint64 `json:"stored_version"`
	MapHash       string `json:"map_hash,omitempty"`
	// Address is where the sender serves its map.
	Address netip.AddrPort `json:"address,omitzero"`
	// IsForked is set in an answer if the map of the request is not in the chain of the answering acceptor.
	IsForked bool `json:"forked,omitempty"`
	// UnchangedCells is set in an answer with a later MapVersion than the request; see FindUnchangedCells. Earlier releases omit it.
	UnchangedCells CellRanges `json:"unchanged_cells,omitempty"`
}

// FloorReport is what an acceptor contributes to a peer's floor of fencing tokens.
type FloorReport struct {
	HighestCounter uint64 `json:"highest_counter"`
	// HasVolumeFloors tells that HighestCounter does not cover some volumes. The recovery pages list them.
	HasVolumeFloors bool `json:"has_volume_floors,omitempty"`
	// VolumeFloors holds their highest counters if either acceptor is of release d0ca6e42, which lacks omitVolumeFloorsParameter.
	VolumeFloors map[placement.VolumeKey]uint64 `json:"volume_floors,omitempty"`
	// WallClock is in microseconds since 1970.
	WallClock int64 `json:"wall_clock_us"`
}
