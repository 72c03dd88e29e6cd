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

// broadcast is an event that fires repeatedly, and costs nothing while nobody waits for it.
type broadcast struct{ next atomic.Pointer[chan struct{}] }

// getChannel returns a channel that the next fire closes.
func (b *broadcast) getChannel() <-chan struct{} {
	for {
		if next := b.next.Load(); next != nil {
			return *next
		}
		b.next.CompareAndSwap(nil, new(make(chan struct{})))
	}
}

// fire reports whether a channel had been requested.
func (b *broadcast) fire() bool {
	next := b.next.Swap(nil)
	if next != nil {
		close(*next)
	}
	return next != nil
}
