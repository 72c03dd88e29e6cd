package reconfig_test

import (
	"errors"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/reconfig"
	"github.com/jinhae-cloud/volease/internal/testenv"
)

// startStrandedHolder starts a holder that reaches no acceptor from F on.
func (c *cluster) startStrandedHolder() *server {
	holder := c.startHolder()
	c.strandedServer = holder
	c.isBlocked = func(from, to netip.AddrPort) bool {
		return from == holder.node.Address() && to.Compare(makeAcceptor('F').Address) >= 0
	}
	c.world.RunFor(c.drawDuration(c.getHead().Timing.RenewInterval))
	return holder
}

// commitUnstartedChange leaves a joint version in the store, and on no acceptor.
func (c *cluster) commitUnstartedChange(names string) {
	c.t.Helper()
	change := c.startChange(names, reconfig.Request{})
	change.beforeQuery = func() { change.isKilled = len(c.chain) > 1 }
	requireError(c.t, change.waitForExit(), errKilled)
}

// requireStrandedAbort requires that o returns the cell to the members A to E, and that its volume is then held.
func (o *command) requireStrandedAbort() {
	c := o.cluster
	c.t.Helper()
	err := o.waitForExit()
	if _, found := errors.AsType[*reconfig.StrandedError](err); !found {
		c.t.Fatalf("the command returned %v, expected a StrandedError", err)
	}
	c.requireMembers("ABCDE")
	c.world.RunFor(settleTime)
	c.requireEveryVolumeHeld()
}

func TestEveryCommandThatStartsChangeChecksHolders(t *testing.T) {
	for name, run := range map[string]procedure{"push": reconfig.Push, "deny": denyServer, "recommit": reconfig.Recommit} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, makeCell("ABCDE"))
			holder := c.startStrandedHolder()
			c.commitUnstartedChange("ABFGH")
			c.startCommand(run).requireStrandedAbort()
			holder.requireUninterrupted()
		})
	}
}

func TestUnattendedPushAndAbortStartNoChange(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	holder := c.startStrandedHolder()
	c.commitUnstartedChange("ABFGH")
	if lagging := c.runToSuccess(reconfig.PushUnattended).Lagging; len(lagging) != 8 || lagging[0].Reason != reconfig.ReasonUnstarted {
		t.Fatalf("lagging acceptors are %v, expected all eight with ReasonUnstarted", lagging)
	}
	abort := c.startCommand(reconfig.Abort)
	abort.beforeQuery = func() {
		if c.acceptors[0].catchUp.GetMap().Version == 2 {
			t.Error("the joint version is in force")
		}
	}
	requireNoError(t, abort.waitForExit())
	holder.requireUninterrupted()
}

func TestSlowCensusDoesNotDelayStrandedAbort(t *testing.T) {
	for seed := range uint64(16) {
		c := newCluster(t, seed, makeCell("ABCDE"))
		holder := c.startStrandedHolder()
		c.censusDelay = time.Second
		c.startChange("ABFGH", reconfig.Request{}).requireStrandedAbort()
		holder.requireUninterrupted()
	}
}

// runChangeWithShortLease requires the abort of a change whose holder is stranded with a lease of 1 s, and returns that holder.
func runChangeWithShortLease(t *testing.T, expiryEvidence reconfig.LeaseEvidence) *server {
	t.Helper()
	timing := placement.Timing{LeaseDuration: time.Second}
	current, target := makeCell("ABCDE"), makeCell("ABFGH")
	current.Timing, target.Timing = timing, timing
	c := newCluster(t, 1, current)
	holder := c.startStrandedHolder()
	c.expiryEvidence = expiryEvidence
	c.startAcceptors(target)
	c.startCommand(applyTopology(target, reconfig.Request{})).requireStrandedAbort()
	return holder
}

func TestChangeIsAbortedAfterStrandedHolderLostLeases(t *testing.T) {
	for _, evidence := range []reconfig.LeaseEvidence{reconfig.IsSilent, reconfig.HasExpiredLeases, reconfig.HasVacantVolumes} {
		t.Run(fmt.Sprintf("short lease/evidence=%d", evidence), func(t *testing.T) { runChangeWithShortLease(t, evidence) })
	}
	t.Run("resumed", func(t *testing.T) {
		c := newCluster(t, 1, makeCell("ABCDE"))
		holder := c.startStrandedHolder()
		change := c.startChange("ABFGH", reconfig.Request{})
		c.runUntil("the joint version is in force", func() bool { return c.acceptors[0].catchUp.GetMap().Version == 2 })
		change.isKilled, c.expiryEvidence = true, reconfig.HasVacantVolumes
		c.runUntil("the lease has expired", func() bool { return holder.lostCount > 0 })
		c.startChange("ABFGH", reconfig.Request{}).requireStrandedAbort()
	})
}

func TestStrandedHolderKeepsShortLease(t *testing.T) {
	var failure error
	if holder := runChangeWithShortLease(t, reconfig.HasVacantVolumes); holder.lostCount > 0 {
		failure = fmt.Errorf("the holder lost %d leases before the abort, expected 0", holder.lostCount)
	}
	testenv.ExpectFailure(t, 95, failure)
}

// E misses the change and keeps version 1. A to C return wiped, beside E and a former store with that version.
func TestUnattendedPushOfSupersededStoreRevivesNoMajority(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	c.stopAcceptors("E")
	requireNoError(t, c.startChange("FGHIJ", reconfig.Request{}).waitForExit())
	c.stopAcceptors("ABCD")
	c.chain = c.chain[:1]
	c.isolateAddresses(listAddresses("FGHIJ")...)
	for _, a := range c.selectAcceptors("ABC") {
		a.restartWith(nil)
	}
	c.selectAcceptors("E")[0].restartWith(c.chain[0])
	result := c.runToSuccess(reconfig.PushUnattended)
	c.checkRetiredSets()
	if result.Lagging[0].Reason != reconfig.ReasonUnconfirmed {
		t.Fatalf("lagging acceptors are %v, expected ReasonUnconfirmed for A", result.Lagging)
	}
}

// isHeldAfterUnattendedPush reports whether the cell grants a lease after the faults and one PushUnattended.
func isHeldAfterUnattendedPush(t *testing.T, members, wiped, stopped string) bool {
	t.Helper()
	c := newCluster(t, 1, makeCell(members))
	c.stopAcceptors(stopped)
	for _, a := range c.selectAcceptors(wiped) {
		a.restartWith(nil)
	}
	candidate := c.startServer(c.getHead())
	c.runToSuccess(reconfig.PushUnattended)
	c.world.RunFor(settleTime)
	return candidate.isHolding(0)
}

func TestUnattendedPushRecoversWipedMajority(t *testing.T) {
	for _, test := range []struct{ members, wiped, stopped string }{{"ABCDE", "ABC", ""}, {"ABCDE", "A", "BC"}, {"ABC", "AB", ""}} {
		if !isHeldAfterUnattendedPush(t, test.members, test.wiped, test.stopped) {
			t.Errorf("%+v: the volume has no holder", test)
		}
	}
}

func TestUnattendedPushRecoversWipedCell(t *testing.T) {
	var failure error
	if !isHeldAfterUnattendedPush(t, "ABCDE", "ABCDE", "") {
		failure = errors.New("the volume has no holder after all five members were wiped")
	}
	testenv.ExpectFailure(t, 44, failure)
}

// The command has passed its first check of the holders when the path to the joining members fails.
func TestChangeIsNotCompletedWhileVolumesAreFrozen(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	holder := c.startStrandedHolder()
	isBlocked := c.isBlocked
	c.strandedServer, c.isBlocked, c.expiryEvidence = nil, nil, reconfig.HasVacantVolumes
	change := c.startChange("ABFGH", reconfig.Request{})
	change.waitForBarrier()
	c.strandedServer, c.isBlocked = holder, isBlocked
	change.requireStrandedAbort()
}

func TestVolumeThatWasVacantBeforeChangeCausesNoAbort(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	c.strandedServer, c.expiryEvidence = c.startHolder(), reconfig.HasVacantVolumes
	c.isolateAddresses(c.strandedServer.node.Address())
	c.world.RunFor(settleTime)
	requireNoError(t, c.startChange("ABFGH", reconfig.Request{}).waitForExit())
}

// Each seed has another phase of the holder's renewals.
func TestStrandedAbortSurvivesEventsDuringCheck(t *testing.T) {
	for name, startEvent := range map[string]func(*cluster){
		"silent member": func(c *cluster) {
			c.stopAcceptors("C")
			c.censusDelay = time.Second
		},
		"concurrent commit": func(c *cluster) { c.startCommand(denyServer) },
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(16) {
				c := newCluster(t, seed, makeCell("ABCDE"))
				holder := c.startStrandedHolder()
				change := c.startChange("ABFGH", reconfig.Request{})
				c.runUntil("the joint version is in force", func() bool { return c.acceptors[0].catchUp.GetMap().Version == 2 })
				c.world.RunFor(2 * time.Second)
				startEvent(c)
				change.requireStrandedAbort()
				holder.requireUninterrupted()
			}
		})
	}
}

func TestJointVersionIsWithheldWithoutCensuses(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	holder := c.startStrandedHolder()
	c.isCensusFailing = true
	change := c.startChange("ABFGH", reconfig.Request{})
	change.waitForCensusBlocker()
	if lagging := c.runToSuccess(reconfig.Push).Lagging; len(lagging) != 8 || lagging[0].Reason != reconfig.ReasonUnknownHolders {
		t.Fatalf("lagging acceptors are %v, expected all eight with ReasonUnknownHolders", lagging)
	}
	c.world.RunFor(settleTime)
	c.isCensusFailing = false
	change.requireStrandedAbort()
	holder.requireUninterrupted()
}

func TestChangeIsNotCompletedWithoutCensuses(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	change := c.startChange("ABFGH", reconfig.Request{})
	change.waitForBarrier()
	c.isCensusFailing = true
	change.waitForCensusBlocker()
	c.isCensusFailing = false
	requireNoError(t, change.waitForExit())
}

func (o *command) waitForCensusBlocker() {
	o.cluster.t.Helper()
	o.cluster.runUntil("the command waits for a census", func() bool {
		return len(o.progress.Blockers) > 0 && o.progress.Blockers[0].Reason == reconfig.ReasonNoCensus
	})
}

// The first abort leaves the term with less than its full duration. Each seed has another phase of the renewals.
func TestStrandedHolderKeepsLeaseAcrossRepeatedChange(t *testing.T) {
	var failure error
	for seed := range uint64(8) {
		c := newCluster(t, seed, makeCell("ABCDE"))
		holder := c.startStrandedHolder()
		c.expiryEvidence = reconfig.HasVacantVolumes
		if err := c.startChange("ABFGH", reconfig.Request{}).waitForExit(); err == nil {
			t.Fatal("the first change completed, expected a StrandedError")
		}
		c.world.RunFor(time.Second)
		c.startChange("ABFGH", reconfig.Request{}).requireStrandedAbort()
		if holder.lostCount > 0 {
			failure = fmt.Errorf("seed %d: the holder lost %d leases, expected 0", seed, holder.lostCount)
		}
	}
	testenv.ExpectFailure(t, 196, failure)
}
