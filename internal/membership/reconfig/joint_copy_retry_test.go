package reconfig_test

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
)

// jointCopyRetryTime covers one poll interval and one pass, and is much shorter than the barrier's wait.
const jointCopyRetryTime = time.Second

func TestFirstPushOfJointVersionCopiesGenerations(t *testing.T) {
	for name, push := range map[string]procedure{
		"map push": reconfig.Push,
		"key deny": func(environment reconfig.Environment) (reconfig.Result, error) {
			return reconfig.SetServersDenied(environment, []string{"unrelated"}, true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, members := range []string{"DEFGH", "FGHIJ", "AFG"} {
				for seed := range uint64(5) {
					c := newCluster(t, seed, makeCell("ABCDE"))
					c.checksServers = true
					holder, secondary := c.startSoleCopy(), c.startSecondary()
					c.world.RunFor(settleTime)
					c.commitUnstartedChange(members)
					holder.isMapFrozen = true
					c.runToSuccess(push)
					secondary.setMap(c.getHead())
					if c.releaseAndStop(holder); !secondary.isHolding(0) {
						t.Fatalf("seed %d, members %s: the secondary has no lease 1 s after the release", seed, members)
					}
				}
			}
		})
	}
}

func TestFailedJointCopyIsRetriedDuringBarrierWait(t *testing.T) {
	failCalls := func(change *command, acceptors []*simAcceptor) {
		for _, a := range acceptors {
			a.isCopyFailing = true
		}
		change.waitForBarrier()
		for _, a := range acceptors {
			a.isCopyFailing = false
		}
	}
	for name, injectFault := range map[string]func(*command){
		"export fails": func(change *command) { failCalls(change, change.cluster.acceptors[:3]) },
		"import fails": func(change *command) { failCalls(change, change.cluster.acceptors[5:]) },
		"concurrent commit": func(change *command) {
			change.afterExport = func() {
				change.afterExport = nil
				next, err := change.cluster.getHead().DeriveNext(func(*placement.Map) {})
				requireNoError(change.cluster.t, err)
				change.cluster.commitMap(next)
			}
			change.waitForBarrier()
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(10) {
				requireNoError(t, checkHandoverAfterJointPush(t, seed, "DEFGH", func(change *command) {
					injectFault(change)
					change.cluster.world.RunFor(jointCopyRetryTime)
					for _, a := range change.cluster.acceptors {
						if a.exportCount > 1 {
							t.Errorf("seed %d: acceptor %d exported %d times, expected at most once", seed, a.ID, a.exportCount)
						}
					}
				}))
			}
		})
	}
}

func TestJointCopyRetriesDoNotShortenBarrierWait(t *testing.T) {
	c := newCluster(t, 0, makeCell("ABCDE"))
	c.checksServers = true
	c.startSoleCopy()
	c.world.RunFor(settleTime)
	change := c.startChange("DEFGH", reconfig.Request{})
	for _, a := range c.acceptors {
		a.isCopyFailing = true
	}
	change.waitForBarrier()
	startedAt := c.world.Now()
	c.runUntil("the barrier's wait ends", func() bool { return change.progress.Step != reconfig.StepWait })
	if elapsed, minimum := c.world.Now()-startedAt, c.getHead().Timing.MaxLeaseDuration; elapsed < minimum {
		t.Fatalf("the barrier's wait took %v, expected at least %v", elapsed, minimum)
	}
}
