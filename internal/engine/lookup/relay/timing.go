package relay

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/timing"
)

// SlotRetentionRounds is how many rounds after the last one that its holder was told a slot stays reserved.
const SlotRetentionRounds = 8

// ComputeRoundTimeout returns how long a round waits after its latest heartbeat.
func ComputeRoundTimeout(renewInterval time.Duration) time.Duration {
	return min(timing.RoundTimeout, renewInterval/3)
}

// ComputeMaxRoundDuration bounds a round whose heartbeats keep arriving. Waiting for slow holders costs less
// than all their watchers asking them.
func ComputeMaxRoundDuration(renewInterval time.Duration) time.Duration {
	return max(renewInterval/3, 2*ComputeRoundTimeout(renewInterval))
}
