package moves

import (
	"fmt"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/acceptor"
	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// moveStepCount is the number of versions after the declaration: two rebindings, and two for each of five waves.
const moveStepCount = 12

// runAtEveryStep injects a fault after each version of a move from pod 0 to pod 1, with plain leases and with fast failover.
// The move must then complete, and leave the volume independent of pod 0.
func runAtEveryStep(t *testing.T, injectFault func(c *cluster, v *replicatedVolume, timeout time.Duration)) {
	t.Helper()
	t.Parallel()
	for _, timeout := range []time.Duration{0, failoverTimeout} {
		for step := range moveStepCount + 1 {
			if testing.Short() && step != 1 { // The race detector finds nothing in further single-threaded runs.
				continue
			}
			t.Run(fmt.Sprintf("failover=%v/step=%d", timeout, step), func(t *testing.T) {
				t.Parallel()
				c := newCluster(t)
				v := c.startVolume(timeout)
				c.declareMove(1, v.ref)
				if count := c.commitSteps(step); count != step {
					t.Fatalf("the move took %d versions, expected %d", count, moveStepCount)
				}
				v.addStaleClaim()
				injectFault(c, v, timeout)
				c.finishMoves()
				v.requireIndependence(0)
			})
		}
	}
}

func TestHolderCrashAtEveryStepFailsOver(t *testing.T) {
	runAtEveryStep(t, func(_ *cluster, v *replicatedVolume, timeout time.Duration) {
		v.primary.Stop()
		if timeout == 0 {
			timeout = leaseDuration
		}
		v.requireTakeover(timeout + time.Second)
	})
}

func TestStandbyCrashAtEveryStepKeepsHolder(t *testing.T) {
	runAtEveryStep(t, func(c *cluster, v *replicatedVolume, timeout time.Duration) {
		v.secondary.Stop()
		c.RunFor(leaseDuration)
		v.secondary = c.addClient("restarted", timeout)
		v.standby = v.secondary.Acquire(v.ref, withGeneration(v.generation, false))
	})
}

func TestAcceptorCrashesAtEveryStepKeepHolder(t *testing.T) {
	runAtEveryStep(t, func(c *cluster, _ *replicatedVolume, _ time.Duration) {
		crashed := []*member{c.getPod(0)[c.random.IntN(racksPerPod)], c.getPod(1)[c.random.IntN(racksPerPod)]}
		stopMembers(crashed...)
		for range 2 * leaseDuration / stepInterval {
			c.runStep()
		}
		c.restartMembers(crashed...)
		c.RunFor(2 * leaseDuration)
	})
}

func TestControllerCrashAtEveryStepKeepsHolder(t *testing.T) {
	runAtEveryStep(t, func(c *cluster, _ *replicatedVolume, _ time.Duration) {
		c.crashPhase = []consensus.Phase{consensus.PhasePrepare, consensus.PhaseAccept, consensus.PhasePublish}[c.random.IntN(3)]
		for c.crashPhase != "" && c.Map.CountMovingVolumes() > 0 {
			c.runStep()
		}
		// The acceptors would fetch a version that only one of them has got. A step of the new controller does that here.
		c.runStep()
		c.RunFor(2 * leaseDuration)
	})
}

func TestHandoverAtEveryStepIsPromptAndSkipsStaleCopy(t *testing.T) {
	runAtEveryStep(t, func(_ *cluster, v *replicatedVolume, _ time.Duration) {
		v.primary.Submit(func(now clock.Instant) {
			v.primary.Engine.Transfer(now, &v.holder.Claim, "", func(_ clock.Instant, err error) { v.cluster.requireNoError(err) })
		})
		v.requireTakeover(500 * time.Millisecond)
	})
}

// The holder falls back to plain leases, for which its term must be attached in its current cell.
func TestMonitorCrashAtEveryStepKeepsHolder(t *testing.T) {
	runAtEveryStep(t, func(c *cluster, v *replicatedVolume, _ time.Duration) {
		v.primary.Submit(func(now clock.Instant) { v.primary.Engine.SetMap(now, c.Map) })
		c.RunFor(time.Millisecond)
		monitor := v.getPrimaryStatus().Failover.Monitor
		for _, acceptor := range c.Map.Acceptors {
			if acceptor.Name == monitor {
				crashed := c.findMember(acceptor.Address)
				crashed.Stop()
				c.RunFor(leaseDuration)
				c.restartMembers(crashed)
				c.RunFor(4 * leaseDuration)
			}
		}
	})
}

// The holder renews under the map from before the fault for as long as any acceptor lets it.
func TestHolderWithOutdatedMapAtEveryStepIsReplaced(t *testing.T) {
	runAtEveryStep(t, func(c *cluster, v *replicatedVolume, _ time.Duration) {
		v.primary.isCutOff = true
		c.finishMoves()
		v.requireTakeover(leaseDuration + time.Second)
	})
}

// The inventory check and the status count a volume as held by this evidence.
func TestVolumeIsRenewedAtMajorityAtEveryStep(t *testing.T) {
	runAtEveryStep(t, func(c *cluster, v *replicatedVolume, _ time.Duration) {
		for range 50 {
			isRenewed := map[placement.MemberID]bool{}
			for _, m := range c.members {
				visit := func(_ placement.VolumeRef, state acceptor.VolumeState) {
					isRenewed[m.GetID()] = state == acceptor.VolumeRenewed
				}
				for position := m.Engine.ScanVolumes(m.Host().Now(), 0, visit); position != 0; {
					position = m.Engine.ScanVolumes(m.Host().Now(), position, visit)
				}
			}
			if !consensus.HasQuorum(c.Map.Cells[c.Map.FindCell(v.ref)], func(id placement.MemberID) bool { return isRenewed[id] }) {
				c.t.Fatalf("no majority has a renewed record under version %d", c.Map.Version)
			}
			c.RunFor(100 * time.Millisecond)
		}
	})
}

func TestMoveIsRevertedAtEveryStep(t *testing.T) {
	runAtEveryStep(t, func(c *cluster, v *replicatedVolume, _ time.Duration) {
		c.declareMove(0, v.ref)
		c.finishMoves()
		if count := len(c.Map.Forwarding.Volumes); count != 0 {
			c.t.Fatalf("the map forwards %d volumes after the return, expected 0", count)
		}
		c.declareMove(1, v.ref)
	})
}

// checkHolderWithFailedDisks fails diskCount disks of pod 0 after stepCount versions of a move, and lets the next one be committed.
func checkHolderWithFailedDisks(t *testing.T, stepCount, diskCount int) error {
	t.Helper()
	c := newCluster(t)
	v := c.startVolume(0)
	c.declareMove(1, v.ref)
	c.commitSteps(stepCount)
	for _, m := range c.getPod(0)[:diskCount] {
		m.hasFailedDisk = true
	}
	c.commitSteps(1)
	if c.RunFor(2 * leaseDuration); !v.holder.IsHeld() {
		return fmt.Errorf("the lease ended after version %d of the move, with %d failed disks", stepCount+1, diskCount)
	}
	return nil
}

// The versions are the rebinding, and the beginning and the finish of the first wave. test/operations covers the real acceptors.
func TestFailedDisksDuringChangeKeepHolder(t *testing.T) {
	t.Parallel()
	for stepCount := range 3 {
		if err := checkHolderWithFailedDisks(t, stepCount, 2); err != nil {
			t.Error(err)
		}
	}
	for stepCount := range 2 {
		if err := checkHolderWithFailedDisks(t, stepCount, 3); err != nil {
			t.Error(err)
		}
	}
}

func TestRandomMovesAndFaults(t *testing.T) { runRandomMoves(t, randomSeedCount, false) }

// A member that restarts with a failed disk returns to an earlier map.
func TestRandomMovesAndFailedDisks(t *testing.T) { runRandomMoves(t, randomSeedCount/2, true) }

// runRandomMoves requires only safety while the faults last. The testbed checks every grant and every answer of a watch.
func runRandomMoves(t *testing.T, seedCount int, failsDisks bool) {
	t.Helper()
	t.Parallel()
	if testing.Short() {
		seedCount = 2
	}
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		c := newCluster(t)
		var volumes []placement.VolumeRef
		var clients []*client
		for index := range 4 {
			volumes = append(volumes, c.createVolume(index%2))
			clients = append(clients, c.addClient(fmt.Sprint("server-", index), time.Duration(index%2)*failoverTimeout))
			clients[index].Watch(volumes[index])
		}
		var claims []*testbed.Claim
		for range 150 {
			server, volume, m := clients[c.random.IntN(len(clients))], volumes[c.random.IntN(len(volumes))], c.members[c.random.IntN(len(c.members))]
			claims = append(claims, server.Acquire(volume))
			switch undoAt := c.Testbed.Now() + time.Duration(c.random.Int64N(int64(3*leaseDuration))); c.random.IntN(12) {
			case 0:
				_ = c.controller.DeclareMoves([]placement.VolumeRef{volume}, getLocations(c.random.IntN(3))) // It may lack a majority.
			case 1:
				c.restartMembers(m)
			case 2:
				m.isCutOff = true
				c.Schedule(undoAt, func() { m.isCutOff = false })
			case 3:
				server.isCutOff = true
				c.Schedule(undoAt, func() { server.isCutOff = false })
			case 4:
				c.Schedule(undoAt, c.Block(testbed.MatchNode(server), testbed.MatchNode(m)).Remove)
			case 5:
				server.Host().Pause(false)
				c.RunFor(time.Duration(c.random.Int64N(int64(time.Second))))
				server.Host().Resume()
			case 6:
				claims[c.random.IntN(len(claims))].Abandon()
			default:
				claims[c.random.IntN(len(claims))].Release()
			}
			if failsDisks && c.random.IntN(4) == 0 {
				m.hasFailedDisk = true
				c.Schedule(c.Testbed.Now()+time.Duration(c.random.Int64N(int64(2*leaseDuration))), func() {
					c.restartMembers(m)
					m.hasFailedDisk = false
				})
			}
			c.RunFor(time.Duration(c.random.Int64N(int64(time.Second)) >> c.random.IntN(12)))
			for range c.random.IntN(5) {
				c.runStep()
			}
		}
		c.RunFor(3 * leaseDuration)
		c.restartController() // It forgets the joins that have timed out.
		c.finishMoves()
		for _, claim := range claims {
			claim.Release()
		}
		for _, volume := range volumes {
			last := c.addClient("last", 0).Acquire(volume)
			c.RunUntilTrue("a new server holds", 2*leaseDuration, last.IsHeld)
			claims = append(claims, last)
		}
		requireRisingTokens(t, claims)
	})
}

func requireRisingTokens(t *testing.T, claims []*testbed.Claim) {
	t.Helper()
	for _, earlier := range claims {
		for _, later := range claims {
			if earlier.Volume == later.Volume && later.Token() != 0 && earlier.GrantedAt < later.GrantedAt && earlier.Token() >= later.Token() {
				t.Fatalf("token %d at %v follows token %d at %v", later.Token(), later.GrantedAt, earlier.Token(), earlier.GrantedAt)
			}
		}
	}
}
