package reconfig_test

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
)

func TestProcessesThatOnlyTryDoNotStopChange(t *testing.T) {
	for name, test := range map[string]struct {
		interval    time.Duration
		isMapFrozen bool
	}{"old map": {time.Second, true}, "old replies": {8 * time.Second, false}} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, makeCell("ABCDE"))
			holder := c.startCheckedHolder()
			for range 4 {
				agent := c.startServer(c.getHead())
				agent.tryInterval, agent.isMapFrozen = test.interval, test.isMapFrozen
				c.world.RunFor(test.interval / 4)
			}
			requireNoError(t, c.startChange("ABFGH", reconfig.Request{}).waitForExit())
			holder.requireUninterrupted()
		})
	}
}

// At every instant, some process of one server awaits the lease with the first map.
func TestSuccessiveProcessesDoNotStopChange(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	holder, first := c.startCheckedHolder(), c.getHead()
	change := c.startChange("ABFGH", reconfig.Request{})
	for range 60 {
		process := c.startNamedReplica(first, "jobs", nil)
		process.isMapFrozen = true
		c.world.RunFor(time.Second)
		process.node.Stop()
	}
	c.requireMembers("ABFGH")
	requireNoError(t, change.waitForExit())
	holder.requireUninterrupted()
}

// The holder does not ask for the lease again before the check at confirm.
func TestChangeIsAbortedForHolderThatLostLeaseInJointVersion(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	holder := c.startCheckedHolder()
	holder.tryInterval = time.Hour
	change := c.startChange("ABFGH", reconfig.Request{})
	change.waitForBarrier()
	c.blockRequestsToJoining(holder)
	change.requireStrandedError()
}

// The holder reaches only A to C of the new members.
func TestMemberInRestartWaitConfirmsNoProbe(t *testing.T) {
	current, target := makeCell("ABCDE"), makeCell("ABCFG")
	timing := placement.Timing{LeaseDuration: 4 * time.Second, MaxLeaseDuration: 10 * time.Second}
	current.Timing, target.Timing = timing, timing
	c := newCluster(t, 1, current)
	c.startAcceptors(target)
	holder := c.startStrandedHolder()
	c.world.RunFor(settleTime)
	c.selectAcceptors("C")[0].restartWith(c.getHead())
	c.startCommand(applyTopology(target, reconfig.Request{})).requireStrandedAbort()
	holder.requireUninterrupted()
}

// The holder has confirmed with A to C when C fails, and a standby then completes the check.
func TestConfirmationDoesNotOutliveNewMember(t *testing.T) {
	for seed := range uint64(8) {
		c := newCluster(t, seed, makeCell("ABCDE"))
		c.startAcceptors(makeCell("FG"))
		holder, standby := c.startStrandedHolder(), c.startServer(c.getHead())
		c.world.RunFor(settleTime)
		standby.isMapFrozen = true
		change := c.startChange("ABCFG", reconfig.Request{})
		change.waitForServers()
		c.world.RunFor(5 * time.Second)
		c.stopAcceptors("C")
		standby.isMapFrozen = false
		change.requireStrandedAbort()
		holder.requireUninterrupted()
	}
}

func TestConcurrentCommitDoesNotCancelAbortOfJointVersion(t *testing.T) {
	for name, waitForCommit := range map[string]func(*command){
		"restart wait": func(*command) {},
		"check":        (*command).waitForServers,
		"abort": func(o *command) {
			o.waitForServers()
			o.beforeCommit = func() {
				o.beforeCommit = nil
				next, err := o.cluster.getHead().DeriveNext(func(*placement.Map) {})
				requireNoError(o.cluster.t, err)
				o.cluster.commitMap(next)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, makeCell("ABCDE"))
			holder := c.startCheckedHolder()
			change := c.startChange("ABFGH", reconfig.Request{})
			change.waitForBarrier()
			c.blockRequestsToJoining(holder)
			waitForCommit(change)
			c.runToSuccess(denyServer)
			change.requireStrandedAbort()
		})
	}
}

func TestChangeKeepsConcurrentCommitOfJointVersion(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	holder := c.startCheckedHolder()
	change := c.startChange("ABFGH", reconfig.Request{})
	change.waitForBarrier()
	c.runToSuccess(denyServer)
	requireNoError(t, change.waitForExit())
	c.requireMembers("ABFGH")
	if denied := c.getHead().DeniedServers; len(denied) != 1 {
		t.Errorf("DeniedServers = %v, expected one server", denied)
	}
	holder.requireUninterrupted()
}
