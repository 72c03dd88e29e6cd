package transport

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/jinhae-cloud/volease/internal/node/clock"
)

func makeDatagram(class Class, sender uint16, payload string) Datagram {
	return Datagram{Class: class, From: netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), sender), Payload: []byte(payload)}
}

func dequeueAll(admission *Admission, now clock.Instant) []string {
	var payloads []string
	for {
		datagram, isFound := admission.Dequeue(now)
		if !isFound {
			return payloads
		}
		payloads = append(payloads, string(datagram.Payload))
	}
}

func TestAdmissionOrdersByClassThenRoundRobin(t *testing.T) {
	var admission Admission
	for _, datagram := range []Datagram{
		makeDatagram(ClassLookup, 1, "lookup"),
		makeDatagram(ClassAcquisition, 1, "a1"), makeDatagram(ClassAcquisition, 1, "a2"), makeDatagram(ClassAcquisition, 1, "a3"),
		makeDatagram(ClassAcquisition, 2, "b1"), makeDatagram(ClassAcquisition, 2, "b2"),
		makeDatagram(ClassRenewal, 3, "renewal"),
	} {
		admission.Enqueue(1, datagram)
		clear(datagram.Payload)
	}
	expected := []string{"renewal", "a1", "b1", "a2", "b2", "a3", "lookup"}
	if actual := dequeueAll(&admission, 1); !slices.Equal(actual, expected) {
		t.Fatalf("order = %q, expected %q", actual, expected)
	}
}

func TestAdmissionServesAnyNumberOfSendersRoundRobin(t *testing.T) {
	var admission Admission
	for _, senderCount := range []int{maxScannedSenderCount, maxScannedSenderCount + 1, 2, 4 * maxScannedSenderCount} {
		for sender := range uint16(senderCount) {
			admission.Enqueue(1, makeDatagram(ClassLookup, sender, "first"))
			admission.Enqueue(1, makeDatagram(ClassLookup, sender, "second"))
		}
		for sender := range uint16(senderCount) {
			admission.Enqueue(1, makeDatagram(ClassLookup, sender, "third"))
		}
		if actual := dequeueAll(&admission, 1); len(actual) != 3*senderCount || !slices.IsSorted(actual) {
			t.Errorf("%d senders: order = %q, expected three rounds", senderCount, actual)
		}
	}
}

func TestAdmissionServesOneLookupPerBatchOfAcquisitions(t *testing.T) {
	const batchCount = 3
	var admission Admission
	for range batchCount * MaxBatchSize {
		admission.Enqueue(1, makeDatagram(ClassRenewal, 1, "renewal"))
		admission.Enqueue(1, makeDatagram(ClassAcquisition, 1, "acquisition"))
		admission.Enqueue(1, makeDatagram(ClassLookup, 1, "lookup"))
	}
	expected := slices.Repeat([]string{"renewal"}, batchCount*MaxBatchSize)
	for range batchCount {
		expected = append(append(expected, slices.Repeat([]string{"acquisition"}, MaxBatchSize-1)...), "lookup")
	}
	if actual := dequeueAll(&admission, 1)[:len(expected)]; !slices.Equal(actual, expected) {
		t.Errorf("order = %q, expected %q", actual, expected)
	}
}

func TestAdmissionReadsLookupsBehindAcquisitionsOnlyToRefill(t *testing.T) {
	var admission Admission
	for range MaxBatchSize {
		admission.Enqueue(1, makeDatagram(ClassAcquisition, 1, "acquisition"))
	}
	if !admission.ShouldRead(ClassLookup) {
		t.Error("ShouldRead(ClassLookup) = false with no lookup queued")
	}
	if admission.Enqueue(1, makeDatagram(ClassLookup, 1, "lookup")); admission.ShouldRead(ClassLookup) {
		t.Error("ShouldRead(ClassLookup) = true with a lookup queued behind a batch of acquisitions")
	}
}

func TestAdmissionShedsStaleDatagramsExceptRenewals(t *testing.T) {
	var admission Admission
	for class := range Class(ClassCount) {
		admission.Enqueue(1, makeDatagram(class, 1, "old"))
		admission.Enqueue(2, makeDatagram(class, 1, "new"))
	}
	expected := []string{"old", "new", "new", "new"}
	if actual := dequeueAll(&admission, clock.Instant(2).Add(MaxQueueDelay)); !slices.Equal(actual, expected) {
		t.Fatalf("payloads = %q, expected %q", actual, expected)
	}
	for class, expected := range []uint64{0, 1, 1} {
		if actual := admission.Stats(Class(class)).StaleDrops; actual != expected {
			t.Errorf("class %d: StaleDrops = %d, expected %d", class, actual, expected)
		}
	}
}

func TestAdmissionDropsOnlyFromSendersThatFlood(t *testing.T) {
	const floodingSenderCount, quietSenderCount, roundCount = 7, 20, 500
	var admission Admission
	var handledQuietCount int
	for range roundCount {
		for index := range 10 * MaxBatchSize {
			admission.Enqueue(1, makeDatagram(ClassAcquisition, uint16(index%floodingSenderCount), "flood"))
		}
		for index := range uint16(quietSenderCount) {
			admission.Enqueue(1, makeDatagram(ClassAcquisition, 100+index, "quiet"))
		}
		if admission.Len() > queueCapacities[ClassAcquisition] {
			t.Fatalf("Len() = %d exceeds the capacity", admission.Len())
		}
		handler := &funcHandler{receive: func(_ clock.Instant, datagram Datagram) {
			if string(datagram.Payload) == "quiet" {
				handledQuietCount++
			}
		}}
		if count := admission.dispatchUpTo(1, handler, ClassLookup); count != MaxBatchSize {
			t.Fatalf("dispatchUpTo() = %d, expected %d", count, MaxBatchSize)
		}
	}
	if handledQuietCount != quietSenderCount*roundCount {
		t.Fatalf("handled %d datagrams of quiet senders, expected %d", handledQuietCount, quietSenderCount*roundCount)
	}
}

func TestAdmissionAccountsForEveryDatagramInSenderOrder(t *testing.T) {
	for _, senderCount := range []int{1, 5, 300, 20000} {
		random := rand.New(rand.NewPCG(7, uint64(senderCount)))
		var admission Admission
		var enqueuedCount, handledCount uint64
		lastSequences := map[netip.AddrPort]uint64{}
		for step := range 60000 {
			// The queue fills in the first half of each cycle and empties in the second.
			if isFilling := step%30000 < 15000; isFilling == (random.IntN(10) != 0) {
				enqueuedCount++
				payload := binary.BigEndian.AppendUint64(nil, enqueuedCount)
				admission.Enqueue(1, makeDatagram(ClassLookup, uint16(random.IntN(senderCount)), string(payload)))
			} else if datagram, isFound := admission.Dequeue(1); isFound {
				handledCount++
				sequence := binary.BigEndian.Uint64(datagram.Payload)
				if sequence <= lastSequences[datagram.From] {
					t.Fatalf("%d senders: sequence %d follows %d", senderCount, sequence, lastSequences[datagram.From])
				}
				lastSequences[datagram.From] = sequence
			}
		}
		dropCount := admission.Stats(ClassLookup).OverflowDrops
		if dropCount == 0 || handledCount+dropCount+uint64(admission.Len()) != enqueuedCount {
			t.Errorf("%d senders: enqueued %d, handled %d, dropped %d, queued %d", senderCount, enqueuedCount, handledCount, dropCount, admission.Len())
		}
	}
}
