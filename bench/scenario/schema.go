package scenario

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// SchemaVersion is the only supported value of the schema key.
const SchemaVersion = 1

// Values of Scenario.Start.
const (
	StartWarm = "warm"
	StartCold = "cold"
)

// Built-in set names.
const (
	SetAll  = "all"
	SetRest = "rest" // a side of a partition or an end of a link: every host not named by the event
)

// Scenario is one scenario file.
type Scenario struct {
	Schema     int                  `yaml:"schema"`
	Name       string               `yaml:"name"`
	Summary    string               `yaml:"summary"`
	ModeledOn  Names                `yaml:"modeled_on"`
	Seed       uint64               `yaml:"seed"`
	Start      string               `yaml:"start"`
	Duration   Seconds              `yaml:"duration_s"`
	Timing     Timing               `yaml:"timing"`
	Topology   Topology             `yaml:"topology"`
	Volumes    Volumes              `yaml:"volumes"`
	Clocks     Clocks               `yaml:"clocks"`
	Lookups    Lookups              `yaml:"lookups"`
	Churn      Churn                `yaml:"churn"`
	HostSets   map[string]HostSet   `yaml:"host_sets"`
	VolumeSets map[string]VolumeSet `yaml:"volume_sets"`
	Events     []Event              `yaml:"events"`
	Expect     Expect               `yaml:"expect"`
}

// Timing holds the lease settings of the cluster.
type Timing struct {
	Lease Seconds `yaml:"lease_s"`
	Renew Seconds `yaml:"renew_s"`
	// FailoverTimeout is the servers' volease.Config.FailoverTimeout.
	FailoverTimeout Seconds `yaml:"failover_timeout_s"`
}

// ConvertToPlacement returns the timing of the cluster map.
func (t Timing) ConvertToPlacement() placement.Timing {
	return placement.Timing{LeaseDuration: t.Lease.Duration(), RenewInterval: t.Renew.Duration(), MaxLeaseDuration: t.Lease.Duration()}
}

// Topology describes the hosts and the network between them.
type Topology struct {
	Zones            []ZoneSpec `yaml:"zones"`
	VMCount          int        `yaml:"vms"`
	RoundTrips       RoundTrips `yaml:"rtt_ms"`
	AcceptorsPerRack int        `yaml:"acceptors_per_rack"`
	VMsPerHost       int        `yaml:"vms_per_host"`
	// HasDedicatedAcceptors keeps replicas off the hosts with an acceptor.
	HasDedicatedAcceptors bool `yaml:"dedicated_acceptors"`
	// Bottleneck is nil if the packet rate is unlimited.
	Bottleneck *Bottleneck `yaml:"bottleneck"`
}

// ZoneSpec is one entry of topology.zones.
type ZoneSpec struct {
	Name string    `yaml:"name"`
	Pods []PodSpec `yaml:"pods"`
}

// PodSpec describes Count identical pods.
type PodSpec struct {
	Count     int   `yaml:"count"`
	RackSizes []int `yaml:"racks"`
}

// RoundTrips holds the base round-trip time for each smallest shared level.
type RoundTrips struct {
	Rack   Milliseconds `yaml:"rack"`
	Pod    Milliseconds `yaml:"pod"`
	Zone   Milliseconds `yaml:"zone"`
	Region Milliseconds `yaml:"region"`
}

// Volumes describes the initial volumes and their replicas.
type Volumes struct {
	Count          int            `yaml:"count"`
	CandidateCount int            `yaml:"candidates"`
	Skew           Skew           `yaml:"skew"`
	Secondary      Secondary      `yaml:"secondary"`
	Templates      []NameTemplate `yaml:"ids"`
	// RandomCellShare is the share of IDs whose cell does not depend on the racks of the replicas.
	RandomCellShare float64 `yaml:"random_cell_share"`
	// HasGenerations gives each volume two copies that follow G1 to G4. Only the simulator models them.
	HasGenerations bool `yaml:"generations"`
}

// Skew is the log-normal distribution of primaries per server. MaxTimesMean 0 means no cap.
type Skew struct {
	Sigma        float64 `yaml:"sigma"`
	MaxTimesMean float64 `yaml:"max_x_mean"`
}

// Secondary holds the relative weights of the locations of a secondary.
type Secondary struct {
	SamePod   float64 `yaml:"same_pod"`
	OtherPod  float64 `yaml:"other_pod"`
	OtherZone float64 `yaml:"other_zone"`
	PeerLimit int     `yaml:"peers"`
}

// NameTemplate is a weighted template for volume names.
type NameTemplate struct {
	Weight float64 `yaml:"weight"`
	Shape  string  `yaml:"shape"`
}

// Values of Clocks.Drift.
const (
	DriftUniform  = "uniform"
	DriftExtremes = "extremes"
)

// Clocks describes the clock errors of the hosts.
type Clocks struct {
	Drift      string  `yaml:"drift"`
	PPM        float64 `yaml:"ppm"`
	WallOffset Seconds `yaml:"wall_offset_s"`
}

// Lookups describes the lookup workload.
type Lookups struct {
	// ReplicaPoll 0 means that replicas do not watch their volumes.
	ReplicaPoll  Seconds      `yaml:"replica_poll_s"`
	VMPerSecond  float64      `yaml:"vm_per_s"`
	ZipfExponent float64      `yaml:"zipf"`
	Hot          HotKeys      `yaml:"hot"`
	MissingShare float64      `yaml:"missing_share"`
	Timeout      Milliseconds `yaml:"timeout_ms"`
	Retry        Retry        `yaml:"retry"`
	// VMsWatch makes VMs watch every initial volume from time 0, and never call WaitForHolder.
	VMsWatch bool `yaml:"vms_watch"`
}

// HotKeys gives Share of the VM lookups to the volumes with an index below Count.
type HotKeys struct {
	Count int     `yaml:"keys"`
	Share float64 `yaml:"share"`
}

// Retry is the policy of a VM after a timeout or an "unknown" answer.
type Retry struct {
	After   Milliseconds `yaml:"after_ms"`
	Backoff float64      `yaml:"backoff"`
	Limit   int          `yaml:"limit"`
}

// maxRetryDelay bounds exponential backoff; it exceeds the longest run.
const maxRetryDelay = 2 * maxDurationSeconds * time.Second

// GetDelay returns the delay before the next retry of a lookup that has been retried
// retryCount times. It returns false once the limit is reached.
func (r Retry) GetDelay(retryCount int) (time.Duration, bool) {
	delay := float64(r.After.Duration())
	for range retryCount {
		delay = min(delay*r.Backoff, float64(maxRetryDelay))
	}
	return time.Duration(delay), retryCount < r.Limit
}

// Churn holds fleet-wide Poisson rates.
type Churn struct {
	CreatePerSecond   float64 `yaml:"create_per_s"`
	DeletePerSecond   float64 `yaml:"delete_per_s"`
	HandoverPerSecond float64 `yaml:"handover_per_s"`
}

// Role says what a host runs.
type Role string

// The roles of hosts.
const (
	RoleServer Role = "server"
	RoleVM     Role = "vm"
)

// Values of HostSet.Part.
const (
	PartMinority = "minority"
	PartMajority = "majority"
	PartAll      = "all"
)

// HostSet selects hosts: all filters apply, then at most one of Share, Count and Busiest.
// A zero field is absent. Load defines a set {In: location} for every location that the file
// uses in place of a set name, so each reference is SetAll or a key of Scenario.HostSets.
type HostSet struct {
	// In lists locations (zone, zone/pN or zone/pN/rN) or host sets.
	In Names `yaml:"in"`
	// Role is empty when the file does not give it, which selects servers.
	Role           Role    `yaml:"role"`
	HasAcceptor    *bool   `yaml:"has_acceptor"`
	Except         Names   `yaml:"except"`
	HolderOf       string  `yaml:"holder_of"`
	OtherReplicaOf string  `yaml:"other_replica_of"`
	CellOf         string  `yaml:"cell_of"`
	Part           string  `yaml:"part"`
	Share          float64 `yaml:"share"`
	Count          int     `yaml:"count"`
	// Busiest selects this many servers with the most leases.
	Busiest int `yaml:"busiest"`
}

// VolumeSet selects volumes: all filters apply, then at most one of Share and Count. Each
// Names field is a union of host sets.
type VolumeSet struct {
	HeldIn         Names   `yaml:"held_in"`
	HeldOutside    Names   `yaml:"held_outside"`
	ReplicaIn      Names   `yaml:"replica_in"`
	BothReplicasIn Names   `yaml:"both_replicas_in"`
	Hot            *bool   `yaml:"hot"`
	Share          float64 `yaml:"share"`
	Count          int     `yaml:"count"`
}

// PromiseNames lists the checks that expect may name.
var PromiseNames = []string{
	"no_overlap", "stops_first", "restart_wait", "survives_minority",
	"grant_in_5s", "release_at_once", "lookup_not_stale", "token_order", "no_stale_grant",
}

// Expect lists the promises to check.
type Expect struct {
	Always      Names        `yaml:"always"`
	Checkpoints []Checkpoint `yaml:"checkpoints"`
}

// Checkpoint is a window that is reported separately. Volumes defaults to SetAll.
type Checkpoint struct {
	Promise string  `yaml:"promise"`
	Volumes string  `yaml:"volumes"`
	From    Seconds `yaml:"from"`
	At      Seconds `yaml:"at"`
}
