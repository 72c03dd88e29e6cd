package clock

import (
	"math/rand/v2"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// fakeSystem is a pair of system clocks that a test advances.
type fakeSystem struct {
	raw, boot time.Duration
	// beforeRead, if set, runs before each reading.
	beforeRead func()
}

func (s *fakeSystem) read(clockID int32) int64 {
	if s.beforeRead != nil {
		s.beforeRead()
	}
	if clockID == unix.CLOCK_BOOTTIME {
		return int64(s.boot)
	}
	return int64(s.raw)
}

func (s *fakeSystem) advance(raw, boot time.Duration) {
	s.raw += raw
	s.boot += boot
}

func TestHolderClockAdvancesAsTheFasterSystemClock(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	system := &fakeSystem{raw: time.Second, boot: time.Hour}
	holder := &HolderClock{read: system.read}
	previous := holder.Now()
	for step := range 10000 {
		raw := time.Duration(random.Int64N(int64(3 * time.Second)))
		boot := time.Duration(float64(raw) * (0.917 + 0.166*random.Float64())) // NTP slew of 8.3%
		if random.IntN(20) == 0 {
			boot += 30 * time.Second // suspend
		}
		system.advance(raw, boot)
		peeked := holder.Peek()
		now := holder.Now()
		if elapsed := now.Sub(previous); elapsed != max(raw, boot) || peeked != now {
			t.Fatalf("step %d: raw advanced %v and boot %v; Now advanced %v and Peek %v", step, raw, boot, elapsed, peeked.Sub(previous))
		}
		previous = now
	}
}

func TestPreemptionBetweenReadingsDoesNotAdvanceHolderClock(t *testing.T) {
	system := &fakeSystem{raw: time.Second, boot: time.Second}
	holder := &HolderClock{read: system.read}
	system.beforeRead = func() { system.advance(5*time.Millisecond, 5*time.Millisecond) }
	for range 100 {
		if now := holder.Now(); now != Instant(system.raw) {
			t.Fatalf("Now() = %d, expected the system time %d", now, system.raw)
		}
	}
}

func TestPreemptedSampleDoesNotHideLaterSuspend(t *testing.T) {
	system := &fakeSystem{raw: time.Second, boot: time.Second}
	holder := &HolderClock{read: system.read}
	system.advance(10*time.Second, 9*time.Second)
	readCount := 0
	system.beforeRead = func() {
		if readCount++; readCount == 2 {
			system.advance(time.Second, time.Second)
		}
	}
	start := holder.Now()
	system.advance(0, 30*time.Second)
	if elapsed := holder.Peek().Sub(start); elapsed != 30*time.Second {
		t.Fatalf("Peek advanced %v during a suspend of 30s", elapsed)
	}
}

func TestClocksFollowTheSystem(t *testing.T) {
	for name, source := range map[string]Clock{"acceptor": NewAcceptorClock(), "holder": NewHolderClock()} {
		start := source.Now()
		rawStart := readSystemClock(unix.CLOCK_MONOTONIC_RAW)
		allocations := testing.AllocsPerRun(1000, func() { source.Now() })
		rawElapsed := time.Duration(readSystemClock(unix.CLOCK_MONOTONIC_RAW) - rawStart)
		if elapsed := source.Now().Sub(start); start <= 0 || elapsed < rawElapsed || allocations != 0 {
			t.Errorf("%s: start = %d, advanced %v in %v, %v allocations per call", name, start, elapsed, rawElapsed, allocations)
		}
	}
}

func BenchmarkHolderClockPeek(b *testing.B) {
	holder := NewHolderClock()
	for b.Loop() {
		holder.Peek()
	}
}

func BenchmarkHolderClockNow(b *testing.B) {
	holder := NewHolderClock()
	for b.Loop() {
		holder.Now()
	}
}

func BenchmarkAcceptorClockNow(b *testing.B) {
	acceptor := NewAcceptorClock()
	for b.Loop() {
		acceptor.Now()
	}
}
