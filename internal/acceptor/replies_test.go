package acceptor_test

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/transport"
	"github.com/jinhae-cloud/volease/internal/wire"
)

func TestQueuedDatagramsShareRepliesOnlyWithinOneTransmission(t *testing.T) {
	const volumeCount = 400
	bed := testbed.New(t, 3, placement.Timing{})
	acceptor, peer := bed.Acceptors[0], bed.AddPeer("a")
	requests, replies := bed.Capture(testbed.MatchTo(acceptor)), bed.Capture(testbed.MatchFrom(acceptor))
	prepares := make([]wire.Entry, volumeCount)
	for index := range prepares {
		prepares[index] = wire.Entry{Kind: wire.KindPrepare, Key: testbed.MakeVolume(index).Key, Handle: uint32(index), Counter: 1, Epoch: bed.Map.Cells[0].Epoch}
	}
	acceptor.Host().Pause(false)
	for range 2 {
		peer.Exchange(acceptor.Address(), acceptor.BuildHeader(transport.ClassAcquisition), prepares...)
	}
	acceptor.Host().Resume()
	bed.RunFor(time.Millisecond)
	if 2*len(replies.Packets) > len(requests.Packets) {
		t.Errorf("%d datagrams answer %d, expected at most half as many", len(replies.Packets), len(requests.Packets))
	}
	for _, request := range []testbed.Packet{requests.Packets[0], requests.Packets[len(requests.Packets)-1]} {
		requestHeader, _ := request.Decode()
		answerCount := 0
		for _, reply := range replies.Packets {
			if header, entries := reply.Decode(); header.SentAt == requestHeader.SentAt {
				answerCount += len(entries)
			}
		}
		if answerCount != volumeCount {
			t.Errorf("%d answers echo the send time %d, expected %d", answerCount, requestHeader.SentAt, volumeCount)
		}
	}
}
