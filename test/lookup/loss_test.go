package lookup

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
)

func TestBulkLookupsUnderLossAreRarelyUnknown(t *testing.T) {
	t.Parallel()
	const volumeCount, batchCount, lossShare, maxUnknownShare = 1000, 500, 0.1, 0.001
	c := newCell(t)
	claims := acquireRange(c.a, 0, volumeCount)
	reader := c.AddReader("reader")
	c.RunFor(leaseDuration)
	random := rand.New(rand.NewPCG(1, 0)) //nolint:gosec // Runs must be reproducible.
	c.Block(func(testbed.Packet) bool { return random.Float64() < lossShare })
	unknownCount := 0
	lookups := make([]*testbed.Answers, volumeCount)
	for range batchCount {
		for index, claim := range claims {
			lookups[index] = reader.StartLookup(claim.Volume, 0)
		}
		c.RunFor(1200 * time.Millisecond)
		for _, answers := range lookups {
			if answers.GetLastHolder() != "a" {
				unknownCount++
			}
		}
	}
	if unknownShare := float64(unknownCount) / (volumeCount * batchCount); unknownShare > maxUnknownShare {
		t.Errorf("%.3f%% of the answers were unknown, expected at most %.1f%%", 100*unknownShare, 100*maxUnknownShare)
	}
}
