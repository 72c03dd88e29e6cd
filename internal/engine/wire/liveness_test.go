package wire

import (
	"encoding/binary"
	"math"
	"net/netip"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

func TestReplyEchoesCoverageAndLayer(t *testing.T) {
	for coverage := range Coverage(8) {
		for _, layer := range []Layer{LayerLease, LayerLiveness} {
			header := testHeader
			header.Layer, header.Coverage, header.Packet = layer, coverage, 1
			var replies datagramList
			var request, reply Message
			receiver, datagram := NewEndpoint(testReceiver, testKeys, &replies), encodeEntries(testSender, testKeys, header)[0]
			receiver.Open(datagram, &request)
			receiver.BeginReply(datagram, &request.Header).Finish()
			expected := coverage
			if coverage >= coverageCount {
				expected = CoveragePlain
			}
			if !reply.Parse(replies[0].Payload) || reply.Coverage != expected || reply.Layer != layer {
				t.Errorf("the reply to coverage %d in layer %d has coverage %d in layer %d", coverage, layer, reply.Coverage, reply.Layer)
			}
		}
	}
}

func TestComputeCoverage(t *testing.T) {
	for coverage, expected := range map[Coverage]clock.Instant{
		CoveragePlain: 107, CoverageFallback: 107, CoverageMonitored: 100, CoverageIsolated: 0, CoverageRevoking: 100,
	} {
		if actual := (&Header{SentAt: 100, Coverage: coverage}).ComputeCoverage(7 * time.Nanosecond); actual != expected {
			t.Errorf("ComputeCoverage = %d for coverage %d, expected %d", actual, coverage, expected)
		}
	}
}

// An earlier release would open a session for a datagram without the flag.
func TestLivenessLayerHasFlagOfLookupLayer(t *testing.T) {
	flags, _ := binary.Uvarint((&Header{Layer: LayerLiveness}).appendTo(nil, &testSender)[1:])
	if flags&headerLookupLayerFlag == 0 {
		t.Errorf("flags = %b, expected headerLookupLayerFlag", flags)
	}
}

func TestCoverageFitsInLargestHeaders(t *testing.T) {
	request := Header{
		SentAt: maxInstant, MapVersion: math.MaxUint64, Stamp: paxoslease.Stamp{Incarnation: math.MaxUint64, Clock: maxInstant},
		Packet: math.MaxUint64, Session: math.MaxUint64, KeyID: math.MaxUint32, ReaderID: math.MaxUint64,
	}
	reply := request
	reply.IsReply, reply.Coverage, reply.HighestCounter, request.MapHash = true, CoverageRevoking, paxoslease.MaxCounter, math.MaxUint32
	for _, header := range []Header{request, reply} {
		batch := NewEndpoint(Identity{}, testKeys, nil).beginBatch(netip.AddrPort{}, &header)
		batch.Header.Coverage = CoverageRevoking // A channel completes a request's header after it has begun the batch.
		if size := len(batch.Header.appendTo(nil, &Identity{})) + tagSize; size > batch.overhead {
			t.Errorf("the header and the tag have %d bytes with IsReply = %t, but overhead is %d", size, header.IsReply, batch.overhead)
		}
	}
}
