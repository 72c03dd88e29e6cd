package agent

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
)

// bindToWriter applies sole_writer and restart_timeout_ms to acquisitions.
func (a *Agent) bindToWriter(ctx context.Context, request *voleasev1.AcquireRequest, acquisitions []acquisition) error {
	restartTimeout := time.Duration(request.RestartTimeoutMs) * time.Millisecond
	switch {
	case restartTimeout > maxKeepAliveTimeout:
		return newArgumentError("restart_timeout_ms is %d, expected 0 to %d", request.RestartTimeoutMs, maxKeepAliveTimeout.Milliseconds())
	case restartTimeout > 0 && (!request.SoleWriter || len(request.Replicas) > 0):
		// Only a new acquisition verifies the generation that a restarted replica has stored.
		return newArgumentError("restart_timeout_ms requires sole_writer, and excludes replicas")
	case !request.SoleWriter:
		return nil
	}
	writer, err := a.processes.watchPeer(getPeer(ctx))
	if err != nil {
		return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("sole_writer: %w", err))
	}
	for i := range acquisitions {
		acquisitions[i].writer = writer
		acquisitions[i].restartTimeout = restartTimeout
	}
	return nil
}

// recordExit ends the claims of exited, apart from the leases that wait for its restart.
func (t *table) recordExit(exited *process) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	exited.hasExited = true
	var orphans []*claim
	for _, c := range t.byID {
		switch {
		case c.writer != exited || c.hasEnded():
		case c.restartTimeout > 0 && c.isGrantReported && !c.isStopping() && c.transferCount == 0:
			orphans = append(orphans, c)
		default:
			t.releaseClaim(c, voleasev1.Reason_REASON_RELEASED)
		}
	}
	now := t.readRawTime()
	for _, c := range orphans {
		// No request can name the new ID before adoptClaim, so nothing extends the timeout.
		delete(t.byID, c.id)
		c.id, c.version = t.generateID(), 0
		t.byID[c.id] = c
		c.clientStoppedAt = now
		c.expiresAt = now + c.restartTimeout
	}
	t.requestSweep()
}

// adoptClaim gives request the lease that waits for the restart of its writer, or returns nil.
func (t *table) adoptClaim(request acquisition, now rawTime) *claim {
	c := t.byVolume[request.volume]
	if c == nil || c.hasEnded() || !c.hasWriterExited() || request.restartTimeout == 0 || request.hasWriterExited() {
		return nil
	}
	if request.minToken > c.lease.Token() {
		return nil
	}
	c.acquisition = request
	c.expiresAt = now + request.timeout
	return c
}

func (a *acquisition) hasWriterExited() bool { return a.writer != nil && a.writer.hasExited }
