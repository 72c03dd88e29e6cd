package replica

import (
	"context"

	"github.com/jinhae-cloud/volease"
)

// listRequestOptions returns the options with which the copy accepts an operator's requests.
func (c *Copy) listRequestOptions() []volease.AcquireOption {
	options := []volease.AcquireOption{volease.WithHandover(c.newRequestHandler((*Term).Transfer))}
	if c.config.RemoveCopy != nil {
		removeCopy := func(term *Term, ctx context.Context, server string) error {
			return c.config.RemoveCopy(ctx, term, server)
		}
		options = append(options, volease.WithCopyRemoval(c.newRequestHandler(removeCopy)))
	}
	return options
}

// newRequestHandler returns a handler that waits until Run has begun the term of its lease, and calls handle.
func (c *Copy) newRequestHandler(handle func(*Term, context.Context, string) error) volease.RequestHandler {
	return func(ctx context.Context, lease *volease.Lease, server string) error {
		for ; ctx.Err() == nil; sleep(ctx, c.host.getRetryInterval()) {
			if term := c.term.Load(); term != nil && term.lease == lease {
				return handle(term, ctx, server)
			}
		}
		return ctx.Err()
	}
}
