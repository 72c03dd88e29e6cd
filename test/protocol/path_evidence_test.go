package protocol

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/acceptor"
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

// Each renewal interval has another phase. The failed path must stay visible once the delay has passed.
func TestCensusShowsFailedPathWithinDetectionDelay(t *testing.T) {
	isRenewal := func(packet testbed.Packet) bool { return packet.Class == transport.ClassRenewal }
	for name, selectDropped := range map[string]func(*testbed.Acceptor) []testbed.Filter{
		"requests":         func(member *testbed.Acceptor) []testbed.Filter { return []testbed.Filter{to(member)} },
		"replies":          func(member *testbed.Acceptor) []testbed.Filter { return []testbed.Filter{from(member)} },
		"renewal requests": func(member *testbed.Acceptor) []testbed.Filter { return []testbed.Filter{to(member), isRenewal} },
		"renewal replies":  func(member *testbed.Acceptor) []testbed.Filter { return []testbed.Filter{from(member), isRenewal} },
	} {
		for interval := 100 * time.Millisecond; interval <= renewInterval; interval += 100 * time.Millisecond {
			bed := testbed.New(t, 5, placement.Timing{RenewInterval: interval})
			bed.AddServer("a").Hold(volume)
			member := bed.Acceptors[0]
			reportsRenewals := func() bool {
				rows, _ := member.Engine.AppendCensusPage(member.Host().Now(), 0, nil)
				return slices.ContainsFunc(rows, func(row acceptor.CensusRow) bool { return row.RenewedCount > 0 && !row.LacksRenewalReply })
			}
			if bed.RunFor(leaseDuration); !reportsRenewals() {
				t.Fatalf("%s, interval %v: the census shows no renewals before the fault", name, interval)
			}
			bed.Block(selectDropped(member)...)
			bed.RunFor(control.ComputePathDetectionDelay(bed.Map))
			for sampleIndex := range 100 {
				if reportsRenewals() {
					t.Fatalf("%s, interval %v: census %d after the detection delay shows renewals, expected none", name, interval, sampleIndex)
				}
				bed.RunFor(100 * time.Millisecond)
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

// failPathWithRepliesInFlight returns a cell whose first member's replies have taken 200 ms, and are dropped from now on.
func failPathWithRepliesInFlight(t *testing.T) *testbed.Testbed {
	t.Helper()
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
	return bed
}

// Bug 329: the path fails 1 ms before ok-to-stop starts, while two replies are in flight.
func TestRepliesInFlightDoNotVerifyFailedPath(t *testing.T) {
	testbed.RunSeeds(t, 200, func(t *testing.T) {
		bed := failPathWithRepliesInFlight(t)
		bed.RunFor(time.Millisecond)
		for startedAt := bed.Now(); bed.Now()-startedAt < 3*time.Second; bed.RunFor(10 * time.Millisecond) {
			if elapsed := bed.Now() - startedAt; isPathVerified(bed.Acceptors[0], elapsed-control.ComputePathEvidenceMargin(bed.Map)) {
				t.Fatalf("the failed path is verified %v after the start", elapsed)
			}
		}
	})
}

// A failure that is 400 ms old needs no margin.
func TestEvidenceIsNoNewerThanRepliesInFlight(t *testing.T) {
	testbed.RunSeeds(t, 200, func(t *testing.T) {
		bed := failPathWithRepliesInFlight(t)
		delay := control.ComputePathDetectionDelay(bed.Map)
		if bed.RunFor(400*time.Millisecond + delay); isPathVerified(bed.Acceptors[0], delay) {
			t.Fatalf("the census has evidence from at least 400 ms after the failure")
		}
	})
}

// hasConfirmedMap reports whether the census of member shows that its only server has confirmed the current map.
func (c *cell) hasConfirmedMap(member placement.MemberID) bool {
	a := c.findAcceptor(member)
	rows, _ := a.Engine.AppendCensusPage(a.Host().Now(), 0, nil)
	return rows[0].ConfirmedVersion == c.Map.Version
}

func TestMembersInRestartWaitConfirmNoJointVersion(t *testing.T) {
	c, members := newShrunkenCell(t)
	c.holdSteadily()
	for _, member := range members[3:] {
		c.findAcceptor(member).Restart()
	}
	c.changeMembers(members[:3], members[2:])
	if c.RunFor(2 * renewInterval); c.hasConfirmedMap(members[0]) {
		t.Error("the server has confirmed the joint version during the restart wait of the new members")
	}
	c.RunUntilTrue("the server confirms the joint version", leaseDuration, func() bool { return c.hasConfirmedMap(members[0]) })
}

func TestServerConfirmsJointVersionOnlyWhileItReachesAllPortsOfNewMajority(t *testing.T) {
	for class := range transport.Class(transport.ClassCount) {
		c, members := newShrunkenCell(t)
		c.holdSteadily()
		isConfirmed := func() bool { return c.hasConfirmedMap(members[0]) }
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
