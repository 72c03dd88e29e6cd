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

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/keyring"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/transport"
)

var shouldUpdateGolden = flag.Bool("update", false, "rewrite testdata/datagrams_v1.txt")

var (
	testKeys     = &keyring.Keyring{ClusterID: placement.ClusterID{1}, Keys: []keyring.Key{{ID: 1, Secret: [32]byte{2}}}, PrimaryID: 1}
	testSender   = Identity{Sender: paxoslease.Owner{3, 15: 4}, Name: "server-1"}
	testReceiver = NewAcceptorIdentity(5)
	testHeader   = Header{
		Class: transport.ClassAcquisition, Receiver: 5, SentAt: 1_000_000_006, MapVersion: 7,
		Stamp: paxoslease.Stamp{Incarnation: 8, Clock: 9_000_000_000}, HighestCounter: 10, RetryAfter: 11 * time.Millisecond,
	}
	entryOptions = cmp.Options{cmpopts.EquateEmpty(), cmpopts.EquateComparable(netip.AddrPort{}), cmpopts.IgnoreFields(Entry{}, "AllowsRepeat")}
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
	for message.Entry = (Entry{}); message.Next(); message.Entry = (Entry{}) {
		entries = append(entries, message.Entry)
	}
	return entries
}

// selectFields returns an entry of kind with the fields of all that the kind encodes.
func selectFields(kind Kind, all Entry) Entry {
	entry := Entry{Kind: kind, Flags: all.Flags}
	for field, assign := range map[fieldSet]func(){
		fieldKey:      func() { entry.Key = all.Key },
		fieldHandle:   func() { entry.Handle, entry.Counter = all.Handle, all.Counter },
		fieldCell:     func() { entry.Cell, entry.Epoch = all.Cell, all.Epoch },
		fieldDuration: func() { entry.Duration = all.Duration },
		fieldValue:    func() { entry.Value = all.Value },
		fieldPosition: func() { entry.Position = all.Position },
		fieldBallot:   func() { entry.Ballot = all.Ballot },
		fieldAddress:  func() { entry.Address = all.Address },
		fieldContacts: func() { entry.Contacts = all.Contacts },
		fieldRound:    func() { entry.Relay = RelayRef{Incarnation: all.Relay.Incarnation, Round: all.Relay.Round} },
		fieldDigest:   func() { entry.Digest = all.Digest },
		fieldRelay:    func() { entry.Relay = all.Relay },
		fieldData:     func() { entry.Data = all.Data },
	} {
		if fieldsByKind[kind]&field != 0 {
			assign()
		}
	}
	return entry
}

func listEveryKind(all Entry) (entries []Entry) {
	for kind := Kind(1); kind < kindCount; kind++ {
		entries = append(entries, selectFields(kind, all))
	}
	return entries
}

var sampleEntries = listEveryKind(Entry{
	Flags: 1, Position: 2, Key: placement.VolumeKey{3, 11: 4}, Handle: 5, Cell: 6, Counter: 700, Epoch: 8, Duration: 9 * time.Second, Value: 10,
	Ballot: paxoslease.Ballot{Counter: 11, Owner: paxoslease.Owner{12, 15: 13}}, Address: netip.MustParseAddrPort("192.0.2.14:15"),
	Contacts: []Contact{{16, netip.MustParseAddrPort("[2001:db8::17]:18")}}, Digest: 19, Relay: RelayRef{20, 21, 22, 23}, Data: []byte{24, 25},
})

// requireRoundTrip checks that entries arrive unchanged and in order, each datagram under header.
func requireRoundTrip(t rapid.TB, sender Identity, keys *keyring.Keyring, header Header, entries []Entry) {
	t.Helper()
	receiver := NewEndpoint(NewAcceptorIdentity(placement.MemberID(header.Receiver)), keys, nil)
	expected := header
	expected.Sender, expected.Name, expected.FromAcceptor = sender.Sender, []byte(sender.Name), sender.IsAcceptor
	expected.KeyID, expected.ReaderID = keys.PrimaryID, keys.ReaderID
	var decoded []Entry
	for _, datagram := range encodeEntries(sender, keys, header, entries...) {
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

func drawEntry(t *rapid.T) Entry {
	drawContact := func(t *rapid.T) Contact { return Contact{NodeID(drawUint(t, math.MaxUint64)), drawAddress(t)} }
	return selectFields(Kind(1+drawUint(t, uint64(kindCount-2))), Entry{
		Flags: Flags(drawUint(t, 3)), Position: uint8(drawUint(t, math.MaxUint8)), Key: placement.VolumeKey(drawBytes(t, 12, 12)),
		Handle: uint32(drawUint(t, math.MaxUint32)), Cell: placement.CellID(drawUint(t, math.MaxUint32)), Counter: drawUint(t, paxoslease.MaxCounter),
		Epoch: drawUint(t, math.MaxUint64), Duration: drawDuration(t), Value: drawUint(t, math.MaxUint64),
		Ballot:  paxoslease.Ballot{Counter: drawUint(t, paxoslease.MaxCounter), Owner: paxoslease.Owner(drawBytes(t, 16, 16))},
		Address: drawAddress(t), Contacts: rapid.SliceOfN(rapid.Custom(drawContact), 0, MaxContacts).Draw(t, "contacts"),
		Digest: paxoslease.Digest(drawUint(t, math.MaxUint64)), Data: drawBytes(t, 0, MaxDataSize),
		Relay: RelayRef{NodeID(drawUint(t, math.MaxUint64)), drawUint(t, math.MaxUint64), uint32(drawUint(t, MaxRelaySlots-1)), drawUint(t, maxInstant)},
	})
}

func TestRandomEntriesRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sender := Identity{paxoslease.Owner(drawBytes(t, 16, 16)), rapid.Bool().Draw(t, "isAcceptor"), string(drawBytes(t, 0, MaxNameLength))}
		header := Header{
			Class: transport.Class(drawUint(t, transport.ClassCount-1)), IsReply: rapid.Bool().Draw(t, "isReply"),
			Receiver: NodeID(drawUint(t, math.MaxUint64)), SentAt: clock.Instant(drawUint(t, maxInstant)), MapVersion: drawUint(t, math.MaxUint64),
			Stamp:          paxoslease.Stamp{Incarnation: drawUint(t, math.MaxUint64), Clock: clock.Instant(drawUint(t, maxInstant))},
			HighestCounter: drawUint(t, paxoslease.MaxCounter), RetryAfter: drawDuration(t), AcceptsStandbys: rapid.Bool().Draw(t, "acceptsStandbys"),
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
		entry.AllowsRepeat = first.AllowsRepeat
		entries = append(entries, entry)
	}
	return entries
}

func TestRunsOfEntriesRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var entries []Entry
		first := Entry{Kind: KindProposeInGroup, AllowsRepeat: true}
		changes := []func(){
			func() { first.Kind = KindProposeInGroup }, func() { first.Kind = KindAccept }, func() { first.Kind = KindRenew },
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

func TestFullDatagramsOfARunHaveOneSize(t *testing.T) {
	entries := listRun(sampleEntries[KindProposeInGroup-1], 400)
	entries[100].Cell++
	datagrams := encodeEntries(testSender, testKeys, testHeader, entries...)
	for index, datagram := range datagrams[:len(datagrams)-1] {
		if size, expected := len(datagram.Payload), len(datagrams[0].Payload); size != expected {
			t.Errorf("datagram %d has %d bytes, expected %d", index, size, expected)
		}
	}
	requireRoundTrip(t, testSender, testKeys, testHeader, entries)
}

func TestRepeatWithoutRepeatableEntryIsMalformed(t *testing.T) {
	for _, previous := range []deltaState{
		{},
		{repeatedFields: repeatedFields{kind: KindRelease}},
		{counter: paxoslease.MaxCounter, repeatedFields: repeatedFields{kind: KindAccept}},
	} {
		message := Message{decoder: decoder{rest: []byte{0: repeatTag, 13: 0}}, previous: previous}
		if message.Next() || !message.IsMalformed() {
			t.Errorf("a repeat after %+v was decoded as %q", previous, &message.Entry)
		}
	}
}

// Every field is at its limit, except that only a server's datagrams carry a name and only an
// acceptor's carry a full report part.
func TestLargestEntriesFitUnderLargestHeader(t *testing.T) {
	address := netip.MustParseAddrPort("[2001:db8::1]:65535")
	largest := Entry{
		Flags: 3, Position: math.MaxUint8, Handle: math.MaxUint32, Cell: math.MaxUint32, Counter: paxoslease.MaxCounter, Epoch: math.MaxUint64,
		Duration: maxDuration, Value: math.MaxUint64, Ballot: paxoslease.Ballot{Counter: paxoslease.MaxCounter}, Address: address,
		Contacts: slices.Repeat([]Contact{{Address: address}}, MaxContacts), Relay: RelayRef{Slot: MaxRelaySlots - 1, Round: maxInstant},
	}
	keys := &keyring.Keyring{Keys: []keyring.Key{{ID: math.MaxUint32}}, PrimaryID: math.MaxUint32, ReaderID: math.MaxUint64}
	header := Header{
		SentAt: maxInstant, MapVersion: math.MaxUint64, Stamp: paxoslease.Stamp{Incarnation: math.MaxUint64, Clock: maxInstant},
		HighestCounter: paxoslease.MaxCounter, RetryAfter: maxDuration, KeyID: keys.PrimaryID, ReaderID: keys.ReaderID,
	}
	if size := len(header.appendTo(nil, &Identity{})); size != maxHeaderSize {
		t.Errorf("the largest header has %d bytes, but maxHeaderSize is %d", size, maxHeaderSize)
	}
	largest.Data = make([]byte, MaxDataSize)
	requireRoundTrip(t, NewAcceptorIdentity(1), keys, header, listEveryKind(largest))
	largest.Data = make([]byte, (4+audienceSize)*MaxRetractions)
	requireRoundTrip(t, Identity{Name: strings.Repeat("n", MaxNameLength)}, keys, header, listEveryKind(largest))
}

// A change to an existing line of the file breaks running clusters, and needs a new FormatVersion.
func TestDatagramsMatchGoldenFile(t *testing.T) {
	const path = "testdata/datagrams_v1.txt"
	var actual strings.Builder
	for _, entry := range sampleEntries {
		fmt.Fprintf(&actual, "%s\n%x\n", &entry, encodeEntries(testSender, testKeys, testHeader, entry)[0].Payload)
	}
	for _, datagram := range encodeEntries(testSender, testKeys, testHeader, sampleEntries[:KindReport]...) {
		fmt.Fprintf(&actual, "one batch of the kinds up to report\n%s\n", hex.EncodeToString(datagram.Payload))
	}
	for _, kind := range []Kind{KindProposeInGroup, KindAccept} {
		for _, allowsRepeat := range []bool{false, true} {
			first := sampleEntries[kind-1]
			first.AllowsRepeat = allowsRepeat
			payload := encodeEntries(testSender, testKeys, testHeader, listRun(first, 3)...)[0].Payload
			fmt.Fprintf(&actual, "a run of %s with AllowsRepeat=%t\n%x\n", kindNames[kind], allowsRepeat, payload)
		}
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

func TestReportRoundTrips(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		vouched := rapid.SliceOfN(rapid.Bool(), 0, MaxRelaySlots).Draw(t, "vouched")
		retractions := rapid.SliceOf(rapid.Custom(func(t *rapid.T) Retraction {
			return Retraction{uint32(drawUint(t, MaxRelaySlots-1)), rapid.Bool().Draw(t, "isAll"), KeyHash(drawUint(t, math.MaxUint32))}
		})).Draw(t, "retractions")
		report := NewReport(len(vouched))
		for _, retraction := range retractions {
			report = retraction.AppendTo(report)
		}
		for slot, hasVouched := range vouched {
			if hasVouched {
				report.SetVouched(slot)
			}
		}
		if !report.IsWellFormed() || report[:len(report)-1].IsWellFormed() || !slices.Equal(slices.Collect(report.Retractions), retractions) {
			t.Fatalf("report %x does not hold %v", report, retractions)
		}
		for slot := range len(vouched) + 64 {
			if expected := slot < len(vouched) && vouched[slot]; report.HasVouched(uint32(slot)) != expected {
				t.Fatalf("HasVouched(%d) = %t", slot, !expected)
			}
		}
	})
}
