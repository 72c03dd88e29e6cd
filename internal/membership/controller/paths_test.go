package controller_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/kernel"
	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// changeTimeout covers three waves that time out.
const changeTimeout = 4 * time.Minute

// pathFault drops some of the datagrams between the server at address and the acceptors at members.
type pathFault func(message kernel.Message, address netip.AddrPort, members []netip.AddrPort) bool

func blockRequests(message kernel.Message, address netip.AddrPort, members []netip.AddrPort) bool {
	return message.From == address && slices.Contains(members, message.To)
}

func blockPort(class transport.Class) pathFault {
	return func(message kernel.Message, address netip.AddrPort, members []netip.AddrPort) bool {
		return message.Class == class && blockRequests(message, address, members)
	}
}

func (c *cluster) injectPathFault(isDropped pathFault, s *server, names string) {
	intercept, members := c.world.Intercept, listAddresses(names)
	c.world.Intercept = func(message kernel.Message) bool {
		return !isDropped(message, s.node.Address(), members) && intercept(message)
	}
}

// runWithHolder calls test with a cell of the members A to E, whose controllers check the servers. Each seed has another
// phase of the holder's renewals.
func runWithHolder(t *testing.T, name string, timing placement.Timing, test func(c *cluster, holder *server)) {
	t.Helper()
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		for seed := 0; seed < 8; seed += getStride() {
			topology := makeCell("ABCDE")
			topology.Timing = timing
			c := newCluster(t, uint64(seed), topology)
			c.checksServers = true
			holder := c.startHolder()
			c.world.RunFor(c.drawDuration(c.getHead().Timing.RenewInterval))
			test(c, holder)
		}
	})
}

func runForEachPathFault(t *testing.T, timing placement.Timing, test func(c *cluster, holder *server, fault pathFault)) {
	t.Helper()
	faults := map[string]pathFault{
		"requests": blockRequests,
		"replies": func(message kernel.Message, address netip.AddrPort, members []netip.AddrPort) bool {
			return message.To == address && slices.Contains(members, message.From)
		},
	}
	for class := range transport.Class(transport.ClassCount) {
		faults[fmt.Sprint("port ", class)] = blockPort(class)
	}
	for name, fault := range faults {
		runWithHolder(t, name, timing, func(c *cluster, holder *server) { test(c, holder, fault) })
	}
}

// startChange applies the members called names, with the current timing.
func (c *cluster) startChange(names string) *process {
	topology := makeCell(names)
	topology.Timing = c.getHead().Timing
	return c.startProcess(c.applyTopology(topology))
}

// requireAbort requires that change gives up before the acceptors F to H are a majority of the cell. A wave must have timed
// out, unless mayBeRefused: the controller can then know of the holder's failed paths before the next wave.
func (c *cluster) requireAbort(change *process, mayBeRefused bool) {
	c.t.Helper()
	c.world.RunFor(changeTimeout)
	cell := c.getHead().Cells[0]
	isBlocked := func(member placement.MemberID) bool { return slices.Contains(listMembers("FGH"), member) }
	if cell.IsJoint() || consensus.HasMajority(cell.Members, isBlocked) {
		c.t.Fatalf("the cell has the members %q and %q, expected an aborted change", c.formatNames(cell.Members), c.formatNames(cell.NextMembers))
	}
	if status := change.status.String(); !mayBeRefused || !strings.Contains(status, "is not reached by every holder and lookup client") {
		requireSubstring(c.t, status, "has timed out")
	}
}

func (c *cluster) waitUntilLastWave() {
	c.t.Helper()
	c.runUntil("the last wave begins", func() bool { return c.formatSortedNames(c.getHead().Cells[0].NextMembers) == "ABFGH" })
}

func (c *cluster) formatSortedNames(members []placement.MemberID) string {
	return string(slices.Sorted(slices.Values([]byte(c.formatNames(members)))))
}

func TestChangeIsAbortedIfPathIsBlockedForHolder(t *testing.T) {
	t.Parallel()
	for _, timing := range []placement.Timing{{}, {LeaseDuration: time.Second}} {
		runForEachPathFault(t, timing, func(c *cluster, holder *server, fault pathFault) {
			c.injectPathFault(fault, holder, "FGH")
			c.requireAbort(c.startChange("ABFGH"), timing.LeaseDuration == time.Second)
			holder.requireUninterrupted()
		})
	}
}

func TestChangeIsAbortedIfPathIsBlockedForStandby(t *testing.T) {
	t.Parallel()
	runForEachPathFault(t, placement.Timing{}, func(c *cluster, holder *server, fault pathFault) {
		standby := c.startServer(c.getHead())
		c.injectPathFault(fault, standby, "FGH")
		c.requireAbort(c.startChange("ABFGH"), false)
		holder.requireUninterrupted()
		holder.node.Stop()
		c.world.RunFor(settleTime)
		standby.requireUninterrupted()
	})
}

func TestChangeIsAbortedIfPathFailsInLastWave(t *testing.T) {
	t.Parallel()
	runForEachPathFault(t, placement.Timing{}, func(c *cluster, holder *server, fault pathFault) {
		change := c.startChange("ABFGH")
		c.waitUntilLastWave()
		c.injectPathFault(fault, holder, "FGH")
		c.requireAbort(change, true) // The last wave has begun, so only an abort passes. The status describes the refused retry.
		c.requireEveryVolumeHeld()
	})
}

// The holder has missed a heartbeat when the change begins, and returns without a path to the joining members.
func TestSilentHolderIsCheckedUntilItsLeasesExpire(t *testing.T) {
	runWithHolder(t, "holder", placement.Timing{RenewInterval: time.Second}, func(c *cluster, holder *server) {
		c.startAcceptors(makeCell("F").Acceptors)
		c.world.RunFor(settleTime)
		c.isolateAddresses(holder.node.Address())
		c.world.RunFor(3 * time.Second)
		c.startChange("ABCDF")
		if c.world.RunFor(4 * time.Second); c.getHead().Cells[0].Epoch != 1 {
			c.t.Fatal("the cell has changed while its holder was silent")
		}
		c.isBlocked = nil
		c.world.RunFor(settleTime)
		c.requireMembers("ABCDF")
		holder.requireUninterrupted()
	})
}

func TestChangeWaitsForJoiningMemberThatRestarts(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	change := c.startChange("ABCDF")
	c.waitUntilJoint()
	c.world.RunFor(9 * time.Second)
	c.restartAcceptors("F")
	if c.world.RunFor(9 * time.Second); !c.getHead().Cells[0].IsJoint() {
		t.Fatal("the change has ended in the restart wait of the joining member")
	}
	requireNoError(t, change.waitForExit())
}

func TestChangeWaitsForStandbyThatDoesNotFollowMap(t *testing.T) {
	c := newCluster(t, 0, makeCell("ABCDE"))
	c.checksServers = true
	c.startHolder()
	standby := c.startStaleServer(c.getHead())
	c.world.RunFor(settleTime)
	change := c.startChange("ABCDF")
	if c.world.RunFor(changeTimeout); c.getHead().Cells[0].Epoch != 1 {
		t.Fatalf("the cell has epoch %d, expected 1", c.getHead().Cells[0].Epoch)
	}
	standby.isMapFrozen = false
	requireNoError(t, change.waitForExit())
}

func TestServersThatLoseNothingDoNotStopChange(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*cluster, *server){
		"crashed holder":  func(_ *cluster, holder *server) { holder.node.Stop() },
		"isolated holder": func(c *cluster, holder *server) { c.isolateAddresses(holder.node.Address()) },
		"crashed standby": func(c *cluster, _ *server) {
			standby := c.startServer(c.getHead())
			c.world.RunFor(settleTime)
			standby.node.Stop()
		},
		"standby reaches a minority of the old members": func(c *cluster, _ *server) {
			c.injectPathFault(blockRequests, c.startServer(c.getHead()), "CDEFGH")
		},
		"standby misses a minority of the new members": func(c *cluster, _ *server) {
			c.injectPathFault(blockRequests, c.startServer(c.getHead()), "FG")
		},
		"holder misses the acquisition port of a minority": func(c *cluster, holder *server) {
			c.injectPathFault(blockPort(transport.ClassAcquisition), holder, "FG")
		},
		"holder misses the lookup port of a minority": func(c *cluster, holder *server) {
			c.injectPathFault(blockPort(transport.ClassLookup), holder, "FG")
		},
		"successive standbys": func(c *cluster, _ *server) {
			for index := range 60 {
				c.runAfter(time.Duration(index)*time.Second, func() { c.runAfter(time.Second, c.startStaleServer(c.chain[1].Map).node.Stop) })
			}
		},
	} {
		runWithHolder(t, name, placement.Timing{}, func(c *cluster, holder *server) {
			injectFault(c, holder)
			c.startChange("ABFGH")
			c.world.RunFor(time.Minute)
			c.requireMembers("ABFGH")
		})
	}
}

// The cell becomes joint in mid-term. The holder reaches a majority of only one member set.
func TestJointDeadlineNeedsBothMajorities(t *testing.T) {
	for _, unreached := range []string{"CDF", "CDE"} {
		c := newCluster(t, 1, makeCell("ABCDE"))
		holder := c.startHolder()
		change := c.startChange("ABCDF")
		c.waitUntilJoint()
		change.kill()
		holder.setMap(c.getSignedHead())
		c.injectPathFault(blockRequests, holder, unreached)
		c.world.RunFor(2 * maxDelay)
		deadline := holder.deadlines[0]
		if c.world.RunUntil(deadline - time.Millisecond); holder.deadlines[0] != deadline || holder.lostCount != 0 {
			t.Fatalf("without %s, the deadline moved from %v to %v, and %d leases ended early", unreached, deadline, holder.deadlines[0], holder.lostCount)
		}
		if c.world.RunFor(settleTime); holder.isHolding(0) {
			t.Fatalf("without %s, the server holds the lease", unreached)
		}
		if unreached == "CDF" {
			c.runToSuccess(c.applyCell("ABCDE"))
			c.world.RunFor(5 * time.Second)
			c.requireEveryVolumeHeld()
		}
	}
}
