package lookup

import (
	"fmt"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// measureNewWatchDelay starts a watch, and returns how long it takes to report a handover that follows 1.6 s later.
// If lookupLead is positive, a lookup of the same volume starts that long before the watch.
func measureNewWatchDelay(t *testing.T, lookupLead time.Duration) time.Duration {
	t.Helper()
	c := newCell(t)
	holder, reader := c.holdSteadily(), c.AddReader("reader")
	c.b.Acquire(volume)
	c.RunFor(time.Second)
	if lookupLead > 0 {
		reader.StartLookup(volume, 0)
		c.RunFor(lookupLead)
	}
	answers := reader.Watch(volume)
	c.RunFor(1600 * time.Millisecond)
	holder.Release()
	return c.RunUntilTrue("the watch names the new holder", maxAnswerGap, func() bool { return answers.GetLastHolder() == "b" })
}

func TestWatchThatStartsDuringLookupIsPrompt(t *testing.T) {
	const maxDelay, step = time.Second, 50 * time.Microsecond
	if delay := measureNewWatchDelay(t, 0); delay > maxDelay {
		t.Errorf("without a lookup, the watch named the new holder after %s, expected at most %s", delay, maxDelay)
	}
	var err error
	for lead := step; lead < time.Millisecond; lead += step {
		if delay := measureNewWatchDelay(t, lead); delay > maxDelay {
			err = fmt.Errorf("with a lookup %s earlier, the watch named the new holder after %s, expected at most %s", lead, delay, maxDelay)
		}
	}
	testenv.ExpectFailure(t, 1390, err)
}
