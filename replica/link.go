package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// slowPeerBackoff is the first delay after errSlowPeer, in peer timeouts. Each further attempt can stall the client again.
	slowPeerBackoff = 12
	maxBackoff      = time.Minute
	// promptAnswersPerTimeout divides the peer timeout into the time for an answer that needs no disk.
	promptAnswersPerTimeout = 4
)

// link runs one session after another with the copy on one server, for one term.
type link struct {
	term   *Term
	server string
	stop   context.CancelFunc
	// endFirstAttempt may be called repeatedly. The first call lets the term answer requests without this copy.
	endFirstAttempt func()
	// mirror is that of the latest session, also after its end. It is nil while the copy does not answer.
	mirror    atomic.Pointer[mirror]
	lastError atomic.Pointer[error]
	// copyID is the copy that this link has reserved. It is guarded by linkSet.mutex.
	copyID CopyID
}

// linkSet has one link for each of state.Servers. The zero value is empty.
type linkSet struct {
	mutex      sync.Mutex
	byServer   map[string]*link
	goroutines sync.WaitGroup
}

// updateLinks starts and stops links, and adds the new ones to firstAttempts.
func (t *Term) updateLinks(ctx context.Context, firstAttempts *sync.WaitGroup) {
	t.links.mutex.Lock()
	defer t.links.mutex.Unlock()
	previous := t.links.byServer
	t.links.byServer = map[string]*link{}
	for _, server := range t.owner.state.getSnapshot().Servers {
		l := previous[server]
		if l == nil {
			firstAttempts.Add(1)
			linkContext, stop := context.WithCancel(ctx)
			l = &link{term: t, server: server, stop: stop, endFirstAttempt: sync.OnceFunc(firstAttempts.Done)}
			t.links.goroutines.Go(func() { l.runSessions(linkContext) })
		}
		t.links.byServer[server] = l
		delete(previous, server)
	}
	for _, l := range previous {
		l.stop()
	}
}

func (s *linkSet) listLinks() []*link {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.SortedFunc(maps.Values(s.byServer), func(a, b *link) int { return strings.Compare(a.server, b.server) })
}

// reserveCopy keeps two names of one server from ending each other's sessions. A peer displaces a removed one.
// An empty id only ends the previous reservation.
func (l *link) reserveCopy(id CopyID) error {
	c, links := l.term.owner, &l.term.links
	links.mutex.Lock()
	defer links.mutex.Unlock()
	l.copyID = ""
	for _, other := range links.byServer {
		if id == "" || other.copyID != id {
			continue
		}
		err := fmt.Errorf("the servers %s and %s have the same copy %s", l.server, other.server, id)
		if c.hasPeer(other.server) || !c.hasPeer(l.server) {
			return err
		}
		if m := other.mirror.Load(); m != nil {
			m.fail(err)
		}
	}
	l.copyID = id
	return nil
}

func (l *link) runSessions(ctx context.Context) {
	defer l.endFirstAttempt()
	c := l.term.owner
	peerTimeout := c.host.config.PeerTimeout
	delays, reportTimeout, retryDelay := backoff{peerTimeout: peerTimeout}, peerTimeout, c.host.getRetryInterval()
	if !c.host.transport.canPing() { // Without a detector, each takeover from a hung server waits for the first attempt.
		reportTimeout /= promptAnswersPerTimeout
	}
	for ; ctx.Err() == nil; reportTimeout = peerTimeout {
		startTime, detector := time.Now(), c.host.getDetector(l.server)
		m := newMirror(ctx, c, detector)
		err := l.openSession(m, reportTimeout)
		if errors.Is(context.Cause(m.alive), errServerRestarted) { // The new process answers, so the term must not begin without it.
			m.fail(errServerRestarted)
			m = newMirror(ctx, c, detector)
			err = l.openSession(m, reportTimeout)
		}
		hasSession := err == nil
		if hasSession {
			l.mirror.Store(m)
			err = l.runSession(m)
		}
		m.fail(err)
		err = context.Cause(m.ctx)
		l.lastError.Store(&err)
		_ = l.reserveCopy("")
		l.endFirstAttempt()
		switch {
		case ctx.Err() != nil:
		case hasSession:
			minDelay, delay := delays.computeDelays(err, l.term.mirrors.getState(m).hasBeenCurrent, time.Since(startTime))
			c.logger.Warn("the session with the other copy has ended", "server", l.server, "reason", err, "retry_delay", delay)
			l.waitForRetry(ctx, m.report.ID, minDelay, delay)
			retryDelay = c.host.getRetryInterval()
		default:
			l.mirror.Store(nil)
			c.logger.Debug("no session with the other copy", "server", l.server, "error", err)
			retryDelay = min(retryDelay*3/2, peerTimeout/2)
		}
		sleep(ctx, retryDelay)
		detector.waitUntilAlive(ctx)
	}
}

// openSession identifies the copy first, because a session would end that of its own primary or client.
func (l *link) openSession(m *mirror, reportTimeout time.Duration) error {
	c := l.term.owner
	ctx, cancel := context.WithTimeout(m.ctx, reportTimeout)
	defer cancel()
	first, err := c.getReport(ctx, l.server, 0)
	// m.ctx ends only some time after m.alive. An abandoned request for a session could end the next one.
	if err = cmp.Or(err, context.Cause(m.alive)); err != nil {
		return err
	}
	if first.ID == "" {
		return errNoCopyID
	}
	if first.ID == c.ID() {
		c.logger.Warn("a peer is this copy, or a duplicate of its directory", "server", l.server)
		return fmt.Errorf("the copy on %s has this copy's ID %s", l.server, c.ID())
	}
	if stored := c.state.getSnapshot(); !c.hasPeer(l.server) && !first.hasAtLeast(stored.Generation) {
		return fmt.Errorf("the copy on the removed peer %s is not current", l.server)
	}
	if err := l.reserveCopy(first.ID); err != nil {
		return err
	}
	m.session.Server = l.server
	return m.callForState(func(ctx context.Context) error {
		answer, err := c.sendRequest(ctx, l.server, request{Method: methodOpenSession, Session: Session{Token: l.term.lease.Token()}})
		if err == nil && answer.Report.ID != first.ID {
			return fmt.Errorf("the copy %s has replaced the copy %s", answer.Report.ID, first.ID)
		}
		m.session.Token, m.session.ID, m.report = answer.Session.Token, answer.Session.ID, answer.Report
		m.state = mirrorState{set: m.report.replicaSet, checkpoints: m.report.Checkpoints, version: m.report.Version}
		return err
	})
}

// waitForRetry waits for delay, but only for minDelay if the copy id was unreachable rather than slow, and not for its replacement.
func (l *link) waitForRetry(ctx context.Context, id CopyID, minDelay, delay time.Duration) {
	peerTimeout := l.term.owner.host.config.PeerTimeout
	for startTime := time.Now(); ctx.Err() == nil && time.Since(startTime) < delay; sleep(ctx, min(peerTimeout, delay-time.Since(startTime))) {
		callContext, cancel := context.WithTimeout(ctx, peerTimeout/promptAnswersPerTimeout)
		r, err := l.term.owner.getReport(callContext, l.server, 0)
		cancel()
		if err != nil || r.ID == "" {
			delay = minDelay
		} else if r.ID != id {
			return
		}
	}
}

// backoff spaces the sessions with a copy that keeps failing.
type backoff struct {
	peerTimeout             time.Duration
	failureDelay, slowDelay time.Duration
}

// computeDelays returns the arguments of waitForRetry after a session of the given duration that has ended with cause.
func (b *backoff) computeDelays(cause error, hasBeenCurrent bool, duration time.Duration) (minDelay, delay time.Duration) {
	b.failureDelay = min(max(2*b.failureDelay, b.peerTimeout), maxBackoff)
	if hasBeenCurrent {
		b.failureDelay = 0
	}
	if duration > maxBackoff {
		b.slowDelay = 0
	}
	if !errors.Is(cause, errSlowPeer) {
		return b.failureDelay, b.failureDelay
	}
	b.slowDelay = min(max(2*b.slowDelay, slowPeerBackoff*b.peerTimeout), maxBackoff)
	return b.failureDelay, max(b.failureDelay, b.slowDelay)
}
