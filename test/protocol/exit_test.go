package protocol

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/testsupport/mutation"
)

// exitFailoverTimeout is the target for a takeover after a proven exit. It is shorter than a review interval.
const exitFailoverTimeout = 50 * time.Millisecond

// stopServer tells the check of P1 that the terms of held end with the exit (R13).
func (c *cell) stopServer(server *testbed.Server, held ...*testbed.Claim) {
	server.Stop()
	for _, claim := range held {
		claim.EndedAt = c.Now()
		claim.EndReason = proposer.EndReleased
	}
}

func (c *cell) stopAndReportExit(exited *testbed.Server, held ...*testbed.Claim) {
	c.t.Helper()
	c.stopServer(exited, held...)
	c.reportExit(c.AddServer("reporter"), exited)
}

// reportExit does what "volease release-exited" does: the reporter exits once a majority has replied.
func (c *cell) reportExit(reporter, exited *testbed.Server) {
	c.t.Helper()
	isAcknowledged := false
	reporter.Submit(func(now clock.Instant) {
		reporter.Engine.ReportExits(now, []paxoslease.Owner{exited.Owner}, func() { isAcknowledged = true })
	})
	c.RunUntilTrue("a majority acknowledges the exit", exitFailoverTimeout, func() bool { return isAcknowledged })
	reporter.Stop()
}

func TestExitReportWithoutRepliesEndsWhenRecordsHaveExpired(t *testing.T) {
	runOnCells(t, func(c *cell) {
		c.stopServer(c.a, c.holdSteadily())
		standby, reporter := c.b.Acquire(volume), c.AddServer("reporter")
		c.Block(from(reporter))
		isComplete := false
		reporter.Submit(func(now clock.Instant) {
			reporter.Engine.ReportExits(now, []paxoslease.Owner{c.a.Owner}, func() { isComplete = true })
		})
		if elapsed := c.RunUntilTrue("the report ends", leaseDuration*11/10, func() bool { return isComplete }); elapsed < leaseDuration {
			c.t.Errorf("the report has ended after %s, expected at least %s", elapsed, leaseDuration)
		}
		c.RunUntilTrue("b holds", exitFailoverTimeout, standby.IsHeld)
	})
}

func TestDelayedProposeOfExitedOwnerBlocksNobody(t *testing.T) {
	runOnCells(t, func(c *cell) {
		heartbeats := c.Capture(from(c.a))
		proposes := c.Block(from(c.a), withKind(wire.KindPropose))
		c.a.Acquire(volume)
		proposes.WaitForMatch(time.Second)
		c.stopAndReportExit(c.a)
		heartbeats.Deliver()
		proposes.Deliver()
		c.RunUntilTrue("b holds", exitFailoverTimeout, c.b.Acquire(volume).IsHeld)
	})
}

func TestDelayedPrepareOfExitedStandbyDelaysNobody(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		exited := c.AddServer("exited")
		prepares := c.Block(from(exited), withKind(wire.KindPrepare))
		exited.Acquire(volume)
		prepares.WaitForMatch(time.Second)
		c.stopAndReportExit(exited)
		prepares.Deliver()
		standby := c.b.Acquire(volume)
		c.RunFor(exitFailoverTimeout)
		holder.Release()
		c.RunUntilTrue("b holds", exitFailoverTimeout, standby.IsHeld)
	})
}

func TestDelayedRenewalOfExitedOwnerRestoresNoRecord(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		renewals := c.Block(from(c.a), withKind(wire.KindRenewGroup))
		renewals.WaitForMatch(leaseDuration)
		c.stopAndReportExit(c.a, holder)
		renewals.Deliver()
		c.RunUntilTrue("b holds", exitFailoverTimeout, c.b.Acquire(volume).IsHeld)
	})
}

func TestExitedStandbyDelaysNobody(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		exited := c.AddServer("exited")
		exited.Acquire(volume)
		c.RunFor(time.Second)
		standby := c.b.Acquire(volume)
		c.RunFor(time.Second)
		c.stopAndReportExit(exited)
		holder.Release()
		c.RunUntilTrue("b holds", exitFailoverTimeout, standby.IsHeld)
	})
}

func TestTakeoverSucceedsIfOneMemberMissesExitReport(t *testing.T) {
	for index := range 3 {
		runOnCells(t, func(c *cell) {
			holders := acquireRange(c.a, 0, 500)
			c.RunFor(time.Second)
			standbys := acquireRange(c.b, 0, 500)
			c.RunFor(leaseDuration)
			c.Block(to(c.Acceptors[index]), withKind(wire.KindOwnerExited))
			c.stopAndReportExit(c.a, holders...)
			c.RunUntilTrue("b holds all leases", time.Second, func() bool {
				return !slices.ContainsFunc(standbys, func(standby *testbed.Claim) bool { return !standby.IsHeld() })
			})
			c.RunFor(2 * leaseDuration)
			c.requireHeld(standbys...)
		})
	}
}

func TestServerCredentialCannotReportExitOfAnotherServer(t *testing.T) {
	runOnCells(t, func(c *cell) {
		c.useServerCredentials()
		holder := c.holdSteadily()
		c.reportExit(c.AddServer("other", useServerCredential), c.a)
		c.requireProtected(holder)
		c.stopServer(c.a, holder)
		c.reportExit(c.AddServer("a", useServerCredential), c.a)
		c.RunUntilTrue("b holds", exitFailoverTimeout, c.b.Acquire(volume).IsHeld)
	})
}

func TestRemovingExitRuleFailsTrace(t *testing.T) {
	t.Parallel()
	keepSession := replace("engine/acceptor/exits", "e.sessions.end(now, s)", "")
	mutation.Run(t, []mutation.Mutant{
		detectByTrace("R13 delayed propose", "TestDelayedProposeOfExitedOwnerBlocksNobody", timeout, keepSession),
		detectByTrace("R13 delayed prepare", "TestDelayedPrepareOfExitedStandbyDelaysNobody", timeout, keepSession),
		detectByTrace("R13 waiters end", "TestExitedStandbyDelaysNobody", timeout, keepSession),
		detectByTrace("R13 release", "TestDelayedRenewalOfExitedOwnerRestoresNoRecord", timeout, force("engine/acceptor/exits", "s == nil")),
		detectByTrace("R13 own owners only", "TestServerCredentialCannotReportExitOfAnotherServer", overlap,
			disable("engine/acceptor/exits", "!request.MayActFor(request.Entry.Ballot.Owner)")),
	})
}

func TestReportedExitCountsAsExpiry(t *testing.T) {
	runOnCells(t, func(c *cell) {
		c.stopAndReportExit(c.a, c.holdSteadily())
		reportCount := 0
		for _, member := range c.Acceptors {
			if countFailures(member) == 1 {
				reportCount++
			}
		}
		if reportCount < 2 {
			c.t.Errorf("%d acceptors count the failure, expected a majority", reportCount)
		}
	})
}
