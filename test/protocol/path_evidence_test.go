package protocol

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// isPathVerified reports whether member has evidence of at most maxAge that its only server gets its replies.
func isPathVerified(member *testbed.Acceptor, maxAge time.Duration) bool {
	rows, _ := member.Engine.AppendCensusPage(member.Host().Now(), 0, nil)
	return rows[0].IsHeard && !rows[0].LacksRenewalReply && rows[0].UnverifiedFor <= maxAge
}

func TestCensusVerifiesOnlyWorkingPaths(t *testing.T) {
	for interval := 100 * time.Millisecond; interval <= renewInterval; interval += 100 * time.Millisecond {
		bed := testbed.New(t, 5, placement.Timing{RenewInterval: interval})
		bed.AddServer("a").Hold(volume)
		bed.RunFor(leaseDuration)
		bed.Block(from(bed.Acceptors[0]))
		delay := control.ComputePathDetectionDelay(bed.Map)
		bed.RunFor(delay)
		for index, member := range bed.Acceptors {
			if isVerified := isPathVerified(member, delay); isVerified != (index > 0) {
				t.Errorf("interval %v, member %d: isVerified = %t, expected false only for member 0", interval, index, isVerified)
			}
		}
	}
}

func TestCensusDoesNotVerifyFailedPathOfNewSession(t *testing.T) {
	c := newCell(t)
	c.Block(from(c.Acceptors[0]))
	holder := c.a.Acquire(volume)
	c.RunFor(2 * time.Second)
	if c.requireHeld(holder); isPathVerified(c.Acceptors[0], control.ComputePathDetectionDelay(c.Map)) {
		t.Fatal("the path is verified without any delivered reply")
	}
}

// Bug 329: the path fails 1 ms before ok-to-stop starts, while two replies are in flight.
func TestRepliesInFlightDoNotVerifyFailedPath(t *testing.T) {
	testbed.RunSeeds(t, 200, func(t *testing.T) {
		bed := testbed.New(t, 5, placement.Timing{RenewInterval: 100 * time.Millisecond})
		bed.AddServer("a").Hold(volume)
		hasFailed := false
		bed.Block(from(bed.Acceptors[0]), func(packet testbed.Packet) bool {
			if packet.Payload = slices.Clone(packet.Payload); !hasFailed {
				bed.Deliver(packet.Message, 200*time.Millisecond)
			}
			return true
		})
		bed.RunFor(leaseDuration)
		hasFailed = true
		bed.RunFor(time.Millisecond)
		for startedAt := bed.Now(); bed.Now()-startedAt < 3*time.Second; bed.RunFor(10 * time.Millisecond) {
			if elapsed := bed.Now() - startedAt; isPathVerified(bed.Acceptors[0], elapsed-control.ComputePathEvidenceMargin(bed.Map)) {
				t.Fatalf("the failed path is verified %v after the start", elapsed)
			}
		}
	})
}

func TestServerConfirmsJointVersionOnlyWhileItReachesAllPortsOfNewMajority(t *testing.T) {
	for class := range transport.Class(transport.ClassCount) {
		c, members := newShrunkenCell(t)
		c.holdSteadily()
		isConfirmed := func() bool {
			member := c.findAcceptor(members[0])
			rows, _ := member.Engine.AppendCensusPage(member.Host().Now(), 0, nil)
			return rows[0].ConfirmedVersion == c.Map.Version
		}
		blocked := c.Block(func(packet testbed.Packet) bool {
			return packet.Class == class && (packet.To == c.findAcceptor(members[3]).Address() || packet.To == c.findAcceptor(members[4]).Address())
		})
		c.changeMembers(members[:3], members[2:])
		if c.RunFor(leaseDuration); isConfirmed() {
			t.Errorf("class %d: the server has confirmed the joint version despite the blocked port", class)
		}
		blocked.Remove()
		c.RunUntilTrue("the server confirms the joint version", 2*renewInterval, isConfirmed)
	}
}
