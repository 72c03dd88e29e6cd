package wire

import (
	"testing"

	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

func encodeReaderDatagram(t testing.TB, readerID uint64) transport.Datagram {
	t.Helper()
	reader, err := testKeys.DeriveReader(readerID)
	if err != nil {
		t.Fatal(err)
	}
	header := Header{Class: transport.ClassLookup, Layer: LayerLookup, Receiver: testHeader.Receiver}
	return encodeEntries(testSender, reader, header, Entry{Kind: KindLocate})[0]
}

func TestWrongTagAllocatesAndCachesNothing(t *testing.T) {
	server, err := testKeys.DeriveServer("server-1")
	if err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		keys    *keyring.Keyring
		getName func(id uint64) keyName
	}{
		"reader at a member": {testKeys, func(id uint64) keyName { return keyName{keyID: 1, readerID: id} }},
		"server at a member": {testKeys, func(id uint64) keyName { return keyName{keyID: 1, serverID: id} }},
		"reader at a server": {server, func(id uint64) keyName { return keyName{keyID: 1, serverID: server.ServerID, readerID: id} }},
	} {
		receiver := NewEndpoint(testReceiver, test.keys, nil)
		content := make([]byte, 64)
		var id uint64
		allocationCount := testing.AllocsPerRun(1000, func() {
			id++
			if receiver.verifyTag(test.getName(id), content, content[:tagSize]) {
				t.Errorf("%s: a tag of zeros is accepted", name)
			}
		})
		// A server derives the secret of a pair with its own state.
		if stateCount := len(receiver.workspace.authenticator.states); allocationCount != 0 || stateCount > 1 {
			t.Errorf("%s: %v allocations per datagram and %d states, expected 0 and at most 1", name, allocationCount, stateCount)
		}
	}
}

func TestReadersBeyondCacheLimitAreAcceptedAndEvictOneStateEach(t *testing.T) {
	receiver := NewEndpoint(testReceiver, testKeys, nil)
	var message Message
	for readerID := range uint64(maxCachedKeys + 1000) {
		if !receiver.Open(encodeReaderDatagram(t, readerID+1), &message) {
			t.Fatalf("the datagram of reader %d is dropped: %+v", readerID+1, receiver.Counters)
		}
	}
	if stateCount := len(receiver.workspace.authenticator.states); stateCount != maxCachedKeys {
		t.Errorf("the cache has %d states, expected %d", stateCount, maxCachedKeys)
	}
}

func BenchmarkOpenWrongTagOfUnknownReader(b *testing.B) {
	var datagrams []transport.Datagram
	for readerID := range uint64(2 * maxCachedKeys) {
		datagram := encodeReaderDatagram(b, readerID+1)
		datagram.Payload[len(datagram.Payload)-1]++
		datagrams = append(datagrams, datagram)
	}
	receiver := NewEndpoint(testReceiver, testKeys, nil)
	var message Message
	for index := 0; b.Loop(); index++ {
		receiver.Open(datagrams[index%len(datagrams)], &message)
	}
}
