package volease

import (
	"context"
	"reflect"
	"slices"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// maxReportAttemptCount limits the acceptors that one report tries.
const maxReportAttemptCount = 6

// probePaths runs on the event loop once per renewal interval. A result is dropped while reportPaths is busy.
func (c *Client) probePaths(now Instant) {
	select {
	case c.pathFailures <- c.engine.ProbePaths(now):
	default:
	}
}

// reportPaths tells one acceptor, over TCP, which members the client cannot reach. It repeats the report while it has failures.
func (c *Client) reportPaths(ctx context.Context) {
	var reported control.PathReport
	var receiver []string
	var repeatAt Instant
	for {
		report := control.PathReport{Client: c.config.Name, Process: wire.GetNodeID(c.engine.Owner)}
		select {
		case <-ctx.Done():
			return
		case report.Failures = <-c.pathFailures:
		}
		// Surveys read only the acceptors of the map, and a retired one may still run.
		acceptors := c.maps.getMap().Acceptors
		isRetired := func(address string) bool {
			return !slices.ContainsFunc(acceptors, func(acceptor placement.Acceptor) bool { return acceptor.Address.String() == address })
		}
		if slices.ContainsFunc(receiver, isRetired) {
			receiver, repeatAt = nil, 0
		}
		if reflect.DeepEqual(report.Failures, reported.Failures) && (report.Failures == nil || c.Now() < repeatAt) {
			continue
		}
		client := control.Client{Keyring: c.keys.Load(), DialContext: c.config.Harness.DialContext}
		// The previous receiver goes first, so that the report replaces the previous one.
		addresses := slices.Concat(receiver, slices.DeleteFunc(c.maps.planSearch(false).Addresses, isRetired))
		for _, address := range addresses[:min(len(addresses), maxReportAttemptCount)] {
			if client.SendPathReport(ctx, address, report) == nil {
				receiver = []string{address}
				break
			}
		}
		reported, repeatAt = report, c.Now().Add(control.ComputePathReportLifetime(c.maps.getMap())/3)
	}
}
