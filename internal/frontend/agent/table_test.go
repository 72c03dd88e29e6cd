package agent

import (
	"context"
	"errors"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/jinhae-cloud/volease"
	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/hostclock"
)

// fixture is a table with a manual clock, one volume and one lease.
type fixture struct {
	*table
	now            hostclock.Time
	volume         placement.VolumeID
	leaseDeadline  hostclock.Time
	hasStandby     bool
	isCancelled    bool
	isConfirming   bool
	isReleased     bool
	hasFailed      bool
	isHandover     bool
	startCount     int
	connection     *connection
	onStartRelease func()
}

func newFixture() *fixture {
	f := &fixture{now: hostclock.Time{Boottime: int64(2 * time.Hour), MonotonicRaw: int64(time.Hour)}, onStartRelease: func() {}}
	f.connection, f.isConfirming = &connection{}, true
	f.table = newTable(f, f, func() hostclock.Time { return f.now }, sessionTimeout(volease.DefaultFailoverTimeout))
	return f
}

func (f *fixture) startAcquisition(acquisition) error {
	f.startCount++
	return nil
}

func (f *fixture) setConfirming(isConfirming bool)        { f.isConfirming = isConfirming }
func (f *fixture) cancelAcquisition(placement.VolumeID)   { f.isCancelled = true }
func (f *fixture) Token() uint64                          { return 7 }
func (f *fixture) TimeLeft() time.Duration                { return f.leaseDeadline.GetTimeLeft(f.now) }
func (f *fixture) HasStandby() bool                       { return f.hasStandby }
func (f *fixture) MarkFailed()                            { f.hasFailed = !f.isReleased }
func (f *fixture) ExpectSuccessor()                       { f.isHandover = !f.isReleased }
func (f *fixture) StartRelease()                          { f.isReleased = true; f.onStartRelease() }
func (f *fixture) Release(context.Context) error          { return errors.ErrUnsupported }
func (f *fixture) Transfer(context.Context, string) error { return errors.ErrUnsupported }

func (f *fixture) IsValid() bool              { return f.TimeLeft() > 0 }
func (f *fixture) IsHeld() bool               { return f.IsValid() }
func (f *fixture) Now() volease.Instant       { return volease.Instant(f.now.MonotonicRaw) }
func (f *fixture) Deadline() volease.Instant  { return volease.Instant(f.leaseDeadline.MonotonicRaw) }
func (f *fixture) Expiry() volease.Instant    { return f.Deadline() }
func (f *fixture) Validity() volease.Validity { return volease.Validity{FixedUntil: f.Deadline()} }

func (f *fixture) Liveness() (volease.Liveness, <-chan struct{}) { return volease.Liveness{}, nil }

// startDrain runs a Drain call up to its lookups, and returns the work that is left.
func (f *fixture) startDrain(confirmed ...volease.Handover) drainWork {
	ctx, checked := f.beginDrainCall(), map[*claim]bool{}
	defer f.endDrainCall()
	f.addHandovers(confirmed)
	for _, volume := range f.advanceDrain(ctx, checked).leases {
		if c := f.byVolume[volume]; f.hasStandby {
			f.stopForHandover(c, c.lease)
		}
	}
	return f.advanceDrain(ctx, checked)
}

func (f *fixture) PublishGeneration(context.Context, volease.Generation) error {
	return errors.ErrUnsupported
}

func (f *fixture) describeCaller() caller {
	return caller{receivedAt: getRawTime(f.now), sharesClocks: true, connection: f.connection}
}

func (f *fixture) addClaim(timeout time.Duration) []*claim {
	claims, _ := f.addClaims([]acquisition{{volume: f.volume, timeout: timeout}}, f.describeCaller())
	return claims
}

func (f *fixture) addHeldClaim(timeout time.Duration) []*claim {
	claims := f.addClaim(timeout)
	f.renewLease()
	f.recordGrant(f.volume, f)
	return claims
}

func (f *fixture) renewLease() { f.leaseDeadline = f.now.Add(10 * time.Second) }

func (f *fixture) advanceClock(duration time.Duration) {
	f.now = f.now.Add(duration)
	f.renewLease()
	f.sweepDueAt = getRawTime(f.now) // The agent has not stalled.
	f.sweep()
}

func (f *fixture) sendKeepAlive(claims []*claim) *voleasev1.Lease {
	from := f.describeCaller()
	return f.buildResponse(f.findClaims([]uint64{claims[0].id}, from), from).Leases[0]
}

func expectState(t *testing.T, lease *voleasev1.Lease, state voleasev1.State, reason voleasev1.Reason) {
	t.Helper()
	hasDeadline := lease.ValidForMs != 0 || lease.DeadlineBoottimeNs != 0
	if lease.State != state || lease.Reason != reason || hasDeadline != (state == stateHeld) {
		t.Fatalf("lease = {%v}, expected %v with %v", lease, state, reason)
	}
}

const (
	stateHeld     = voleasev1.State_STATE_HELD
	stateStopping = voleasev1.State_STATE_STOPPING
	stateEnded    = voleasev1.State_STATE_ENDED
	noReason      = voleasev1.Reason_REASON_UNSPECIFIED
	reasonDrain   = voleasev1.Reason_REASON_DRAINING
)

func TestOnlyKeepAliveTimeoutIsReportedAsFailure(t *testing.T) {
	released := newFixture()
	released.releaseClaims(released.addHeldClaim(time.Second))
	timedOut := newFixture()
	timedOut.addHeldClaim(time.Second)
	timedOut.advanceClock(time.Second)
	if released.hasFailed || !timedOut.hasFailed {
		t.Errorf("hasFailed = %t after a release and %t after a timeout, expected false and true", released.hasFailed, timedOut.hasFailed)
	}
}

// Whatever the order of events, the table neither releases a lease nor lets it expire while a
// local client, or a remote one with a slow clock, has a deadline that has not passed.
func TestNoReleaseBeforeClientDeadline(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture()
		f.hasStandby = rapid.Bool().Draw(t, "hasStandby")
		var localDeadlines []hostclock.Time
		var remoteDeadline rawTime
		checkClientHasStopped := func() {
			for _, deadline := range localDeadlines {
				if timeLeft := deadline.GetTimeLeft(f.now); timeLeft > 0 {
					t.Fatalf("the lease ended %v before a local deadline", timeLeft)
				}
			}
			if timeLeft := remoteDeadline - getRawTime(f.now); timeLeft > 0 {
				t.Fatalf("the lease ended %v before a remote deadline", timeLeft)
			}
		}
		f.onStartRelease = checkClientHasStopped
		claims := f.addHeldClaim(time.Duration(rapid.IntRange(1, 10).Draw(t, "timeout")) * time.Second)
		receivedAt := getRawTime(f.now)
		t.Repeat(map[string]func(*rapid.T){
			"receive": func(*rapid.T) {
				receivedAt = getRawTime(f.now)
				f.findClaims([]uint64{claims[0].id}, f.describeCaller())
			},
			"respond": func(*rapid.T) {
				lease := f.buildResponse(claims, caller{receivedAt: receivedAt, sharesClocks: true}).Leases[0]
				localDeadlines = append(localDeadlines, hostclock.Time{Boottime: lease.DeadlineBoottimeNs, MonotonicRaw: lease.DeadlineMonotonicRawNs})
				remoteDeadline = max(remoteDeadline, receivedAt+time.Duration(lease.ValidForMs)*time.Millisecond*101/99)
			},
			"advance": func(t *rapid.T) {
				elapsed := rapid.Int64Range(0, 400).Draw(t, "elapsed") * int64(10*time.Millisecond)
				f.now.MonotonicRaw += elapsed
				f.now.Boottime += elapsed * rapid.Int64Range(90, 110).Draw(t, "slew") / 100
				if f.TimeLeft() <= 0 {
					checkClientHasStopped()
				}
			},
			"renew": func(*rapid.T) {
				if f.TimeLeft() > 0 {
					f.renewLease()
				}
			},
			"sweep":    func(*rapid.T) { f.sweep() },
			"resume":   func(*rapid.T) { f.endDrain() },
			"drain":    func(*rapid.T) { f.startDrain() },
			"shutdown": func(*rapid.T) { f.beginShutdown() },
		})
	})
}

func TestDeadlineIncludesMargins(t *testing.T) {
	f := newFixture()
	claims, from := f.addHeldClaim(10*time.Second), caller{receivedAt: getRawTime(f.now), sharesClocks: true}
	f.advanceClock(2 * time.Second) // The response is delayed, and 8 s of the timeout are left.
	lease := f.buildResponse(claims, from).Leases[0]
	expected := f.now.Add(7 * time.Second)
	if lease.DeadlineBoottimeNs != expected.Boottime || lease.DeadlineMonotonicRawNs != expected.MonotonicRaw {
		t.Errorf("lease = {%v}, expected the deadline %v, which leaves an eighth for slew", lease, expected)
	}
	if expected := uint32(9000 * 99 / 101); lease.ValidForMs != expected {
		t.Errorf("valid_for_ms = %d, expected %d", lease.ValidForMs, expected)
	}
}

func TestKeepAliveTimeoutReleasesLease(t *testing.T) {
	f := newFixture()
	claims := f.addHeldClaim(5 * time.Second)
	for range 3 {
		f.advanceClock(5*time.Second - 1)
		expectState(t, f.sendKeepAlive(claims), stateHeld, noReason)
	}
	f.advanceClock(5 * time.Second)
	if !f.isReleased || f.getStats().KeepAliveTimeoutCount != 1 {
		t.Fatalf("isReleased = %v, stats = %+v after the timeout", f.isReleased, f.getStats())
	}
	expectState(t, f.sendKeepAlive(claims), stateEnded, voleasev1.Reason_REASON_KEEP_ALIVE_TIMEOUT)
	expectState(t, f.sendKeepAlive(claims), stateEnded, voleasev1.Reason_REASON_UNKNOWN_LEASE)
}

func TestKeepAliveDoesNotPostponeDrain(t *testing.T) {
	f := newFixture()
	f.hasStandby = true
	claims := f.addHeldClaim(10 * time.Second)
	f.sendKeepAlive(claims)
	_, subscribed := f.subscribe(claims)
	f.startDrain()
	if len(subscribed.wakeup) != 1 {
		t.Error("the drain did not wake the waiting KeepAlive")
	}
	for range 9 {
		f.advanceClock(time.Second)
		expectState(t, f.sendKeepAlive(claims), stateStopping, reasonDrain)
	}
	f.advanceClock(time.Second)
	expectState(t, f.sendKeepAlive(claims), stateEnded, reasonDrain)
}

func TestDrainKeepsLeaseWithoutStandby(t *testing.T) {
	f := newFixture()
	claims := f.addHeldClaim(time.Second)
	if work := f.startDrain(); !work.isComplete || len(work.keptVolumes) != 1 {
		t.Fatalf("startDrain() = %+v, expected a complete drain with 1 kept volume", work)
	}
	expectState(t, f.sendKeepAlive(claims), stateHeld, noReason)
	f.beginShutdown()
	f.endDrain()
	expectState(t, f.sendKeepAlive(claims), stateStopping, reasonDrain)
	expectState(t, f.buildResponse(f.addClaim(time.Second), caller{}).Leases[0], stateEnded, reasonDrain)
}

func TestKeepAliveCoalescesOnlyGrantsThatFollowUnreportedOne(t *testing.T) {
	f := newFixture()
	claims := append(f.addClaim(time.Second), newClaim(1, acquisition{timeout: time.Second}, never))
	_, subscribed := f.subscribe(claims)
	f.recordGrant(f.volume, f)
	if len(subscribed.wakeup) != 1 {
		t.Error("the first grant did not wake the waiting KeepAlive")
	}
	delay, subscribed := f.subscribe(claims)
	claims[1].lease = f
	claims[1].notifyChange()
	if delay != grantDelayPerClaim || len(subscribed.wakeup) != 0 {
		t.Errorf("delay = %v with %d wakeups after the second grant, expected %v and 0", delay, len(subscribed.wakeup), grantDelayPerClaim)
	}
	delay, subscribed = f.subscribe(claims)
	if delay != 0 {
		t.Errorf("delay = %v without a standby, expected 0", delay)
	}
	f.recordEnd(f.volume, voleasev1.Reason_REASON_EXPIRED)
	if len(subscribed.wakeup) != 1 {
		t.Error("the expiry did not wake the waiting KeepAlive")
	}
}

func TestGrantAfterWithdrawalIsReleased(t *testing.T) {
	f := newFixture()
	f.releaseClaims(f.addClaim(time.Second))
	f.recordGrant(f.volume, f)
	if !f.isCancelled || !f.isReleased {
		t.Errorf("isCancelled = %v, isReleased = %v, expected both", f.isCancelled, f.isReleased)
	}
}

func TestNoDeadlineDuringTransfer(t *testing.T) {
	f := newFixture()
	claims := f.addHeldClaim(time.Second)
	f.beginTransfers(claims, &voleasev1.TransferRequest{LeaseIds: []uint64{claims[0].id}})
	if lease := f.sendKeepAlive(claims); lease.State != stateHeld || lease.ValidForMs != 0 || lease.DeadlineBoottimeNs != 0 {
		t.Errorf("lease = {%v}, expected STATE_HELD without a deadline", lease)
	}
	f.endTransfer(claims[0])
	expectState(t, f.sendKeepAlive(claims), stateHeld, noReason)
}

func TestEndedClaimIsForgotten(t *testing.T) {
	f := newFixture()
	f.addHeldClaim(time.Second)
	f.recordEnd(f.volume, voleasev1.Reason_REASON_EXPIRED)
	f.advanceClock(time.Second)
	if len(f.byID) != 0 || len(f.byVolume) != 0 {
		t.Errorf("table has %d IDs and %d volumes, expected none", len(f.byID), len(f.byVolume))
	}
}

func TestLeaseCountIsLimited(t *testing.T) {
	if _, err := newFixture().addClaims(make([]acquisition, maxLeaseCount+1), caller{}); !errors.Is(err, errTableFull) {
		t.Errorf("error = %v, expected %v", err, errTableFull)
	}
}
