package flowcontrol

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
)

// exchangeTrain sends 12 datagrams of 200 bytes at now, and delivers their replies in the order of arrival.
func exchangeTrain(link *Link, now clock.Instant, getRoundTrip func(byteCount int) time.Duration) {
	type reply struct {
		arrivedAt clock.Instant
		offset    int
	}
	var replies []reply
	for index := range 12 {
		link.ObserveDatagram(now, 200)
		replies = append(replies, reply{now.Add(getRoundTrip(200 * (index + 1))), link.SentByteCount})
	}
	slices.SortStableFunc(replies, func(a, b reply) int { return cmp.Compare(a.arrivedAt, b.arrivedAt) })
	for _, r := range replies {
		link.ObserveReply(r.arrivedAt, now, r.offset)
	}
}

func TestLinkMeasuresNarrowLinkAndItsRecovery(t *testing.T) {
	var link Link
	now, byteTime := clock.Instant(time.Hour), 4*time.Microsecond
	exchangeTrain(&link, now, func(byteCount int) time.Duration { return time.Millisecond + time.Duration(byteCount)*byteTime })
	if measured := link.GetByteTime(now); measured != byteTime {
		t.Fatalf("byte time = %v, expected %v", measured, byteTime)
	}
	for range 2 {
		now = now.Add(3 * time.Second)
		exchangeTrain(&link, now, func(int) time.Duration { return 300 * time.Microsecond })
	}
	if link.IsNarrow(now) {
		t.Error("the link is still narrow after two trains with round trips of 0.3 ms")
	}
}

func TestLinkIsNotNarrowUnderDelayOrJitter(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, jitter := range []time.Duration{1, 5 * time.Millisecond, 20 * time.Millisecond, 100 * time.Millisecond} {
		var link Link
		for trainIndex := range 1000 {
			now := clock.Instant(time.Hour).Add(time.Duration(trainIndex) * time.Second)
			exchangeTrain(&link, now, func(int) time.Duration { return 10*time.Millisecond + time.Duration(random.Int64N(int64(jitter))) })
			if link.IsNarrow(now) {
				t.Fatalf("the link is narrow after train %d with a jitter of %v", trainIndex, jitter)
			}
		}
	}
}
