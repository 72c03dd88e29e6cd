package replica

import (
	"context"
	"errors"
	"sync"
	"time"
)

// ErrNoProgress is the cause of a context that WithProgressTimeout has ended.
var ErrNoProgress = errors.New("replica: no progress within the timeout")

type (
	progressKey struct{}
	timeoutKey  struct{}
)

// WithProgressTimeout returns a context that ends once timeout has passed without a call of ReportProgress. Unlike a
// deadline, it tells a dead connection from a long transfer.
func WithProgressTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(timeout, func() { cancel(ErrNoProgress) })
	restartTimer := func() { timer.Reset(timeout) }
	return withProgressHandler(context.WithValue(ctx, timeoutKey{}, restartTimer), restartTimer), func() {
		timer.Stop()
		cancel(nil)
	}
}

// ReportProgress restarts every progress timeout of ctx. Call it whenever the other side has confirmed part of a transfer.
func ReportProgress(ctx context.Context) {
	if handler, hasHandler := ctx.Value(progressKey{}).(func()); hasHandler {
		handler()
	}
}

// extendTimeout restarts the innermost progress timeout of ctx. Unlike ReportProgress, it is no answer for the failure detector.
func extendTimeout(ctx context.Context) {
	if restartTimer, hasTimeout := ctx.Value(timeoutKey{}).(func()); hasTimeout {
		restartTimer()
	}
}

func withProgressHandler(parent context.Context, handler func()) context.Context {
	return context.WithValue(parent, progressKey{}, func() {
		handler()
		ReportProgress(parent)
	})
}

// notifier wakes the goroutines that wait for a change. The zero value is ready for use.
type notifier struct {
	mutex   sync.Mutex
	channel chan struct{}
}

// getChannel returns a channel that the next notifyAll closes. Get it before testing the condition.
func (n *notifier) getChannel() <-chan struct{} {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.channel == nil {
		n.channel = make(chan struct{})
	}
	return n.channel
}

func (n *notifier) notifyAll() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.channel != nil {
		close(n.channel)
		n.channel = nil
	}
}

// waitForClose returns nil if channel is closed, even if ctx has ended too.
func waitForClose(ctx context.Context, channel <-chan struct{}) error {
	select {
	case <-channel:
		return nil
	default:
	}
	select {
	case <-channel:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}
