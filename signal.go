package volease

import "sync/atomic"

// closedChannel is the channel of every signal that fired before anyone waited for it.
var closedChannel = func() chan struct{} {
	channel := make(chan struct{})
	close(channel)
	return channel
}()

// signal is an event that fires once. Its channel is created on demand, because most of a server's
// leases never have one requested.
type signal struct{ channel atomic.Pointer[chan struct{}] }

func (s *signal) getChannel() <-chan struct{} {
	if s.channel.Load() == nil {
		channel := make(chan struct{})
		s.channel.CompareAndSwap(nil, &channel)
	}
	return *s.channel.Load()
}

// fire must be called at most once.
func (s *signal) fire() {
	if !s.channel.CompareAndSwap(nil, &closedChannel) {
		close(*s.channel.Load())
	}
}

// notifier wakes one consumer. Notifications that arrive before it waits are merged.
type notifier chan struct{}

func (n notifier) notify() {
	select {
	case n <- struct{}{}:
	default:
	}
}
