package volease

import (
	"context"

	"github.com/jinhae-cloud/volease/internal/engine/lookup"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// holderWait is one call of WaitForHolder. It is much cheaper than a Watcher, because a rack's failure starts
// thousands of calls at once.
type holderWait struct {
	watch  lookup.Watch
	client *Client
	// answers holds the latest answer that the caller has not taken. It is closed if the engine refuses watch.
	answers chan lookup.Answer
}

// WaitForHolder waits until a server confirms that it holds the lease of id with a token above token, or
// ctx ends. With the token of a healthy holder it does not return, so pass 0 after a request has failed.
func (c *Client) WaitForHolder(ctx context.Context, id VolumeID, token uint64) (Holder, error) {
	ref, err := c.resolve(ctx, id)
	if err != nil {
		return Holder{}, err
	}
	w := &holderWait{client: c, answers: make(chan lookup.Answer, 1)}
	w.watch = lookup.Watch{Volume: ref, Listener: w, FailedToken: token}
	if err := c.submit(transport.ClassLookup, w.startWatch); err != nil {
		return Holder{}, err
	}
	holder, err := w.receiveHolder(ctx)
	_ = c.submit(transport.ClassLookup, w.stopWatch) // A closed client watches nothing.
	if err != nil {
		return Holder{}, c.addKnownCause(err)
	}
	return holder, nil
}

func (w *holderWait) receiveHolder(ctx context.Context) (Holder, error) {
	for {
		select {
		case answer, isWatched := <-w.answers:
			switch holder := convertAnswer(answer, w.client.peekClock()); {
			case !isWatched:
				return Holder{}, ErrLimit
			case holder.Token > w.watch.FailedToken:
				return holder, nil
			case answer.Token > w.watch.FailedToken:
				_ = w.client.submit(transport.ClassLookup, w.refreshWatch) // The answer has run out (R9).
			case answer.Holder == "":
				_ = w.client.addCause(ctx, ErrUnknown) // This checks the key once, for addKnownCause.
			}
		case <-ctx.Done():
			return Holder{}, ctx.Err()
		case <-w.client.stopped:
			return Holder{}, ErrClosed
		}
	}
}

func (w *holderWait) startWatch(now Instant) {
	if !w.client.engine.Watch(now, &w.watch) {
		w.client.loop.EnablePreemption()
		close(w.answers)
	}
}

func (w *holderWait) refreshWatch(now Instant) { w.client.engine.Refresh(now, &w.watch) }

func (w *holderWait) stopWatch(now Instant) { w.client.engine.Unwatch(now, &w.watch) }

// OnAnswer runs on the event loop, which is the only sender.
func (w *holderWait) OnAnswer(_ Instant, answer lookup.Answer) {
	select {
	case <-w.answers:
	default:
	}
	w.client.loop.EnablePreemption()
	w.answers <- answer
}
