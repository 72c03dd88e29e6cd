package controller_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// runWithSmallCell is runWithHolder for a cell of the members A to C. A controller runs beside the commands.
func runWithSmallCell(t *testing.T, test func(c *cluster, holder *server)) {
	t.Helper()
	t.Parallel()
	for seed := 0; seed < 8; seed += getStride() {
		c := newCluster(t, uint64(seed), makeCell("ABC"))
		c.checksServers = true
		holder := c.startHolder()
		c.startProcess(runController)
		c.world.RunFor(c.drawDuration(c.getHead().Timing.RenewInterval))
		test(c, holder)
	}
}

// measureJointTime runs for changeTimeout, and returns for how long cell 0 was joint with the new members called names.
func (c *cluster) measureJointTime(names string) (jointTime time.Duration) {
	const interval = 100 * time.Millisecond
	for range changeTimeout / interval {
		if c.world.RunFor(interval); c.formatSortedNames(c.getHead().Cells[0].NextMembers) == names {
			jointTime += interval
		}
	}
	return jointTime
}

func TestGrowingCellFirstReplacesFailedMember(t *testing.T) {
	runWithSmallCell(t, func(c *cluster, holder *server) {
		c.stopAcceptors("C")
		c.injectPathFault(blockRequests, holder, "FGH")
		c.startChange("ABFGH")
		c.world.RunFor(changeTimeout)
		holder.requireUninterrupted()
	})
}

func TestGrowingCellWithFailedMemberReachesTopology(t *testing.T) {
	runWithSmallCell(t, func(c *cluster, holder *server) {
		c.stopAcceptors("C")
		requireNoError(c.t, c.startChange("ABFGH").waitForExit())
		c.requireMembers("ABFGH")
		holder.requireUninterrupted()
	})
}

func TestCellGrowsOnlyIfHolderReachesAllMembers(t *testing.T) {
	runWithSmallCell(t, func(c *cluster, holder *server) {
		c.injectPathFault(blockRequests, holder, "CFG")
		c.world.RunFor(settleTime)
		c.startChange("ABCFG")
		for range settleTime / time.Second {
			c.world.RunFor(time.Second)
			c.requireMembers("ABC")
		}
		holder.requireUninterrupted()
	})
}

// The holder does not reach the joining members, so the crash leaves it a majority of only the old ones.
func TestCrashDuringChangeKeepsHolder(t *testing.T) {
	t.Parallel()
	for _, target := range []string{"ABF", "ABCFG"} {
		t.Run(target, func(t *testing.T) {
			runWithSmallCell(t, func(c *cluster, holder *server) {
				c.injectPathFault(blockRequests, holder, "FG")
				c.startChange(target)
				c.waitUntilJoint()
				c.world.RunFor(c.drawDuration(2 * settleTime))
				c.stopAcceptors("A")
				c.world.RunFor(changeTimeout)
				holder.requireUninterrupted()
			})
		})
	}
}

// The former holder has no record and is no waiter, because nobody holds the volume.
func TestChangeDoesNotFinishAfterHolderHasLostItsLeases(t *testing.T) {
	c := newCluster(t, 0, makeCell("ABC"))
	c.checksServers = true
	holder := c.startHolder()
	c.injectPathFault(blockRequests, holder, "F")
	change := c.startChange("ABF")
	c.waitUntilJoint()
	c.world.RunFor(time.Second)
	change.kill()
	c.stopAcceptors("A")
	if c.world.RunFor(2 * settleTime); holder.isHolding(0) {
		t.Fatal("the server holds the lease without a majority of the new members")
	}
	c.startChange("ABF")
	c.world.RunFor(settleTime)
	c.requireMembers("ABC")
	c.requireEveryVolumeHeld()
}

func TestStandbyIsBlockedOnlyBrieflyAndOnce(t *testing.T) {
	runWithHolder(t, "two controllers", placement.Timing{}, func(c *cluster, holder *server) {
		c.injectPathFault(blockRequests, c.startServer(c.getHead()), "FGH")
		c.startProcess(runController)
		c.startChange("ABFGH")
		// The standby learns of the wave within one heartbeat, and the controller then waits for two more.
		if jointTime := c.measureJointTime("ABFGH"); jointTime == 0 || jointTime > 13*time.Second {
			c.t.Fatalf("the cell was joint with the last wave for %v, expected at most 13s", jointTime)
		}
		holder.requireUninterrupted()
	})
}

// If the holder stopped during that time, the standby could not win (P4).
func TestStandbyIsBlockedForAtMostFiveSeconds(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0, makeCell("ABCDE"))
	c.checksServers = true
	c.startHolder()
	c.injectPathFault(blockRequests, c.startServer(c.getHead()), "FGH")
	c.startChange("ABFGH")
	var err error
	if jointTime := c.measureJointTime("ABFGH"); jointTime > 5*time.Second {
		err = fmt.Errorf("the standby had no quorum for %v, expected at most 5s", jointTime)
	}
	testenv.ExpectFailure(t, 831, err)
}

func TestSecondControllerDoesNotRepeatJoinThatHasTimedOut(t *testing.T) {
	runWithSmallCell(t, func(c *cluster, holder *server) {
		c.injectPathFault(blockRequests, holder, "F")
		c.startChange("ABF")
		if jointTime := c.measureJointTime("ABF"); jointTime == 0 || jointTime > 70*time.Second {
			c.t.Fatalf("the cell was joint for %v, expected one timeout", jointTime)
		}
	})
}

// Each process lacks the new majority in its first requests.
func TestNewStandbysDoNotStopChange(t *testing.T) {
	runWithHolder(t, "standbys", placement.Timing{}, func(c *cluster, _ *server) {
		for index := range 200 {
			c.runAfter(time.Duration(index)*300*time.Millisecond, func() { c.runAfter(time.Second, c.startServer(c.getHead()).node.Stop) })
		}
		c.startChange("ABFGH")
		c.world.RunFor(time.Minute)
		c.requireMembers("ABFGH")
	})
}

func TestMoveNeedsOnlyMajorityOfItsOwnCells(t *testing.T) {
	t.Parallel()
	for name, stoppedIndexes := range map[string][]int{"two old members": {0, 1}, "another pod": {10, 11, 12, 13, 14}} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 0, makePods(shortTiming, 5, 5, 5))
			c.checksServers = true
			id, err := c.getHead().DeriveVolumeID("volume", []string{"p0/r0"}, "key")
			requireNoError(t, err)
			volume, err := c.getHead().Resolve(id)
			requireNoError(t, err)
			for _, index := range stoppedIndexes {
				c.acceptors[index].node.Stop()
			}
			c.runToSuccess(func(p *process) error { return p.DeclareMoves([]placement.VolumeRef{volume}, []string{"p1/r0"}) })
			p := c.startProcess(runController)
			p.config.ReplaceAfter = time.Hour
			if c.world.RunFor(time.Minute); c.getHead().CountMovingVolumes() != 0 {
				t.Fatalf("the move is incomplete: %v", p.status)
			}
		})
	}
}

// The holder cannot verify any map after the joint one, as if it did not trust a new signing key.
func TestCellStaysJointForHolderThatCannotGetLaterMap(t *testing.T) {
	for _, target := range []string{"ABCDF", "ABCDE"} {
		c := newCluster(t, 0, makeCell("ABCDE"))
		c.checksServers = true
		holder := c.startHolder()
		change := c.startChange("ABCDF")
		c.waitUntilJoint()
		c.world.RunFor(5 * time.Second)
		change.kill()
		holder.isMapFrozen = true
		c.runToSuccess(denyServer("other"))
		change = c.startChange(target)
		c.world.RunFor(changeTimeout)
		holder.requireUninterrupted()
		requireSubstring(t, change.status.String(), "has not confirmed a new map yet")
		holder.isMapFrozen = false
		requireNoError(t, change.waitForExit())
		c.requireMembers(target)
		holder.requireUninterrupted()
	}
}

// Bug 913. After a partition, a process first reports that it lacks the new majority, which hides its map version.
func TestShortPartitionDoesNotAbortPinnedWave(t *testing.T) {
	t.Parallel()
	for name, isHolderCutOff := range map[string]bool{"standby": false, "holder": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 0, makeCell("ABCDE"))
			c.checksServers = true
			holder := c.startHolder()
			target, outage := c.startServer(c.getHead()), 9*time.Second
			if isHolderCutOff {
				target, outage = holder, 5*time.Second
			}
			change := c.startChange("ABCDF")
			c.waitUntilJoint()
			c.world.RunFor(5 * time.Second)
			change.kill()
			holder.isMapFrozen = true
			c.runToSuccess(denyServer("other"))
			c.startProcess(runController)
			c.world.RunFor(2 * time.Minute)
			for range 10 {
				intercept := c.world.Intercept
				c.injectPathFault(blockRequests, target, "ABCDEF")
				c.world.RunFor(outage)
				c.world.Intercept = intercept
				c.world.RunFor(settleTime + c.drawDuration(time.Second))
			}
			holder.requireUninterrupted()
		})
	}
}

func TestRepairSkipsUnusableSpare(t *testing.T) {
	t.Parallel()
	for name, disableSpare := range map[string]func(c *cluster, holder *server, spare *simAcceptor){
		"refuses the signing key": func(_ *cluster, _ *server, spare *simAcceptor) { spare.trustedKeys = bothKeys[1:] },
		"unreachable for the holder": func(c *cluster, holder *server, spare *simAcceptor) {
			c.injectPathFault(blockRequests, holder, spare.Name)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for spareIndex := range 3 { // One of them is the planned replacement.
				c := newCluster(t, 0, makeCell("ABCDEFGH"))
				c.checksServers = true
				holder, members := c.startHolder(), c.getHead().Cells[0].Members
				disableSpare(c, holder, c.findAcceptor(placement.SubtractMembers(listMembers("ABCDEFGH"), members)[spareIndex]))
				c.findAcceptor(members[0]).node.Stop()
				p := c.startProcess(runController)
				if c.world.RunFor(changeTimeout); c.getHead().Cells[0].HasMember(members[0]) {
					t.Fatalf("the failed member is still in the cell: %v", p.status)
				}
				holder.requireUninterrupted()
			}
		})
	}
}
