package checker

import "github.com/jinhae-cloud/volease/bench/history"

// ReportVersion is the format version of report.json.
const ReportVersion = 1

// Result is the verdict on one history.
type Result struct {
	Report Report
	// Violations holds the earliest violations of each check, lost healthy leases included.
	Violations []Violation
	// StaleLookups holds the answers that failed lookup_not_stale, in time order.
	StaleLookups []history.Answer
}

// HasViolation reports whether a promise that the scenario expects was broken.
func (r *Result) HasViolation() bool { return len(r.Violations) > 0 }

// Report is the content of report.json. docs/guides/benchmarks.md defines the main fields. Among the others:
//   - unknown_lookup_share counts only the answers during which one server held the lease, had a tolerated quorum and could
//     talk promptly to the caller. unknown_call_share and unknown_watch_share are its two parts.
//   - named_lookup_ms covers the calls that named a holder. The percentiles of lookups are at most 0.8% too high.
//   - freezes_unobserved counts the takeovers that no VM watched or waited for, which freeze_ms omits.
//   - expired_in_warm_up counts the terms that expired before time 0, which healthy_leases_lost omits.
//   - volumes_never_recovered counts the volumes that have had no primary for at least 1 s at the end of the run.
//   - packets_per_s and bytes_per_s count what is sent.
type Report struct {
	Version      int     `json:"version"`
	Scenario     string  `json:"scenario"`
	Mode         string  `json:"mode"`
	Seed         uint64  `json:"seed"`
	DurationS    float64 `json:"duration_s"`
	ProcessCount int     `json:"process_count"`
	VolumeCount  int     `json:"volume_count"`

	Violations         map[string]int64 `json:"violations"`
	HealthyLeasesLost  int64            `json:"healthy_leases_lost"`
	UnknownLookupShare float64          `json:"unknown_lookup_share"`

	TakeoverLagMs Distribution `json:"takeover_lag_ms"`
	FreezeMs      Distribution `json:"freeze_ms"`
	HandoverMs    Distribution `json:"handover_ms"`
	LookupMs      Distribution `json:"lookup_ms"`
	NamedLookupMs Distribution `json:"named_lookup_ms"`

	// SuspensionMs covers the suspensions after which the term resumed, and SuspendedVolumeSeconds all of them.
	SuspensionMs           Distribution `json:"suspension_ms"`
	SuspendedVolumeSeconds float64      `json:"suspended_volume_seconds"`

	CPUCores    Resource `json:"cpu_cores"`
	RSSBytes    Resource `json:"rss_bytes"`
	PacketsPerS Resource `json:"packets_per_s"`
	BytesPerS   Resource `json:"bytes_per_s"`

	// OutOfModel and Unchecked count findings that are only reported: those under
	// `in_model: false`, and those of checks that the scenario does not expect to hold.
	OutOfModel        map[string]int64   `json:"out_of_model_violations"`
	Unchecked         map[string]int64   `json:"unchecked_violations"`
	ViolationExamples []Violation        `json:"violation_examples"`
	Checkpoints       []CheckpointReport `json:"checkpoints"`

	// MissingEvidence says why the run is no pass even without a violation.
	MissingEvidence []string `json:"missing_evidence"`

	// These hold the earliest findings of each check in OutOfModel and in Unchecked.
	OutOfModelExamples []Violation `json:"out_of_model_examples"`
	UncheckedExamples  []Violation `json:"unchecked_examples"`

	// UnknownShareOutsideSurges is nil without a lookup_surge, or if packing has dropped the times of lookups.
	UnknownShareOutsideSurges *float64 `json:"unknown_lookup_share_outside_surges,omitempty"`

	UnknownCallShare       float64  `json:"unknown_call_share"`
	UnknownWatchShare      float64  `json:"unknown_watch_share"`
	SlowLinkLateGrants     int64    `json:"slow_link_late_grants"`
	ExcusedByRival         int64    `json:"excused_by_interrupted_rival"`
	ExcusedByLostRelease   int64    `json:"excused_by_undelivered_release"`
	ExcusedByCatchUp       int64    `json:"excused_by_catch_up"`
	ExcusedByLostMonitor   int64    `json:"excused_by_lost_monitor"`
	ExpiredInWarmUp        int64    `json:"expired_in_warm_up"`
	FreezesUnobserved      int64    `json:"freezes_unobserved"`
	VolumesNeverRecovered  int64    `json:"volumes_never_recovered"`
	NeverRecoveredExamples []string `json:"never_recovered_examples"`

	Checked               Coverage           `json:"checked"`
	Machines              *MachineReport     `json:"machines,omitempty"`
	Figures               map[string]float64 `json:"figures"`
	FaultMarks            []FaultMark        `json:"fault_marks"`
	VolumesWithoutPrimary Series             `json:"volumes_without_primary"`
}

// Distribution summarizes durations, in milliseconds. Percentiles use the nearest rank.
type Distribution struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	Max   float64 `json:"max"`
}

// Resource is a total per role, and the largest value of one acceptor or server.
type Resource struct {
	Acceptors   float64 `json:"acceptors"`
	Servers     float64 `json:"servers"`
	BusiestNode float64 `json:"busiest_node"`
	VMs         float64 `json:"vms"`
}

// CheckpointReport is the result of one checkpoint.
type CheckpointReport struct {
	Promise string  `json:"promise"`
	Volumes string  `json:"volumes"`
	FromS   float64 `json:"from_s"`
	AtS     float64 `json:"at_s"`
	// VolumeCount and HeldVolumeCount count the set's volumes that are in use, and that
	// have a holder, at AtS.
	VolumeCount     int64 `json:"volume_count"`
	HeldVolumeCount int64 `json:"held_volume_count"`
	Violations      int64 `json:"violations"`
}

// Coverage says how much the checks had to judge.
type Coverage struct {
	Terms               map[string]int64 `json:"terms"`
	TermsWithWriteCheck int64            `json:"terms_with_write_check"`
	AcceptorFirstVotes  int64            `json:"acceptor_first_votes"`
	LookupCalls         int64            `json:"lookup_calls"`
	WatchObservations   int64            `json:"watch_observations"`
	LookupsFromFile     int64            `json:"-"`
	// AnswerableLookups is the denominator of unknown_lookup_share.
	AnswerableLookups int64 `json:"answerable_lookups"`
	// LookupsSpanningTerms counts merged answers of which only the first and the last
	// could be judged.
	LookupsSpanningTerms int64 `json:"lookups_spanning_terms"`
	// Cases is the number of cases of each check. A check with none was not exercised.
	Cases map[string]int64 `json:"cases"`
}

// MachineReport describes a run across machines.
type MachineReport struct {
	Count        int          `json:"count"`
	ClockErrorMs Distribution `json:"clock_error_ms"`
	// PairsInsideErrorBound counts pairs of terms whose order the clocks cannot decide.
	// Each is settled by causal order or stays unsettled.
	PairsInsideErrorBound   int64 `json:"pairs_inside_error_bound"`
	PairsSettled            int64 `json:"pairs_settled"`
	PairsUnsettled          int64 `json:"pairs_unsettled"`
	LookupsInsideErrorBound int64 `json:"lookups_inside_error_bound"`
	// StoppedCount counts the machines that stopped before the end of the run, and
	// OutageCount those that lost contact with the reference machine for a time.
	StoppedCount int `json:"stopped_count"`
	OutageCount  int `json:"outage_count"`
	// These cover everything that runs on a machine.
	TotalCPUCores   float64 `json:"total_cpu_cores"`
	BusiestCPUCores float64 `json:"busiest_cpu_cores"`
	BusiestIndex    int     `json:"busiest_index"`
	PeakCPUCores    float64 `json:"peak_cpu_cores"`
	CoreCount       int     `json:"core_count"`
}

// FaultMark is a fault for a plot. EndMs is at most the end of the run.
type FaultMark struct {
	Kind    string  `json:"kind"`
	Label   string  `json:"label"`
	StartMs float64 `json:"start_ms"`
	EndMs   float64 `json:"end_ms"`
}

// Series holds a value at every multiple of StepMs from time 0.
type Series struct {
	StepMs float64 `json:"step_ms"`
	Counts []int64 `json:"counts"`
}
