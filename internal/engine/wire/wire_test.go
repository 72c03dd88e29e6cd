package wire

import (
	"encoding/hex"
	"flag"
	"fmt"
	"math"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"pgregory.net/rapid"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

var shouldUpdateGolden = flag.Bool("update", false, "rewrite testdata/datagrams_v2.txt")

var (
	testKeys     = &keyring.Keyring{ClusterID: placement.ClusterID{1}, Keys: []keyring.Key{{ID: 1, Secret: [32]byte{2}}}, PrimaryID: 1}
	testSender   = Identity{Sender: paxoslease.Owner{3, 15: 4}, Name: "server-1"}
	testReceiver = NewAcceptorIdentity(5)
	testHeader   = Header{
		Class: transport.ClassAcquisition, Receiver: 5, SentAt: 1_000_000_006, MapVersion: 7,
		Stamp: paxoslease.Stamp{Incarnation: 8, Clock: 9_000_000_000}, HighestCounter: 10, Session: 11,
	}
	entryOptions = cmp.Options{cmpopts.EquateEmpty(), cmpopts.EquateComparable(netip.AddrPort{})}
)

type datagramList []transport.Datagram

func (l *datagramList) Send(class transport.Class, _ netip.AddrPort, payload []byte) {
	*l = append(*l, transport.Datagram{Class: class, Payload: slices.Clone(payload)})
}

func encodeEntries(sender Identity, keys *keyring.Keyring, header Header, entries ...Entry) []transport.Datagram {
	var sent datagramList
	batch := NewEndpoint(sender, keys, &sent).BeginRequest(netip.AddrPort{}, header)
	for index := range entries {
		batch.Append(&entries[index])
	}
	batch.Finish()
	return sent
}

func readEntries(message *Message) (entries []Entry) {
	for message.Next() {
		entries = append(entries, selectFields(message.Entry.Kind, message.Entry))
	}
	return entries
}

// selectFields returns an entry of kind with the fields of all that the kind encodes.
func selectFields(kind Kind, all Entry) Entry {
	entry := Entry{Kind: kind, Flags: all.Flags}
	for field, assign := range map[fieldSet]func(){
		fieldKey:        func() { entry.Key = all.Key },
		fieldHandle:     func() { entry.Handle = all.Handle },
		fieldCounter:    func() { entry.Counter = all.Counter },
		fieldGroup:      func() { entry.Group = all.Group },
		fieldCell:       func() { entry.Cell, entry.Epoch = all.Cell, all.Epoch },
		fieldMemberHash: func() { entry.MemberHash = all.MemberHash },
		fieldDuration:   func() { entry.Duration = all.Duration },
		fieldValue:      func() { entry.Value = all.Value },
		fieldPosition:   func() { entry.Position = all.Position },
		fieldBallot:     func() { entry.Ballot = all.Ballot },
		fieldAddress:    func() { entry.Address = all.Address },
		fieldRelay:      func() { entry.Relay = all.Relay },
		fieldGeneration: func() { entry.Generation = all.Generation },
		fieldData:       func() { entry.Data = all.Data },
	} {
		if layouts[kind].fields&field != 0 {
			assign()
		}
	}
	return entry
}

func listEveryKind(all Entry) (entries []Entry) {
	for _, kind := range listKinds() {
		entries = append(entries, selectFields(kind, all))
	}
	return entries
}

var sampleEntries = listEveryKind(Entry{
	Flags: 1, Position: 2, Key: placement.VolumeKey{3, 11: 4}, Handle: 5, Cell: 6, Counter: 700, Epoch: 8, Duration: 9 * time.Second, Value: 10,
	Ballot: paxoslease.Ballot{Counter: 11, Owner: paxoslease.Owner{12, 15: 13}}, Address: netip.MustParseAddrPort("192.0.2.14:15"),
	Group: 19, Relay: RelayRef{20, 21, 22, 23}, Data: []byte{24, 25},
	Generation: paxoslease.Generation{Token: 26, Sequence: 27, IsSet: true},
})

// requireRoundTrip checks that entries arrive unchanged and in order, each datagram under header.
func requireRoundTrip(t rapid.TB, sender Identity, keys *keyring.Keyring, header Header, entries []Entry) {
	t.Helper()
	receiver := NewEndpoint(NewAcceptorIdentity(placement.MemberID(header.Receiver)), keys, nil)
	expected := header
	expected.Sender, expected.Name, expected.FromAcceptor = sender.Sender, []byte(sender.Name), sender.IsAcceptor
	expected.KeyID, expected.ReaderID = keys.PrimaryID, keys.ReaderID
	var decoded []Entry
	expected.AdvertisedAddress = sender.AdvertisedAddress
	datagrams := encodeEntries(sender, keys, header, entries...)
	for part, datagram := range datagrams {
		expected.Part = uint8(part)
		expected.IsPartial = part < len(datagrams)-1
		var message Message
		if !receiver.Open(datagram, &message) {
			t.Fatalf("a datagram of %d bytes was dropped: %+v", len(datagram.Payload), receiver.Counters)
		}
		if difference := cmp.Diff(expected, message.Header, entryOptions); difference != "" {
			t.Fatalf("header (-expected +actual):\n%s", difference)
		}
		decoded = append(decoded, readEntries(&message)...)
	}
	if !cmp.Equal(entries, decoded, entryOptions) {
		t.Fatalf("entries (-expected +actual):\n%s", cmp.Diff(entries, decoded, entryOptions))
	}
}

func drawBytes(t *rapid.T, minLength, maxLength int) []byte {
	return rapid.SliceOfN(rapid.Byte(), minLength, maxLength).Draw(t, "bytes")
}

func drawUint(t *rapid.T, limit uint64) uint64 { return rapid.Uint64Max(limit).Draw(t, "value") }

func drawAddress(t *rapid.T) netip.AddrPort {
	length := rapid.SampledFrom([]int{4, 16}).Draw(t, "length")
	address, _ := netip.AddrFromSlice(drawBytes(t, length, length))
	return netip.AddrPortFrom(address, rapid.Uint16().Draw(t, "port"))
}

func drawDuration(t *rapid.T) time.Duration {
	return time.Duration(drawUint(t, uint64(maxDuration/time.Microsecond))) * time.Microsecond
}

func drawGeneration(t *rapid.T) paxoslease.Generation {
	if !rapid.Bool().Draw(t, "has generation") {
		return paxoslease.Generation{}
	}
	return paxoslease.Generation{Token: drawUint(t, paxoslease.MaxCounter), Sequence: drawUint(t, math.MaxUint64), IsSet: true}
}

func drawEntry(t *rapid.T) Entry {
	return selectFields(rapid.SampledFrom(listKinds()).Draw(t, "kind"), Entry{
		Flags: Flags(drawUint(t, math.MaxUint8)), Position: uint8(drawUint(t, math.MaxUint8)), Key: placement.VolumeKey(drawBytes(t, 12, 12)),
		Handle: uint32(drawUint(t, math.MaxUint32)), Cell: placement.CellID(drawUint(t, math.MaxUint32)), Counter: drawUint(t, paxoslease.MaxCounter),
		Epoch: drawUint(t, math.MaxUint64), Duration: drawDuration(t), Value: drawUint(t, math.MaxUint64),
		Ballot:     paxoslease.Ballot{Counter: drawUint(t, paxoslease.MaxCounter), Owner: paxoslease.Owner(drawBytes(t, 16, 16))},
		Address:    drawAddress(t),
		Generation: drawGeneration(t),
		MemberHash: uint32(drawUint(t, math.MaxUint32)),
		Group:      paxoslease.GroupID(drawUint(t, math.MaxUint64)), Data: drawBytes(t, 0, MaxDataSize),
		Relay: RelayRef{NodeID(drawUint(t, math.MaxUint64)), drawUint(t, math.MaxUint64), uint32(drawUint(t, MaxRelaySlots-1)), drawUint(t, maxInstant)},
	})
}

func TestRandomEntriesRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sender := Identity{paxoslease.Owner(drawBytes(t, 16, 16)), rapid.Bool().Draw(t, "isAcceptor"), string(drawBytes(t, 0, MaxNameLength)), drawAddress(t), strings.Repeat("s", MaxServiceAddressLength), false}
		header := Header{
			Class: transport.Class(drawUint(t, transport.ClassCount-1)), IsReply: rapid.Bool().Draw(t, "isReply"),
			Receiver: NodeID(drawUint(t, math.MaxUint64)), SentAt: clock.Instant(drawUint(t, maxInstant)), MapVersion: drawUint(t, math.MaxUint64),
			Stamp:          paxoslease.Stamp{Incarnation: drawUint(t, math.MaxUint64), Clock: clock.Instant(drawUint(t, maxInstant))},
			HighestCounter: drawUint(t, paxoslease.MaxCounter), Packet: drawUint(t, math.MaxUint64), Session: drawUint(t, math.MaxUint64),
			Layer: Layer(drawUint(t, 1)), HasBacklog: rapid.Bool().Draw(t, "hasBacklog"), EndsSession: rapid.Bool().Draw(t, "endsSession"),
			Ack: Ack{1 + drawUint(t, math.MaxUint64-1), drawUint(t, math.MaxUint64), clock.Instant(drawUint(t, maxInstant))},
		}
		if header.IsReply && header.Class == transport.ClassLookup {
			header.ServiceAddress = []byte(sender.ServiceAddress)
		}
		requireRoundTrip(t, sender, testKeys, header, rapid.SliceOfN(rapid.Custom(drawEntry), 1, 100).Draw(t, "entries"))
	})
}

// listRun returns count entries that differ from first in Key, Handle and Counter only.
func listRun(first Entry, count int) (entries []Entry) {
	for offset := range count {
		entry := first
		entry.Key[1], entry.Handle, entry.Counter = byte(offset), first.Handle^uint32(offset), first.Counter+uint64(offset)
		entry = selectFields(first.Kind, entry)
		entries = append(entries, entry)
	}
	return entries
}

func TestRunsOfEntriesRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var entries []Entry
		first := Entry{Kind: KindPropose}
		changes := []func(){
			func() { first.Kind = KindPropose }, func() { first.Kind = KindAccept }, func() { first.Kind = KindRenew },
			func() { first.Flags ^= 1 }, func() { first.Cell++ }, func() { first.Epoch++ }, func() { first.Value++ },
			func() { first.Duration += time.Microsecond }, func() { first.Counter++ }, func() { first.Handle ^= math.MaxUint32 },
		}
		for _, change := range rapid.SliceOfN(rapid.IntRange(0, len(changes)-1), 1, 12).Draw(t, "changes") {
			changes[change]()
			entries = append(entries, listRun(first, rapid.IntRange(1, 30).Draw(t, "count"))...)
			first.Counter = entries[len(entries)-1].Counter + 1
		}
		requireRoundTrip(t, testSender, testKeys, testHeader, entries)
	})
}

func TestLargestEntriesFitUnderLargestHeader(t *testing.T) {
	address := netip.MustParseAddrPort("[2001:db8::1]:65535")
	largest := Entry{
		Flags: 3, Position: math.MaxUint8, Handle: math.MaxUint32, Cell: math.MaxUint32, Counter: paxoslease.MaxCounter, Epoch: math.MaxUint64,
		Duration: maxDuration, Value: math.MaxUint64, Ballot: paxoslease.Ballot{Counter: paxoslease.MaxCounter}, Address: address,
		Group: math.MaxUint64, Relay: RelayRef{Slot: MaxRelaySlots - 1, Round: maxInstant}, MemberHash: math.MaxUint32,
	}
	keys := &keyring.Keyring{Keys: []keyring.Key{{ID: math.MaxUint32}}, PrimaryID: math.MaxUint32, ReaderID: math.MaxUint64}
	header := Header{
		SentAt: maxInstant, MapVersion: math.MaxUint64, Stamp: paxoslease.Stamp{Incarnation: math.MaxUint64, Clock: maxInstant},
		HighestCounter: paxoslease.MaxCounter, Packet: math.MaxUint64, Session: math.MaxUint64, EndsSession: true, KeyID: keys.PrimaryID, ReaderID: keys.ReaderID,
	}
	if size := len(header.appendTo(nil, &Identity{})); size > maxHeaderSize {
		t.Errorf("the largest header has %d bytes, but maxHeaderSize is %d", size, maxHeaderSize)
	}
	largest.Data = make([]byte, MaxDataSize)
	requireRoundTrip(t, NewAcceptorIdentity(1), keys, header, listEveryKind(largest))
	header.Ack = Ack{Packet: math.MaxUint64, SentAt: maxInstant}
	requireRoundTrip(t, Identity{Name: strings.Repeat("n", MaxNameLength), AdvertisedAddress: address}, keys, header, listEveryKind(largest))
}

func TestMapHashFitsInLargestServerHeader(t *testing.T) {
	keys := &keyring.Keyring{Keys: []keyring.Key{{ID: math.MaxUint32}}, PrimaryID: math.MaxUint32, ReaderID: math.MaxUint64}
	header := Header{
		SentAt: maxInstant, MapVersion: math.MaxUint64, Stamp: paxoslease.Stamp{Incarnation: math.MaxUint64, Clock: maxInstant},
		MapHash: math.MaxUint32, Packet: math.MaxUint64, Session: math.MaxUint64, KeyID: keys.PrimaryID, ReaderID: keys.ReaderID,
	}
	if size := len(header.appendTo(nil, &Identity{})); size > maxHeaderSize {
		t.Errorf("the header has %d bytes, but maxHeaderSize is %d", size, maxHeaderSize)
	}
	requireRoundTrip(t, testSender, keys, header, sampleEntries)
}

// A change to an existing line of the file breaks running clusters, and needs a new FormatVersion.
func TestDatagramsMatchGoldenFile(t *testing.T) {
	const path = "testdata/datagrams_v2.txt"
	var actual strings.Builder
	for _, entry := range sampleEntries {
		fmt.Fprintf(&actual, "%s\n%x\n", &entry, encodeEntries(testSender, testKeys, testHeader, entry)[0].Payload)
	}
	for _, datagram := range encodeEntries(testSender, testKeys, testHeader, sampleEntries...) {
		fmt.Fprintf(&actual, "one batch of all kinds\n%s\n", hex.EncodeToString(datagram.Payload))
	}
	for _, kind := range []Kind{KindPropose, KindAccept} {
		payload := encodeEntries(testSender, testKeys, testHeader, listRun(sampleEntries[kind-1], 3)...)[0].Payload
		fmt.Fprintf(&actual, "a run of %s\n%x\n", layouts[kind].name, payload)
	}
	if *shouldUpdateGolden {
		if err := os.WriteFile(path, []byte(actual.String()), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	expected, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if difference := cmp.Diff(string(expected), actual.String()); difference != "" {
		t.Errorf("%s (-expected +actual); run with -update after adding a kind:\n%s", path, difference)
	}
}

func TestContainsVote(t *testing.T) {
	for _, entry := range sampleEntries {
		expected := entry.Kind == KindPromise || entry.Kind == KindAccept || entry.Kind == KindGroupAccept
		if actual := ContainsVote(encodeEntries(testSender, testKeys, testHeader, sampleEntries[0], entry)[0].Payload); actual != expected {
			t.Errorf("ContainsVote = %t for %q", actual, &entry)
		}
	}
}

func listKinds() (kinds []Kind) {
	for kind, described := range layouts {
		if described.name != "" {
			kinds = append(kinds, Kind(kind))
		}
	}
	return kinds
}

func TestContainsVoteFindsPromiseInReplyToPrepare(t *testing.T) {
	if !ContainsVote(encodeEntries(testSender, testKeys, testHeader, Entry{Kind: KindPrepared, Flags: FlagPromised})[0].Payload) {
		t.Error("ContainsVote = false for KindPrepared with FlagPromised")
	}
}

// The file has datagrams of format 1 for testReceiver, with valid tags under testKeys.
func TestFormat1DatagramsAreDropped(t *testing.T) {
	content, err := os.ReadFile("testdata/datagrams_v1.txt")
	if err != nil {
		t.Fatal(err)
	}
	receiver := NewEndpoint(testReceiver, testKeys, nil)
	for lines := range slices.Chunk(strings.Split(strings.TrimSpace(string(content)), "\n"), 2) {
		payload, err := hex.DecodeString(lines[1])
		if err != nil {
			t.Fatal(err)
		}
		if receiver.Open(transport.Datagram{Class: testHeader.Class, Payload: payload}, &Message{}) {
			t.Errorf("Open accepted %q in format 1", lines[0])
		}
	}
	if c := receiver.Counters; c.DroppedMalformed == 0 || c.DroppedMalformed != c.DatagramsReceived {
		t.Errorf("counters = %+v, expected every datagram in DroppedMalformed", c)
	}
}

func TestOtherFormatVersionsAreMalformed(t *testing.T) {
	payload := encodeEntries(testSender, testKeys, testHeader, sampleEntries[0])[0].Payload
	for version := range 256 {
		payload[0] = byte(version)
		if isParsed := new(Message).Parse(payload); isParsed != (version == FormatVersion) {
			t.Errorf("Parse = %t for version %d", isParsed, version)
		}
	}
}

func TestAppendKeysDoesNotConsumeEntries(t *testing.T) {
	expected := listRun(sampleEntries[KindPropose-1], 3)
	var message Message
	message.Parse(encodeEntries(testSender, testKeys, testHeader, expected...)[0].Payload)
	message.Next()
	if keys := message.AppendKeys(nil); !slices.Equal(keys, []placement.VolumeKey{expected[1].Key, expected[2].Key}) {
		t.Errorf("keys = %x, expected those of the last two entries", keys)
	}
	if difference := cmp.Diff(expected[1:], readEntries(&message), entryOptions); difference != "" {
		t.Errorf("entries (-expected +actual):\n%s", difference)
	}
}

func TestInvalidationsAndSlotSetsRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := rapid.SliceOf(rapid.Custom(func(t *rapid.T) Invalidation {
			return Invalidation{uint32(drawUint(t, MaxRelaySlots-1)), KeyHash(drawUint(t, math.MaxUint32)), Audience(drawUint(t, uint64(Everyone)))}
		})).Draw(t, "invalidations")
		var entry Entry
		var slots SlotSet
		var isAdded [MaxRelaySlots]bool
		for _, invalidation := range expected {
			entry.Data = invalidation.AppendTo(entry.Data)
			slots.Add(invalidation.Slot)
			isAdded[invalidation.Slot] = true
		}
		if actual := slices.Collect(entry.Invalidations); !slices.Equal(actual, expected) {
			t.Fatalf("invalidations = %v, expected %v", actual, expected)
		}
		for slot := range uint32(MaxRelaySlots) {
			if slots.Has(slot) != isAdded[slot] {
				t.Fatalf("Has(%d) = %t", slot, slots.Has(slot))
			}
		}
	})
}
