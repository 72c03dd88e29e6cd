package history

import (
	"math"
	"time"
)

// Time is a reading of the reference clock, in nanoseconds. In a History it counts from
// the scenario's time 0.
type Time int64

// Never is later than every recorded Time.
const Never Time = math.MaxInt64

// Add returns the time that is duration after t. Never stays Never.
func (t Time) Add(duration time.Duration) Time {
	if t == Never {
		return Never
	}
	return t + Time(duration)
}

// Sub returns the duration from earlier to t.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t - earlier) }

// HostID is an index in Manifest.Hosts. Storage hosts and VMs share one index space.
type HostID int32

// NoHost is the holder in the answer "unknown".
const NoHost HostID = -1

// VolumeIndex identifies a volume within a run. Indexes are dense, start at 0 and are never
// reused: a recreated volume has a new one.
type VolumeIndex int32

// NoVolume is the volume of a lookup for an ID that does not exist.
const NoVolume VolumeIndex = -1

// Limits on the indexes in a history.
const (
	MaxVolumeCount = 1 << 27
	MaxHostCount   = 1 << 22
	MaxCellCount   = 1 << 22
)

// Role is the kind of a process on a host.
type Role uint8

// The roles. VMs always count as running.
const (
	RoleServer Role = iota
	RoleAcceptor
	RoleVM
	RoleCount = 3
)

// Host is a storage host or a VM.
type Host struct {
	Name string `json:"name"`
	// Zone, Pod and Rack are indexes that are unique in the whole topology. Rack is
	// ignored for a VM.
	Zone int32 `json:"zone"`
	Pod  int32 `json:"pod"`
	Rack int32 `json:"rack"`
	IsVM bool  `json:"is_vm,omitempty"`
	// WallOffset is the error of an acceptor host's wall clock before any WallStep.
	WallOffset time.Duration `json:"wall_offset_ns,omitempty"`
}

// RoundTrips are the fault-free round trip times, by the smallest shared level.
type RoundTrips struct {
	Rack   time.Duration `json:"rack_ns"`
	Pod    time.Duration `json:"pod_ns"`
	Zone   time.Duration `json:"zone_ns"`
	Region time.Duration `json:"region_ns"`
}

// Manifest describes a run.
type Manifest struct {
	Scenario     string `json:"scenario"`
	Mode         string `json:"mode"`
	Seed         uint64 `json:"seed"`
	ProcessCount int    `json:"process_count"`
	// VolumeCount is the number of volumes at time 0. If it is 0, all declared volumes count.
	VolumeCount      int           `json:"volume_count"`
	LeaseDuration    time.Duration `json:"lease_duration_ns"`
	MaxLeaseDuration time.Duration `json:"max_lease_duration_ns"`
	// FailoverTimeout is 0 unless the servers use fast failover.
	FailoverTimeout time.Duration `json:"failover_timeout_ns,omitempty"`
	RoundTrips      RoundTrips    `json:"round_trips"`
	// Hosts includes the hosts that later events add.
	Hosts []Host `json:"hosts"`
	// Always names the checks that apply to every volume over the whole run.
	Always []string `json:"always"`
}

// CellChange is a cell's membership from At until its next change.
type CellChange struct {
	At      Time     `json:"at"`
	Cell    int32    `json:"cell"`
	Members []HostID `json:"members"`
	// NextMembers is non-empty while the cell is joint.
	NextMembers []HostID `json:"next_members,omitempty"`
	// MovedVolumes vote in this cell from At, instead of the cell of their declaration or of their previous move.
	MovedVolumes []VolumeIndex `json:"moved_volumes,omitempty"`
}

// ClockChange states that a host's local clock reads Local at reference time At, and then
// advances by Rate nanoseconds per reference nanosecond. Rate is 0 for a stopped clock.
// A host without a ClockChange has the reference clock as its local clock.
type ClockChange struct {
	Host  HostID
	At    Time
	Local int64
	Rate  float64
}

// WallStep states that Step was added to a host's wall clock.
type WallStep struct {
	At   Time          `json:"at"`
	Host HostID        `json:"host"`
	Step time.Duration `json:"step_ns"`
}

// Checkpoint is a window in which one check is reported separately.
type Checkpoint struct {
	Check string `json:"check"`
	// Label names the volume set in the report.
	Label      string        `json:"label"`
	From       Time          `json:"from"`
	At         Time          `json:"at"`
	AllVolumes bool          `json:"all_volumes,omitempty"`
	Volumes    []VolumeIndex `json:"volumes,omitempty"`
}

// Usage is the resources that one process used during a part of the measured window.
// The records of one host and role are summed, except RSSBytes, where the maximum counts.
type Usage struct {
	Host     HostID
	Role     Role
	CPU      time.Duration
	RSSBytes int64
	// PacketCount and ByteCount count sent datagrams and their payload bytes.
	PacketCount int64
	ByteCount   int64
}

// Figure is an additional named measurement for the report.
type Figure struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
}

// Add adds another record of the same host and role.
func (u *Usage) Add(other Usage) {
	u.CPU += other.CPU
	u.RSSBytes = max(u.RSSBytes, other.RSSBytes)
	u.PacketCount += other.PacketCount
	u.ByteCount += other.ByteCount
}
