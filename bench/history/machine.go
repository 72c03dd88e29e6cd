package history

import "time"

// MachineShare is one machine's part in a run across several.
type MachineShare struct {
	// RunID is equal on all machines of a run.
	RunID     uint64   `json:"run_id"`
	Index     int      `json:"index"`
	Count     int      `json:"count"`
	CoreCount int      `json:"core_count"`
	Hosts     []HostID `json:"hosts"`
}

// ClockProbe is one attempt to read the reference machine's clock.
type ClockProbe struct {
	Sent      Time
	RoundTrip time.Duration
	// Reference is the reference machine's reading, from its time 0, or Never without a reply.
	Reference Time
	// MachineCPU is the processor time that the whole machine had used at Sent.
	MachineCPU time.Duration
}

// Outage runs from a machine's last contact with the reference machine to the next.
type Outage struct {
	Start Time `json:"start"`
	End   Time `json:"end"`
}

// Machine is what the probes say about one machine.
type Machine struct {
	// ClockError bounds the difference between the machine's converted times and the
	// reference clock.
	ClockError time.Duration `json:"clock_error_ns"`
	// CPU is the processor time that the whole machine used in the measured window, and
	// PeakCores its highest rate over one second.
	CPU       time.Duration `json:"cpu_ns"`
	PeakCores float64       `json:"peak_cores"`
	CoreCount int           `json:"core_count"`
	Outages   []Outage      `json:"outages,omitempty"`
	// HasStopped is set if the machine's launcher did not live to the end of the run.
	HasStopped bool `json:"has_stopped,omitempty"`
}

// CausalEdge states that a marker left From at or after SentAfter and reached To at
// ReceivedAt. Each time is comparable without error to the others of its own host.
type CausalEdge struct {
	From, To HostID
	// SentAfter counts from time 0 on the machine of From, also when it is recorded.
	SentAfter  Time
	ReceivedAt Time
}

// SetShare describes this machine's part in the run.
func (r *Recorder) SetShare(share MachineShare) { r.recordJSON(eventShare, share) }

// RecordProbe records one clock probe.
func (r *Recorder) RecordProbe(probe ClockProbe) {
	r.recordEvent(eventProbe, probe.Sent, "", int64(probe.RoundTrip), int64(probe.Reference), int64(probe.MachineCPU))
}

// RecordCausalEdge records the arrival of a marker that follows a release.
func (r *Recorder) RecordCausalEdge(edge CausalEdge) {
	r.recordEvent(eventCausalEdge, edge.ReceivedAt, "", int64(edge.From), int64(edge.To), int64(edge.SentAfter))
}
