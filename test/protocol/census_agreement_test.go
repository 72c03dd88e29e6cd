package protocol

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/acceptor"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// longPartition outlasts the retransmissions of a release.
const longPartition = 5 * leaseDuration

// runExpiryChecks lets members compare their logs with each other for duration, as nodes do.
// It returns the number of terms that the digests left open.
func (c *cell) runExpiryChecks(members []*testbed.Acceptor, duration time.Duration) (queryCount int) {
	for range duration / time.Second {
		c.RunFor(time.Second)
		for _, member := range members {
			checks, _ := member.Engine.AppendDueExpiryChecks(member.Host().Now(), 0, nil)
			var digests []wire.ExpiryDigest
			for _, peer := range members {
				digests = append(digests, peer.Engine.GetExpiryDigest(0))
			}
			for _, check := range checks {
				if check.CompareDigests(acceptor.NewCellDigests(digests, len(c.Acceptors))) {
					queryCount++
					for _, peer := range members {
						if !check.IsDecided(len(c.Acceptors)) {
							check.AddEvidence(peer.Engine.GetExpiryEvidence(check.Term) | wire.EvidenceComplete)
						}
					}
				}
				member.Engine.ApplyExpiryCheck(check, len(c.Acceptors))
			}
		}
	}
	return queryCount
}

func (c *cell) requireExpirations(members []*testbed.Acceptor, expectedExpired, expectedVacant int) {
	c.t.Helper()
	for _, member := range members {
		if expiredCount, vacantCount := countExpirations(member); expiredCount != expectedExpired || vacantCount != expectedVacant {
			c.t.Fatalf("acceptor %d counts %d expired and %d vacant, expected %d and %d",
				slices.Index(c.Acceptors, member), expiredCount, vacantCount, expectedExpired, expectedVacant)
		}
	}
}

// copyExpiryLog lets target import the logs of all other members.
func (c *cell) copyExpiryLog(target *testbed.Acceptor) {
	members := c.Map.Cells[0].Members
	index := slices.IndexFunc(members, func(id placement.MemberID) bool { return c.findMember(id) == target })
	c.startExpiryCopy(members[index], slices.Delete(slices.Clone(members), index, index+1))()
}

// expireVolumes leaves volumeCount volumes of a without a primary, and stops a.
func (c *cell) expireVolumes(volumeCount int) {
	c.t.Helper()
	acquireVolumes(c.a, 0, volumeCount)
	c.RunFor(leaseDuration)
	c.a.Stop()
	c.runExpiryChecks(c.Acceptors, 2*leaseDuration)
	c.requireExpirations(c.Acceptors, volumeCount, volumeCount)
}

func TestSuccessivePartitionsCountNoExpiration(t *testing.T) {
	t.Parallel()
	for _, duration := range []time.Duration{leaseDuration + renewInterval, longPartition} {
		c, _ := newMonitoredCell(t)
		claims := acquireVolumes(c.a, 0, 7)
		c.RunFor(leaseDuration)
		for index, member := range c.Acceptors[:3] {
			partition := c.Block(involving(member))
			claims[index].Release()
			claims[3+index].Release()
			c.b.Hold(testbed.MakeVolume(3 + index))
			c.RunFor(duration)
			partition.Remove()
			c.runExpiryChecks(c.Acceptors, leaseDuration)
			c.requireExpirations(c.Acceptors, 0, 0)
		}
	}
}

func TestEqualLogsNeedNoQuery(t *testing.T) {
	t.Parallel()
	c, _ := newMonitoredCell(t)
	c.expireVolumes(4)
	c.b.Hold(testbed.MakeVolume(0))
	if queryCount := c.runExpiryChecks(c.Acceptors, time.Minute); queryCount != 0 {
		t.Errorf("the members queried %d terms, expected 0", queryCount)
	}
	c.requireExpirations(c.Acceptors, 4, 3)
}

// One member never hears the holder, so its entry remains disputed.
func TestUnchangedDisagreementIsQueriedWithBackoff(t *testing.T) {
	t.Parallel()
	c, _ := newMonitoredCell(t)
	c.holdSteadily()
	c.Block(involving(c.a), involving(c.Acceptors[0]))
	// The age of the entry has 9 binary digits at the end.
	if queryCount := c.runExpiryChecks(c.Acceptors, 5*time.Minute); queryCount < 2 || queryCount > 9 {
		t.Errorf("the member queried its term %d times, expected 2 to 9", queryCount)
	}
	c.requireExpirations(c.Acceptors, 0, 0)
}

func TestMissedEndOfVacancyIsNotCounted(t *testing.T) {
	t.Parallel()
	c, _ := newMonitoredCell(t)
	c.expireVolumes(4)
	for index, member := range c.Acceptors[:3] {
		partition := c.Block(involving(member))
		c.b.Hold(testbed.MakeVolume(index)).Release()
		c.RunFor(longPartition)
		partition.Remove()
		c.runExpiryChecks(c.Acceptors, leaseDuration)
		c.requireExpirations(c.Acceptors, 4, 3-index)
	}
}

// The two members' entries are needed for a majority once the third has stopped.
func TestDisputedExpiryCountsOnceTermHasExpired(t *testing.T) {
	t.Parallel()
	c, _ := newMonitoredCell(t)
	holder := c.holdSteadily()
	c.Block(involving(c.a), involving(c.Acceptors[0]))
	c.Block(involving(c.a), involving(c.Acceptors[1]))
	c.runExpiryChecks(c.Acceptors, longPartition)
	c.requireHeld(holder)
	c.requireExpirations(c.Acceptors, 0, 0)
	c.Acceptors[4].Stop()
	c.runExpiryChecks(c.Acceptors[:4], 2*leaseDuration)
	c.requireExpirations(c.Acceptors[:4], 1, 1)
}

func TestRestartedMemberDoesNotCopyMissedRelease(t *testing.T) {
	t.Parallel()
	c, _ := newMonitoredCell(t)
	holder := c.holdSteadily()
	partitions := []*testbed.Rule{c.Block(involving(c.Acceptors[0])), c.Block(involving(c.Acceptors[1]))}
	holder.Release()
	c.RunFor(longPartition)
	c.requireExpirations(c.Acceptors[:2], 1, 1)
	c.Acceptors[4].Restart()
	for _, partition := range partitions {
		partition.Remove()
	}
	c.runExpiryChecks(c.Acceptors[:4], leaseDuration)
	c.copyExpiryLog(c.Acceptors[4])
	c.runExpiryChecks(c.Acceptors, leaseDuration)
	c.requireExpirations(c.Acceptors, 0, 0)
}

func TestVacancyOfBareMajoritySurvivesRestart(t *testing.T) {
	t.Parallel()
	c, _ := newMonitoredCell(t)
	c.Block(involving(c.Acceptors[0]))
	c.Block(involving(c.Acceptors[1]))
	c.holdSteadily()
	c.a.Stop()
	c.runExpiryChecks(c.Acceptors, 2*leaseDuration)
	c.Acceptors[4].Restart()
	c.runExpiryChecks(c.Acceptors[:4], leaseDuration)
	c.copyExpiryLog(c.Acceptors[4])
	c.runExpiryChecks(c.Acceptors, leaseDuration)
	c.requireExpirations(c.Acceptors[2:], 1, 1)
}

func TestRepeatedFailuresOfVolumeAreAllCounted(t *testing.T) {
	t.Parallel()
	c, _ := newMonitoredCell(t)
	for range 3 {
		holder := c.holdSteadily()
		holder.MarkFailed()
		holder.Release()
		c.RunFor(time.Second)
	}
	c.runExpiryChecks(c.Acceptors, leaseDuration)
	c.requireExpirations(c.Acceptors, 3, 1)
}

func TestWithdrawnAttemptKeepsVacancy(t *testing.T) {
	t.Parallel()
	c, _ := newMonitoredCell(t)
	c.expireVolumes(1)
	c.Block(to(c.b), withKind(wire.KindAccept))
	attempt := c.b.Acquire(volume)
	c.RunUntilTrue("a majority has accepted the attempt", grantTimeout, func() bool {
		return len(slices.DeleteFunc(slices.Clone(c.Acceptors), func(member *testbed.Acceptor) bool { return member.Inspect(volume).Holder != "b" })) >= 3
	})
	attempt.Release()
	c.RunFor(time.Second)
	c.requireExpirations(c.Acceptors, 1, 1)
	c.runExpiryChecks(c.Acceptors, 2*leaseDuration)
	c.requireExpirations(c.Acceptors, 1, 1)
}

func TestWithdrawnAttemptRestoresNoVacancyAfterRelease(t *testing.T) {
	t.Parallel()
	c, _ := newMonitoredCell(t)
	c.expireVolumes(1)
	c.b.Hold(volume).Release()
	c.RunFor(time.Second)
	accepts := c.Block(to(c.b), withKind(wire.KindAccept))
	attempt := c.b.Acquire(volume)
	accepts.WaitForMatch(grantTimeout)
	attempt.Release()
	c.RunFor(time.Second)
	c.requireExpirations(c.Acceptors, 1, 0)
}

// A waiter's counter can equal the token of the term that has expired.
func TestWithdrawnWaiterRetractsNoExpiration(t *testing.T) {
	t.Parallel()
	c, _ := newMonitoredCell(t)
	holder := c.holdSteadily()
	c.a.Stop()
	c.RunFor(2 * leaseDuration)
	c.askAll(c.AddPeer("waiter"), wire.Entry{Kind: wire.KindRelease, Key: volume.Key, Counter: holder.GetBallot().Counter}, wire.KindReleased)
	c.requireExpirations(c.Acceptors, 1, 1)
}

// The standby forwards the release to the members that have missed it (S6), and withdraws.
func TestForwardedReleaseOfFailedHolderIsCounted(t *testing.T) {
	t.Parallel()
	c, _ := newMonitoredCell(t)
	holder := c.holdSteadily()
	standby := c.b.Acquire(volume)
	c.RunFor(leaseDuration)
	for _, member := range c.Acceptors[2:] {
		c.Block(from(c.a), to(member))
	}
	proposes := c.Block(from(c.b), withKind(wire.KindPropose))
	holder.MarkFailed()
	holder.Release()
	proposes.WaitForMatch(time.Second)
	standby.Release()
	c.runExpiryChecks(c.Acceptors, renewInterval)
	reporters := slices.DeleteFunc(slices.Clone(c.Acceptors), func(member *testbed.Acceptor) bool { return member.Inspect(volume).ExpiredHolder != "a" })
	if len(reporters) < 3 {
		t.Errorf("%d acceptors report the vacancy, expected a majority", len(reporters))
	}
}

// Three members each miss a different term from its grant to its failure.
func TestTermsThatDifferentMembersMissedAreAllCounted(t *testing.T) {
	t.Parallel()
	c, _ := newMonitoredCell(t)
	for index, member := range c.Acceptors[:3] {
		partition := c.Block(involving(member))
		holder := c.a.Hold(testbed.MakeVolume(index))
		holder.MarkFailed()
		c.RunFor(leaseDuration)
		holder.Release()
		c.RunFor(time.Second)
		partition.Remove()
		c.runExpiryChecks(c.Acceptors, leaseDuration)
	}
	c.runRepairPasses(2)
	var vacantCounts []int
	for _, member := range c.Acceptors {
		_, vacantCount := countExpirations(member)
		vacantCounts = append(vacantCounts, vacantCount)
	}
	slices.Sort(vacantCounts)
	if vacantCounts[2] != 3 {
		t.Errorf("the members count %v vacant volumes, expected 3 at a majority", vacantCounts)
	}
}

// No member knows a generation, and the standby's peer never answers (G4).
func TestAttemptsWithoutProofKeepVacancy(t *testing.T) {
	t.Parallel()
	const sampleCount = 80
	c, _ := newMonitoredCell(t)
	c.expireVolumes(1)
	standby := acquireAsReplica(c.b, newCopy)
	c.waitForQuestions(standby, 1)
	uncountedSampleCount := 0
	for range sampleCount {
		c.RunFor(370 * time.Millisecond)
		reporters := slices.DeleteFunc(slices.Clone(c.Acceptors), func(member *testbed.Acceptor) bool {
			_, vacantCount := countExpirations(member)
			return vacantCount == 0
		})
		if len(reporters) < 3 {
			uncountedSampleCount++
		}
	}
	c.requireNoGrant(standby.Claim)
	if uncountedSampleCount > 0 {
		t.Errorf("no majority counts the vacancy in %d of %d samples, expected 0", uncountedSampleCount, sampleCount)
	}
}
