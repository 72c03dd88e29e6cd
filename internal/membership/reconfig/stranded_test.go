package reconfig_test

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
)

// startCheckedHolder starts a holder, in a random phase of its renewals, and makes later commands check the servers.
func (c *cluster) startCheckedHolder() *server {
	c.checksServers = true
	holder := c.startHolder()
	c.world.RunFor(c.drawDuration(c.getHead().Timing.RenewInterval))
	return holder
}

// startStrandedHolder starts a holder that reaches no acceptor from F on.
func (c *cluster) startStrandedHolder() *server {
	holder := c.startCheckedHolder()
	c.blockRequestsToJoining(holder)
	return holder
}

func isJoiningAddress(address netip.AddrPort) bool {
	return address.Compare(makeAcceptor('F').Address) >= 0 && address.Compare(makeAcceptor('Z').Address) <= 0
}

func (c *cluster) blockRequestsToJoining(s *server) {
	c.isBlocked = func(from, to netip.AddrPort) bool { return from == s.node.Address() && isJoiningAddress(to) }
}

// killChangeAfterCommit starts a change, and kills the command before it pushes a version that satisfies isLast.
func (c *cluster) killChangeAfterCommit(names string, isLast func(*placement.Map) bool) {
	c.t.Helper()
	change := c.startChange(names, reconfig.Request{})
	change.beforeQuery = func() { change.isKilled = isLast(c.getHead()) }
	requireError(c.t, change.waitForExit(), errKilled)
}

func hasJointCell(m *placement.Map) bool { return len(reconfig.ListJointCells(m)) > 0 }

// commitUnstartedChange leaves a joint version in the store, and on no acceptor.
func (c *cluster) commitUnstartedChange(names string) {
	c.t.Helper()
	c.killChangeAfterCommit(names, hasJointCell)
}

// startHolderStrandedAfterCommit leaves a joint version in the store and on no acceptor, and then strands the holder.
func (c *cluster) startHolderStrandedAfterCommit() *server {
	c.t.Helper()
	holder := c.startCheckedHolder()
	c.commitUnstartedChange("ABFGH")
	c.blockRequestsToJoining(holder)
	c.world.RunFor(settleTime)
	return holder
}

// requireStrandedAbort requires that o returns the cell to the members A to E, and that its volume is then held.
func (o *command) requireStrandedAbort() {
	c := o.cluster
	c.t.Helper()
	o.requireStrandedError()
	c.world.RunFor(settleTime)
	c.requireEveryVolumeHeld()
}

func (o *command) requireStrandedError() {
	c := o.cluster
	c.t.Helper()
	err := o.waitForExit()
	if _, found := errors.AsType[*reconfig.StrandedError](err); !found {
		c.t.Fatalf("the command returned %v, expected a StrandedError", err)
	}
	c.requireMembers("ABCDE")
}

// requireFirstEpoch requires that no version has changed the quorum of the cell.
func (c *cluster) requireFirstEpoch() {
	c.t.Helper()
	if epoch := c.getHead().Cells[0].Epoch; epoch != 1 {
		c.t.Fatalf("the cell has epoch %d, expected 1", epoch)
	}
}

func (o *command) waitForServers() {
	o.cluster.t.Helper()
	o.cluster.runUntil("the command waits for a server", func() bool { return len(o.progress.Servers) > 0 })
}

func (o *command) waitForCensusBlocker() {
	o.cluster.t.Helper()
	o.cluster.runUntil("the command waits for a census", func() bool {
		return len(o.progress.Blockers) > 0 && o.progress.Blockers[0].Reason == reconfig.ReasonNoCensus
	})
}

func resumeChange(environment reconfig.Environment) (reconfig.Result, error) {
	return reconfig.Apply(environment, reconfig.Request{})
}

// The operator reaches the joining members. Each seed has another phase of the holder's renewals.
func TestChangeIsAbortedBeforeStrandedHolderLosesLeases(t *testing.T) {
	for name, addFault := range map[string]func(*cluster, *server){
		"no requests": func(*cluster, *server) {},
		"no replies": func(c *cluster, holder *server) {
			c.isBlocked = func(from, to netip.AddrPort) bool { return isJoiningAddress(from) && to == holder.node.Address() }
		},
		"no map":      func(c *cluster, holder *server) { c.isBlocked, holder.isMapFrozen = nil, true },
		"slow census": func(c *cluster, _ *server) { c.censusDelay = time.Second },
		"silent member": func(c *cluster, _ *server) {
			c.stopAcceptors("C")
			c.censusDelay = time.Second
		},
		"process of the same name reaches them": func(c *cluster, holder *server) { c.startNamedReplica(c.getHead(), holder.name, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(16) {
				c := newCluster(t, seed, makeCell("ABCDE"))
				holder := c.startStrandedHolder()
				addFault(c, holder)
				c.startChange("ABFGH", reconfig.Request{}).requireStrandedAbort()
				c.requireFirstEpoch()
				holder.requireUninterrupted()
			}
		})
	}
}

func TestStrandedHolderKeepsShortLease(t *testing.T) {
	for seed := range uint64(16) {
		timing := placement.Timing{LeaseDuration: time.Second}
		current, target := makeCell("ABCDE"), makeCell("ABFGH")
		current.Timing, target.Timing = timing, timing
		c := newCluster(t, seed, current)
		holder := c.startStrandedHolder()
		c.startAcceptors(target)
		c.startCommand(applyTopology(target, reconfig.Request{})).requireStrandedAbort()
		holder.requireUninterrupted()
	}
}

func TestStrandedHolderKeepsLeaseAcrossRepeatedChange(t *testing.T) {
	for seed := range uint64(8) {
		c := newCluster(t, seed, makeCell("ABCDE"))
		holder := c.startStrandedHolder()
		c.startChange("ABFGH", reconfig.Request{}).requireStrandedError()
		c.world.RunFor(time.Second)
		c.startChange("ABFGH", reconfig.Request{}).requireStrandedAbort()
		c.isBlocked = nil
		requireNoError(t, c.startChange("ABFGH", reconfig.Request{}).waitForExit())
		holder.requireUninterrupted()
	}
}

// The holder has sessions with F to H from another cell, and loses those paths just before the change.
func TestRepliesFromBeforeProbeVersionConfirmNothing(t *testing.T) {
	for seed := range uint64(16) {
		current := makeCell("ABCDEFGH")
		current.CellsPerPod = 4
		c := newCluster(t, seed, current)
		holder := c.startCheckedHolder()
		probe, err := c.getHead().DeriveNext(func(next *placement.Map) { next.Cells[0].PlannedMembers = listMembers("FGH") })
		requireNoError(t, err)
		c.commitMap(probe)
		c.blockRequestsToJoining(holder)
		err = c.startCommand(resumeChange).waitForExit()
		if _, found := errors.AsType[*reconfig.StrandedError](err); !found {
			t.Fatalf("seed %d: the command returned %v, expected a StrandedError", seed, err)
		}
		c.requireFirstEpoch()
	}
}

func TestChangeIsAbortedForStrandedStandby(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	holder, standby := c.startCheckedHolder(), c.startServer(c.getHead())
	c.blockRequestsToJoining(standby)
	err := c.startChange("ABFGH", reconfig.Request{}).waitForExit()
	if stranded, found := errors.AsType[*reconfig.StrandedError](err); !found || !slices.Equal(stranded.Servers, []string{standby.name}) {
		t.Fatalf("the command returned %#v, expected a StrandedError for %s", err, standby.name)
	}
	holder.requireUninterrupted()
}

// The holder is silent for longer than a heartbeat's timeout, and still has its lease.
func TestSilentHolderIsCheckedUntilItsLeasesExpire(t *testing.T) {
	current, target := makeCell("ABCDE"), makeCell("ABFGH")
	current.Timing.RenewInterval = time.Second
	c := newCluster(t, 1, current)
	c.startAcceptors(target)
	holder := c.startCheckedHolder()
	c.world.RunFor(settleTime)
	c.isolateAddresses(holder.node.Address())
	c.world.RunFor(3 * time.Second)
	change := c.startChange("ABFGH", reconfig.Request{})
	c.world.RunFor(2 * time.Second)
	c.blockRequestsToJoining(holder)
	change.requireStrandedAbort()
	holder.requireUninterrupted()
}

func TestServersThatLoseNothingDoNotStopChange(t *testing.T) {
	for name, addFault := range map[string]func(*cluster, *server){
		"crashed holder beside a process of the same name": func(c *cluster, holder *server) {
			c.startNamedReplica(c.getHead(), holder.name, nil)
			holder.node.Stop()
		},
		"volume was vacant before": func(c *cluster, holder *server) {
			c.isolateAddresses(holder.node.Address())
			c.world.RunFor(settleTime)
		},
		"standby reaches only a minority of the old members": func(c *cluster, _ *server) {
			standby := c.startServer(c.getHead())
			c.isBlocked = func(from, to netip.AddrPort) bool {
				return from == standby.node.Address() && !slices.Contains(listAddresses("AB"), to)
			}
		},
		"holder misses a minority of the new members": func(c *cluster, holder *server) {
			c.isBlocked = func(from, to netip.AddrPort) bool {
				return from == holder.node.Address() && slices.Contains(listAddresses("FG"), to)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(8) {
				c := newCluster(t, seed, makeCell("ABCDE"))
				c.startAcceptors(makeCell("FGH"))
				holder := c.startCheckedHolder()
				c.world.RunFor(settleTime)
				addFault(c, holder)
				requireNoError(t, c.startChange("ABFGH", reconfig.Request{}).waitForExit())
				c.requireMembers("ABFGH")
			}
		})
	}
}

func TestProbeEndsWithinOneRenewIntervalAndOnePoll(t *testing.T) {
	for seed := range uint64(16) {
		c := newCluster(t, seed, makeCell("ABCDE"))
		holder := c.startCheckedHolder()
		change := c.startChange("ABFGH", reconfig.Request{})
		c.runUntil("the probe version is committed", func() bool { return c.getHead().HasPlannedMembers() })
		startedAt := c.world.Now()
		c.runUntil("the joint version is committed", func() bool { return hasJointCell(c.getHead()) })
		if duration, limit := c.world.Now()-startedAt, c.getHead().Timing.RenewInterval+time.Second; duration > limit {
			t.Errorf("seed %d: the probe took %v, expected at most %v", seed, duration, limit)
		}
		requireNoError(t, change.waitForExit())
		holder.requireUninterrupted()
	}
}

// A stranded holder keeps its lease wherever the command is killed, and a second command ends the change.
func TestCommandKilledWithStrandedHolderLosesNoLease(t *testing.T) {
	for name, run := range map[string]procedure{"apply": applyTopology(makeCell("ABFGH"), reconfig.Request{}), "abort": reconfig.Abort} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for killAtWait, isKilled := 1, true; isKilled; killAtWait++ {
				c := newCluster(t, uint64(killAtWait), makeCell("ABCDE"))
				c.startAcceptors(makeCell("FGH"))
				holder := c.startStrandedHolder()
				c.world.RunFor(settleTime)
				change := c.startChange("ABFGH", reconfig.Request{})
				change.killAtWait = killAtWait
				isKilled = errors.Is(change.waitForExit(), errKilled)
				c.world.RunFor(settleTime)
				c.requireFirstEpoch()
				c.isBlocked = nil
				c.runToSuccess(run)
				c.requireMembers(map[string]string{"apply": "ABFGH", "abort": "ABCDE"}[name])
				holder.requireUninterrupted()
			}
		})
	}
}

func TestConcurrentCommitStopsProbeWithoutLosingLease(t *testing.T) {
	for seed := range uint64(16) {
		c := newCluster(t, seed, makeCell("ABCDE"))
		holder := c.startStrandedHolder()
		change := c.startChange("ABFGH", reconfig.Request{})
		change.waitForServers()
		c.runToSuccess(denyServer)
		requireError(t, change.waitForExit(), reconfig.ErrConflict)
		c.world.RunFor(settleTime)
		c.startCommand(resumeChange).requireStrandedAbort()
		holder.requireUninterrupted()
	}
}

func TestProbeIsAbortedIfPlannedMemberIsDeclaredOff(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	holder := c.startCheckedHolder()
	c.killChangeAfterCommit("ABCDF", (*placement.Map).HasPlannedMembers)
	c.stopAcceptors("F")
	requireNoError(t, c.startChange("ABCDG", reconfig.Request{Off: listMembers("F")}).waitForExit())
	c.requireMembers("ABCDG")
	holder.requireUninterrupted()
}

func TestEveryCommandThatStartsChangeChecksHolders(t *testing.T) {
	for name, run := range map[string]procedure{"resume": resumeChange, "deny": denyServer} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, makeCell("ABCDE"))
			holder := c.startHolderStrandedAfterCommit()
			c.startCommand(run).requireStrandedAbort()
			holder.requireUninterrupted()
		})
	}
}

func TestPushWithholdsJointVersionUntilServersAreConfirmed(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	holder := c.startHolderStrandedAfterCommit()
	requireWithheld := func(run procedure, expected reconfig.Reason) {
		t.Helper()
		if lagging := c.runToSuccess(run).Lagging; len(lagging) != 8 || lagging[0].Reason != expected {
			t.Fatalf("lagging acceptors are %v, expected all eight with %q", lagging, expected)
		}
		c.world.RunFor(settleTime)
	}
	requireWithheld(reconfig.Push, reconfig.ReasonUnconfirmedServers)
	requireWithheld(reconfig.PushUnattended, reconfig.ReasonUnstarted)
	c.isCensusFailing, c.isBlocked = true, nil
	requireWithheld(reconfig.Push, reconfig.ReasonUnknownHolders)
	c.isCensusFailing = false
	if lagging := c.runToSuccess(reconfig.Push).Lagging; len(lagging) > 0 {
		t.Fatalf("lagging acceptors are %v, expected none", lagging)
	}
	c.world.RunFor(settleTime)
	holder.requireUninterrupted()
}

func TestAbortStartsNoChange(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	holder := c.startHolderStrandedAfterCommit()
	abort := c.startCommand(reconfig.Abort)
	abort.beforeQuery = func() {
		if hasJointCell(c.acceptors[0].catchUp.GetMap()) {
			t.Error("the joint version is in force")
		}
	}
	requireNoError(t, abort.waitForExit())
	holder.requireUninterrupted()
}

// The holder has confirmed the probe version when its path to the joining members fails.
func TestChangeIsNotCompletedWhileVolumesAreFrozen(t *testing.T) {
	for _, isResumed := range []bool{false, true} {
		t.Run(fmt.Sprint("resumed=", isResumed), func(t *testing.T) {
			c := newCluster(t, 1, makeCell("ABCDE"))
			holder := c.startCheckedHolder()
			change := c.startChange("ABFGH", reconfig.Request{})
			change.waitForBarrier()
			c.blockRequestsToJoining(holder)
			if isResumed {
				change.isKilled = true
				c.runUntil("the lease has expired", func() bool { return holder.lostCount > 0 })
				change = c.startChange("ABFGH", reconfig.Request{})
			}
			change.requireStrandedAbort()
		})
	}
}

func TestJointVersionIsWithheldWithoutCensuses(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	holder := c.startStrandedHolder()
	c.isCensusFailing = true
	change := c.startChange("ABFGH", reconfig.Request{})
	change.waitForCensusBlocker()
	c.world.RunFor(settleTime)
	c.isCensusFailing = false
	change.requireStrandedAbort()
	c.requireFirstEpoch()
	holder.requireUninterrupted()
}

// The holder reaches only A to C, and the operator only C to E, so one census lists the holder.
func TestMissingCensusClearsNoServer(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	holder := c.startCheckedHolder()
	c.isBlocked = func(from, to netip.AddrPort) bool {
		isReachedByHolder := slices.Contains(listAddresses("ABC"), to)
		return from == holder.node.Address() && !isReachedByHolder || from == operatorAddress && slices.Contains(listAddresses("AB"), to)
	}
	c.world.RunFor(settleTime)
	c.startChange("DEFGH", reconfig.Request{}).requireStrandedAbort()
	holder.requireUninterrupted()
}

func TestChangeIsNotCompletedWithoutCensuses(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	c.checksServers = true
	change := c.startChange("ABFGH", reconfig.Request{})
	change.waitForBarrier()
	c.isCensusFailing = true
	change.waitForCensusBlocker()
	c.isCensusFailing = false
	requireNoError(t, change.waitForExit())
}
