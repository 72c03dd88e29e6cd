package protocol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
)

func countGrantedLeases(member *testbed.Acceptor) (leaseCount int) {
	rows, _ := member.Engine.AppendCensusPage(member.Host().Now(), 0, nil)
	for _, row := range rows {
		leaseCount += row.RenewedCount - row.ProposedCount
	}
	return leaseCount
}

// countFailures returns the number of terms that member has seen end without a deliberate release.
func countFailures(member *testbed.Acceptor) uint64 {
	return member.Engine.GetStatus(member.Host().Now()).FailureCounts[0]
}

// expireVolumes lets the terms of volumeCount volumes expire at every member.
func (c *cell) expireVolumes(volumeCount int) {
	acquireVolumes(c.a, 0, volumeCount)
	c.RunFor(leaseDuration)
	c.a.Stop()
	c.RunFor(2 * leaseDuration)
}

func TestAttemptsWithoutProofCountNoLeaseAndNoFailure(t *testing.T) {
	t.Parallel()
	c := newCellOfFive(t)
	c.expireVolumes(1)
	c.waitForQuestions(acquireAsReplica(c.b, newCopy), 1)
	for range 30 {
		c.RunFor(time.Second)
		for index, member := range c.Acceptors {
			if leaseCount, failureCount := countGrantedLeases(member), countFailures(member); leaseCount != 0 || failureCount != 1 {
				t.Fatalf("acceptor %d counts %d leases and %d failures, expected 0 and 1", index, leaseCount, failureCount)
			}
		}
	}
}

func TestFirstRenewalCountsLeasesAtMajority(t *testing.T) {
	t.Parallel()
	const volumeCount = 500
	c := newCellOfFive(t)
	c.expireVolumes(volumeCount)
	acquireVolumes(c.b, 0, volumeCount)
	c.RunUntilTrue("a majority counts all leases", time.Second, func() bool {
		memberCount := 0
		for _, member := range c.Acceptors {
			if countGrantedLeases(member) == volumeCount {
				memberCount++
			}
		}
		return memberCount >= 3
	})
	for index, member := range c.Acceptors {
		if failureCount := countFailures(member); failureCount != volumeCount {
			t.Errorf("acceptor %d counts %d failures, expected %d", index, failureCount, volumeCount)
		}
	}
}
