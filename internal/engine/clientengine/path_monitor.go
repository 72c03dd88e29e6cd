package clientengine

import (
	"cmp"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/channel"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

const (
	// maxIdleRoundCount is for how many calls of ProbePaths a port of a responsive member may go without a reply or a probe.
	maxIdleRoundCount = 20
	// maxFlowIdleTime bounds that time at a member that may push. Linux's connection tracking forgets an idle UDP flow after 30 s.
	maxFlowIdleTime = 28 * time.Second
	// A port is unreachable after minUnansweredRoundCount rounds and timing.MaxRoundTrip. Those rounds have 1, 2 and 3 probes.
	minUnansweredRoundCount = 3
	// maxNewProbeCount limits the ports whose first probe one round sends.
	maxNewProbeCount = 128
)

// portState describes one UDP port of a member. Its zero value has never answered.
type portState struct {
	// idleRoundsLeft counts the rounds until the next probe.
	idleRoundsLeft, unansweredRoundCount int
	// answeredRequestAt is the send time of the request that the latest reply has answered.
	firstProbeAt, answeredRequestAt clock.Instant
}

// memberPath is the state of each port of a member. A client that only looks volumes up uses the last one.
type memberPath [transport.ClassCount]portState

// ProbePaths probes the ports of the members that the client uses, unless they have answered recently. It returns the members
// with unreachable ports, sorted by ID. The driver calls it once per renewal interval.
func (e *Engine) ProbePaths(now clock.Instant) []wire.PathFailure {
	var failures []wire.PathFailure
	previous, newProbeCount := e.paths, 0
	e.paths = make(map[wire.NodeID]*memberPath, len(previous))
	e.VisitWaitMembers(func(peer *channel.Peer) {
		if path := previous[peer.Node]; path != nil && now.Sub(path[transport.ClassLookup].answeredRequestAt)+e.renewInterval > maxFlowIdleTime {
			path[transport.ClassLookup].idleRoundsLeft = 0
		}
	})
	probeMember := func(peer *channel.Peer, firstClass transport.Class) {
		if e.paths[peer.Node] != nil {
			return
		}
		path := cmp.Or(previous[peer.Node], &memberPath{})
		e.paths[peer.Node] = path
		failure := wire.PathFailure{Member: placement.MemberID(peer.Node)}
		for class := firstClass; class < transport.ClassCount; class++ {
			probeCount, isUnreachable := path[class].beginRound(now, peer.IsResponsive(), &newProbeCount)
			for range probeCount {
				channel.SendPortProbe(now, e.endpoint, peer, class)
			}
			if isUnreachable {
				failure.Ports = append(failure.Ports, peer.Address.Port()+uint16(class))
			}
		}
		if failure.Ports != nil {
			failures = append(failures, failure)
		}
	}
	e.VisitLeaseMembers(func(peer *channel.Peer) { probeMember(peer, transport.ClassRenewal) })
	e.VisitLookupMembers(func(peer *channel.Peer) { probeMember(peer, transport.ClassLookup) })
	slices.SortFunc(failures, func(a, b wire.PathFailure) int { return cmp.Compare(a.Member, b.Member) })
	return failures
}

func (p *portState) beginRound(now clock.Instant, isResponsive bool, newProbeCount *int) (probeCount int, isUnreachable bool) {
	if p.unansweredRoundCount == 0 {
		if p.idleRoundsLeft--; p.idleRoundsLeft > 0 && isResponsive || *newProbeCount == maxNewProbeCount {
			return 0, false
		}
		*newProbeCount++
		p.firstProbeAt = now
	}
	if p.unansweredRoundCount == minUnansweredRoundCount {
		return 1, now.Sub(p.firstProbeAt) > timing.MaxRoundTrip
	}
	p.unansweredRoundCount++
	return p.unansweredRoundCount, false
}

// observePortReply takes each reply of an acceptor.
func (e *Engine) observePortReply(now clock.Instant, header *wire.Header) {
	if path := e.paths[wire.GetNodeID(header.Sender)]; path != nil {
		path[header.Class] = portState{idleRoundsLeft: maxIdleRoundCount, answeredRequestAt: header.SentAt}
	}
	if header.Class == transport.ClassLookup {
		e.ObserveLookupPortReply(now, wire.GetNodeID(header.Sender))
	}
}
