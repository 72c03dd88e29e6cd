package session

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

const (
	tickTestInterval = 3 * time.Second
	tickSlotDuration = tickTestInterval / slotsPerRack
)

var tickTestReference = wire.NewAcceptorIdentity(7).Sender

func startTickSchedule(at clock.Instant) *tickSchedule {
	schedule := &tickSchedule{interval: tickTestInterval, reference: wire.GetNodeID(tickTestReference)}
	schedule.next = at
	return schedule
}

// observeClock gives schedule a reply of sender whose clock is offset ahead of the local one.
func observeClock(schedule *tickSchedule, sender [16]byte, sentAt clock.Instant, roundTrip, offset time.Duration) {
	header := wire.Header{Sender: sender, SentAt: sentAt}
	header.Stamp.Clock = sentAt.Add(roundTrip/2 + offset)
	schedule.observeReply(sentAt.Add(roundTrip), &header)
}

func TestTicksOfServersWithDifferentClocksShareAllSlots(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	serverCounts := map[time.Duration]int{}
	for range 800 {
		offset, startedAt := time.Duration(random.Int64N(int64(time.Hour))), clock.Instant(random.Int64N(int64(time.Hour)))
		schedule := startTickSchedule(startedAt)
		observeClock(schedule, tickTestReference, startedAt, time.Millisecond, offset)
		observeClock(schedule, wire.NewAcceptorIdentity(8).Sender, startedAt, time.Millisecond, offset/2)
		observeClock(schedule, tickTestReference, startedAt, tickSlotDuration, offset/3)
		schedule.advance(startedAt)
		serverCounts[(time.Duration(schedule.next)+offset)%tickTestInterval]++
	}
	if expected := int(tickTestInterval / tickSlotDuration); len(serverCounts) != expected {
		t.Errorf("800 servers tick at %d instants of the reference clock, expected %d", len(serverCounts), expected)
	}
}

func TestErraticReferenceClockBarelyChangesTheTickInterval(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 0))
	tick := clock.Instant(time.Second)
	schedule := startTickSchedule(tick)
	for range 1000 {
		observeClock(schedule, tickTestReference, tick, time.Millisecond, time.Duration(random.Int64()>>2))
		if schedule.advance(tick-1) || !schedule.advance(tick) {
			t.Fatalf("a reply moved the tick at %d", tick)
		}
		if deviation := (schedule.next.Sub(tick) - tickTestInterval).Abs(); deviation > tickSlotDuration/2 {
			t.Fatalf("the tick after %d is %d; expected %v later, within %v", tick, schedule.next, tickTestInterval, tickSlotDuration/2)
		}
		tick = schedule.next
	}
}
