package channel

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

const testSlotCount = 6

// sentDatagram is a request of a testNode.
type sentDatagram struct {
	wire.Header
	entries []wire.Entry
}

// testNode is a channel with one send queue per priority. Each entry carries the node's state.
type testNode struct {
	*Channel
	t     *testing.T
	now   clock.Instant
	peers []*Peer
	// state is 0 if the handles need no entry.
	state uint64
	sent  []sentDatagram
}

func newTestNode(t *testing.T, peerCount int, layer wire.Layer) *testNode {
	t.Helper()
	n := &testNode{t: t, now: clock.Instant(time.Hour), state: 1}
	n.Channel = New(Config{
		Endpoint:  wire.NewEndpoint(wire.Identity{}, keyring.Generate(placement.ClusterID{1}), n),
		SlotCount: testSlotCount, Layer: layer, CompleteHeader: func(clock.Instant, *Peer, *wire.Header) {},
	})
	for priority := range priorityCount {
		class := transport.ClassAcquisition
		if priority < PriorityNormal {
			class = transport.ClassRenewal
		}
		n.AddSendQueue(priority, class, func(_ clock.Instant, _ *Peer, handle uint32, batch *wire.Batch) {
			if n.state != 0 {
				batch.Append(&wire.Entry{Kind: wire.KindRelease, Handle: handle, Counter: n.state})
			}
		})
	}
	for index := range peerCount {
		n.peers = append(n.peers, n.NewPeer(wire.Contact{Node: wire.NodeID(index)}))
	}
	return n
}

func (n *testNode) Send(_ transport.Class, _ netip.AddrPort, payload []byte) {
	var message wire.Message
	if len(payload) > transport.MaxDatagramSize || !message.Parse(payload) {
		n.t.Fatalf("a datagram of %d bytes is malformed", len(payload))
	}
	datagram := sentDatagram{Header: message.Header}
	for message.Next() {
		datagram.entries = append(datagram.entries, message.Entry)
	}
	n.sent = append(n.sent, datagram)
}

// markHandles makes the first handleCount handles pending for peers.
func (n *testNode) markHandles(priority Priority, handleCount uint32, peers ...*Peer) {
	for _, peer := range peers {
		for handle := range handleCount {
			n.sendQueues[priority].Mark(peer, handle)
		}
	}
}

// runFor returns the datagrams that are sent from now until duration has passed.
func (n *testNode) runFor(duration time.Duration) []sentDatagram {
	n.sent = nil
	end := n.now.Add(duration)
	for n.now <= end {
		n.now = n.Advance(n.now)
	}
	n.now = end
	return n.sent
}

func (n *testNode) requireSent(duration time.Duration, expectedCount int) []sentDatagram {
	n.t.Helper()
	sent := n.runFor(duration)
	if len(sent) != expectedCount {
		n.t.Fatalf("%d datagrams were sent in %s, expected %d", len(sent), duration, expectedCount)
	}
	return sent
}

func (n *testNode) answerRequests(requests ...sentDatagram) {
	for _, request := range requests {
		n.ObserveReply(n.now, n.peers[request.Receiver], &request.Header)
	}
}

// N1.
func TestLostHandleIsEncodedFromCurrentState(t *testing.T) {
	const handleCount = 40 // Too large for early repeats.
	n := newTestNode(t, 1, wire.LayerLease)
	n.markHandles(PriorityNormal, handleCount, n.peers[0], n.peers[0])
	for _, delay := range []time.Duration{0, timing.MinLossTimeout} {
		n.state++
		entries := n.requireSent(delay, 1)[0].entries
		if len(entries) != handleCount || entries[0].Counter != n.state {
			t.Fatalf("%d entries have state %d, expected %d with %d", len(entries), entries[0].Counter, handleCount, n.state)
		}
	}
	n.state = 0
	n.requireSent(time.Minute, 0)
	if !n.peers[0].IsIdle() {
		t.Error("IsIdle() = false although no handle needs an entry")
	}
}

// N5: the handles that do not fit a probe wait for its answer.
func TestUrgentBacklogSendsOneProbe(t *testing.T) {
	n := newTestNode(t, 1, wire.LayerLookup)
	n.Suspect(n.peers[0])
	n.markHandles(PriorityUrgent, maxProbeSize, n.peers...)
	n.requireSent(time.Millisecond, 1)
}

// N2.
func TestOnlyCompleteReplyAcknowledgesRequest(t *testing.T) {
	n := newTestNode(t, 1, wire.LayerLease)
	n.markHandles(PriorityNormal, 1, n.peers...)
	reply := n.requireSent(time.Millisecond, 1)[0]
	for _, part := range []uint8{2, 0, 0, 1} {
		if n.peers[0].IsIdle() {
			t.Fatalf("the request is acknowledged before part %d", part)
		}
		reply.Part = part
		reply.IsPartial = part < 2
		n.answerRequests(reply)
	}
	n.requireSent(time.Minute, 0)
}

// N2.
func TestPushIsAcknowledgedInNextRequestOrAfterDelay(t *testing.T) {
	n := newTestNode(t, 1, wire.LayerLease)
	for index, packet := range []uint64{3, 1, 3, 1} {
		if isNew := n.ObservePush(n.now, n.peers[0], &wire.Header{Packet: packet}); isNew != (index < 2) {
			t.Errorf("ObservePush = %t for push %d", isNew, index)
		}
	}
	n.requireSent(timing.AckDelay-1, 0)
	ack := n.requireSent(1, 1)[0].Ack
	if !ack.Covers(1) || ack.Covers(2) || !ack.Covers(3) {
		t.Errorf("Ack = %+v, expected packets 1 and 3", ack)
	}
	n.ObservePush(n.now, n.peers[0], &wire.Header{Packet: 4})
	n.markHandles(PriorityNormal, 1, n.peers...)
	request := n.requireSent(timing.AckDelay, 1)[0]
	if !request.Ack.Covers(4) || len(request.entries) != 1 {
		t.Errorf("the request is %+v, expected one entry and the acknowledgement of packet 4", request)
	}
}

// N3.
func TestOnlyFullDatagramsJoinOneInFlight(t *testing.T) {
	n := newTestNode(t, 1, wire.LayerLease)
	n.markHandles(PriorityNormal, 1, n.peers...)
	first := n.requireSent(time.Millisecond, 1)
	n.markHandles(PriorityNormal, 10, n.peers...)
	n.requireSent(time.Millisecond, 0)
	n.answerRequests(first...)
	n.requireSent(time.Millisecond, 1)
	n.markHandles(PriorityNormal, fullItemCount, n.peers...)
	n.requireSent(time.Millisecond, 1)
}

// N3.
func TestDeferredHandlesWaitForAnotherDatagramOrFillOne(t *testing.T) {
	n := newTestNode(t, 1, wire.LayerLease)
	n.markHandles(PriorityDeferred, 10, n.peers...)
	n.requireSent(time.Minute, 0)
	n.markHandles(PriorityHeartbeat, 1, n.peers...)
	heartbeat := n.requireSent(0, 1)[0]
	if len(heartbeat.entries) != 11 {
		t.Errorf("the heartbeat has %d entries, expected 11", len(heartbeat.entries))
	}
	n.answerRequests(heartbeat)
	n.markHandles(PriorityDeferred, fullItemCount, n.peers...)
	n.requireSent(0, 1)
}

// N4.
func TestWindowAdmitsHeartbeatsAndThenPeersByPriority(t *testing.T) {
	n := newTestNode(t, 20, wire.LayerLease)
	n.markHandles(PriorityLow, bulkItemCount, n.peers[:17]...)
	inFlight := n.requireSent(time.Millisecond, testSlotCount)
	n.markHandles(PriorityNormal, 1, n.peers[17])
	n.markHandles(PriorityHigh, 1, n.peers[18])
	n.markHandles(PriorityHeartbeat, 1, n.peers[19])
	for index, expected := range []wire.NodeID{19, 18, 17, testSlotCount, testSlotCount + 1} {
		request := n.requireSent(time.Millisecond, 1)[0]
		if request.Receiver != expected || !request.HasBacklog {
			t.Fatalf("a request for peer %d has HasBacklog = %t, expected peer %d and true", request.Receiver, request.HasBacklog, expected)
		}
		n.answerRequests(inFlight[index])
	}
}

// N4.
func TestDatagramOnLongPathTakesPartOfSlot(t *testing.T) {
	n := newTestNode(t, 100, wire.LayerLease)
	for _, peer := range n.peers {
		peer.SetBaseRoundTrip(3 * timing.SlotRoundTrip)
	}
	n.markHandles(PriorityNormal, 1, n.peers...)
	n.requireSent(0, 4*testSlotCount)
}

// N4.
func TestLoadDoesNotRaiseBaseRoundTrip(t *testing.T) {
	n := newTestNode(t, 1, wire.LayerLease)
	for priority, roundTrip := range []time.Duration{PriorityHeartbeat: time.Millisecond, PriorityUrgent: 30 * time.Millisecond} {
		for range 10 {
			n.markHandles(Priority(priority), 1, n.peers...)
			n.answerRequests(n.runFor(roundTrip)...)
		}
		if base := n.peers[0].BaseRoundTrip(); base != time.Millisecond {
			t.Errorf("BaseRoundTrip() = %s after round trips of %s, expected 1ms", base, roundTrip)
		}
	}
}

// N4.
func TestCreditGrowsOnlyWithTimelyAnswers(t *testing.T) {
	const lateRoundTrip = timing.MinLookupBase*3/2 + timing.MaxQueueDelay + time.Millisecond
	n := newTestNode(t, 2000, wire.LayerLookup)
	n.markHandles(PriorityLow, 1, n.peers...)
	inFlight := n.requireSent(0, testSlotCount)
	n.now = n.now.Add(time.Microsecond)
	n.answerRequests(inFlight...)
	inFlight = n.requireSent(0, testSlotCount*3/2)
	n.now = n.now.Add(lateRoundTrip)
	n.answerRequests(inFlight...)
	inFlight = n.requireSent(0, testSlotCount)
	n.now = n.now.Add(lateRoundTrip)
	n.answerRequests(inFlight...)
	if count := len(n.runFor(timing.MaxQueueDelay)); count > 1 {
		t.Errorf("%d late answers were followed by %d datagrams, expected at most 1", len(inFlight), count)
	}
}

// N4.
func TestLowPrioritiesYieldToLeaseBacklog(t *testing.T) {
	n := newTestNode(t, testSlotCount, wire.LayerLookup)
	n.config.MaxYieldTime = time.Second
	n.ObserveLeaseBacklog(n.now, true)
	n.markHandles(PriorityNormal, 1, n.peers[:2]...)
	n.markHandles(PriorityLow, 1, n.peers[2:]...)
	n.answerRequests(n.requireSent(time.Millisecond, 3)...)
	n.ObserveLeaseBacklog(n.now, false)
	n.requireSent(yieldFactor*time.Millisecond-1, 0)
	n.requireSent(1, testSlotCount-3)
}

// A busy CPU causes such a delay.
func TestShortDelayDuringLeaseBacklogCostsNoCredit(t *testing.T) {
	n := newTestNode(t, 100, wire.LayerLookup)
	n.observeRoundTrip(n.now, time.Microsecond)
	n.ObserveLeaseBacklog(n.now, true)
	n.markHandles(PriorityNormal, 1, n.peers...)
	inFlight := n.requireSent(0, testSlotCount)
	n.now = n.now.Add(timing.RepeatInterval / 2)
	n.answerRequests(inFlight...)
	n.requireSent(0, 2*testSlotCount)
}

// N5.
func TestSilentPeersShareOneProbeBudgetOutsideWindow(t *testing.T) {
	for peerCount, maxRate := range map[int]int{1: 3, 100: tokensPerSlot * testSlotCount} {
		n := newTestNode(t, 1+peerCount, wire.LayerLease)
		n.markHandles(PriorityNormal, 1000, n.peers[1:]...)
		n.runFor(time.Minute)
		probes := n.runFor(10 * time.Second)
		if len(probes) < 20 || len(probes) > 10*maxRate+1 || n.peers[1].IsResponsive() {
			t.Fatalf("%d silent peers got %d probes in 10s, expected 20 to %d", peerCount, len(probes), 10*maxRate+1)
		}
		n.markHandles(PriorityLow, 1, n.peers[0])
		n.requireSent(0, 1)
		last := probes[len(probes)-1]
		n.answerRequests(last)
		resumed := n.runFor(0)
		if !slices.ContainsFunc(resumed, func(d sentDatagram) bool { return d.Receiver == last.Receiver && len(d.entries) >= fullItemCount }) {
			t.Error("the answer to a probe did not resume full datagrams")
		}
	}
}

// N5.
func TestTimelyAnswerEndsLongLossTimeout(t *testing.T) {
	n := newTestNode(t, 1, wire.LayerLease)
	for _, roundTrip := range []time.Duration{timing.MaxRoundTrip, time.Millisecond} {
		n.markHandles(PriorityNormal, 1, n.peers...)
		n.answerRequests(n.runFor(roundTrip)[0])
		n.Cancel(n.peers[0])
	}
	n.markHandles(PriorityNormal, fullItemCount-1, n.peers...)
	n.requireSent(2*(timing.MinLossTimeout+time.Millisecond), 2)
}

// N6.
func TestIdleNodeRepeatsSmallRequest(t *testing.T) {
	n := newTestNode(t, 1, wire.LayerLease)
	n.markHandles(PriorityNormal, 1, n.peers...)
	first := n.requireSent(0, 1)[0]
	for range 4 {
		repeat := n.requireSent(timing.RepeatInterval, 1)[0]
		if repeat.Packet != first.Packet || repeat.SentAt != n.now {
			t.Errorf("the repeat has Packet %d and SentAt %d, expected %d and %d", repeat.Packet, repeat.SentAt, first.Packet, n.now)
		}
	}
}

// N6.
func TestNodeWithBacklogDoesNotRepeat(t *testing.T) {
	n := newTestNode(t, 100, wire.LayerLease)
	n.markHandles(PriorityNormal, 1, n.peers...)
	n.requireSent(timing.MinLossTimeout-1, testSlotCount+int((timing.MinLossTimeout-1)/stallTimeout))
	if n.Counters.Repeats != 0 {
		t.Errorf("Repeats is %d, expected 0", n.Counters.Repeats)
	}
}

// N5 and N6.
func TestOptionalHandleIsNotRepeatedAndEndsWithOneProbe(t *testing.T) {
	n := newTestNode(t, 1, wire.LayerLease)
	n.sendQueues[PriorityHeartbeat].IsOptional = func(clock.Instant, *Peer, uint32) bool { return true }
	for _, expectedCount := range []int{maxTimeoutCount + 1, 1} {
		n.markHandles(PriorityHeartbeat, 1, n.peers...)
		n.requireSent(time.Minute, expectedCount)
	}
}

// newDelayedNode returns a node whose window is full of datagrams to late peers. Its first peer is idle.
func newDelayedNode(t *testing.T) *testNode {
	t.Helper()
	n := newTestNode(t, 10, wire.LayerLease)
	n.markHandles(PriorityHigh, 10_000, n.peers[1:]...)
	for range 100 {
		n.answerRequests(n.runFor(timing.MaxQueueDelay * 3 / 2)...)
	}
	n.requireSent(timing.MaxQueueDelay*3/2, lateSlotCount)
	return n
}

// N4.
func TestWindowShrinksBelowLateSizeOnlyAfterLoss(t *testing.T) {
	n := newDelayedNode(t)
	n.requireSent(timing.MaxQueueDelay*3/2, minSlotCount)
}

// N4.
func TestTimelyPeerPassesWindowThatLatePeersFill(t *testing.T) {
	n := newDelayedNode(t)
	n.markHandles(PriorityLow, 1, n.peers[0])
	if receiver := n.requireSent(stallTimeout, 1)[0].Receiver; receiver != 0 {
		t.Errorf("Receiver is %d, expected 0", receiver)
	}
}

// N6.
func TestRepeatsShareOneBudget(t *testing.T) {
	n := newTestNode(t, testSlotCount, wire.LayerLease)
	for range 100 {
		n.markHandles(PriorityNormal, 1, n.peers...)
		n.runFor(100 * time.Millisecond)
		for _, peer := range n.peers {
			n.Cancel(peer)
		}
	}
	if rate := uint64(tokensPerSlot * testSlotCount); n.Counters.Repeats < 9*rate || n.Counters.Repeats > 11*rate {
		t.Errorf("%d repeats in 10s, expected about %d", n.Counters.Repeats, 10*rate)
	}
}

// N7.
func TestOnlyLatePeerGetsOneSmallDatagramUntilItIsTimely(t *testing.T) {
	n := newTestNode(t, 1, wire.LayerLease)
	n.markHandles(PriorityNormal, 100_000, n.peers...)
	for range 2 {
		n.answerRequests(n.runFor(timing.MaxQueueDelay * 3 / 2)...)
	}
	for _, roundTrip := range []time.Duration{timing.MaxQueueDelay * 5 / 4, time.Millisecond} {
		sent := n.requireSent(roundTrip, 1)
		if entryCount := len(sent[0].entries); entryCount >= fullItemCount/2 {
			t.Fatalf("the datagram has %d entries, expected fewer than %d", entryCount, fullItemCount/2)
		}
		n.answerRequests(sent...)
	}
	if sent := n.runFor(0); len(sent) < 2 || len(sent[0].entries) < fullItemCount {
		t.Errorf("a timely answer was followed by %d datagrams, expected several full ones", len(sent))
	}
}

// N3. The handles are marked far more often than a round trip, and all answers are late.
func TestUrgentHandleJoinsDatagramInFlightBehindQueueWithinBudget(t *testing.T) {
	const roundTrip, interval = 800 * time.Millisecond, 50 * time.Millisecond
	n := newTestNode(t, 8, wire.LayerLease)
	isOptional := true
	n.sendQueues[PriorityUrgent].IsOptional = func(clock.Instant, *Peer, uint32) bool { return isOptional }
	n.markHandles(PriorityNormal, 100_000, n.peers...)
	var inFlight []sentDatagram
	countSmallDatagrams := func(duration time.Duration) (smallCount int) {
		for range duration / interval {
			n.markHandles(PriorityUrgent, 1, n.peers...)
			for _, datagram := range n.runFor(interval) {
				inFlight = append(inFlight, datagram)
				if len(datagram.entries) < fullItemCount/2 {
					smallCount++
				}
			}
			for ; len(inFlight) > 0 && n.now.Sub(inFlight[0].SentAt) >= roundTrip; inFlight = inFlight[1:] {
				n.answerRequests(inFlight[0])
			}
		}
		return smallCount
	}
	countSmallDatagrams(5 * time.Second)
	if count := countSmallDatagrams(5 * time.Second); count != 0 {
		t.Errorf("optional handles caused %d small datagrams, expected none", count)
	}
	isOptional = false
	if count := countSmallDatagrams(10 * time.Second); count < urgentBurstCount || count > urgentBurstCount+10 {
		t.Errorf("%d small datagrams were sent in 10 s, expected %d to %d", count, urgentBurstCount, urgentBurstCount+10)
	}
}

func TestEveryHandleIsAcknowledgedDespiteLoss(t *testing.T) {
	const peerCount, handleCount = 10, 300
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		n := newTestNode(t, peerCount, wire.Layer(seed%2))
		n.markHandles(PriorityNormal, handleCount, n.peers...)
		delivered := map[[2]uint32]bool{}
		for range 6000 {
			for _, request := range n.runFor(10 * time.Millisecond) {
				if random.IntN(2) == 0 {
					continue
				}
				for _, entry := range request.entries {
					delivered[[2]uint32{uint32(request.Receiver), entry.Handle}] = true
				}
				n.answerRequests(request, request)
			}
		}
		usedSize := 0
		if limiter, isWindow := n.limiter.(*windowLimiter); isWindow {
			usedSize = limiter.window.used
		}
		if len(delivered) != peerCount*handleCount || usedSize != 0 {
			t.Errorf("seed %d: %d handles arrived and window.used = %d, expected %d and 0", seed, len(delivered), usedSize, peerCount*handleCount)
		}
	}
}

// N4.
func TestWindowExceedsItsSlotsOnlyWithLocalRoundTrips(t *testing.T) {
	n := newTestNode(t, 3, wire.LayerLease)
	n.markHandles(PriorityNormal, 100_000, n.peers...)
	runRounds := func(roundTrip time.Duration) (sentCount int) {
		for range 8 {
			sent := n.runFor(roundTrip)
			n.answerRequests(sent...)
			sentCount = len(sent)
		}
		return sentCount
	}
	if sentCount := runRounds(timing.LocalRoundTrip / 10); sentCount < 4*testSlotCount || sentCount > localSizeFactor*testSlotCount {
		t.Errorf("%d datagrams were in flight, expected %d to %d", sentCount, 4*testSlotCount, localSizeFactor*testSlotCount)
	}
	if sentCount := runRounds(timing.LocalRoundTrip); sentCount > testSlotCount {
		t.Errorf("%d datagrams were in flight, expected at most %d", sentCount, testSlotCount)
	}
}
