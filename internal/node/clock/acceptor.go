package clock

import "golang.org/x/sys/unix"

// NewAcceptorClock returns CLOCK_MONOTONIC_RAW. NTP cannot speed it up, and a suspend
// stops it, which only makes records last longer.
func NewAcceptorClock() Clock { return acceptorClock{} }

type acceptorClock struct{}

func (acceptorClock) Now() Instant { return Instant(readSystemClock(unix.CLOCK_MONOTONIC_RAW)) }
