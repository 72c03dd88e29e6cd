package reconfig_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/kernel"
	"github.com/jinhae-cloud/volease/internal/engine/acceptor"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

func (c *cluster) dropDatagrams(isDropped func(kernel.Message) bool) {
	intercept := c.world.Intercept
	c.world.Intercept = func(message kernel.Message) bool { return !isDropped(message) && intercept(message) }
}

// blockPort drops the datagrams of s to the port of class at the acceptors with names.
func (c *cluster) blockPort(s *server, names string, class transport.Class) {
	addresses := listAddresses(names)
	c.dropDatagrams(func(message kernel.Message) bool {
		return message.From == s.node.Address() && message.Class == class && slices.Contains(addresses, message.To)
	})
}

// runForEachPort calls test with a new cluster and its holder, for each class and several seeds.
func runForEachPort(t *testing.T, test func(c *cluster, holder *server, class transport.Class)) {
	t.Helper()
	for class := range transport.Class(transport.ClassCount) {
		t.Run(fmt.Sprint("class=", class), func(t *testing.T) {
			for seed := range uint64(8) {
				c := newCluster(t, seed, makeCell("ABCDE"))
				test(c, c.startCheckedHolder(), class)
			}
		})
	}
}

func TestChangeIsAbortedIfOnePortIsBlockedForHolder(t *testing.T) {
	runForEachPort(t, func(c *cluster, holder *server, class transport.Class) {
		c.blockPort(holder, "FGH", class)
		c.startChange("ABFGH", reconfig.Request{}).requireStrandedAbort()
		c.requireFirstEpoch()
		holder.requireUninterrupted()
	})
}

func TestChangeIsAbortedIfOnePortIsBlockedForStandby(t *testing.T) {
	runForEachPort(t, func(c *cluster, holder *server, class transport.Class) {
		c.blockPort(c.startServer(c.getHead()), "FGH", class)
		c.startChange("ABFGH", reconfig.Request{}).requireStrandedAbort()
		c.requireFirstEpoch()
		holder.requireUninterrupted()
	})
}

func TestChangeIsAbortedIfOnePortFailsInJointVersion(t *testing.T) {
	runForEachPort(t, func(c *cluster, holder *server, class transport.Class) {
		change := c.startChange("ABFGH", reconfig.Request{})
		change.waitForBarrier()
		c.blockPort(holder, "FGH", class)
		change.requireStrandedAbort()
	})
}

func TestChangeCompletesIfOnePortOfMinorityIsBlocked(t *testing.T) {
	runForEachPort(t, func(c *cluster, holder *server, class transport.Class) {
		c.blockPort(holder, "FG", class)
		requireNoError(c.t, c.startChange("ABFGH", reconfig.Request{}).waitForExit())
		c.requireMembers("ABFGH")
		holder.requireUninterrupted()
	})
}

// The limit is that of TestProbeEndsWithinOneRenewIntervalAndOnePoll.
func TestLostPortProbesAreRetransmittedBeforeNextTick(t *testing.T) {
	runForEachPort(t, func(c *cluster, holder *server, class transport.Class) {
		remainingDropCount := 6
		c.dropDatagrams(func(message kernel.Message) bool {
			if message.From != holder.node.Address() || message.Class != class || !isJoiningAddress(message.To) {
				return false
			}
			remainingDropCount--
			return remainingDropCount >= 0
		})
		change := c.startChange("ABFGH", reconfig.Request{})
		c.runUntil("the probe version is committed", func() bool { return c.getHead().HasPlannedMembers() })
		startedAt := c.world.Now()
		c.runUntil("the joint version is committed", func() bool { return hasJointCell(c.getHead()) })
		if duration, limit := c.world.Now()-startedAt, c.getHead().Timing.RenewInterval+time.Second; duration > limit {
			c.t.Errorf("the probe took %v, expected at most %v", duration, limit)
		}
		requireNoError(c.t, change.waitForExit())
	})
}

// Each seed has another renewal interval and phase. The failed path must stay visible once the delay has passed.
func TestCensusShowsFailedPathWithinDetectionDelay(t *testing.T) {
	member := makeAcceptor('A').Address
	for name, isDropped := range map[string]func(kernel.Message) bool{
		"requests":         func(m kernel.Message) bool { return m.To == member },
		"replies":          func(m kernel.Message) bool { return m.From == member },
		"renewal requests": func(m kernel.Message) bool { return m.To == member && m.Class == transport.ClassRenewal },
		"renewal replies":  func(m kernel.Message) bool { return m.From == member && m.Class == transport.ClassRenewal },
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(30) {
				topology := makeCell("ABCDE")
				topology.Timing.RenewInterval = time.Duration(seed+1) * 100 * time.Millisecond
				c := newCluster(t, seed, topology)
				c.startCheckedHolder()
				if !c.acceptors[0].reportsRenewals() {
					t.Fatalf("seed %d: the census shows no renewals before the fault", seed)
				}
				c.dropDatagrams(isDropped)
				c.world.RunFor(control.ComputePathDetectionDelay(c.getHead()))
				for sampleIndex := range 100 {
					if c.acceptors[0].reportsRenewals() {
						t.Fatalf("seed %d: census %d after the detection delay shows renewals, expected none", seed, sampleIndex)
					}
					c.world.RunFor(100 * time.Millisecond)
				}
			}
		})
	}
}

func (a *simAcceptor) reportsRenewals() bool {
	rows, _ := a.engine.AppendCensusPage(a.node.Host().Now(), 0, nil)
	return slices.ContainsFunc(rows, func(row acceptor.CensusRow) bool { return row.RenewedCount > 0 && !row.LacksRenewalReply })
}

// An earlier probe version gives the holder replies from all ports of F to H, just before those paths fail.
func TestRepliesFromBeforeProbeVersionConfirmNoPort(t *testing.T) {
	for seed := range uint64(16) {
		current := makeCell("ABCDEFGH")
		current.CellsPerPod = 4
		c := newCluster(t, seed, current)
		holder := c.startCheckedHolder()
		commitProbeVersion := func() {
			probe, err := c.getHead().DeriveNext(func(next *placement.Map) { next.Cells[0].PlannedMembers = listMembers("FGH") })
			requireNoError(t, err)
			c.commitMap(probe)
		}
		commitProbeVersion()
		c.runToSuccess(reconfig.Push)
		c.world.RunFor(settleTime)
		commitProbeVersion()
		c.blockRequestsToJoining(holder)
		err := c.startCommand(resumeChange).waitForExit()
		if _, found := errors.AsType[*reconfig.StrandedError](err); !found {
			t.Fatalf("seed %d: the command returned %v, expected a StrandedError", seed, err)
		}
		c.requireFirstEpoch()
	}
}
