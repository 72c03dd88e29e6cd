package reconfig_test

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
)

func loadPublished(environment reconfig.Environment) (reconfig.Result, error) {
	m, err := reconfig.LoadPublished(environment)
	return reconfig.Result{Map: m}, err
}

func denyServer(environment reconfig.Environment) (reconfig.Result, error) {
	return reconfig.SetServersDenied(environment, []string{"denied"}, true)
}

func (c *cluster) stopAcceptors(names string) {
	for _, a := range c.selectAcceptors(names) {
		a.node.Stop()
	}
}

func (c *cluster) stopRetired(result reconfig.Result) {
	for _, retired := range result.Retired {
		c.findAcceptor(retired.ID).node.Stop()
	}
}

// interruptChange leaves the joint version in the store and on the acceptors.
func (c *cluster) interruptChange(names string) {
	c.t.Helper()
	change := c.startChange(names, reconfig.Request{})
	change.waitForBarrier()
	change.isKilled = true
	requireError(c.t, change.waitForExit(), errKilled)
}

func TestNothingIsCommittedWithoutAnswers(t *testing.T) {
	for name, test := range map[string]struct {
		isJoint bool
		run     procedure
	}{
		"apply":    {false, applyTopology(makePods(placement.Timing{}, 0, 5), reconfig.Request{})},
		"new home": {false, applyTopology(makePods(placement.Timing{}, 5, 5), reconfig.Request{})},
		"deny":     {false, denyServer},
		"recommit": {false, recommitMap},
		"abort":    {true, reconfig.Abort},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, makePods(placement.Timing{}, 5))
			c.startAcceptors(makePods(placement.Timing{}, 5, 5))
			if test.isJoint {
				change := c.startCommand(applyTopology(makePods(placement.Timing{}, 0, 5), reconfig.Request{}))
				change.waitForBarrier()
				change.isKilled = true
			}
			before := c.getHead()
			c.isolateAddresses(c.acceptors[0].Address, c.acceptors[1].Address, c.acceptors[2].Address)
			o := c.startCommand(test.run)
			c.world.RunFor(3 * settleTime)
			if c.getHead() != before {
				t.Fatalf("version %d was committed while a majority of the members was silent", c.getHead().Version)
			}
			c.isBlocked = nil
			requireNoError(t, o.waitForExit())
		})
	}
}

func TestStoreThatOvertookTheClusterIsRefused(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	c.runToSuccess(denyServer)
	live := c.getHead()
	c.chain = c.chain[:1]
	for range 5 {
		next, err := c.getHead().DeriveNext(func(*placement.Map) {})
		requireNoError(t, err)
		c.chain = append(c.chain, next)
		for _, run := range []procedure{reconfig.Push, reconfig.Abort, loadPublished, denyServer} {
			requireError(t, c.startCommand(run).waitForExit(), placement.ErrForkedChain)
		}
		requireError(t, c.acceptors[0].catchUp.ObserveMap(next), placement.ErrForkedChain)
		requireError(t, placement.CheckSameChain(next, live), placement.ErrForkedChain)
	}
}

// The operator is cut off when the last version is committed, and stops what the command then lists as retired.
func TestFinalVersionNeedsConfirmation(t *testing.T) {
	for _, isAborted := range []bool{false, true} {
		for _, isResumed := range []bool{false, true} {
			t.Run(fmt.Sprintf("aborted=%t/resumed=%t", isAborted, isResumed), func(t *testing.T) {
				c := newCluster(t, 1, makeCell("ABCDE"))
				holder := c.startHolder()
				c.interruptChange("ABFGH")
				run := applyTopology(makeCell("ABFGH"), reconfig.Request{})
				if isAborted {
					run = reconfig.Abort
				}
				c.isBlocked = func(from, _ netip.AddrPort) bool { return from == operatorAddress && len(c.chain) == 3 }
				o := c.startCommand(run)
				c.world.RunFor(3 * settleTime)
				if o.isDone || o.progress.Step != reconfig.StepPublish {
					t.Fatalf("the command is at step %q (ended: %t), expected it to wait at publish", o.progress.Step, o.isDone)
				}
				if o.isKilled = isResumed; isResumed {
					requireError(t, o.waitForExit(), errKilled)
				}
				requireError(t, c.startCommand(loadPublished).waitForExit(), reconfig.ErrUnpublished)
				if c.isBlocked = nil; isResumed {
					requireError(t, c.startCommand(loadPublished).waitForExit(), reconfig.ErrUnpublished)
					o = c.startCommand(run)
				}
				requireNoError(t, o.waitForExit())
				if len(o.result.Retired) != 3 {
					t.Fatalf("retired acceptors are %v, expected three", o.result.Retired)
				}
				c.stopRetired(o.result)
				c.runToSuccess(loadPublished)
				c.world.RunFor(settleTime)
				holder.requireUninterrupted()
			})
		}
	}
}

func TestPushWithholdsJointVersionWhileNewMembersAreDown(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	holder := c.startHolder()
	c.commitUnstartedChange("ABFGH")
	c.stopAcceptors("FGH")
	result := c.runToSuccess(reconfig.Push)
	resumed := c.startChange("ABFGH", reconfig.Request{})
	c.world.RunFor(2 * settleTime)
	holder.requireUninterrupted()
	resumed.requireBlocked(reconfig.StepConfirm, "FGH")
	if len(result.Lagging) != 8 || result.Lagging[0].Reason != reconfig.ReasonWithheld {
		t.Fatalf("lagging acceptors are %v, expected all eight", result.Lagging)
	}
	resumed.isKilled = true
	c.runToSuccess(reconfig.Abort)
	c.world.RunFor(settleTime)
	holder.requireUninterrupted()
}

func TestCrashOfJoiningMajorityDuringWaitDelaysPublication(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	change := c.startChange("ABFGH", reconfig.Request{})
	change.waitForBarrier()
	c.stopAcceptors("FGH")
	c.world.RunFor(3 * settleTime)
	change.requireBlocked(reconfig.StepConfirm, "FGH")
}

func TestLostJoiningMembersAreReplaced(t *testing.T) {
	for _, lost := range []string{"F", "FGH", "CDEFGH", "ABFGH"} {
		t.Run(lost, func(t *testing.T) {
			c := newCluster(t, 1, makeCell("ABCDE"))
			c.startHolder()
			c.interruptChange("ABFGH")
			c.stopAcceptors(lost)
			requireNoError(t, c.startChange("IJKLM", reconfig.Request{Off: listMembers(lost), Force: true}).waitForExit())
			c.requireMembers("IJKLM")
			c.startServer(c.getHead())
			c.world.RunFor(settleTime)
			c.requireEveryVolumeHeld()
		})
	}
}

// A server gets the final version, which the store then loses before any acceptor has it.
func TestVersionThatOnlyAServerHasGetsNoVote(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	c.interruptChange("FGHIJ")
	lost, err := reconfig.DeriveFinished(c.getHead())
	requireNoError(t, err)
	c.isolateAddresses(listAddresses("FGHIJ")...)
	c.runToSuccess(reconfig.Abort)
	holder, orphan := c.startHolder(), c.startServer(lost)
	c.isolateAddresses(append(listAddresses("FGHIJ"), orphan.node.Address())...)
	c.world.RunFor(2 * settleTime)
	holder.requireUninterrupted()
}

func TestRestartedMembersVoteWithoutReachingEachOther(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	server := c.startServer(c.getHead()).node.Address()
	c.isBlocked = func(from, to netip.AddrPort) bool { return from != server && to != server }
	for _, a := range c.acceptors {
		a.restartWith(a.disk)
	}
	c.world.RunFor(settleTime)
	c.requireEveryVolumeHeld()
}
