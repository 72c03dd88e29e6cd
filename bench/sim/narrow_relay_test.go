//go:build long

package sim

import (
	"path/filepath"
	"testing"

	"github.com/jinhae-cloud/volease/bench/scenario"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// With this seed, the host of the pod's relay is one of those with a narrow link.
func TestServerBesideRelayOnNarrowLinkKeepsLeases(t *testing.T) {
	t.Parallel()
	seed := uint64(925)
	parsed, err := scenario.Load(filepath.Join("..", "..", "scenarios", "narrow-lookups.yaml"), scenario.Options{Seed: &seed})
	count := judgeLayout(t, generateLayout(t, parsed, err)).Report.HealthyLeasesLost
	testenv.ExpectFailure(t, 57, checkMarkedCount(t, "lost healthy leases", count, 900))
}
