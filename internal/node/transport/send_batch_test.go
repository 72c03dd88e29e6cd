package transport

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func TestSendBatchJoinsRunsOfOneSizeForOnePeer(t *testing.T) {
	batch := sendBatch{usesSegmentation: true}
	for _, size := range []int{1000, 1000, 1000, 1100, 1100, 950, 950, 100, 100, 100} {
		for port := range uint16(2) {
			batch.add(netip.Addr{}, netip.IPv6Loopback(), port, true, make([]byte, size))
		}
	}
	var segmentCounts []int
	for index := range batch.count {
		segmentCounts = append(segmentCounts, len(batch.headers[index].getSegments()))
	}
	if expected := []int{3, 3, 3, 3, 2, 2, 1, 1, 1, 1}; !slices.Equal(segmentCounts, expected) {
		t.Errorf("the messages have %v segments, expected %v", segmentCounts, expected)
	}
}

// The sizes exceed maxSegmentCount and outputBufferSize. SO_NO_CHECK makes the kernel refuse UDP_SEGMENT.
func TestSegmentedDatagramsArriveUnchangedAndInOrder(t *testing.T) {
	sizes := append(slices.Repeat([]int{MaxDatagramSize}, maxSegmentCount+3), 1000, 1000, 1000, 1100, 1100, 0, 1100, 1, 1100, 1100)
	for _, testCase := range []struct {
		host    string
		noCheck int
	}{{"127.0.0.1", 0}, {"127.0.0.1", 1}, {"::1", 0}} {
		t.Run(fmt.Sprint(testCase), func(t *testing.T) {
			sender := listenOn(t, testCase.host, Config{})
			if err := unix.SetsockoptInt(int(sender.sockets[ClassAcquisition]), unix.SOL_SOCKET, unix.SO_NO_CHECK, testCase.noCheck); err != nil {
				testenv.SkipUnlessCI(t, "SO_NO_CHECK is not available: %v", err)
			}
			startRecorder(t, sender)
			receivers := []*Loop{listenOn(t, testCase.host, Config{}), listenOn(t, testCase.host, Config{})}
			buildPayload := func(index, receiverIndex int) []byte {
				return bytes.Repeat([]byte{byte(2*index + receiverIndex)}, sizes[index])
			}
			runOnLoop(t, sender, func() {
				for index := range sizes {
					for receiverIndex, receiver := range receivers {
						sender.Send(ClassAcquisition, receiver.Address(), buildPayload(index, receiverIndex))
					}
				}
			})
			for receiverIndex, receiver := range receivers {
				datagrams := startRecorder(t, receiver)
				for index, size := range sizes {
					if payload := receiveValue(t, datagrams).Payload; !bytes.Equal(payload, buildPayload(index, receiverIndex)) {
						t.Fatalf("datagram %d of receiver %d has %d bytes %.4x, expected %d bytes", index, receiverIndex, len(payload), payload, size)
					}
				}
			}
		})
	}
}

func TestEveryLookupOfABurstIsSentOnceBeforeCloseReturns(t *testing.T) {
	const datagramCount = 6*messageBatchSize + 1
	sender, receiver := listenOn(t, "127.0.0.1", Config{}), listenOn(t, "127.0.0.1", Config{})
	startRecorder(t, sender)
	runOnLoop(t, sender, func() {
		for index := range datagramCount {
			sender.Send(ClassLookup, receiver.Address(), bytes.Repeat([]byte{byte(index)}, index+1))
		}
	})
	if err := sender.Close(); err != nil || sender.Stats().Classes[ClassLookup].SentDatagrams != datagramCount {
		t.Fatalf("Close = %v with %+v, expected %d sent datagrams", err, sender.Stats().Classes[ClassLookup], datagramCount)
	}
	datagrams, isReceived := startRecorder(t, receiver), map[byte]bool{}
	for range datagramCount {
		payload := receiveValue(t, datagrams).Payload
		if isReceived[payload[0]] || !bytes.Equal(payload, bytes.Repeat(payload[:1], int(payload[0])+1)) {
			t.Fatalf("payload %x is a duplicate or was not sent", payload)
		}
		isReceived[payload[0]] = true
	}
}
