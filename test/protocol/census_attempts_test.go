package protocol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
)

func countGrantedLeases(member *testbed.Acceptor) (leaseCount int) {
	rows, _ := member.Engine.AppendCensusPage(member.Host().Now(), 0, nil)
	for _, row := range rows {
		leaseCount += row.RenewedCount - row.ProposedCount
	}
	return leaseCount
}

func TestAttemptsWithoutProofCountNoLeaseAndCauseNoQuery(t *testing.T) {
	t.Parallel()
	c, _ := newMonitoredCell(t)
	c.expireVolumes(1)
	c.waitForQuestions(acquireAsReplica(c.b, newCopy), 1)
	for range 30 {
		if queryCount := c.runExpiryChecks(c.Acceptors, time.Second); queryCount != 0 {
			t.Fatalf("the members queried %d terms, expected 0", queryCount)
		}
		c.requireExpirations(c.Acceptors, 1, 1)
		for index, member := range c.Acceptors {
			if leaseCount := countGrantedLeases(member); leaseCount != 0 {
				t.Fatalf("acceptor %d counts %d leases, expected 0", index, leaseCount)
			}
		}
	}
}

func TestRestartedMemberCopiesVacancyDuringAttempt(t *testing.T) {
	t.Parallel()
	c, _ := newMonitoredCell(t)
	c.expireVolumes(1)
	c.waitForQuestions(acquireAsReplica(c.b, newCopy), 1)
	for _, member := range c.Acceptors {
		member.Restart()
		c.RunUntilTrue("the restarted member has accepted an attempt", longPartition, func() bool { return member.Inspect(volume).Holder == "b" })
		c.copyExpiryLog(member)
		c.requireExpirations(c.Acceptors, 1, 1)
	}
}

func TestFirstRenewalEndsVacanciesAtMajority(t *testing.T) {
	t.Parallel()
	const volumeCount = 500
	c, _ := newMonitoredCell(t)
	c.expireVolumes(volumeCount)
	acquireVolumes(c.b, 0, volumeCount)
	c.RunUntilTrue("a majority counts all leases and no vacancy", time.Second, func() bool {
		memberCount := 0
		for _, member := range c.Acceptors {
			if _, vacantCount := countExpirations(member); vacantCount == 0 && countGrantedLeases(member) == volumeCount {
				memberCount++
			}
		}
		return memberCount >= 3
	})
	c.RunFor(2 * renewInterval)
	c.requireExpirations(c.Acceptors, volumeCount, 0)
}

func TestExpiryBeforeFirstRenewalCountsVolumeOnce(t *testing.T) {
	t.Parallel()
	c, _ := newMonitoredCell(t)
	c.expireVolumes(1)
	c.Block(from(c.b), withKind(wire.KindRenewGroup))
	c.b.Hold(volume)
	c.b.Stop()
	c.runExpiryChecks(c.Acceptors, 2*leaseDuration)
	for index, member := range c.Acceptors {
		if _, vacantCount := countExpirations(member); vacantCount != 1 {
			t.Errorf("acceptor %d counts %d vacant volumes, expected 1", index, vacantCount)
		}
	}
}

// Each standby forwards the releases of the other's attempts (S6).
func TestCompetingAttemptsUnderLossKeepVacancy(t *testing.T) {
	t.Parallel()
	c, _ := newMonitoredCell(t)
	c.expireVolumes(1)
	c.impairLinks(maxPromisedLossShare, time.Millisecond, 2*time.Millisecond)
	acquireAsReplica(c.b, newCopy)
	acquireAsReplica(c.AddServer("c"), newCopy)
	for elapsedSeconds := range 300 {
		c.runExpiryChecks(c.Acceptors, time.Second)
		for index, member := range c.Acceptors {
			if _, vacantCount := countExpirations(member); vacantCount != 1 {
				t.Fatalf("acceptor %d counts %d vacant volumes after %d s, expected 1", index, vacantCount, elapsedSeconds)
			}
		}
	}
}

func TestExpiredAndRepeatedAttemptKeepsVerifiedVacancy(t *testing.T) {
	t.Parallel()
	c, _ := newMonitoredCell(t)
	token := c.holdSteadily().Token()
	c.a.Stop()
	c.runExpiryChecks(c.Acceptors, 2*leaseDuration)
	standby := c.AddPeer("standby")
	propose := wire.Entry{Kind: wire.KindPropose, Key: volume.Key, Counter: token + 1, Duration: time.Second}
	for range 2 {
		c.askAll(standby, propose, wire.KindAccept)
		c.requireVerifiedVacancies(c.Acceptors, 1)
		c.RunFor(2 * time.Second)
		c.requireVerifiedVacancies(c.Acceptors, 1)
	}
}
