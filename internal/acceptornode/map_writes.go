package acceptornode

import (
	"context"
	"fmt"
	"time"

	"github.com/jinhae-cloud/volease/internal/control"
)

// stalledWriteDuration is the time after which an unfinished write is reported as failed. It is
// below the timeout of a push, so that the operator learns the cause.
const stalledWriteDuration = 4 * time.Second

var errStalledWrite = fmt.Errorf("the state directory has not completed a write within %s", stalledWriteDuration)

// runMapWrites is the only writer of the state directory after Start, so a stalled disk keeps no map from coming into force.
func (n *Node) runMapWrites() {
	for {
		var retry <-chan time.Time
		if n.maps.getView().storeError != "" {
			retry = time.After(refreshInterval)
		}
		result := make(chan error, 1)
		select {
		case <-n.ctx.Done():
			return
		case <-n.writeWake:
		case <-retry:
		case result = <-n.writeRequests:
		}
		err := n.storeMaps()
		n.logMapError(err)
		result <- err
	}
}

// waitUntilStored returns the result of a storeMaps that begins during the call.
func (n *Node) waitUntilStored() error {
	ctx, cancel := context.WithTimeoutCause(n.ctx, stalledWriteDuration, errStalledWrite)
	defer cancel()
	result := make(chan error, 1)
	for requests := n.writeRequests; ; requests = nil {
		select {
		case requests <- result:
		case err := <-result:
			return err
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// storeMaps writes the current map if C4 allows it, and then removes the provisional mark if a push has come.
func (n *Node) storeMaps() error {
	n.maps.mutex.Lock()
	// After a failed configureEngine, which cancels ctx, the catch-up has a map that the view lacks.
	current, err := n.maps.getView().current, n.ctx.Err()
	isDue, isProvisional, isPushed := n.maps.catchUp.GetMapToStore() != nil, n.maps.catchUp.IsProvisional(), n.maps.catchUp.IsPushed()
	n.maps.mutex.Unlock()
	if err == nil && isDue {
		err = n.storeMap(current, isProvisional)
	}
	if err != nil || !isPushed {
		return err
	}
	return n.directory.clearProvisional()
}

func (n *Node) storeMap(m control.SignedMap, isProvisional bool) error {
	result := make(chan error, 1)
	go func() { result <- n.directory.storeMap(m.Document, isProvisional) }()
	select {
	case err := <-result:
		return n.recordWrite(m, err)
	case <-time.After(stalledWriteDuration):
		n.logMapError(n.recordWrite(m, errStalledWrite))
		return n.recordWrite(m, <-result)
	}
}

// recordWrite publishes that the write of m has the result err, and returns err with the version.
func (n *Node) recordWrite(m control.SignedMap, err error) error {
	n.maps.mutex.Lock()
	defer n.maps.mutex.Unlock()
	view := *n.maps.getView()
	if err != nil {
		err = fmt.Errorf("store map version %d: %w", m.Map.Version, err)
		view.storeError = err.Error()
	} else {
		view.storeError = ""
		n.maps.catchUp.MarkStored(m.Map)
		view.setStored(m.Map)
	}
	n.maps.view.Store(&view)
	return err
}
