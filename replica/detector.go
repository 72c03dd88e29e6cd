package replica

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

const (
	pingsPerPeerTimeout = 4
	// detectorRetention is how often a detector checks that a copy still has its server as a peer.
	detectorRetention = 10 * time.Second
)

var errServerRestarted = errors.New("the server has restarted")

// detector is the failure detector for one peer server, which all volumes share. It affects only how long they wait.
type detector struct {
	recoveries notifier
	// slowCallCount counts the calls that the server has finished after more than half of the peer timeout.
	slowCallCount atomic.Uint64
	mutex         sync.Mutex
	// alive ends when the server fails or restarts, and is replaced at its next answer.
	alive        context.Context
	markFailed   context.CancelCauseFunc
	lastProgress time.Time
	// incarnation is that of the last answer.
	incarnation string
}

// newDetector assumes that the server is alive.
func newDetector() *detector {
	d := &detector{}
	d.recordProgress()
	return d
}

func (d *detector) recordProgress() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.lastProgress = time.Now()
	if d.alive == nil || d.alive.Err() != nil {
		d.alive, d.markFailed = context.WithCancelCause(context.Background())
		d.recoveries.notifyAll()
	}
}

// recordAnswer is also called before each session, so that a restart ends no session with the new process.
func (d *detector) recordAnswer(incarnation string) {
	d.mutex.Lock()
	if d.incarnation != "" && d.incarnation != incarnation {
		d.markFailed(errServerRestarted)
	}
	d.incarnation = incarnation
	d.mutex.Unlock()
	d.recordProgress()
}

// recordFailure ends the context of getAliveContext, unless the server has made progress within timeout. It reports whether it did.
func (d *detector) recordFailure(cause error, timeout time.Duration) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	hasFailed := d.alive.Err() == nil && time.Since(d.lastProgress) >= timeout
	if hasFailed {
		d.markFailed(cause)
	}
	return hasFailed
}

func (d *detector) getAliveContext() context.Context {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.alive
}

func (d *detector) waitUntilAlive(ctx context.Context) {
	if recovered := d.recoveries.getChannel(); d.getAliveContext().Err() != nil {
		_ = waitForClose(ctx, recovered) // The caller checks ctx.
	}
}

// checkServer follows a call without an answer. Only a ping could revive d, so it does nothing for Open.
func (h *Host) checkServer(server string, d *detector, cause error) {
	if h.transport.canPing() && h.ctx.Err() == nil && d.recordFailure(fmt.Errorf("the server does not answer: %w", cause), h.config.PeerTimeout) {
		h.logger.Warn("a peer server does not answer", "server", server, "error", cause)
	}
}

// pingServer feeds d until the host closes, or no copy has server as a peer.
func (h *Host) pingServer(server string, d *detector) {
	lastUseTime := time.Now()
	for ; h.ctx.Err() == nil; sleep(h.ctx, h.config.PeerTimeout/pingsPerPeerTimeout) {
		if time.Since(lastUseTime) > detectorRetention {
			if h.removeUnusedDetector(server) {
				return
			}
			lastUseTime = time.Now()
		}
		ctx, cancel := context.WithTimeout(h.ctx, h.config.PeerTimeout)
		answer, err := h.transport.sendRequest(ctx, server, request{Method: methodPing})
		cancel()
		if err != nil {
			h.checkServer(server, d, err)
			continue
		}
		d.recordAnswer(answer.Incarnation)
	}
}
