package proposer

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
)

// exchangeFullWindow fills w at now, and answers all entries after latency. It returns their number.
func exchangeFullWindow(w *congestionWindow, now clock.Instant, latency, baseLatency time.Duration) int {
	entryCount := 0
	for ; !w.isBlocked(now); entryCount++ {
		w.observeEntry(now, now)
	}
	w.observeReply(now.Add(latency), now, entryCount, baseLatency)
	return entryCount
}

func TestCongestionWindowFollowsBandwidthAndIgnoresDelay(t *testing.T) {
	for name, path := range map[string]struct {
		delay, timePerEntry time.Duration
		minSize, maxSize    int
	}{
		"wide":     {time.Millisecond, 0, maxCongestionWindow, maxCongestionWindow},
		"long":     {400 * time.Millisecond, 0, maxCongestionWindow, maxCongestionWindow},
		"1 Mbit/s": {time.Millisecond, 300 * time.Microsecond, minCongestionWindow, 256},
	} {
		var w congestionWindow
		now := clock.Instant(time.Hour)
		for roundIndex := range 30 {
			latency := path.delay + time.Duration(w.size)*path.timePerEntry
			size := exchangeFullWindow(&w, now, latency, path.delay)
			if now = now.Add(latency); roundIndex > 6 && (size < path.minSize || size > path.maxSize) {
				t.Fatalf("%s path: %d entries in flight in round %d, expected %d to %d", name, size, roundIndex, path.minSize, path.maxSize)
			}
		}
	}
}

// exchangeTrain sends 12 datagrams of 200 bytes at now, and delivers their replies in the order of arrival.
func exchangeTrain(u *uplink, now clock.Instant, getRoundTrip func(byteCount int) time.Duration) {
	type reply struct {
		arrivedAt clock.Instant
		offset    int
	}
	var replies []reply
	for index := range 12 {
		u.observeDatagram(now, 200)
		replies = append(replies, reply{now.Add(getRoundTrip(200 * (index + 1))), u.sentByteCount})
	}
	slices.SortStableFunc(replies, func(a, b reply) int { return cmp.Compare(a.arrivedAt, b.arrivedAt) })
	for _, r := range replies {
		u.observeReply(r.arrivedAt, now, r.offset)
	}
}

func TestUplinkMeasuresNarrowLinkAndItsRecovery(t *testing.T) {
	var u uplink
	now, byteTime := clock.Instant(time.Hour), 4*time.Microsecond
	exchangeTrain(&u, now, func(byteCount int) time.Duration { return time.Millisecond + time.Duration(byteCount)*byteTime })
	if measured := u.getByteTime(now); measured != byteTime {
		t.Fatalf("byte time = %v, expected %v", measured, byteTime)
	}
	for range 2 {
		now = now.Add(3 * time.Second)
		exchangeTrain(&u, now, func(int) time.Duration { return 300 * time.Microsecond })
	}
	if u.isNarrow(now) {
		t.Error("the link is still narrow after two trains with round trips of 0.3 ms")
	}
}

func TestUplinkIsNotNarrowUnderDelayOrJitter(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, jitter := range []time.Duration{1, 5 * time.Millisecond, 20 * time.Millisecond, 100 * time.Millisecond} {
		var u uplink
		for trainIndex := range 1000 {
			now := clock.Instant(time.Hour).Add(time.Duration(trainIndex) * time.Second)
			exchangeTrain(&u, now, func(int) time.Duration { return 10*time.Millisecond + time.Duration(random.Int64N(int64(jitter))) })
			if u.isNarrow(now) {
				t.Fatalf("the link is narrow after train %d with a jitter of %v", trainIndex, jitter)
			}
		}
	}
}
