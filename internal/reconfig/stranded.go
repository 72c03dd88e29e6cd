package reconfig

import (
	"fmt"
	"slices"
	"time"
)

const (
	// strandedPollCount is the number of pauses into which the timeout of abortIfServersAreStranded is divided.
	strandedPollCount = 5
	// minAdoptionTime is the least time that a holder gets, after its next renewal, to fetch the joint map and use it.
	minAdoptionTime = time.Second
)

// StrandedError means that Apply has aborted the change, because Servers did not reach the new members.
type StrandedError struct{ Servers []string }

func (e *StrandedError) Error() string {
	return fmt.Sprintf("the change is aborted, because %d servers that hold leases did not renew them with the new members", len(e.Servers))
}

// abortIfServersAreStranded waits until the holders use the new members. Only they can test that path, and only
// in the joint configuration. The timeout leaves them one renewal with the old members before their leases end (C2).
func (p *procedure) abortIfServersAreStranded() error {
	if p.request.ListStrandedServers == nil {
		return nil
	}
	timeout := max(p.head.Timing.LeaseDuration/2, p.head.Timing.RenewInterval+minAdoptionTime)
	answering := p.reports.selectAnswering(p.head.Acceptors)
	servers := p.request.ListStrandedServers(p.head, answering)
	for pollCount := 0; len(servers) > 0 && pollCount < strandedPollCount; pollCount++ {
		if err := p.environment.Sleep(timeout / strandedPollCount); err != nil {
			return err
		}
		latest := p.request.ListStrandedServers(p.head, answering)
		servers = slices.DeleteFunc(servers, func(server string) bool { return !slices.Contains(latest, server) })
	}
	if len(servers) == 0 {
		return nil
	}
	if err := p.commit(deriveAborted(p.head)); err != nil {
		return err
	}
	// A pass over the acceptors that do not answer would delay the push by a timeout.
	if _, err := p.syncAcceptors(answering); err != nil {
		return err
	}
	if _, err := p.publishChange(); err != nil {
		return err
	}
	return &StrandedError{servers}
}
