package acceptornode

import (
	"fmt"
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// Two members have empty logs, so they start no check of their own.
func TestMembersCopyMissedVacanciesWithoutRestart(t *testing.T) {
	t.Parallel()
	const volumeCount = 10
	c := startActiveCluster(t)
	c.waitForExpiryCopies()
	c.addVacanciesAtomically(c.nodes[2:], volumeCount)
	for index, node := range c.nodes {
		testenv.WaitUntil(t, 10*expiryRepairInterval, fmt.Sprintf("member %d counts %d vacancies", index, volumeCount), func() bool {
			return countVacancies(t, node, "crashed") == volumeCount
		})
	}
}

// addVacanciesAtomically marks the logs of nodes as incomplete meanwhile, so that no concurrent check refutes an entry.
func (c *testCluster) addVacanciesAtomically(nodes []*Node, volumeCount int) {
	for _, node := range nodes {
		defer node.copiedVersion.Store(node.copiedVersion.Swap(0))
	}
	addVacancies(c.t, nodes, "crashed", volumeCount)
	c.clock.advance(expiryRepairInterval) // A concurrent check is repeated.
}
