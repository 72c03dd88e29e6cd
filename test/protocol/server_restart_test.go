package protocol

import (
	"testing"
	"time"
)

// The restarted server registers its waiters while its old records are live, and then competes with the standby.
func TestServerWithManyLeasesRestarts(t *testing.T) {
	t.Parallel()
	const volumeCount = largeTakeoverVolumeCount * 2 / 5
	c := newCell(t)
	holders := acquireRange(c.a, 0, volumeCount)
	c.RunFor(leaseDuration)
	standbys := acquireRange(c.b, 0, volumeCount)
	c.RunFor(leaseDuration)
	c.requireHeld(holders...)
	c.a.Stop()
	restarted := acquireRange(c.AddServer("a"), 0, volumeCount)
	c.RunFor(3 * leaseDuration)
	maxLag := 250*time.Millisecond + (grantTimeout-250*time.Millisecond)*volumeCount/500_000
	for index, winner := range standbys {
		if winner.Token() == 0 {
			winner = restarted[index]
		}
		c.requireHeld(winner)
		if lag := winner.GrantedAt - holders[index].GetReferenceDeadline(); lag > maxLag {
			t.Fatalf("volume %d has a takeover lag of %s, expected at most %s", index, lag, maxLag)
		}
	}
}
