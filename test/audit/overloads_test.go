//go:build long

package audit

import (
	"context"
	"io"
	"net/http"
	"regexp"
	"slices"
	"sync"
	"time"
)

const overloadSampleInterval = 500 * time.Millisecond

var (
	overloadCounterPattern = regexp.MustCompile(`(?m)^volease_monitor_events_total\{event="(?:late_beacon|hold_down)"\} .*$`)
	fallbackPattern        = regexp.MustCompile(`(?m)^volease_acceptor_failover_servers\{mode="fallback"\} [^0]`)
)

func (n *node) getMetricsAddress() string { return n.ip + ":7410" }

// measureOverloads returns manifest.Overloads when ctx has ended.
func (c *cluster) measureOverloads(ctx context.Context) []interval {
	if !c.usesFastFailover {
		return nil
	}
	overloads := make([][]interval, len(c.acceptors))
	var samplers sync.WaitGroup
	for index, n := range c.acceptors {
		samplers.Go(func() { overloads[index] = measureOverloadsOfAcceptor(ctx, "http://"+n.getMetricsAddress()+"/metrics") })
	}
	samplers.Wait()
	return mergeIntervals(slices.Concat(overloads...))
}

func measureOverloadsOfAcceptor(ctx context.Context, url string) (overloads []interval) {
	client := http.Client{Timeout: overloadSampleInterval}
	var previousCounters []string
	for sampledAt := readClock(); ctx.Err() == nil; time.Sleep(overloadSampleInterval) {
		startedAt := readClock()
		response, err := client.Get(url)
		if err != nil {
			continue
		}
		page, err := io.ReadAll(response.Body)
		if _ = response.Body.Close(); err != nil {
			continue
		}
		counters := overloadCounterPattern.FindAllString(string(page), -1)
		if previousCounters != nil && !slices.Equal(counters, previousCounters) || fallbackPattern.Match(page) {
			overloads = append(overloads, interval{sampledAt, readClock()})
		}
		previousCounters, sampledAt = counters, startedAt
	}
	return overloads
}
