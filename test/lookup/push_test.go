package lookup

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/channel"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// maxPushDelay is the time from a grant to the answer of a watch, if no datagram is lost.
const maxPushDelay = timing.PushInterval + 5*time.Millisecond

var isRegistration = withEntry(isRegistrationEntry)

func isRegistrationEntry(entry wire.Entry) bool {
	return entry.Kind == wire.KindLocate && entry.Flags.Has(wire.FlagStanding)
}

// watchedCell has five acceptors, the holder a, the standby b, and a watch that only its standing waits can notify.
type watchedCell struct {
	*cell
	holder, standby *testbed.Claim
	vm              *testbed.Server
	answers         *testbed.Answers
	// members are those at which the watch waits.
	members []*testbed.Acceptor
}

func newWatchedCell(t *testing.T) *watchedCell {
	t.Helper()
	bed := testbed.New(t, 5, placement.Timing{})
	c := &watchedCell{cell: &cell{Testbed: bed, t: t, a: bed.AddServer("a"), b: bed.AddServer("b")}, vm: bed.AddReader("vm")}
	c.holder, c.standby = c.holdSteadily(), c.b.Acquire(volume)
	registrations := c.Capture(isRegistration)
	c.answers = c.vm.Watch(volume)
	c.RunFor(2 * leaseDuration) // The wait of the first query expires.
	for _, acceptor := range c.Acceptors {
		if slices.ContainsFunc(registrations.Packets, to(acceptor)) {
			c.members = append(c.members, acceptor)
		}
	}
	if len(c.members) != 3 {
		t.Fatalf("the watch waits at %d members, expected 3", len(c.members))
	}
	return c
}

// requirePush hands the lease over while the watch gets nothing from a or from a relay.
func (c *watchedCell) requirePush(maxDelay time.Duration) {
	c.t.Helper()
	c.Block(involving(c.vm), involving(c.a))
	c.Block(to(c.vm), withKind(wire.KindReport, wire.KindInvalidations))
	c.holder.Release()
	c.RunUntilTrue("b holds", time.Second, c.standby.IsHeld)
	c.waitForAllAnswers([]*testbed.Answers{c.answers}, "b", maxDelay)
}

func TestPushSurvivesFailureOfAnyMember(t *testing.T) {
	for index := range 5 {
		c := newWatchedCell(t)
		c.Acceptors[index].Stop()
		c.requirePush(timing.HedgeDelay)
	}
}

func TestWatchIsPromptWithoutFault(t *testing.T) {
	if err := newWatchedCell(t).checkHandoverDelays(); err != nil {
		t.Error(err)
	}
}

// Bug 746.
func TestWatchIsPromptWithAnyTwoMembersDown(t *testing.T) {
	for first := range 5 {
		for second := range first {
			c := newWatchedCell(t)
			c.Acceptors[first].Stop()
			c.Acceptors[second].Stop()
			c.RunFor(2 * leaseDuration)
			if err := c.checkHandoverDelays(); err != nil {
				t.Errorf("members %d and %d are down: %v", first, second, err)
			}
		}
	}
}

// In a burst, a reserve learns of a term by its renewal (R12).
func TestRenewalIsNotPushedToStandingWait(t *testing.T) {
	c := newWatchedCell(t)
	c.Block(to(c.members[0]), withKind(wire.KindPropose))
	renewals, pushes := c.Capture(from(c.b), to(c.members[0]), withKind(wire.KindRenew)), c.Capture(from(c.members[0]), isPush)
	c.Block(to(c.members[0]), isRegistration)
	c.requirePush(timing.HedgeDelay)
	c.RunFor(2 * renewInterval)
	if len(renewals.Packets) == 0 || len(pushes.Packets) > 0 {
		t.Errorf("%d renewals and %d pushes, expected some and 0", len(renewals.Packets), len(pushes.Packets))
	}
}

// Bug 1064: a watcher of an earlier release waits at two members, which can both miss the propose.
func TestRenewalIsPushedToWaitWithoutFlagEveryMajority(t *testing.T) {
	c := newWatchedCell(t)
	member, watcher := c.members[0], c.AddPeer("watcher")
	registration := wire.Entry{Kind: wire.KindLocate, Flags: wire.FlagStanding, Key: volume.Key, Handle: math.MaxUint32, Counter: c.holder.GetBallot().Counter}
	header := member.BuildHeader(transport.ClassLookup)
	header.Layer = wire.LayerLookup
	watcher.Exchange(member.Address(), header, registration)
	c.Block(to(member), withKind(wire.KindPropose))
	pushes := c.Capture(from(member), to(watcher), withKind(wire.KindAccepted))
	c.holder.Release()
	if c.RunFor(2 * renewInterval); len(pushes.Packets) == 0 {
		t.Error("0 pushes of the new holder's renewal, expected some")
	}
}

// Bug 1063: an acceptor without standing waits answers each registration as a locate, with its Handle and Counter.
func TestEchoOfRegistrationCausesNoRegistration(t *testing.T) {
	c := newWatchedCell(t)
	member, registrations := c.members[0], c.Capture(isRegistration, to(c.members[0]))
	c.holder.Release()
	c.RunFor(2 * renewInterval)
	count := len(registrations.Packets)
	request, entries := registrations.Packets[count-1].Decode()
	registration := entries[slices.IndexFunc(entries, isRegistrationEntry)]
	header := wire.Header{Class: request.Class, Layer: request.Layer, IsReply: true, Receiver: wire.GetNodeID(request.Sender), SentAt: request.SentAt}
	header.KeyID, header.ReaderID = request.KeyID, request.ReaderID
	c.AddPeerAs(member.GetIdentity()).Exchange(c.vm.Address(), header, wire.Entry{Kind: wire.KindNoRecord, Handle: registration.Handle, Counter: registration.Counter})
	if c.RunFor(renewInterval); len(registrations.Packets) > count {
		t.Errorf("%d registrations after an echo, expected 0", len(registrations.Packets)-count)
	}
}

// runWithProbes calls ProbePaths of the watcher as its driver does.
func (c *watchedCell) runWithProbes(duration time.Duration) {
	for range duration / renewInterval {
		c.vm.Submit(func(now clock.Instant) { c.vm.Engine.ProbePaths(now) })
		c.RunFor(renewInterval)
	}
}

// Bug 870.
func TestWatchFromPartitionIsPromptAfterIt(t *testing.T) {
	bed := testbed.New(t, 5, placement.Timing{})
	c := &watchedCell{cell: &cell{Testbed: bed, t: t, a: bed.AddServer("a"), b: bed.AddServer("b")}, vm: bed.AddReader("vm")}
	c.holder, c.standby = c.holdSteadily(), c.b.Acquire(volume)
	registrations := c.Block(isRegistration)
	c.answers = c.vm.Watch(volume)
	registrations.WaitForMatch(2 * renewInterval)
	c.RunFor(time.Millisecond)
	registrations.Remove()
	partition := c.Block(from(c.vm), func(packet testbed.Packet) bool {
		return slices.ContainsFunc(registrations.Packets, func(lost testbed.Packet) bool { return lost.To == packet.To })
	})
	c.runWithProbes(2 * leaseDuration)
	partition.Remove()
	c.runWithProbes(2 * renewInterval)
	if err := c.checkHandoverDelays(); err != nil {
		t.Error(err)
	}
}

// Bug 871: Linux's connection tracking forgets a UDP flow with one exchange after 30 s, and then drops the pushes.
func TestIdleWatchKeepsFlowsOpen(t *testing.T) {
	const flowTimeout = 30 * time.Second
	c := newWatchedCell(t)
	for range 4 {
		sent := c.Capture(from(c.vm), isLookupClass)
		c.runWithProbes(flowTimeout)
		if slices.ContainsFunc(c.members, func(member *testbed.Acceptor) bool { return !slices.ContainsFunc(sent.Packets, to(member)) }) {
			t.Errorf("the watcher sent one of its members nothing for %s", flowTimeout)
		}
	}
}

// checkHandoverDelays hands the lease over at several phases of the relay's rounds.
func (c *watchedCell) checkHandoverDelays() error {
	var longest time.Duration
	holder, standby, names := c.holder, c.standby, []string{"b", "a"}
	for index, server := range []*testbed.Server{c.a, c.b, c.a, c.b, c.a, c.b} {
		holder.Release()
		longest = max(longest, c.RunUntilTrue("the watch names the new holder", maxAnswerGap, func() bool {
			return c.answers.GetLastHolder() == names[index%2]
		}))
		holder, standby = standby, server.Acquire(volume)
		c.RunFor(leaseDuration + renewInterval/6)
	}
	if longest > time.Second {
		return fmt.Errorf("the watch named a new holder after %s, expected at most 1s", longest)
	}
	return nil
}

func TestLostPushesAreRepeated(t *testing.T) {
	c := newWatchedCell(t)
	lostCount := 0
	c.Block(isPush, func(testbed.Packet) bool {
		lostCount++
		return lostCount <= len(c.members)
	})
	c.requirePush(timing.RepeatInterval + maxPushDelay)
}

func TestWaitsAreRestoredDuringRestartWait(t *testing.T) {
	testbed.RunSeeds(t, 8, func(t *testing.T) {
		c := newWatchedCell(t)
		for _, member := range c.members {
			member.Restart()
			c.RunFor(c.GetRestartWait())
		}
		c.RunFor(renewInterval)
		c.requirePush(maxPushDelay)
	})
}

func TestWaitsAreRestoredAfterRestartInPartition(t *testing.T) {
	c := newWatchedCell(t)
	for _, member := range c.members {
		partition := c.Block(involving(member))
		member.Restart()
		c.RunFor(2 * leaseDuration)
		partition.Remove()
		c.RunFor(2 * leaseDuration)
	}
	c.requirePush(maxPushDelay)
}

func TestWaitsAreRenewedRarelyAndOutlastTheirLifetime(t *testing.T) {
	const renewalCount = 3
	c := newWatchedCell(t)
	registrations := c.Capture(isRegistration)
	c.RunFor(renewalCount * timing.WaitRenewInterval)
	if count := len(registrations.Packets); count > renewalCount*len(c.members) {
		t.Errorf("%d registrations, expected at most %d", count, renewalCount*len(c.members))
	}
	c.requirePush(maxPushDelay)
}

func TestRegistrationAtFailedMemberIsGivenUp(t *testing.T) {
	c := newWatchedCell(t)
	c.members[0].Stop()
	registrations := c.Capture(isRegistration, to(c.members[0]))
	c.holder.Release()
	c.RunFor(2 * leaseDuration)
	count := len(registrations.Packets)
	c.RunFor(2 * leaseDuration)
	if count == 0 || len(registrations.Packets) > count {
		t.Errorf("%d registrations and later %d more, expected some and 0", count, len(registrations.Packets)-count)
	}
}

func TestWaitsFollowChangeOfCell(t *testing.T) {
	c := newWatchedCell(t)
	var remaining []placement.MemberID
	for _, acceptor := range c.Acceptors {
		if !slices.Contains(c.members[1:], acceptor) {
			remaining = append(remaining, acceptor.GetID())
		}
	}
	registrations := c.Capture(isRegistration)
	next, err := c.Map.DeriveNext(func(m *placement.Map) { m.Cells[0].Members = remaining })
	if err != nil {
		t.Fatal(err)
	}
	c.vm.Submit(func(now clock.Instant) { c.vm.Engine.SetMap(now, next) })
	c.RunFor(time.Second)
	for _, member := range c.members[1:] {
		member.Stop()
	}
	c.Block(from(c.members[0]), isPush)
	expected := 2
	c.vm.Engine.VisitWaitMembers(func(member *channel.Peer) {
		if member.Address == c.members[0].Address() {
			expected--
		}
	})
	if count := len(registrations.Packets); count == 0 || count != expected || slices.ContainsFunc(registrations.Packets, to(c.members[0])) {
		t.Errorf("%d registrations, expected %d, and none at the member that has the wait", count, expected)
	}
	c.requirePush(timing.HedgeDelay)
}

func TestWaitsOfStoppedWatcherExpire(t *testing.T) {
	c := newWatchedCell(t)
	c.vm.Stop()
	c.RunFor(3 * timing.WaitRenewInterval)
	pushes := c.Capture(isPush)
	c.holder.Release()
	c.RunFor(leaseDuration)
	if !c.standby.IsHeld() || len(pushes.Packets) > 0 {
		t.Errorf("%d pushes and IsHeld = %t, expected 0 and true", len(pushes.Packets), c.standby.IsHeld())
	}
}

func TestRegistrationAfterChangeOfHolderIsAnsweredByPush(t *testing.T) {
	c := newCell(t)
	holder, standby := c.holdSteadily(), c.b.Acquire(volume)
	lost := c.Block(isPush)
	answers := c.AddReader("vm").Watch(volume)
	c.waitForAllAnswers([]*testbed.Answers{answers}, "a", time.Second)
	registrations := c.Block(isRegistration)
	c.Block(withKind(wire.KindReport, wire.KindInvalidations))
	holder.Release()
	c.RunUntilTrue("b holds", time.Second, standby.IsHeld)
	c.RunFor(renewInterval + time.Second) // The push to the first query is given up.
	lost.Remove()
	registrations.Deliver()
	c.waitForAllAnswers([]*testbed.Answers{answers}, "b", maxPushDelay)
}

func TestReleaseWithoutSuccessorIsPushed(t *testing.T) {
	c := newWatchedCell(t)
	c.standby.Release()
	c.RunFor(time.Second)
	c.holder.Release()
	c.waitForAllAnswers([]*testbed.Answers{c.answers}, "", 2*timing.HedgeDelay)
}

// The round began before the handover, so its report still confirms a.
func TestDelayedReportDoesNotCancelPush(t *testing.T) {
	c := newWatchedCell(t)
	reports := c.Block(to(c.vm), withKind(wire.KindReport))
	reports.WaitForMatch(2 * renewInterval)
	confirmations := c.Block(to(c.vm), withKind(wire.KindHeld))
	c.holder.Release()
	confirmations.WaitForMatch(time.Second)
	reports.Deliver()
	confirmations.Deliver()
	c.waitForAllAnswers([]*testbed.Answers{c.answers}, "b", time.Millisecond)
}

// A watch begins when the holder is already silent, as for WaitForHolder. The requests to the failed holders need more
// credit than the client regains before the takeover.
func TestSilentHoldersDoNotDelayPushedSuccessor(t *testing.T) {
	const holderCount = 80
	c := newCell(t)
	var holders []*testbed.Claim
	var servers []*testbed.Server
	vm := c.AddReader("vm")
	for index := range holderCount {
		servers = append(servers, c.AddServer(fmt.Sprint("silent-", index)))
		holders = append(holders, servers[index].Hold(testbed.MakeVolume(index)))
	}
	standbys := acquireRange(c.b, 0, holderCount)
	watchAll(vm, holders[:holderCount/2])
	c.RunFor(leaseDuration)
	for _, server := range servers {
		c.Block(involving(vm), involving(server))
	}
	watches := watchAll(vm, holders)
	c.RunFor(100 * time.Millisecond)
	for index, server := range servers {
		server.Submit(func(now clock.Instant) { server.Engine.Release(now, &holders[index].Claim) })
	}
	c.RunUntilTrue("b holds all volumes", time.Second, func() bool {
		return !slices.ContainsFunc(standbys, func(standby *testbed.Claim) bool { return !standby.IsHeld() })
	})
	c.waitForAllAnswers(watches, "b", timing.HedgeDelay)
}

// Bug 1062. The member's start is not announced to the watcher.
func TestRepeatedConfirmationsRegisterOnlyAtRestartedMember(t *testing.T) {
	const volumeCount = 20
	c := newCell(t)
	var claims []*testbed.Claim
	for index := range volumeCount {
		claims = append(claims, c.a.Hold(testbed.MakeVolume(index)))
	}
	vm := c.AddReader("vm")
	watchAll(vm, claims)
	c.RunFor(leaseDuration)
	c.Block(to(vm), withKind(wire.KindReport, wire.KindInvalidations))
	registrations := c.Capture(isRegistration)
	countVolumes := func(member *testbed.Acceptor) int {
		keys := map[placement.VolumeKey]bool{}
		for _, packet := range registrations.Packets {
			if _, entries := packet.Decode(); to(member)(packet) {
				for _, entry := range entries {
					keys[entry.Key] = true
				}
			}
		}
		return len(keys)
	}
	c.RunFor(3 * renewInterval)
	index := slices.IndexFunc(c.Acceptors, func(member *testbed.Acceptor) bool { return countVolumes(member) > 0 })
	if index < 0 {
		t.Fatal("no member has had a registration, expected one per interval")
	}
	member := c.Acceptors[index]
	if count := countVolumes(member); count > 3 {
		t.Errorf("%d volumes were registered again, expected at most 3", count)
	}
	member.Restart()
	if c.RunFor(3 * renewInterval); countVolumes(member) < volumeCount {
		t.Errorf("%d volumes were registered after a restart, expected %d", countVolumes(member), volumeCount)
	}
	// Bug 1065: a member of an earlier release tells no incarnation.
	c.StripEntries(func(_ testbed.Packet, entry wire.Entry) bool {
		return entry.Kind == wire.KindNoRecord && entry.Handle >= math.MaxUint32-1
	})
	registrations.Packets = nil
	member.Restart()
	if c.RunFor(3 * renewInterval); countVolumes(member) < volumeCount {
		t.Errorf("%d volumes were registered after a rollback, expected %d", countVolumes(member), volumeCount)
	}
}
