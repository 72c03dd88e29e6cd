package history

import (
	"math"
	"strconv"
	"time"
)

// NoTime precedes every recorded Time.
const NoTime Time = math.MinInt64

// EndReason is why a term ended.
type EndReason uint8

// The end reasons.
const (
	EndRunning EndReason = iota
	EndReleased
	EndExpired
	EndCrashed
	EndReasonCount = 4
)

func (r EndReason) String() string {
	return [EndReasonCount]string{"running", "released", "expired", "crashed"}[r]
}

// Term is one tenure of one server. It is valid from Start to End, except during its Suspensions.
type Term struct {
	Volume VolumeIndex
	Host   HostID
	Token  uint64
	Start  Time
	// End is the last valid instant.
	End Time
	// SuspendedTail is the time from End to the nominal end. It is 0 without fast failover.
	SuspendedTail time.Duration
	// Deadline is the last deadline that the holder was given, regardless of its liveness lease.
	Deadline Time
	// ReleaseCall is when the application asked for the release; the nominal end if there was none.
	ReleaseCall Time
	// EarlyEnd is when the API reported an expiry before Deadline, or Never.
	EarlyEnd Time
	// LastPassedCheck is the start of the last write check that passed, or NoTime.
	LastPassedCheck   Time
	Reason            EndReason
	DeadlineDecreased bool
}

// GetNominalEnd returns the release or the proven exit, or else Deadline.
func (t *Term) GetNominalEnd() Time { return t.End.Add(t.SuspendedTail) }

// Suspension is a period within a term of Host in which it was not valid, and after which it resumed.
type Suspension struct {
	Volume     VolumeIndex
	Host       HostID
	Start, End Time
}

// LookupSource is where a Lookup comes from.
type LookupSource uint8

// The lookup sources.
const (
	SourceCall  LookupSource = iota // one lookup call
	SourceWatch                     // consecutive equal watch observations
	// SourceFolded is lookup calls with equal answers, merged to save space. Their
	// latencies are in History.FoldedLatency.
	SourceFolded
)

// Lookup is Count equal answers. The embedded Answer is the one that returned first;
// LastCall and LastReturn belong to the one that was called last.
type Lookup struct {
	Answer
	LastCall   Time
	LastReturn Time
	Count      uint32
	Source     LookupSource
}

// NewCallLookup returns the Lookup for a single call.
func NewCallLookup(answer Answer) Lookup {
	return Lookup{Answer: answer, LastCall: answer.Call, LastReturn: answer.Return, Count: 1}
}

// Volume is a declared volume.
type Volume struct {
	// Cell is -1 if the volume was not declared.
	Cell  int32
	Label string
}

// Process is one incarnation of a server or an acceptor.
type Process struct {
	Host  HostID
	Role  Role
	Start Time
	// Stop and FirstVote are Never if they did not occur.
	Stop      Time
	FirstVote Time
}

// CandidacyChange is a call of RecordCandidate or RecordWithdrawal.
type CandidacyChange struct {
	At          Time
	Volume      VolumeIndex
	Host        HostID
	IsCandidate bool
}

// History is a decoded run. All times count from time 0. Slices have no particular order
// unless stated.
type History struct {
	Manifest Manifest
	// End is the end of the run.
	End         Time
	Volumes     []Volume
	Terms       []Term
	Suspensions []Suspension
	// Lookups holds the lookups other than those that VisitLookupBatch decodes on demand.
	Lookups       []Lookup
	FoldedLatency LookupLatency
	// ForecastLookups counts further answers of a merged run. The latencies of its calls are in FoldedLatency.
	ForecastLookups ForecastLookups
	// Candidacies with equal times are in recording order.
	Candidacies []CandidacyChange
	Processes   []Process
	Cells       []CellChange
	Faults      []Fault
	WallSteps   []WallStep
	CopyStates  []CopyState
	Checkpoints []Checkpoint
	Usage       []Usage
	Figures     []Figure

	// Machines is empty for a run with one clock. Otherwise HostMachines maps a HostID to
	// an index in it.
	Machines     []Machine
	HostMachines []int32
	CausalEdges  []CausalEdge
	// Share, Probes and Forecast are set in the history of one machine, before it is merged.
	Share    *MachineShare
	Probes   []ClockProbe
	Forecast Forecast

	// Origin is time 0 on the recorders' reference clock.
	Origin       Time
	lookupChunks [][]byte
}

// GetVolumeLabel returns the text that identifies volume in output files.
func (h *History) GetVolumeLabel(volume VolumeIndex) string {
	if volume == NoVolume {
		return "missing"
	}
	if label := h.Volumes[volume].Label; label != "" {
		return label
	}
	return "volume-" + strconv.Itoa(int(volume))
}

// GetClockError bounds the error of a difference between times recorded on two hosts.
func (h *History) GetClockError(first, second HostID) time.Duration {
	if int(max(first, second)) >= len(h.HostMachines) || min(first, second) < 0 {
		return 0
	}
	firstMachine, secondMachine := h.HostMachines[first], h.HostMachines[second]
	if firstMachine == secondMachine {
		return 0
	}
	return h.Machines[firstMachine].ClockError + h.Machines[secondMachine].ClockError
}
