package agent

import (
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

type closerFunc func()

func (f closerFunc) Close() error {
	f()
	return nil
}

func TestConnectionsAreEvictedByClassAndAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newConnectionLimiter(5, slog.New(slog.DiscardHandler))
		var closedNames []string
		openConnection := func(name string) *connectionUsage {
			time.Sleep(minEvictionAge) // synctest's clock is simulated.
			return limiter.admitConnection(t.Context(), closerFunc(func() { closedNames = append(closedNames, name) }))
		}
		waiting := openConnection("waiting KeepAlive")
		limiter.beginRequest(waiting, true)
		polling := openConnection("polling KeepAlive")
		limiter.beginRequest(polling, true)
		limiter.endRequest(polling)
		limiter.beginRequest(openConnection("Watch"), false)
		openConnection("older idle")
		openConnection("newer idle")
		for range 4 {
			limiter.beginRequest(openConnection("replacement"), true)
		}

		// All connections are protected until this request ends.
		start := time.Now()
		time.AfterFunc(time.Second, func() { limiter.endRequest(waiting) })
		openConnection("delayed")
		if delay := time.Since(start); delay != time.Second+minEvictionAge {
			t.Errorf("admission took %v, expected %v", delay, time.Second+minEvictionAge)
		}
		expected := []string{"older idle", "newer idle", "Watch", "polling KeepAlive", "waiting KeepAlive"}
		if !slices.Equal(closedNames, expected) {
			t.Errorf("closed connections = %q, expected %q", closedNames, expected)
		}
	})
}
