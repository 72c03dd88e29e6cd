package acceptornode

import (
	"context"
	"fmt"
	"time"

	"github.com/jinhae-cloud/volease/internal/node/control"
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
		err = n.runWrite(fmt.Sprintf("store map version %d", current.Map.Version), func() error { return n.storeMap(current, isProvisional) })
	}
	if err != nil || !isPushed || n.maps.isMarkCleared {
		return err
	}
	err = n.runWrite("remove the provisional mark", n.directory.clearProvisional)
	n.maps.isMarkCleared = err == nil
	return err
}

func (n *Node) storeMap(m control.SignedMap, isProvisional bool) error {
	if err := n.directory.storeMap(m.Document, isProvisional); err != nil {
		return err
	}
	n.updateView(func(view *mapView) {
		n.maps.catchUp.MarkStored(m.Map)
		view.setStored(m.Map)
		view.storeError = ""
	})
	return nil
}

// runWrite runs write, and publishes its failure or its stall as that of operation.
func (n *Node) runWrite(operation string, write func() error) error {
	result := make(chan error, 1)
	go func() { result <- write() }()
	select {
	case err := <-result:
		return n.recordWrite(operation, err)
	case <-time.After(stalledWriteDuration):
		n.logMapError(n.recordWrite(operation, errStalledWrite))
		return n.recordWrite(operation, <-result)
	}
}

func (n *Node) recordWrite(operation string, err error) error {
	message := ""
	if err != nil {
		err = fmt.Errorf("%s: %w", operation, err)
		message = err.Error()
	}
	n.updateView(func(view *mapView) { view.storeError = message })
	return err
}

func (n *Node) updateView(change func(*mapView)) {
	n.maps.mutex.Lock()
	defer n.maps.mutex.Unlock()
	view := *n.maps.getView()
	change(&view)
	n.maps.view.Store(&view)
}
