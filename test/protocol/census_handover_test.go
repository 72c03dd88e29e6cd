package protocol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
)

// handoverReportDelay exceeds the 5 s after which a handover without a successor counts.
const handoverReportDelay = 6 * time.Second

// releaseAsHandovers releases all claims, of which the first handoverCount expect a successor.
func releaseAsHandovers(claims []*testbed.Claim, handoverCount int) {
	for index, claim := range claims {
		if index < handoverCount {
			claim.ExpectSuccessor()
		}
		claim.Release()
	}
}

func TestHandoverWithoutSuccessorCountsVacancyButNoExpiration(t *testing.T) {
	t.Parallel()
	const volumeCount = 20 // They are released as a group.
	for _, handoverCount := range []int{0, 7, volumeCount} {
		c, _ := newMonitoredCell(t)
		claims := acquireVolumes(c.a, 0, volumeCount)
		c.RunFor(leaseDuration)
		releaseAsHandovers(claims, handoverCount)
		c.runExpiryChecks(c.Acceptors, handoverReportDelay)
		c.requireExpirations(c.Acceptors, 0, handoverCount)
		for _, member := range c.Acceptors {
			member.Restart()
			c.RunFor(c.GetRestartWait() + time.Second)
			c.copyExpiryLog(member)
			c.runExpiryChecks(c.Acceptors, leaseDuration)
			c.requireExpirations(c.Acceptors, 0, handoverCount)
		}
		acquireVolumes(c.b, 0, volumeCount)
		c.runExpiryChecks(c.Acceptors, 2*leaseDuration)
		c.requireExpirations(c.Acceptors, 0, 0)
	}
}

func TestTransferToStandbyThatCrashesAfterConfirmingCountsVacancy(t *testing.T) {
	t.Parallel()
	c, _ := newMonitoredCell(t)
	holder := c.holdSteadily()
	c.b.Acquire(volume)
	c.RunFor(time.Second)
	c.Block(from(c.b), withKind(wire.KindPropose))
	c.Block(to(c.Acceptors[4]), withKind(wire.KindRelease)) // Its record expires instead.
	duplicates := c.Capture(to(c.Acceptors[0]), withKind(wire.KindRelease))
	c.requireTransfer(holder, "b", nil)
	c.b.Stop()
	c.runExpiryChecks(c.Acceptors, handoverReportDelay)
	duplicates.Deliver()
	c.RunFor(time.Second)
	c.requireExpirations(c.Acceptors[:4], 0, 1)
	c.runExpiryChecks(c.Acceptors, longPartition)
	c.requireExpirations(c.Acceptors, 0, 1)
}

func TestHealthyHandoverNeverCountsAtMajority(t *testing.T) {
	t.Parallel()
	const volumeCount = 500
	for _, termDuration := range []time.Duration{0, leaseDuration} {
		c, _ := newMonitoredCell(t)
		claims := acquireVolumes(c.a, 0, volumeCount)
		c.RunFor(leaseDuration)
		standbys := acquireVolumes(c.b, 0, volumeCount)
		c.RunFor(leaseDuration)
		requireNoAlarm := func(duration time.Duration) {
			for range duration / time.Second {
				c.runExpiryChecks(c.Acceptors, time.Second)
				reporterCount := 0
				for _, member := range c.Acceptors {
					if expiredCount, vacantCount := countExpirations(member); expiredCount+vacantCount > 0 {
						reporterCount++
					}
				}
				if reporterCount > len(c.Acceptors)/2 {
					t.Fatalf("%d acceptors report expirations or vacancies, expected a minority", reporterCount)
				}
			}
		}
		releaseAsHandovers(claims, volumeCount)
		for _, standby := range standbys {
			c.RunUntilTrue("b holds", time.Second, standby.IsHeld)
		}
		c.requireExpirations(c.Acceptors, 0, 0)
		requireNoAlarm(termDuration)
		releaseAsHandovers(standbys, 0)
		requireNoAlarm(2 * leaseDuration)
		c.requireExpirations(c.Acceptors, 0, 0)
	}
}
