package transport

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
)

// MaxBatchSize is the largest number of datagrams that a driver passes to Handler.Receive
// between two calls of Handler.Advance.
const MaxBatchSize = 64

// MaxQueueDelay is the age at which a queued acquisition or lookup datagram is shed. Its
// sender has retransmitted by then, so handling it would displace useful work. Renewals
// and releases are never shed for their age.
const MaxQueueDelay = 200 * time.Millisecond

// queueCapacities holds the largest number of queued datagrams of each class. Memory is
// allocated on demand, up to about 1.3 KiB per datagram.
var queueCapacities = [ClassCount]int{ClassRenewal: 8192, ClassAcquisition: 4096, ClassLookup: 4096}

// Admission orders received datagrams: strict priority between classes, round-robin between
// the senders of a class, and arrival order for one sender. A full class drops the oldest
// datagram of the sender that has the most. The zero value is empty and ready for use. It
// is deterministic, and not safe for concurrent use.
type Admission struct {
	queues [ClassCount]fairQueue
	stats  [ClassCount]AdmissionStats
}

// AdmissionStats counts the datagrams that one class dropped.
type AdmissionStats struct {
	// OverflowDrops counts datagrams dropped because the queue was full.
	OverflowDrops uint64
	// StaleDrops counts datagrams dropped because they were older than MaxQueueDelay.
	StaleDrops uint64
}

// Enqueue adds a copy of datagram, which arrived at now.
func (a *Admission) Enqueue(now clock.Instant, datagram Datagram) {
	queue := &a.queues[datagram.Class]
	if queue.length >= queueCapacities[datagram.Class] {
		a.stats[datagram.Class].OverflowDrops++
		if !queue.evictFor(datagram.From) {
			return
		}
	}
	queue.push(datagram.From, datagram.Payload, now)
}

// Dequeue removes and returns the next datagram to handle, or false if there is none. The
// payload is valid until the next call of Enqueue.
func (a *Admission) Dequeue(now clock.Instant) (Datagram, bool) {
	return a.dequeueUpTo(now, ClassLookup)
}

// Dispatch passes at most MaxBatchSize datagrams to handler, and returns their number. The
// caller then calls handler.Advance, and repeats both while Len is not zero.
func (a *Admission) Dispatch(now clock.Instant, handler Handler) int {
	return a.dispatchUpTo(now, handler, ClassLookup)
}

// Len returns the number of queued datagrams of all classes.
func (a *Admission) Len() int {
	return a.queues[ClassRenewal].length + a.queues[ClassAcquisition].length + a.queues[ClassLookup].length
}

// CountQueued returns the number of queued datagrams of class.
func (a *Admission) CountQueued(class Class) int { return a.queues[class].length }

// Stats returns the drop counters of class.
func (a *Admission) Stats(class Class) AdmissionStats { return a.stats[class] }

func (a *Admission) dispatchUpTo(now clock.Instant, handler Handler, lastClass Class) int {
	for count := range MaxBatchSize {
		datagram, isFound := a.dequeueUpTo(now, lastClass)
		if !isFound {
			return count
		}
		handler.Receive(now, datagram)
	}
	return MaxBatchSize
}

func (a *Admission) dequeueUpTo(now clock.Instant, lastClass Class) (Datagram, bool) {
	for class := ClassRenewal; class <= lastClass; class++ {
		queue := &a.queues[class]
		for queue.length > 0 {
			from, payload, arrivedAt := queue.pop()
			delay := now.Sub(arrivedAt)
			if class == ClassRenewal || delay <= MaxQueueDelay {
				return Datagram{Class: class, From: from, Payload: payload, QueueDelay: delay}, true
			}
			a.stats[class].StaleDrops++
		}
	}
	return Datagram{}, false
}
