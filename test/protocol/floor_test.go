package protocol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// acquireToken runs one term of a new server, waits until its record is idle, and returns its token.
func acquireToken(bed *testbed.Testbed, volumeIndex int, minToken uint64) uint64 {
	claim := bed.AddServer("server").Acquire(testbed.MakeVolume(volumeIndex), func(claim *proposer.Claim) { claim.MinToken = minToken })
	bed.RunUntilTrue("the lease is granted", 5*time.Second, func() bool { return claim.Token() != 0 })
	token := claim.Token()
	claim.Release()
	bed.RunFor(2 * time.Minute)
	return token
}

func TestFloorAppliesToExistingRecordButNotToRenewals(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		const floor = 1_800_000_000_000_000
		bed := testbed.New(t, 3, placement.Timing{})
		holder := bed.AddServer("a").Hold(testbed.MakeVolume(0))
		for _, member := range bed.Acceptors {
			member.Engine.RaiseFloor(floor)
			if highest := member.GetStatus().HighestCounter; highest != floor {
				t.Errorf("HighestCounter = %d, expected the floor %d", highest, floor)
			}
		}
		bed.RunFor(time.Minute)
		if holder.EndReason != 0 {
			t.Fatalf("the term below the floor ended with reason %d", holder.EndReason)
		}
		holder.Release()
		if token := acquireToken(bed, 0, 0); token <= floor {
			t.Errorf("token = %d, expected one above the floor %d", token, floor)
		}
	})
}

func TestMinTokenOfOneVolumeKeepsOtherTokensValid(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		for _, minToken := range []uint64{1<<48 - 1, paxoslease.MaxClockCounter, paxoslease.MaxClockCounter + 1<<20, proposer.MaxMinToken} {
			bed := testbed.New(t, 3, placement.Timing{})
			first := acquireToken(bed, 0, minToken)
			if second := acquireToken(bed, 0, 0); first <= minToken || second <= first {
				t.Errorf("minimum %d is followed by the tokens %d and %d", minToken, first, second)
			}
			issued := acquireToken(bed, 1, 0)
			bed.RestartCell()
			if next := acquireToken(bed, 1, issued); next <= issued {
				t.Errorf("after minimum %d for another volume, token %d follows token %d", minToken, next, issued)
			}
		}
	})
}

func TestRenewalRefillsAcceptorWithHigherFloor(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		for _, acceptor := range c.Acceptors {
			acceptor.Restart()
			acceptor.Engine.RaiseFloor(holder.Token() + 1)
			c.RunFor(c.GetRestartWait() + 2*renewInterval)
		}
		c.requireProtected(holder)
	})
}
