package lookup

import (
	"fmt"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// checkRepliesAfterStall fails if a holder that has had no CPU time for stall answers a request older than transport.MaxQueueDelay.
func checkRepliesAfterStall(t *testing.T, stall time.Duration) error {
	t.Helper()
	c := newCell(t)
	c.holdSteadily()
	reader := c.AddReader("reader")
	replies := c.Capture(from(c.a), to(reader))
	c.a.Host().Pause(false)
	const lookupTimeout = 100 * time.Millisecond
	for range stall / lookupTimeout {
		reader.StartLookup(volume, lookupTimeout)
		c.RunFor(lookupTimeout)
	}
	resumedAt := reader.Host().Now()
	c.a.Host().Resume()
	if holder := reader.Lookup(volume); holder != "a" || len(replies.Packets) == 0 {
		t.Fatalf("after the stall, the lookup names %q after %d replies, expected \"a\" and at least 1", holder, len(replies.Packets))
	}
	staleCount := 0
	for _, reply := range replies.Packets {
		if header, _ := reply.Decode(); header.IsReply && resumedAt.Sub(header.SentAt) > transport.MaxQueueDelay {
			staleCount++
		}
	}
	if staleCount > 0 {
		return fmt.Errorf("the holder has answered %d requests older than %v, expected 0", staleCount, transport.MaxQueueDelay)
	}
	return nil
}

func TestStarvedHolderDropsRequestsThatWaitedInItsSocket(t *testing.T) {
	t.Parallel()
	if err := checkRepliesAfterStall(t, transport.MaxQueueDelay/2); err != nil {
		t.Errorf("control: %v", err)
	}
	if err := checkRepliesAfterStall(t, 3*time.Second); err != nil {
		t.Error(err)
	}
}
