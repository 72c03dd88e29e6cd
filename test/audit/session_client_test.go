//go:build long

package audit

import (
	"context"
	"sync"
	"time"
)

// epochDeadline is one half of the deadline of a session's lease.
type epochDeadline struct {
	epoch    uint64
	deadline instant
}

type sessionLease struct {
	epochDeadline
	token uint64
}

// agentSession follows the rules for sessions in docs/guides/agent.md. Its methods do nothing if it is nil.
type agentSession struct {
	*recorder
	id        uint64
	mutex     sync.Mutex
	heartbeat epochDeadline
	// leases is keyed by volume.
	leases map[int]sessionLease
}

func (c *agentClient) sendHeartbeats() {
	for s := c.session; ; time.Sleep(time.Millisecond) {
		start := readClock()
		c.call(context.Background(), "Heartbeat", map[string]any{"sessionId": s.id}, func(response agentResponse) {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.heartbeat = epochDeadline{response.Epoch, start + time.Duration(response.ValidForMs)*time.Millisecond}
			var events []event
			for volume := range s.leases {
				events = s.appendDeadline(events, volume)
			}
			s.record(events...)
		})
	}
}

// appendDeadline adds nothing unless the lease is valid. The caller holds the mutex.
func (s *agentSession) appendDeadline(events []event, volume int) []event {
	lease, now := s.leases[volume], readClock()
	deadline := min(lease.deadline, s.heartbeat.deadline)
	if lease.epoch != s.heartbeat.epoch || deadline <= now {
		return events
	}
	return append(events, event{Kind: kindHeld, Volume: volume, Token: lease.token, Start: now, End: now, Deadline: deadline})
}

// updateLease applies a response in STATE_HELD to a request that was sent at start.
func (s *agentSession) updateLease(volume int, lease agentLease, start instant) {
	if s == nil || lease.ValidInEpochMs == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.leases[volume] = sessionLease{epochDeadline{lease.Epoch, start + time.Duration(lease.ValidInEpochMs)*time.Millisecond}, lease.Token}
	s.record(s.appendDeadline(nil, volume)...)
}

// stopLease must precede the record of the lease's release or end.
func (s *agentSession) stopLease(volume int) {
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.leases, volume)
}
