package timing

import "time"

// An owner's side of fast failover. The failover timeout L is a setting of each owner.
const (
	// DefaultFailoverTimeout exceeds a pause of 300 ms plus BeaconPeriod and a repeat (F1).
	DefaultFailoverTimeout = 450 * time.Millisecond
	// MinFailoverTimeout leaves a fallback the time to complete before the liveness lease ends (F8).
	MinFailoverTimeout = 300 * time.Millisecond
	// MaxFailoverTimeout is half a default lease. A longer timeout gains nothing over plain terms.
	MaxFailoverTimeout = 5 * time.Second
	// FailoverTimeoutMargin is by how much L must exceed three round trips. An owner leaves no monitor for a round trip within that bound (F14).
	FailoverTimeoutMargin = 150 * time.Millisecond
	// BeaconPeriod separates an owner's beacons (F1).
	BeaconPeriod = 100 * time.Millisecond
	// MonitorTimeout is how long a monitor may be unresponsive while other acceptors answer (F1).
	MonitorTimeout = time.Second
	// HorizonStep is how far a fallback's horizon moves at once, because each move changes the validity of every group (F12).
	HorizonStep = 500 * time.Millisecond
	// ResumptionTimeout, plus two round trips, is how long a suspended term waits for a member that it needs. It allows
	// for a member on saturated CPUs, and still lets a standby hold within a second (F7).
	ResumptionTimeout = 500 * time.Millisecond
	// MaxBeaconDelay is the delay of a timer above which a beacon is late. A saturated scheduler delays idle processes
	// by this much while it starves busy ones for a whole failover timeout (F13).
	MaxBeaconDelay = 20 * time.Millisecond
	// IncidentDuration covers the symptoms of one short pause, so that they count once towards a change of the monitor (F14).
	IncidentDuration = 400 * time.Millisecond
)
