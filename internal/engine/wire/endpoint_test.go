package wire

import (
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

func TestEveryBitFlipAndTruncationIsDroppedAndCounted(t *testing.T) {
	valid := encodeEntries(testSender, testKeys, testHeader, sampleEntries...)[0]
	receiver := NewEndpoint(testReceiver, testKeys, nil)
	var payloads [][]byte
	for bit := range 8 * len(valid.Payload) {
		flipped := slices.Clone(valid.Payload)
		flipped[bit/8] ^= 1 << (bit % 8)
		payloads = append(payloads, flipped, valid.Payload[:bit/8])
	}
	for _, payload := range payloads {
		if receiver.Open(transport.Datagram{Class: valid.Class, Payload: payload}, &Message{}) {
			t.Fatalf("Open accepted %x", payload)
		}
	}
	if c := receiver.Counters; c.DroppedMalformed+c.DroppedMisaddressed+c.DroppedUnauthenticated != uint64(len(payloads)) {
		t.Errorf("counters = %+v, expected %d drops", c, len(payloads))
	}
}

func TestDatagramIsBoundToClusterKeyReceiverAndClass(t *testing.T) {
	valid := encodeEntries(testSender, testKeys, testHeader, sampleEntries[0])[0]
	otherCluster, otherSecret, otherKeyID := *testKeys, *testKeys, *testKeys
	otherCluster.ClusterID[0]++
	otherSecret.Keys, otherKeyID.Keys = []keyring.Key{{ID: 1}}, []keyring.Key{{ID: 2, Secret: testKeys.Keys[0].Secret}}
	cases := []struct {
		name     string
		identity Identity
		keys     *keyring.Keyring
		class    transport.Class
		expected Counters
	}{
		{"valid", testReceiver, testKeys, valid.Class, Counters{}},
		{"other cluster", testReceiver, &otherCluster, valid.Class, Counters{DroppedUnauthenticated: 1}},
		{"other secret", testReceiver, &otherSecret, valid.Class, Counters{DroppedUnauthenticated: 1}},
		{"other key ID", testReceiver, &otherKeyID, valid.Class, Counters{DroppedUnauthenticated: 1}},
		{"other receiver", NewAcceptorIdentity(6), testKeys, valid.Class, Counters{DroppedMisaddressed: 1}},
		{"other class", testReceiver, testKeys, transport.ClassRenewal, Counters{DroppedMisaddressed: 1}},
	}
	for _, test := range cases {
		receiver := NewEndpoint(test.identity, test.keys, nil)
		isOpen := receiver.Open(transport.Datagram{Class: test.class, Payload: valid.Payload}, &Message{})
		if test.expected.DatagramsReceived = 1; isOpen != (test.name == "valid") || receiver.Counters != test.expected {
			t.Errorf("%s: Open = %t and counters = %+v, expected %+v", test.name, isOpen, receiver.Counters, test.expected)
		}
	}
}

type sharingSender struct {
	datagramList
	workspace Workspace
}

func (s *sharingSender) GetWorkspace() *Workspace { return &s.workspace }

func TestEndpointsThatShareWorkspaceKeepTheirOwnKeys(t *testing.T) {
	valid := encodeEntries(testSender, testKeys, testHeader, sampleEntries[0])[0]
	otherSecret := *testKeys
	otherSecret.Keys = []keyring.Key{{ID: 1}}
	sender := &sharingSender{}
	member, outsider := NewEndpoint(testReceiver, testKeys, sender), NewEndpoint(testReceiver, &otherSecret, sender)
	actual := []bool{member.Open(valid, &Message{}), outsider.Open(valid, &Message{}), member.Open(valid, &Message{})}
	member.SetKeyring(&otherSecret)
	actual = append(actual, member.Open(valid, &Message{}))
	if expected := []bool{true, false, true, false}; !slices.Equal(actual, expected) {
		t.Errorf("Open = %v, expected %v", actual, expected)
	}
}

// FuzzDecodeDatagram requires that no payload panics, that the decoder ends, and that whatever decodes
// survives another round trip.
func FuzzDecodeDatagram(f *testing.F) {
	for _, entry := range sampleEntries {
		f.Add(encodeEntries(testSender, testKeys, testHeader, entry, entry)[0].Payload)
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		NewEndpoint(testReceiver, testKeys, nil).Open(transport.Datagram{Class: testHeader.Class, Payload: payload}, &Message{})
		var message Message
		if !message.Parse(payload) {
			return
		}
		entries := readEntries(&message)
		var decoded []Entry
		for _, datagram := range encodeEntries(testReceiver, testKeys, testHeader, entries...) {
			message.Parse(datagram.Payload)
			decoded = append(decoded, readEntries(&message)...)
		}
		if !cmp.Equal(entries, decoded, entryOptions) {
			t.Fatalf("entries (-decoded +decoded again):\n%s", cmp.Diff(entries, decoded, entryOptions))
		}
		for _, entry := range entries {
			for invalidation := range entry.Invalidations {
				SlotSet(entry.Data).Has(invalidation.Slot)
			}
		}
	})
}
