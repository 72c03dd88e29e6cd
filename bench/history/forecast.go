package history

import "time"

// Forecast is what the scenario predicts about the initial volumes of a warm start: each stays
// with its first primary until a Disturbance names the volume or that host.
type Forecast struct {
	// FirstPrimaries is indexed by volume. It is empty if there is no forecast.
	FirstPrimaries []HostID
	Disturbances   []Disturbance
}

// Disturbance is a scenario command that may end terms or keep a host from talking.
type Disturbance struct {
	// At is the scheduled time from time 0, and so equal on all machines.
	At      time.Duration `json:"at"`
	Hosts   []HostID      `json:"hosts,omitempty"`
	Volumes []VolumeIndex `json:"volumes,omitempty"`
}

// AnswerCount counts answers, and those among them that were "unknown".
type AnswerCount struct {
	Total   int64 `json:"total"`
	Unknown int64 `json:"unknown"`
}

// Add adds other to c.
func (c *AnswerCount) Add(other AnswerCount) {
	c.Total += other.Total
	c.Unknown += other.Unknown
}

// ForecastLookups counts the answers about undisturbed volumes, given to undisturbed hosts, that
// named the first primary or were "unknown". The terms decide all of them at once.
type ForecastLookups struct {
	Calls        AnswerCount `json:"calls"`
	Observations AnswerCount `json:"observations"`
	// UnjudgedVolumes are those whose first term broke the forecast. The counted lookups
	// that name their first primaries may be stale.
	UnjudgedVolumes []VolumeIndex `json:"-"`
}

// RecordFirstPrimaries records the first primary of each initial volume.
func (r *Recorder) RecordFirstPrimaries(hosts []HostID) { r.recordJSON(eventFirstPrimaries, hosts) }

// RecordDisturbance adds to the forecast.
func (r *Recorder) RecordDisturbance(disturbance Disturbance) {
	r.recordJSON(eventDisturbance, disturbance)
}
