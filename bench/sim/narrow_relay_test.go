//go:build long

package sim

import (
	"fmt"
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
	var loss error
	if count := judgeLayout(t, generateLayout(t, parsed, err)).Report.HealthyLeasesLost; count > 0 {
		loss = fmt.Errorf("%d healthy leases were lost, expected none", count)
	}
	testenv.ExpectFailure(t, 57, loss)
}
