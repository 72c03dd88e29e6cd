package agent

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/jinhae-cloud/volease"
	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
)

const reasonNoStandby = voleasev1.Reason_REASON_NO_STANDBY

// transferableLease is a lease whose only standby is named "standby".
type transferableLease struct {
	*fixture
	// onCheck runs while the standby is asked. Its error is that of the call.
	onCheck func() error
}

func (l *transferableLease) TimeLeft() time.Duration {
	if l.isReleased {
		return 0
	}
	return l.fixture.TimeLeft()
}

func (l *transferableLease) IsHeld() bool { return l.TimeLeft() > 0 }

func (l *transferableLease) ConfirmTransfer(_ context.Context, server string) error {
	if err := l.onCheck(); err != nil || server != "absent" {
		return err
	}
	return volease.ErrNoStandby
}

func (l *transferableLease) Transfer(ctx context.Context, server string) error {
	err := l.ConfirmTransfer(ctx, server)
	if err == nil && !l.isReleased {
		l.StartRelease()
		l.recordOutcomes([]outcome{{volume: l.volume, reason: reasonReleased}})
	}
	return err
}

// newTransferableLease returns a lease whose client has a deadline.
func newTransferableLease() (*transferableLease, []*claim) {
	l := &transferableLease{fixture: newFixture(), onCheck: func() error { return nil }}
	claims := l.addClaim(5 * time.Second)
	l.renewLease()
	l.recordGrant(l.volume, l)
	l.buildResponse(claims, l.describeCaller())
	return l, claims
}

// newTransferableStandby returns a lease that has not been granted.
func newTransferableStandby() (*transferableLease, []*claim) {
	l := &transferableLease{fixture: newFixture(), onCheck: func() error { return nil }}
	return l, l.addStandby()
}

// grantLease has no effect unless an acquisition is running.
func (l *transferableLease) grantLease() {
	if c := l.byVolume[l.volume]; c != nil && c.lease == nil {
		l.renewLease()
		l.recordGrant(l.volume, l)
	}
}

// finishRelease completes a release or a cancellation that the table has started.
func (l *transferableLease) finishRelease() {
	if c := l.byVolume[l.volume]; c != nil && c.hasEnded() {
		if replacement := l.byID[c.id]; replacement != nil && replacement.isSuspended {
			l.isReleased = false // The next grant is another lease.
		}
		l.recordOutcomes([]outcome{{volume: l.volume, reason: reasonReleased}})
	}
}

func (l *transferableLease) sendTransfer(claims []*claim, server string, versions ...uint64) *voleasev1.Lease {
	request := &voleasev1.TransferRequest{LeaseIds: []uint64{claims[0].id}, Server: server, Versions: versions}
	claims = l.findClaims(request.LeaseIds, l.describeCaller())
	response, _ := l.transferClaims(context.Background(), claims, request, l.describeCaller()) // It fails only if the context ends.
	return response.Leases[0]
}

func TestFirstTransferWithoutVersionReleasesAtOnce(t *testing.T) {
	l, claims := newTransferableLease()
	expectState(t, l.sendTransfer(claims, "standby"), stateEnded, reasonReleased)
}

func TestTransferRequiresCurrentVersion(t *testing.T) {
	l, claims := newTransferableLease()
	kept := l.sendTransfer(claims, "absent", 0)
	expectState(t, kept, stateHeld, reasonNoStandby)
	refused := l.sendTransfer(claims, "standby", 0)
	if refused.Reason != voleasev1.Reason_REASON_OUTDATED_VERSION || refused.ValidForMs != 0 || refused.Version != kept.Version {
		t.Fatalf("lease = {%v}, expected REASON_OUTDATED_VERSION with version %d and no deadline", refused, kept.Version)
	}
	expectState(t, l.sendKeepAlive(claims), stateHeld, noReason)
	expectState(t, l.sendTransfer(claims, "standby", kept.Version), stateEnded, reasonReleased)
}

// A Transfer with delayedVersion is sent before the suspension, and arrives after the client has resumed.
func TestSuspensionKeepsVersion(t *testing.T) {
	l, claims := newTransferableStandby()
	delayedVersion := l.sendTransfer(claims, "standby", 0).Version
	l.cancelWait(claims)
	l.finishRelease()
	version := l.sendKeepAlive(claims).Version
	l.grantLease()
	expectState(t, l.sendTransfer(claims, "absent", version), stateHeld, reasonNoStandby)
	if lease := l.sendTransfer(claims, "standby", delayedVersion); l.startCount != 2 || lease.Reason != voleasev1.Reason_REASON_OUTDATED_VERSION {
		t.Errorf("lease = {%v} after %d acquisitions, expected REASON_OUTDATED_VERSION after 2", lease, l.startCount)
	}
}

func TestLaterTransferWithoutVersionHasNoEffect(t *testing.T) {
	l, claims := newTransferableLease()
	expectState(t, l.sendTransfer(claims, "absent"), stateHeld, reasonNoStandby)
	if lease := l.sendTransfer(claims, "standby"); lease.Reason != voleasev1.Reason_REASON_OUTDATED_VERSION || l.isReleased {
		t.Errorf("lease = {%v} and isReleased = %t, expected REASON_OUTDATED_VERSION and false", lease, l.isReleased)
	}
}

func TestNoStandbyResponseWaitsForRunningTransfer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, claims := newTransferableLease()
		confirmed := make(chan struct{})
		l.onCheck = func() error { <-confirmed; return nil }
		go l.sendTransfer(claims, "standby")
		synctest.Wait()
		l.onCheck = func() error { return nil }
		responses := make(chan *voleasev1.Lease, 1)
		go func() { responses <- l.sendTransfer(claims, "absent") }()
		synctest.Wait()
		close(confirmed)
		expectState(t, <-responses, stateEnded, reasonReleased)
	})
}

// Bug 203. A lookup can name the lease until its release, so no response may report an earlier end.
func TestClaimDoesNotEndBeforeItsHandover(t *testing.T) {
	l, claims := newTransferableLease()
	l.onCheck = func() error {
		l.advanceClock(maxKeepAliveTimeout)
		if lease := l.sendKeepAlive(claims); lease.State != stateHeld || l.isReleased {
			t.Errorf("lease = {%v} and isReleased = %t during the standby check, expected STATE_HELD and false", lease, l.isReleased)
		}
		l.releaseClaims(claims)
		if lease := l.sendKeepAlive(claims); lease.State != stateEnded || !l.isReleased {
			t.Errorf("lease = {%v} and isReleased = %t after Release, expected STATE_ENDED and true", lease, l.isReleased)
		}
		l.finishRelease()
		return volease.ErrReleased
	}
	expectState(t, l.sendTransfer(claims, "standby"), stateEnded, reasonReleased)
}

func TestTransferOfUnknownOutcomeKeepsLease(t *testing.T) {
	l, claims := newTransferableLease()
	l.onCheck = func() error { return context.DeadlineExceeded }
	expectState(t, l.sendTransfer(claims, "standby"), stateHeld, reasonNoStandby)
}

func TestKeepAliveTimeoutExcludesTransfer(t *testing.T) {
	l, claims := newTransferableLease()
	l.onCheck = func() error { l.advanceClock(6 * time.Second); return nil }
	expectState(t, l.sendTransfer(claims, "absent"), stateHeld, reasonNoStandby)
	l.advanceClock(5 * time.Second)
	expectState(t, l.sendKeepAlive(claims), stateEnded, voleasev1.Reason_REASON_KEEP_ALIVE_TIMEOUT)
}

// The client follows docs/guides/agent.md. Its requests, their standby checks and their responses are delayed in any order.
func TestNoTransferReleasesLeaseInUse(t *testing.T) {
	t.Run("holder", func(t *testing.T) { checkDelayedTransfers(t, newTransferableLease) })
	t.Run("standby with suspensions", func(t *testing.T) { checkDelayedTransfers(t, newTransferableStandby) })
}

// updateVersion returns the highest version received. Only that of an ended lease may be below previous.
func updateVersion(t *rapid.T, previous uint64, lease *voleasev1.Lease) uint64 {
	if lease.State != stateEnded && lease.Version < previous {
		t.Fatalf("version = %d, expected at least %d", lease.Version, previous)
	}
	return max(previous, lease.Version)
}

func checkDelayedTransfers(t *testing.T, createLease func() (*transferableLease, []*claim)) {
	t.Helper()
	rapid.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			l, claims := createLease()
			var steps []func()
			var sentCount int
			var version uint64
			var deadline rawTime
			l.onStartRelease = func() {
				if timeLeft := deadline - getRawTime(l.now); timeLeft > 0 {
					t.Errorf("the lease was released %v before the client's deadline", timeLeft)
				}
			}
			l.onCheck = func() error {
				answered := make(chan struct{})
				steps = append(steps, func() { close(answered) })
				<-answered
				return nil
			}
			// Several calls can return after one step, so each has its own slot.
			responses := map[int]chan *voleasev1.Lease{}
			runStep := func(index int) {
				step := steps[index]
				steps = slices.Delete(steps, index, index+1)
				step()
				synctest.Wait()
				l.finishRelease()
				synctest.Wait()
			}
			defer func() {
				for len(steps) > 0 {
					runStep(0)
				}
			}()
			actions := map[string]func(*rapid.T){
				"send": func(t *rapid.T) {
					deadline, sentCount = 0, sentCount+1
					server := rapid.SampledFrom([]string{"absent", "absent", "standby"}).Draw(t, "server")
					versions := []uint64{version}[:rapid.IntRange(0, 1).Draw(t, "versionCount")]
					response := make(chan *voleasev1.Lease, 1)
					responses[sentCount] = response
					steps = append(steps, func() { go func() { response <- l.sendTransfer(claims, server, versions...) }() })
				},
				"step": func(t *rapid.T) {
					for count := rapid.IntRange(1, 3).Draw(t, "count"); count > 0 && len(steps) > 0; count-- {
						runStep(len(steps) - 1 - rapid.IntRange(0, len(steps)-1).Draw(t, "age"))
					}
				},
				"receive": func(t *rapid.T) {
					if len(responses[sentCount]) == 0 {
						return
					}
					if lease := <-responses[sentCount]; lease.Reason == reasonNoStandby {
						deadline = rawTime(lease.DeadlineMonotonicRawNs)
						if l.isReleased && deadline > 0 {
							t.Fatalf("the client resumes with {%v} after the release", lease)
						}
					}
				},
				"keep-alive": func(t *rapid.T) { version = updateVersion(t, version, l.sendKeepAlive(claims)) },
			}
			if claims[0].isStandby {
				actions["grant"] = func(*rapid.T) { l.grantLease() }
				actions["cancel a wait"] = func(*rapid.T) { l.cancelWait(claims); l.finishRelease(); synctest.Wait() }
			}
			t.Repeat(actions)
		})
	})
}
