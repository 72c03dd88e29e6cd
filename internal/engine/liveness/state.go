package liveness

// State is the mode of an owner.
type State uint8

// The states. An owner's requests are monitored in StateMonitored, StateAtRisk and StateHoldDown.
const (
	StateDisabled  State = iota // the owner has no failover timeout
	StateIdle                   // only in Status: the owner has no claims, or its application hangs
	StateMonitored              // the monitor answers
	StateAtRisk                 // it does not or is retired, and no other acceptor has answered yet (F8, F11)
	StateFallback               // other acceptors answer, and the coverage will be revoked (F8, F12)
	StateHoldDown               // only in Status: StateMonitored with at least twice the timeout, and fewer beacons (F14)
)

var stateNames = [...]string{"disabled", "idle", "monitored", "at_risk", "fallback", "hold_down"}

// String returns the name of s in metrics and logs.
func (s State) String() string { return stateNames[s] }

// IsPlain reports whether the requests of an owner in state s are plain although it has a failover timeout.
func (s State) IsPlain() bool { return s == StateFallback }

// Status is a snapshot of a Tracker.
type Status struct {
	State State
	// Monitor is the name of the selected monitor, or "" in StateDisabled.
	Monitor string
	Beacons uint64
	// Lapses counts the liveness leases that have ended while the owner sent beacons.
	Lapses         uint64
	Fallbacks      uint64
	HoldDowns      uint64
	MonitorChanges uint64
}
