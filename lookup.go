package volease

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/proposer"
	"github.com/jinhae-cloud/volease/internal/transport"
)

// MaxLookupBatch bounds the IDs in one call to LookupBatch.
const MaxLookupBatch = 1 << 16

// Holder is a server that held a volume's lease at an instant during a lookup.
type Holder struct {
	Server string
	Token  uint64
}

// convertAnswer returns the zero Holder if the answer is "unknown" or has run out by now.
func convertAnswer(answer proposer.Answer, now Instant) Holder {
	if now >= answer.ValidUntil {
		return Holder{}
	}
	return Holder{Server: answer.Holder, Token: answer.Token}
}

// Lookup returns the holder of id's lease, as confirmed by that server during the call. It returns
// ErrUnknown if nobody holds it, or if nobody confirms within about 1 s or before ctx ends; in the
// last case the error also matches that of ctx.
func (c *Client) Lookup(ctx context.Context, id VolumeID) (Holder, error) {
	holders, err := c.LookupBatch(ctx, []VolumeID{id})
	switch {
	case err == nil && holders[0].Server == "":
		return Holder{}, ErrUnknown
	case err == nil:
		return holders[0], nil
	case errors.Is(err, ctx.Err()):
		return Holder{}, fmt.Errorf("%w: %w", ErrUnknown, err)
	default:
		return Holder{}, err
	}
}

// LookupBatch looks up all ids at once. The result has one Holder per ID; its Server is empty for
// "unknown".
func (c *Client) LookupBatch(ctx context.Context, ids []VolumeID) ([]Holder, error) {
	if len(ids) > MaxLookupBatch {
		return nil, fmt.Errorf("%w: %d IDs in one batch; the maximum is %d", ErrLimit, len(ids), MaxLookupBatch)
	}
	refs, err := c.resolveAll(ctx, ids)
	if err != nil || len(refs) == 0 {
		return nil, err
	}
	batch, holders := &lookupBatch{refs: refs, entries: make([]lookupBatchEntry, len(refs))}, make([]Holder, len(refs))
	// Answers can run out while the batch waits for a silent holder. Those who answered are then asked again.
	for passCount, hasRunOut := 0, true; passCount < 2 && hasRunOut; passCount++ {
		batch.done = make(chan struct{})
		if err := c.submit(transport.ClassLookup, func(now Instant) { batch.start(c.engine, now) }); err != nil {
			return nil, err
		}
		if err := c.waitFor(ctx, batch.done); err != nil {
			return nil, err
		}
		hasRunOut = batch.convertAnswers(holders, c.peekClock())
		// The answers of the last pass must outlast its wait for a holder that has failed meanwhile.
		if lease := c.maps.getMap().Timing.LeaseDuration; lease < 2*proposer.DefaultLookupTimeout {
			batch.timeout = lease / 3
		}
	}
	return holders, nil
}

type lookupBatch struct {
	refs         []placement.VolumeRef
	entries      []lookupBatchEntry
	timeout      time.Duration // 0 means the default.
	pendingCount int
	done         chan struct{}
}

type lookupBatchEntry struct {
	// batch is nil before the first pass.
	batch  *lookupBatch
	answer proposer.Answer
}

// start looks up every entry, except those that an earlier pass found unknown.
func (b *lookupBatch) start(engine *proposer.Engine, now Instant) {
	// The extra count keeps the batch open while the engine answers at once.
	b.pendingCount = 1
	for index, ref := range b.refs {
		if entry := &b.entries[index]; entry.batch == nil || entry.answer.Holder != "" {
			entry.batch = b
			b.pendingCount++
			engine.Lookup(now, ref, b.timeout, entry)
		}
	}
	b.countAnswer()
}

func (b *lookupBatch) countAnswer() {
	if b.pendingCount--; b.pendingCount == 0 {
		close(b.done)
	}
}

// convertAnswers fills holders, and reports whether an answer has run out.
func (b *lookupBatch) convertAnswers(holders []Holder, now Instant) (hasRunOut bool) {
	for index := range holders {
		answer := b.entries[index].answer
		holders[index] = convertAnswer(answer, now)
		hasRunOut = hasRunOut || holders[index].Server != answer.Holder
	}
	return hasRunOut
}

func (e *lookupBatchEntry) OnAnswer(_ Instant, answer proposer.Answer) {
	e.answer = answer
	e.batch.countAnswer()
}

// LookupAsync starts a Lookup that gives up after timeout, or after the default if it is 0, and
// returns at once. It calls onResult exactly once, either before it returns or on the client's event
// loop. onResult must not block: the loop also renews the client's leases.
func (c *Client) LookupAsync(id VolumeID, timeout time.Duration, onResult func(Holder, error)) {
	ref, err := c.maps.getMap().Resolve(id)
	if err == nil {
		err = c.loop.Submit(transport.ClassLookup, func(now Instant) { c.engine.Lookup(now, ref, timeout, resultFunc(onResult)) })
	}
	switch {
	case err == nil:
		return
	case errors.Is(err, ErrUnknownHome):
		c.maps.requestRefresh()
	case errors.Is(err, transport.ErrQueueFull):
		err = ErrUnknown
	case errors.Is(err, transport.ErrClosed):
		err = ErrClosed
	}
	onResult(Holder{}, err)
}

type resultFunc func(Holder, error)

func (f resultFunc) OnAnswer(now Instant, answer proposer.Answer) {
	if holder := convertAnswer(answer, now); holder.Server != "" {
		f(holder, nil)
	} else {
		f(Holder{}, ErrUnknown)
	}
}
