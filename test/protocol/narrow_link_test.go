package protocol

import (
	"fmt"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func TestBulkAcquisitionOnNarrowLinkConverges(t *testing.T) {
	if testing.Short() {
		t.Skip("checks 20,000 claims in every simulated millisecond")
	}
	t.Parallel()
	c := newCell(t)
	c.limitBandwidth(c.a)
	holders := acquireVolumes(c.a, 0, 20_000)
	start := c.Now()
	c.waitForAllGrants(holders, 20*time.Second)
	var lateness error
	if elapsed := c.Now() - start; elapsed > grantTimeout {
		lateness = fmt.Errorf("the last grant took %s, expected at most %s", elapsed, grantTimeout)
	}
	testenv.ExpectFailure(t, 57, lateness)
	c.RunFor(2 * leaseDuration)
	c.requireHeld(holders...)
}
