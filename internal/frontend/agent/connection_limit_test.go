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
			return limiter.admitConnection(closerFunc(func() { closedNames = append(closedNames, name) }), clientKey{})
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
		openConnection("refused")
		limiter.endRequest(waiting)
		openConnection("admitted")
		expected := []string{"older idle", "newer idle", "Watch", "polling KeepAlive", "refused", "waiting KeepAlive"}
		if !slices.Equal(closedNames, expected) {
			t.Errorf("closed connections = %q, expected %q", closedNames, expected)
		}
	})
}

// Bug 728.
func TestConnectionLimitCostsOnlyLargestClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const largePID, pollingPID, newPID = 1, 2, 3
		limiter := newConnectionLimiter(5, slog.New(slog.DiscardHandler))
		var closedNames []string
		beginKeepAlive := func(pid int, name string) *connectionUsage {
			time.Sleep(minEvictionAge)
			usage := limiter.admitConnection(closerFunc(func() { closedNames = append(closedNames, name) }), clientKey{process: processKey{pid: pid}})
			limiter.beginRequest(usage, true)
			return usage
		}
		polling := beginKeepAlive(pollingPID, "polling")
		limiter.endRequest(polling)
		usages := []*connectionUsage{polling}
		for _, name := range []string{"large 1", "large 2", "large 3", "large 4", "large 5"} {
			usages = append(usages, beginKeepAlive(largePID, name))
		}
		usages = append(usages, beginKeepAlive(newPID, "new"), beginKeepAlive(largePID, "large 6"))
		if expected := []string{"large 5", "large 1", "large 6"}; !slices.Equal(closedNames, expected) {
			t.Errorf("closed connections = %q, expected %q", closedNames, expected)
		}
		for _, usage := range usages {
			limiter.removeConnection(usage)
		}
		if len(limiter.clients) != 0 {
			t.Errorf("%d clients remain without connections, expected 0", len(limiter.clients))
		}
	})
}

func TestWatchConnectionsYieldToLargerClientWithLeases(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const holderPID = 1
		limiter := newConnectionLimiter(4, slog.New(slog.DiscardHandler))
		var closedPIDs []int
		for _, pid := range []int{holderPID, holderPID, 2, 3, 4, holderPID} {
			time.Sleep(minEvictionAge)
			usage := limiter.admitConnection(closerFunc(func() { closedPIDs = append(closedPIDs, pid) }), clientKey{process: processKey{pid: pid}})
			limiter.beginRequest(usage, pid == holderPID)
		}
		if expected := []int{2, 3}; !slices.Equal(closedPIDs, expected) {
			t.Errorf("closed the connections of the processes %v, expected %v", closedPIDs, expected)
		}
	})
}
