package netfault

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"
)

const millisecond = time.Millisecond

// newTestModel has hosts 0 and 1 in one rack, 2 in their pod, 3 in their zone and 4 in another zone.
func newTestModel(rules ...Rule) *Model {
	locations := []Location{{0, 0, 0}, {0, 0, 0}, {0, 0, 1}, {0, 1, 2}, {1, 2, 3}}
	model := NewModel(locations, RoundTrips{2 * millisecond, 4 * millisecond, 6 * millisecond, 8 * millisecond})
	for index, rule := range rules {
		rule.ID = uint32(index + 1)
		if rule.End == 0 {
			rule.End = Forever
		}
		model.AddRule(0, &rule)
	}
	return model
}

func newLinkRule(link Impairment) Rule {
	return Rule{Kind: KindLink, From: NewHostSet([]int32{0}), To: NewHostSet([]int32{0, 1, 2}), Link: link}
}

func listDelays(endpoint *Endpoint, now time.Duration, peer int32) []time.Duration {
	var delays []time.Duration
	for _, delivery := range endpoint.Send(now, Packet{Peer: peer, Size: 97}, nil) {
		delays = append(delays, delivery.Delay)
	}
	return delays
}

func requireDelays(t *testing.T, actual []time.Duration, expected ...time.Duration) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Fatalf("delays are %v, expected %v", actual, expected)
	}
}

func TestBaseDelayFollowsSharedLevel(t *testing.T) {
	endpoint := newTestModel().NewEndpoint(0, 1)
	for peer := range int32(5) {
		requireDelays(t, listDelays(endpoint, 0, peer), time.Duration(peer)*millisecond)
	}
}

func TestPartitionDropsBetweenSidesUntilEnd(t *testing.T) {
	model := newTestModel(Rule{Kind: KindPartition, Start: time.Second, End: 2 * time.Second, Sides: []int32{0, 0, 1, NoSide, 1}})
	endpoint := model.NewEndpoint(0, 1)
	requireDelays(t, listDelays(endpoint, time.Second-1, 2), 2*millisecond)
	requireDelays(t, listDelays(endpoint, time.Second, 2))
	requireDelays(t, listDelays(endpoint, time.Second, 1), millisecond)
	requireDelays(t, listDelays(endpoint, time.Second, 3), 3*millisecond)
	requireDelays(t, listDelays(endpoint, 2*time.Second, 2), 2*millisecond)
	if model.CanConnect(time.Second, 2, 0) || !model.CanConnect(time.Second, 3, 0) {
		t.Fatal("CanConnect disagrees with the partition")
	}
}

func TestLinkIsOneWayAndSparesTheSameHost(t *testing.T) {
	model := newTestModel(newLinkRule(Impairment{Loss: 1}))
	requireDelays(t, listDelays(model.NewEndpoint(0, 1), 0, 1))
	requireDelays(t, listDelays(model.NewEndpoint(0, 1), 0, 0), 0)
	requireDelays(t, listDelays(model.NewEndpoint(1, 1), 0, 0), millisecond)
}

func TestOverlappingLossesCompound(t *testing.T) {
	endpoint := newTestModel(newLinkRule(Impairment{Loss: 0.5}), newLinkRule(Impairment{Loss: 0.2})).NewEndpoint(0, 1)
	deliveredCount := 0
	for range 10_000 {
		deliveredCount += len(listDelays(endpoint, 0, 1))
	}
	if math.Abs(float64(deliveredCount)-4000) > 200 {
		t.Fatalf("delivered %d of 10000 datagrams, expected about 4000", deliveredCount)
	}
}

func TestLinkDelaysDuplicatesAndCorrupts(t *testing.T) {
	link := Impairment{Delay: Interval{time.Second, time.Second}, Duplicate: 1, DuplicateDelay: Interval{time.Minute, time.Minute}, Corrupt: 1}
	endpoint := newTestModel(newLinkRule(link)).NewEndpoint(0, 1)
	requireDelays(t, listDelays(endpoint, 0, 1), time.Second+millisecond, time.Minute+time.Second+millisecond)
	payload := make([]byte, 10)
	endpoint.Send(0, Packet{Peer: 1, Size: len(payload)}, nil)[0].CorruptPayload(payload)
	if zeroCount := bytes.Count(payload, []byte{0}); zeroCount != len(payload)-1 {
		t.Fatalf("corrupted payload is %v, expected one changed byte", payload)
	}
}

func TestPacketSizeLimitIncludesHeaders(t *testing.T) {
	requireDelays(t, listDelays(newTestModel(newLinkRule(Impairment{MaxPacketBytes: 125})).NewEndpoint(0, 1), 0, 1), millisecond)
	requireDelays(t, listDelays(newTestModel(newLinkRule(Impairment{MaxPacketBytes: 124})).NewEndpoint(0, 1), 0, 1))
}

func TestFlowShareKillsTheSameFlowsEveryTime(t *testing.T) {
	endpoint := newTestModel(newLinkRule(Impairment{Loss: 1, FlowShare: 0.25})).NewEndpoint(0, 1)
	deadCount := 0
	for flow := range uint64(4000) {
		packet := Packet{Peer: 1, Flow: flow, Size: 1}
		first := len(endpoint.Send(0, packet, nil))
		if second := len(endpoint.Send(time.Second, packet, nil)); first != second {
			t.Fatalf("flow %d had %d and then %d deliveries", flow, first, second)
		}
		deadCount += 1 - first
	}
	if math.Abs(float64(deadCount)-1000) > 100 {
		t.Fatalf("%d of 4000 flows are dead, expected about 1000", deadCount)
	}
}

func TestBandwidthQueueBelongsToImpairedHost(t *testing.T) {
	rule := newLinkRule(Impairment{BitsPerSecond: 100_000, MaxQueueDelay: 15 * millisecond}) // 10 ms per datagram
	rule.BothWays = true
	model := newTestModel(rule)
	impaired := model.NewEndpoint(0, 1)
	requireDelays(t, listDelays(impaired, 0, 1), 11*millisecond)
	requireDelays(t, listDelays(impaired, 0, 2), 22*millisecond)
	requireDelays(t, listDelays(impaired, 0, 1))
	requireDelays(t, listDelays(model.NewEndpoint(1, 1), 0, 0), millisecond)
	for index, expected := range []time.Duration{10 * millisecond, 20 * millisecond, 0} {
		if delay, ok := impaired.Receive(0, Packet{Peer: int32(1 + index%2), Size: 97}); delay != expected || ok != (expected > 0) {
			t.Fatalf("inbound datagram %d: delay %v and ok %v, expected delay %v", index, delay, ok, expected)
		}
	}
}

func TestHoldDeliversUpToMaxPacketsAtEnd(t *testing.T) {
	rule := newLinkRule(Impairment{})
	rule.Kind, rule.MaxPackets, rule.End = KindHold, 2, time.Minute
	endpoint := newTestModel(rule).NewEndpoint(0, 1)
	requireDelays(t, listDelays(endpoint, 0, 1), time.Minute+millisecond)
	requireDelays(t, listDelays(endpoint, 59*time.Second, 1), time.Second+millisecond)
	requireDelays(t, listDelays(endpoint, 59*time.Second, 1))
}

func TestReplayAddsStoredCopy(t *testing.T) {
	rule := newLinkRule(Impairment{})
	rule.Kind, rule.DeliverAfter = KindReplay, Interval{time.Minute, time.Minute}
	deliveries := newTestModel(rule).NewEndpoint(0, 1).Send(0, Packet{Peer: 1, Size: 1}, nil)
	if expected := []Delivery{{Delay: millisecond}, {Delay: time.Minute + millisecond, IsStored: true}}; !slices.Equal(deliveries, expected) {
		t.Fatalf("deliveries are %v, expected %v", deliveries, expected)
	}
}
