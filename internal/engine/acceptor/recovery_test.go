package acceptor

import (
	"maps"
	"runtime"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

// recoveringCell has three members. The last two know generations, and the first reads them.
type recoveringCell struct {
	members [3]*Engine
	now     clock.Instant
	// exchanges has one function for each request in flight, which answers it.
	exchanges []func()
}

func newRecoveringCell(volumeCount int) *recoveringCell {
	c := &recoveringCell{now: clock.Instant(time.Minute)}
	c.startMember(0, 1, 0, 0)
	c.startMember(1, 1, 0, volumeCount)
	c.startMember(2, 1, volumeCount/2, volumeCount)
	return c
}

// startMember stores the generations of volumeCount volumes, in a cyclic order that begins at firstVolume.
func (c *recoveringCell) startMember(index int, incarnation uint64, firstVolume, volumeCount int) {
	e := New(Config{
		ID: placement.MemberID(index + 1), Incarnation: incarnation, MaxLeaseDuration: 10 * time.Second, Keyring: keyring.Generate(placement.ClusterID{1}),
		ReadPeer: func(peer placement.Acceptor, request wire.RecoveryRequest) {
			c.exchanges = append(c.exchanges, func() {
				c.members[0].ObserveRecoveryPage(c.now, peer.ID, c.members[peer.ID-1].ReadRecoveryPage(request))
			})
		},
	}, 0)
	e.Configure(&placement.Map{
		Version: 1, Timing: placement.Timing{}.ApplyDefaults(), Acceptors: []placement.Acceptor{{ID: 1}, {ID: 2}, {ID: 3}},
		Cells: []placement.Cell{{Epoch: 1, Members: []placement.MemberID{1, 2, 3}}},
	}, func(placement.CellID) bool { return true })
	var stored storedGeneration
	stored.ObserveAcceptance(paxoslease.Generation{IsSet: true}, e.generations.cells[0], true)
	for volume := range volumeCount {
		e.generations.set(makeKey((firstVolume+volume)%volumeCount), stored)
	}
	c.members[index] = e
}

// answerRequest answers the oldest request, and reports whether the reader has yet to read a peer.
func (c *recoveringCell) answerRequest() bool {
	if next := c.members[0].recovery.advance(c.now); len(c.exchanges) == 0 {
		c.now = next
	} else {
		c.exchanges[0]()
		c.exchanges = c.exchanges[1:]
	}
	return len(c.members[0].GetStatus(c.now).UnreadPeers) > 0
}

func (c *recoveringCell) requireRecovered(t testing.TB, expectedCount int) {
	t.Helper()
	reader := c.members[0]
	if count := reader.generations.byKey.countEntries(); count != expectedCount || reader.recovery.passes[0].tallies != nil {
		t.Fatalf("the reader has %d generations and %d tallies, expected %d and no map", count, len(reader.recovery.passes[0].tallies), expectedCount)
	}
}

func TestReadStartsAgainAfterPeerRestarts(t *testing.T) {
	const volumeCount = 2 * mapPageSize
	c := newRecoveringCell(volumeCount)
	c.answerRequest()
	c.startMember(1, 2, mapPageSize, volumeCount)
	for isReading := true; isReading; {
		isReading = c.answerRequest()
	}
	c.requireRecovered(t, volumeCount)
}

func TestPassWithEqualDigestsTakesOneRequestPerPeer(t *testing.T) {
	const volumeCount = 2 * mapPageSize
	c := newRecoveringCell(volumeCount)
	countRequests := func() int {
		c.members[0].RequestRecovery([]placement.MemberID{2})
		count := 1
		for c.answerRequest() {
			count++
		}
		c.requireRecovered(t, volumeCount)
		return count
	}
	first, second := countRequests(), countRequests()
	c.members[0].freeGeneration(makeKey(volumeCount - 1))
	if third := countRequests(); first != 4 || second != 2 || third != 4 {
		t.Fatalf("the passes took %d, %d and %d requests, expected 4, 2 and 4", first, second, third)
	}
}

func TestRecoveredGenerationRaisesFloors(t *testing.T) {
	const sharedFloor, volumeFloor = 1000, paxoslease.MaxCounter - 1
	c := newRecoveringCell(2)
	c.members[1].RaiseFloor(sharedFloor)
	c.members[1].RaiseVolumeFloors(maps.All(map[placement.VolumeKey]uint64{makeKey(1): volumeFloor}))
	c.answerRequest()
	c.answerRequest()
	c.requireRecovered(t, 2)
	for index, expected := range []uint64{sharedFloor, volumeFloor} {
		if promised := c.members[0].Inspect(c.now, makeKey(index)).PromisedCounter; promised != expected {
			t.Errorf("volume %d has the promised counter %d, expected %d", index, promised, expected)
		}
	}
}

func BenchmarkRecoveryOfTwoMillionVolumes(b *testing.B) {
	const volumeCount = 2_000_000
	measureHeap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	for b.Loop() {
		c := newRecoveringCell(volumeCount)
		var total, longest time.Duration
		initialHeap, peakHeap := measureHeap(), 0.0
		for count, isReading := 0, true; isReading; count++ {
			start := time.Now()
			isReading = c.answerRequest()
			total, longest = total+time.Since(start), max(longest, time.Since(start))
			if count%100 == 0 {
				peakHeap = max(peakHeap, measureHeap())
			}
		}
		b.ReportMetric(total.Seconds(), "s/pass")
		b.ReportMetric(longest.Seconds()*1000, "ms/longest-page")
		b.ReportMetric((peakHeap-initialHeap)/volumeCount, "peak-B/volume")
		b.ReportMetric((measureHeap()-initialHeap)/volumeCount, "final-B/volume")
		c.requireRecovered(b, volumeCount)
	}
}
