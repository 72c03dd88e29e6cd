package reconfig_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
)

// blockServersFromJoining drops the requests of every present and future server to the acceptors from F on.
func (c *cluster) blockServersFromJoining() {
	servers := netip.MustParsePrefix("10.1.0.0/24")
	c.isBlocked = func(from, to netip.AddrPort) bool { return servers.Contains(from.Addr()) && isJoiningAddress(to) }
}

// restartServer stops s, and starts another process of its name after downtime.
func (c *cluster) restartServer(s *server, downtime time.Duration) {
	s.node.Stop()
	c.world.RunFor(downtime)
	c.startNamedReplica(c.getHead(), s.name, nil)
}

func TestRestartedServerStaysInProbe(t *testing.T) {
	for _, downtime := range []time.Duration{time.Second, 12 * time.Second} {
		c := newCluster(t, 1, makeCell("ABCDE"))
		holder := c.startCheckedHolder()
		c.blockServersFromJoining()
		change := c.startChange("ABFGH", reconfig.Request{})
		change.waitForServers()
		c.restartServer(holder, downtime)
		change.requireStrandedAbort()
		c.requireFirstEpoch()
	}
}

// The server has no process when the check at confirm starts.
func TestServerOfEarlierCheckStaysInCheckAtConfirm(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	holder := c.startCheckedHolder()
	change := c.startChange("ABFGH", reconfig.Request{})
	c.runUntil("the joint version is committed", func() bool { return hasJointCell(c.getHead()) })
	c.blockServersFromJoining()
	c.restartServer(holder, 14*time.Second)
	change.requireStrandedAbort()
}

// The holder has confirmed with A to C, and C stops just before the second command.
func TestResumedChangeIgnoresConfirmationWithStoppedMember(t *testing.T) {
	for seed := range uint64(8) {
		c := newCluster(t, seed, makeCell("ABCDE"))
		c.startAcceptors(makeCell("FG"))
		holder, standby := c.startStrandedHolder(), c.startServer(c.getHead())
		c.world.RunFor(settleTime)
		standby.isMapFrozen = true
		change := c.startChange("ABCFG", reconfig.Request{})
		change.waitForServers()
		change.isKilled = true
		requireError(t, change.waitForExit(), errKilled)
		standby.isMapFrozen = false
		c.world.RunFor(settleTime)
		c.stopAcceptors("C")
		c.startCommand(resumeChange).requireStrandedAbort()
		holder.requireUninterrupted()
	}
}

func TestPushStartsChangeWhileNewMemberIsDown(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	holder := c.startCheckedHolder()
	c.commitUnstartedChange("ABFGH")
	c.stopAcceptors("B")
	if lagging := c.runToSuccess(reconfig.Push).Lagging; len(lagging) != 1 {
		t.Fatalf("lagging acceptors are %v, expected only B", lagging)
	}
	holder.requireUninterrupted()
}
