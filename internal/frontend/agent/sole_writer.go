package agent

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
)

// bindToWriter applies sole_writer to acquisitions.
func (a *Agent) bindToWriter(ctx context.Context, request *voleasev1.AcquireRequest, acquisitions []acquisition) error {
	if !request.SoleWriter {
		return nil
	}
	writer, err := a.processes.watchPeer(getPeer(ctx))
	if err != nil {
		return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("sole_writer: %w", err))
	}
	for i := range acquisitions {
		acquisitions[i].writer = writer
	}
	return nil
}

// recordExit ends the claims of exited. Monitoring counts the leases that it has not released as expired.
func (t *table) recordExit(exited *process) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	exited.hasExited = true
	for _, c := range iterateMap(t, t.byID) {
		t.releaseIfClientFailed(c)
	}
}

func (a *acquisition) hasWriterExited() bool { return a.writer != nil && a.writer.hasExited }
