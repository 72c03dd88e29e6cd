package history

import "time"

// FaultKind is the `do` of a scenario event. A kind that does not affect which hosts can
// talk is a mark on the timeline: the effect of a kill, for example, comes from
// RecordStop and RecordStart.
type FaultKind string

// The fault kinds that affect which hosts can talk.
const (
	FaultPause     FaultKind = "pause"     // Hosts
	FaultCPULimit  FaultKind = "cpu_limit" // Hosts
	FaultPartition FaultKind = "partition" // Sides
	FaultLink      FaultKind = "link"      // From, To, BothWays, Impairment
	FaultHold      FaultKind = "hold"      // From, To, BothWays
	// FaultCatchUp is not an event. The acceptors of Hosts may not vote (M2), because other faults
	// keep them from the enrolment or the map that they need.
	FaultCatchUp FaultKind = "catch_up"
)

// FaultLookupSurge marks the overload that unknown_lookup_share_outside_surges leaves out.
const FaultLookupSurge FaultKind = "lookup_surge"

// FaultEmptySet marks the instant at which a set that an event or a checkpoint names turned out to have no member.
const FaultEmptySet FaultKind = "empty_set"

// Impairment is the effect of a link fault on the flows that it selects. Zero values
// mean no effect.
type Impairment struct {
	Loss           float64       `json:"loss,omitempty"`
	Corrupt        float64       `json:"corrupt,omitempty"`
	MaxDelay       time.Duration `json:"max_delay_ns,omitempty"`
	KbitPerSecond  float64       `json:"kbit_s,omitempty"`
	MaxPacketBytes int           `json:"max_packet_bytes,omitempty"`
	// SparesFlows is set if the fault hits only a share of the flows.
	SparesFlows bool `json:"spares_flows,omitempty"`
}

// Fault is one interval of the fault timeline. An event with `spread` or `repeat` is
// several Faults.
type Fault struct {
	Kind FaultKind `json:"kind"`
	// Label describes the event in reports. Faults with equal labels and overlapping or
	// close intervals are shown as one mark.
	Label string `json:"label,omitempty"`
	Start Time   `json:"start"`
	// End is Never for a permanent fault.
	End Time `json:"end"`
	// OutOfModel is `in_model: false`. It applies to Hosts; if Hosts is empty, to From and
	// To, or to all Sides but the largest.
	OutOfModel bool     `json:"out_of_model,omitempty"`
	Hosts      []HostID `json:"hosts,omitempty"`
	// Sides cannot reach each other. A host on no side reaches all.
	Sides [][]HostID `json:"sides,omitempty"`
	// FromAll and ToAll stand for a list of all hosts.
	FromAll    bool       `json:"from_all,omitempty"`
	ToAll      bool       `json:"to_all,omitempty"`
	From       []HostID   `json:"from,omitempty"`
	To         []HostID   `json:"to,omitempty"`
	BothWays   bool       `json:"both_ways,omitempty"`
	Impairment Impairment `json:"impairment,omitzero"`
}

// FaultID identifies a fault within the Recorder that returned it.
type FaultID int
