package monitor

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// podClock is the phase of the beacon period that the monitors of a pod share. Each one follows those before it in the
// map, in turn, so all follow the first one that answers. It affects only the slots, so a wrong phase costs only speed.
type podClock struct {
	endpoint *wire.Endpoint
	// offset is what the phase adds to the local clock.
	offset time.Duration
	// references has the pod's acceptors before this one. The next request leaves at requestAt, for the one with nextIndex.
	references []*placement.Acceptor
	nextIndex  int
	requestAt  clock.Instant
}

func (c *podClock) configure(self placement.MemberID, clusterMap *placement.Map) {
	c.references = nil
	own, isKnown := clusterMap.FindAcceptor(self)
	for index := 0; isKnown && clusterMap.Acceptors[index].ID != self; index++ {
		if acceptor := &clusterMap.Acceptors[index]; placement.GetPod(acceptor.Location) == placement.GetPod(own.Location) {
			c.references = append(c.references, acceptor)
		}
	}
}

func (c *podClock) getPhase(now clock.Instant) time.Duration {
	return time.Duration(now.Add(c.offset)) % timing.BeaconPeriod
}

// requestPhase asks the next reference if that is due. The scans call it, so it needs no wake-up of its own.
func (c *podClock) requestPhase(now clock.Instant) {
	if now < c.requestAt || len(c.references) == 0 {
		return
	}
	c.nextIndex %= len(c.references)
	to := c.references[c.nextIndex]
	c.nextIndex, c.requestAt = c.nextIndex+1, now.Add(timing.PodClockInterval)
	batch := c.endpoint.BeginRequest(to.Address, wire.Header{Class: transport.ClassRenewal, Layer: wire.LayerLiveness, Receiver: wire.NodeID(to.ID), SentAt: now})
	batch.Append(&wire.Entry{Kind: wire.KindFixedBeacon})
	batch.Finish()
}

// observeReply adopts the phase that a reference has read within the round trip, unless this clock had it then too.
// A slow reply thus never spoils the result of a fast one.
func (c *podClock) observeReply(now clock.Instant, reply *wire.Message) {
	const period = timing.BeaconPeriod
	isSender := func(a *placement.Acceptor) bool { return wire.NodeID(a.ID) == wire.GetNodeID(reply.Sender) }
	if reply.SentAt > now || !slices.ContainsFunc(c.references, isSender) {
		return
	}
	phase := time.Duration(reply.Entry.Counter%uint64(period.Microseconds())) * time.Microsecond
	roundTrip := now.Sub(reply.SentAt)
	if lead := (period + phase - c.getPhase(reply.SentAt)) % period; lead > roundTrip {
		c.offset = (c.offset + lead - roundTrip/2) % period
	}
}
