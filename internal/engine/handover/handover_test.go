package handover_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/acceptor"
	"github.com/jinhae-cloud/volease/internal/engine/clientengine"
	"github.com/jinhae-cloud/volease/internal/engine/handover"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

const settleTime = 2 * time.Second

var volume = testbed.MakeVolume(0)

// fixture has the servers a, b and c, whose application is serve.
type fixture struct {
	*testbed.Testbed
	t              *testing.T
	admin, a, b, c *testbed.Server
	serve          func(now clock.Instant, holder *testbed.Server, call *handover.Call)
	// callTimes has the reference time of each call of serve.
	callTimes []time.Duration
}

func releaseLease(now clock.Instant, holder *testbed.Server, call *handover.Call) {
	holder.Engine.Release(now, call.Claim)
	call.Finish(nil)
}

func refuseCall(_ clock.Instant, _ *testbed.Server, call *handover.Call) {
	call.Finish(errors.New(strings.Repeat("busy ", 1000)))
}

func ignoreCall(clock.Instant, *testbed.Server, *handover.Call) {}

// newFixture gives a and b server credentials, and c the members' keyring.
func newFixture(t *testing.T) *fixture {
	t.Helper()
	return newFixtureIn(t, testbed.New(t, 5, placement.Timing{}))
}

func newFixtureIn(t *testing.T, cluster *testbed.Testbed) *fixture {
	t.Helper()
	f := &fixture{Testbed: cluster, t: t, serve: releaseLease}
	f.admin, f.a, f.b, f.c = f.AddServer("admin"), f.addServer("a", true), f.addServer("b", true), f.addServer("c", false)
	return f
}

func (f *fixture) addServer(name string, hasCredential bool) (server *testbed.Server) {
	keys := f.Keyring
	if hasCredential {
		keys = f.deriveServerKeys(name)
	}
	server = f.AddServer(name, func(config *clientengine.Config) {
		config.Keyring = keys
		config.StartCall = func(now clock.Instant, call *handover.Call) {
			f.callTimes = append(f.callTimes, f.Now())
			f.serve(now, server, call)
		}
	})
	return server
}

func (f *fixture) deriveServerKeys(name string) *keyring.Keyring {
	keys, err := f.Keyring.DeriveServer(name)
	if err != nil {
		f.t.Fatal(err)
	}
	return keys
}

func optIn(rank uint8) func(*proposer.Claim) {
	return func(claim *proposer.Claim) { claim.Rank, claim.Actions = rank, wire.FlagHandOver|wire.FlagRemoveCopy }
}

// holdVolume makes holder hold volume with rank 1, and the standbys wait with the ranks 2, 3 and so on.
func (f *fixture) holdVolume(holder *testbed.Server, standbys ...*testbed.Server) *testbed.Claim {
	held := holder.Hold(volume, optIn(1))
	for index, standby := range standbys {
		standby.Acquire(volume, optIn(uint8(index+2)))
	}
	f.RunFor(settleTime)
	return held
}

// startJob returns a function that runs until the job is done.
func (f *fixture) startJob(from *testbed.Server, job handover.Job) (waitForResults func() []handover.Result) {
	var results []handover.Result
	isDone := false
	job.OnResult, job.OnDone = func(result handover.Result) { results = append(results, result) }, func() { isDone = true }
	from.Submit(func(clock.Instant) { from.Engine.Handovers.StartJob(job) })
	return func() []handover.Result {
		f.t.Helper()
		f.RunUntilTrue("the job is done", 2*handover.DefaultTimeout, func() bool { return isDone })
		if len(results) != len(job.Requests) {
			f.t.Fatalf("the job has %d results, expected %d", len(results), len(job.Requests))
		}
		return results
	}
}

func buildJob(goal handover.Goal, server string) handover.Job {
	return handover.Job{Requests: []handover.Request{{Volume: volume, Goal: goal, Server: server}}}
}

func (f *fixture) expectResult(result handover.Result, outcome handover.Outcome, successor string) {
	f.t.Helper()
	if result.Outcome != outcome || result.Successor != successor {
		f.t.Fatalf("result = %+v, expected the outcome %s and the successor %q", result, outcome, successor)
	}
}

func (f *fixture) expectOutcome(job handover.Job, outcome handover.Outcome, successor string) {
	f.t.Helper()
	f.expectResult(f.startJob(f.admin, job)()[0], outcome, successor)
}

func (f *fixture) expectCallCount(expected int) {
	f.t.Helper()
	if len(f.callTimes) != expected {
		f.t.Fatalf("the applications got %d calls, expected %d", len(f.callTimes), expected)
	}
}

func TestOutcomes(t *testing.T) {
	dryRun := buildJob(handover.GoalTransfer, "c")
	dryRun.IsDryRun = true
	for name, test := range map[string]struct {
		job       handover.Job
		serve     func(clock.Instant, *testbed.Server, *handover.Call)
		outcome   handover.Outcome
		successor string
		callCount int
	}{
		"first standby":    {buildJob(handover.GoalTransfer, ""), releaseLease, handover.OutcomeMoved, "b", 1},
		"worse standby":    {buildJob(handover.GoalTransfer, "c"), releaseLease, handover.OutcomeMoved, "c", 1},
		"holder as target": {buildJob(handover.GoalTransfer, "a"), releaseLease, handover.OutcomeUnchanged, "", 0},
		"unknown target":   {buildJob(handover.GoalTransfer, "d"), releaseLease, handover.OutcomeNoStandby, "", 0},
		"evicted holder":   {buildJob(handover.GoalEvict, "a"), releaseLease, handover.OutcomeMoved, "b", 1},
		"evicted standby":  {buildJob(handover.GoalEvict, "b"), releaseLease, handover.OutcomeUnchanged, "", 0},
		"dry run":          {dryRun, releaseLease, handover.OutcomePlanned, "c", 0},
		"refusal":          {buildJob(handover.GoalTransfer, ""), refuseCall, handover.OutcomeRefused, "", 1},
		"hung application": {buildJob(handover.GoalTransfer, ""), ignoreCall, handover.OutcomeTimeout, "", 1},
		"failed removal":   {buildJob(handover.GoalRemoveCopy, "b"), refuseCall, handover.OutcomeRefused, "", 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			held := f.holdVolume(f.a, f.b, f.c)
			f.serve = test.serve
			f.expectOutcome(test.job, test.outcome, test.successor)
			f.expectCallCount(test.callCount)
			if expected := test.outcome != handover.OutcomeMoved; held.IsHeld() != expected {
				t.Errorf("IsHeld() = %t, expected %t", held.IsHeld(), expected)
			}
		})
	}
}

func TestProgramWithoutOptInKeepsItsLease(t *testing.T) {
	f := newFixture(t)
	f.expectOutcome(buildJob(handover.GoalTransfer, ""), handover.OutcomeNoPrimary, "")
	held := f.a.Hold(volume)
	f.b.Acquire(volume)
	requests := f.Block(testbed.MatchKind(wire.KindRequestAction))
	f.expectOutcome(buildJob(handover.GoalTransfer, ""), handover.OutcomeNotOptedIn, "")
	if len(requests.Packets) > 0 || !held.IsHeld() {
		t.Errorf("%d requests were sent, and IsHeld() = %t; expected 0 and true", len(requests.Packets), held.IsHeld())
	}
}

func TestOnlyObservedSuccessorCounts(t *testing.T) {
	for outcome, hasOtherStandby := range map[handover.Outcome]bool{handover.OutcomeNoSuccessor: false, handover.OutcomeOtherSuccessor: true} {
		t.Run(string(outcome), func(t *testing.T) {
			f, successor := newFixture(t), ""
			f.holdVolume(f.a, f.b)
			if hasOtherStandby {
				f.c.Acquire(volume)
				successor = "c"
			}
			f.serve = func(now clock.Instant, holder *testbed.Server, call *handover.Call) {
				f.Block(testbed.MatchNode(f.b))
				releaseLease(now, holder, call)
			}
			f.expectOutcome(buildJob(handover.GoalTransfer, "b"), outcome, successor)
		})
	}
}

func TestRefusedRequestDoesNotSteerLaterRelease(t *testing.T) {
	f := newFixture(t)
	held := f.holdVolume(f.a, f.b, f.c)
	f.serve = refuseCall
	f.expectOutcome(buildJob(handover.GoalTransfer, "c"), handover.OutcomeRefused, "")
	held.Release()
	f.RunFor(settleTime)
	if holder := f.admin.Lookup(volume); holder != "b" {
		t.Errorf("holder = %q, expected the first standby b", holder)
	}
}

func TestReplayMovesNoLaterTerm(t *testing.T) {
	f := newFixture(t)
	f.holdVolume(f.a, f.b)
	recorded := f.Capture(testbed.MatchKind(wire.KindRequestAction), testbed.MatchTo(f.a))
	f.expectOutcome(buildJob(handover.GoalTransfer, ""), handover.OutcomeMoved, "b")
	recorded.Remove()
	later := f.a.Acquire(volume, optIn(0))
	f.RunFor(time.Second)
	f.expectOutcome(buildJob(handover.GoalTransfer, "a"), handover.OutcomeMoved, "a")
	f.b.Acquire(volume)
	f.RunFor(time.Second) // The recorded nonce is still within NonceLifetime.
	recorded.Deliver()
	f.RunFor(settleTime)
	f.expectCallCount(2)
	if !later.IsHeld() {
		t.Error("the replay has ended the later term")
	}
}

func TestReplayDoesNotRepeatRefusedRequest(t *testing.T) {
	f := newFixture(t)
	f.holdVolume(f.a, f.b, f.c)
	f.serve = refuseCall
	recorded := f.Capture(testbed.MatchKind(wire.KindRequestAction))
	f.expectOutcome(buildJob(handover.GoalTransfer, "b"), handover.OutcomeRefused, "")
	f.expectOutcome(buildJob(handover.GoalTransfer, "c"), handover.OutcomeRefused, "")
	recorded.Remove()
	recorded.Deliver()
	f.RunFor(settleTime)
	f.expectCallCount(2)
}

func TestLateRequestHasNoEffect(t *testing.T) {
	for delay, callCount := range map[time.Duration]int{0: 1, handover.NonceLifetime: 0} {
		t.Run(delay.String(), func(t *testing.T) {
			f := newFixture(t)
			f.holdVolume(f.a, f.b)
			hasNonce := func(entry wire.Entry) bool { return entry.Kind == wire.KindRequestAction && entry.Counter != 0 }
			delayed, job := f.Block(testbed.MatchEntry(hasNonce)), buildJob(handover.GoalTransfer, "")
			job.Timeout = time.Second
			f.expectOutcome(job, handover.OutcomeTimeout, "")
			f.RunFor(delay)
			delayed.Remove()
			delayed.Deliver()
			f.RunFor(settleTime)
			f.expectCallCount(callCount)
		})
	}
}

func TestCredentialsCannotAsk(t *testing.T) {
	for _, name := range []string{"server asks server", "server asks member", "reader asks server", "reader asks member"} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			holder, requester := f.a, f.addServer("d", true)
			if strings.HasSuffix(name, "member") {
				holder = f.c
			}
			if strings.HasPrefix(name, "reader") {
				requester = f.AddReader("vm")
			}
			f.holdVolume(holder, f.b)
			requests := f.Capture(testbed.MatchKind(wire.KindRequestAction))
			f.expectResult(f.startJob(requester, buildJob(handover.GoalTransfer, ""))()[0], handover.OutcomeTimeout, "")
			f.expectCallCount(0)
			if len(requests.Packets) == 0 {
				t.Error("the requester has sent no request")
			}
		})
	}
}

func TestProcessHandsOverItsOwnTerm(t *testing.T) {
	f := newFixture(t)
	f.holdVolume(f.a, f.b)
	f.expectResult(f.startJob(f.a, buildJob(handover.GoalDrain, ""))()[0], handover.OutcomeMoved, "b")
	f.c.Acquire(volume)
	f.RunFor(settleTime)
	f.expectResult(f.startJob(f.a, buildJob(handover.GoalDrain, ""))()[0], handover.OutcomeNoPrimary, "")
	f.expectCallCount(1)
}

func (f *fixture) planRebalance() []handover.Request {
	var plan handover.RebalancePlan
	addStandby := func(standby acceptor.Candidate) { plan.AddStandby(standby.Volume, standby.Server, standby.Rank) }
	for _, member := range f.Acceptors {
		for position, isDone := uint32(0), false; !isDone; isDone = position == 0 {
			position = member.Engine.ScanCandidates(member.Host().Now(), position, "", addStandby)
		}
	}
	handover.SortRequests(plan.Requests)
	return plan.Requests
}

func TestRebalanceSelectsBestResponsiveStandby(t *testing.T) {
	f := newFixture(t)
	f.c.Hold(volume, optIn(2))
	f.b.Acquire(volume, optIn(1))
	f.a.Acquire(volume, optIn(0))
	f.RunFor(settleTime)
	f.expectOutcome(handover.Job{Requests: f.planRebalance(), IsDryRun: true}, handover.OutcomePlanned, "a")
	f.Block(testbed.MatchNode(f.a))
	f.RunFor(f.Map.Timing.RenewInterval + settleTime)
	f.expectOutcome(handover.Job{Requests: f.planRebalance()}, handover.OutcomeMoved, "b")
	f.c.Acquire(volume, optIn(1))
	f.RunFor(settleTime)
	f.expectOutcome(handover.Job{Requests: f.planRebalance()}, handover.OutcomeUnchanged, "")
}

func TestRebalanceKeepsItsRateUnderLoss(t *testing.T) {
	testbed.RunSeeds(t, 3, func(t *testing.T) {
		const volumeCount, rate = 5000, 1000
		f := newFixture(t)
		for rank, server := range slices.Backward([]*testbed.Server{f.a, f.b}) {
			for index := range volumeCount {
				server.Acquire(testbed.MakeVolume(index), optIn(uint8(rank)))
			}
			f.RunFor(settleTime)
		}
		random := rand.New(rand.NewPCG(1, 1))
		f.Block(testbed.MatchNode(f.admin), func(testbed.Packet) bool { return random.IntN(10) == 0 })
		startedAt := f.Now()
		for _, result := range f.startJob(f.admin, handover.Job{Requests: f.planRebalance(), Rate: rate})() {
			f.expectResult(result, handover.OutcomeMoved, "a")
		}
		f.expectCallCount(volumeCount)
		for index, calledAt := range f.callTimes {
			if limit := int((calledAt-startedAt).Seconds()*rate) + rate/10; index >= limit {
				t.Fatalf("%d handovers have begun within %s, expected at most %d", index+1, calledAt-startedAt, limit)
			}
		}
	})
}
