package volease

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/node/config"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// Lease is one term: an unbroken tenure as a volume's primary. Once it has ended it never becomes
// valid again; acquire a new one. With Config.FailoverTimeout, it can be suspended before its end.
type Lease struct {
	claim  proposer.Claim
	client *Client
	id     VolumeID
	// Either decided is closed at the grant or the earlier end, or set receives the events.
	decided chan struct{}
	set     *LeaseSet
	// handOver and removeCopy are the handlers of WithHandover and WithCopyRemoval, or nil.
	handOver, removeCopy RequestHandler

	endReason       atomic.Uint32
	ended           signal
	releaseComplete signal
	resumed         broadcast
	// isSuspended is set while the engine knows of a suspension, whose end then fires resumed.
	isSuspended atomic.Bool
}

// VolumeID returns the ID of the lease's volume.
func (l *Lease) VolumeID() VolumeID { return l.id }

// IsValid reports whether this process may act as primary now. It reads the clock on every call, so
// it is right after a pause and needs no network or other goroutine. It takes no lock and does not
// allocate. Call it before acknowledging every write. It is false during a suspension; see WaitUntilValid.
func (l *Lease) IsValid() bool {
	return l.claim.IsValid(l.client.peekClock())
}

// Deadline returns the instant, on the clock of Client.Now, at which the lease ends or is suspended unless it is
// renewed. It never decreases.
func (l *Lease) Deadline() Instant {
	return l.claim.Deadline()
}

// TimeLeft returns the time until the deadline, or 0 if the lease has ended or is suspended.
func (l *Lease) TimeLeft() time.Duration {
	now := l.client.peekClock()
	if !l.IsValid() {
		return 0
	}
	return l.Deadline().Sub(now)
}

// Token returns the fencing token. It is constant during the term, and above the previous term's
// if its cell remembers that one or the acceptors' wall clocks agree within a restart wait;
// see WithMinToken for an order without these conditions.
func (l *Lease) Token() uint64 { return l.claim.Token() }

// Done returns a channel that is closed soon after the lease ends. It is a notification and may be
// late: only IsValid permits a write.
func (l *Lease) Done() <-chan struct{} { return l.ended.getChannel() }

// Err returns nil until Done is closed, and then ErrReleased, ErrExpired or ErrClosed.
func (l *Lease) Err() error { return errorsByEndReason[l.endReason.Load()] }

// HasStandby reports whether the cell has told this server that another waits for the lease. It can
// stay true after that server has crashed; ConfirmStandby asks the server.
func (l *Lease) HasStandby() bool {
	return l.claim.HasStandby()
}

// KeepAlive proves that the volume's worker is alive; see WithKeepAliveTimeout.
func (l *Lease) KeepAlive() { l.claim.KeepAlive(l.client.peekClock()) }

// Abandon stops renewal without releasing. The lease stays valid until its deadline and then moves.
// Use it when the code that writes cannot be stopped or reached.
func (l *Lease) Abandon() {
	_ = l.client.submit(transport.ClassRenewal, func(now Instant) { l.client.engine.Abandon(now, &l.claim) }) // Close stops renewal too.
}

// MarkFailed declares that the primary has failed. Monitoring then counts the release like an expiry. It does not end the lease.
func (l *Lease) MarkFailed() { l.claim.MarkFailed() }

// ExpectSuccessor declares, after ConfirmStandby, that the lease will be released to that standby. If the standby's server
// is being drained, it then waits for the lease beyond ConfirmationLifetime. ExpectSuccessor does not end the lease.
func (l *Lease) ExpectSuccessor() { l.claim.ExpectSuccessor() }

// StartRelease is Release without waiting for the cell.
func (l *Lease) StartRelease() {
	l.claim.Invalidate()
	_ = l.client.submit(transport.ClassRenewal, func(now Instant) { l.client.engine.Release(now, &l.claim) }) // After Close the lease expires.
}

// Release ends the lease, so that a standby can take it at once. The caller must have stopped acting
// as primary. IsValid is false from the start of the call. Release returns nil once a majority of
// the cell has acknowledged or the lease has expired there; if ctx ends first, the release goes on
// in the background. It may be called again, and on a lease that has expired.
func (l *Lease) Release(ctx context.Context) error {
	l.StartRelease()
	return l.client.waitFor(ctx, l.releaseComplete.getChannel())
}

// Transfer is Release in favour of the standby named server, or of the first standby if server is
// empty. It first asks that standby whether it still waits. If server is not a standby, or does not
// answer within 300 ms plus four round trips, Transfer returns ErrNoStandby and the lease stays held. If
// the standby then does not take the lease within 400 ms, another standby may. After an error from
// ctx, IsHeld tells whether the lease was given up. In a mass change, the question can first wait
// up to 3 s in this server's queue.
func (l *Lease) Transfer(ctx context.Context, server string) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	// The outcome must be settled before this call returns.
	err := l.probeStandby(context.WithoutCancel(ctx), server, func(now Instant, claim *proposer.Claim, onDone func(Instant, error)) {
		l.client.engine.Transfer(now, claim, server, onDone)
	})
	if err != nil {
		return err
	}
	return l.client.waitFor(ctx, l.releaseComplete.getChannel())
}

// ConfirmStandby returns nil if another server confirms that it waits for the lease, and ErrNoStandby
// if none does within 300 ms plus four round trips. It updates HasStandby.
func (l *Lease) ConfirmStandby(ctx context.Context) error { return l.ConfirmTransfer(ctx, "") }

// ConfirmTransfer is ConfirmStandby for the standby that Transfer would select for server.
func (l *Lease) ConfirmTransfer(ctx context.Context, server string) error {
	return l.probeStandby(ctx, server, func(now Instant, claim *proposer.Claim, onDone func(Instant, error)) {
		l.client.engine.ConfirmStandby(now, claim, server, onDone)
	})
}

// probeStandby runs begin on the event loop, and waits for its outcome. An invalid name is that of no standby.
func (l *Lease) probeStandby(ctx context.Context, server string, begin func(now Instant, claim *proposer.Claim, onDone func(Instant, error))) error {
	if err := config.ValidateName(server); server != "" && err != nil {
		return fmt.Errorf("%w: invalid server name: %w", ErrNoStandby, err)
	}
	var result error
	done := make(chan struct{})
	onDone := func(now Instant, err error) {
		if result = err; errors.Is(err, proposer.ErrNotHeld) {
			l.client.engine.Release(now, &l.claim) // The deadline may have passed before its timer ran.
		}
		l.client.wakeCaller(done)
	}
	err := l.client.submit(transport.ClassRenewal, func(now Instant) { begin(now, &l.claim, onDone) })
	if err == nil {
		err = l.client.waitFor(ctx, done)
	}
	switch {
	case err != nil:
		return err
	case errors.Is(result, proposer.ErrNoStandby):
		return ErrNoStandby
	case result != nil:
		return l.Err()
	default:
		return nil
	}
}

var errClaimRefused = fmt.Errorf("%w: the minimum token exceeds 9,000,000,000,000,000, or there are too many volumes or calls for this one", ErrLimit)

var errorsByEndReason = [...]error{
	proposer.EndReleased:      ErrReleased,
	proposer.EndExpired:       ErrExpired,
	proposer.EndCancelled:     ErrCancelled,
	proposer.EndHeldElsewhere: ErrHeld,
	proposer.EndUnavailable:   ErrUnavailable,
	proposer.EndRefused:       errClaimRefused,
	proposer.EndStale:         ErrStale,
	proposer.EndStopped:       ErrClosed,
}

// leaseListener keeps the engine's callbacks out of Lease's method set.
type leaseListener Lease

func getLease(claim *proposer.Claim) *Lease { return (*Lease)(claim.Listener.(*leaseListener)) }

func (l *leaseListener) OnGranted(Instant, *proposer.Claim) {
	l.client.loop.EnablePreemption()
	if l.set != nil {
		l.set.addEvent((*Lease)(l), nil)
	} else {
		close(l.decided)
	}
}

func (l *leaseListener) OnEnded(_ Instant, claim *proposer.Claim, reason proposer.EndReason) {
	l.client.loop.EnablePreemption()
	lease, wasGranted := (*Lease)(l), claim.Token() != 0
	l.endReason.Store(uint32(reason))
	if onEnded := l.client.config.Harness.OnEnded; onEnded != nil && wasGranted {
		onEnded(lease)
	}
	l.ended.fire()
	if l.set != nil {
		l.set.addEvent(lease, lease.Err())
	} else if !wasGranted {
		close(l.decided)
	}
}

func (l *leaseListener) OnReleaseComplete(Instant, *proposer.Claim) {
	l.client.loop.EnablePreemption()
	l.releaseComplete.fire()
}
