package transport

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// MaxBatchSize is the largest number of datagrams that a driver passes to Handler.Receive
// between two calls of Handler.Advance.
const MaxBatchSize = 64

// MaxQueueDelay is the age at which a queued acquisition or lookup datagram is shed. Its
// sender has retransmitted by then, so handling it would displace useful work. Renewals
// and releases are never shed for their age.
const MaxQueueDelay = 200 * time.Millisecond

// maxStall is the delay of a read above which the datagrams in a socket have waited MaxQueueDelay on average.
const maxStall = 2 * MaxQueueDelay

// queueCapacities holds the largest number of queued datagrams of each class. Memory is
// allocated on demand, up to about 1.3 KiB per datagram.
var queueCapacities = [ClassCount]int{ClassRenewal: 8192, ClassAcquisition: 4096, ClassLookup: 4096}

// maxAcquisitionStreak is the number of acquisition datagrams after which a queued lookup goes first. A
// mass takeover saturates all members of a cell at once, just when VMs need to locate the new holders.
const maxAcquisitionStreak = MaxBatchSize - 1

// Admission orders received datagrams: by class, apart from maxAcquisitionStreak, round-robin between
// the senders of a class, and arrival order for one sender. A full class drops the oldest
// datagram of the sender that has the most. The zero value is empty and ready for use. It
// is deterministic, and not safe for concurrent use.
type Admission struct {
	queues [ClassCount]fairQueue
	stats  [ClassCount]AdmissionStats
	// acquisitionStreak counts the acquisition datagrams that have gone ahead of a queued lookup.
	acquisitionStreak int
	// isReadingStale is set during a ReadSocket that follows a stall.
	isReadingStale bool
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
	queue.push(datagram.From, datagram.Payload, now, a.isReadingStale)
}

// ReadSocket calls read, which must Enqueue at most maxCount datagrams from the socket of class. stall is the time by
// which the driver is late for this read.
//
// A socket has no monotonic timestamps, so after maxStall all lookups that it holds get Datagram.IsStale.
func (a *Admission) ReadSocket(class Class, stall time.Duration, read func(maxCount int)) {
	if class == ClassLookup && stall > maxStall {
		a.isReadingStale = true
		read(queueCapacities[class])
		a.isReadingStale = false
	} else if a.ShouldRead(class) {
		read(maxReadsPerIteration)
	}
}

// Dequeue removes and returns the next datagram to handle, or false if there is none. The
// payload is valid until the next call of Enqueue.
func (a *Admission) Dequeue(now clock.Instant) (Datagram, bool) {
	return a.dequeueUpTo(now, ClassLookup)
}

// Len returns the number of queued datagrams of all classes.
func (a *Admission) Len() int {
	return a.queues[ClassRenewal].length + a.queues[ClassAcquisition].length + a.queues[ClassLookup].length
}

// HasQueued reports whether a datagram of class is queued.
func (a *Admission) HasQueued(class Class) bool { return a.queues[class].length > 0 }

// ShouldRead reports whether the driver should read the socket of class. Reading a flood that
// cannot be handled yet would take time from the classes above it.
func (a *Admission) ShouldRead(class Class) bool {
	renewalCount := a.queues[ClassRenewal].length
	switch {
	case class == ClassRenewal:
		return true
	case class == ClassLookup && a.queues[ClassLookup].length > 0:
		return renewalCount+a.queues[ClassAcquisition].length < MaxBatchSize
	default:
		return renewalCount < MaxBatchSize
	}
}

// Stats returns the drop counters of class.
func (a *Admission) Stats(class Class) AdmissionStats { return a.stats[class] }

// dispatchUpTo passes at most MaxBatchSize datagrams to handler, and returns their number.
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
	order := [ClassCount]Class{ClassRenewal, ClassAcquisition, ClassLookup}
	if a.acquisitionStreak >= maxAcquisitionStreak {
		order = [ClassCount]Class{ClassRenewal, ClassLookup, ClassAcquisition}
	}
	for _, class := range order {
		for queue := &a.queues[class]; class <= lastClass && queue.length > 0; {
			from, entry := queue.pop()
			if class == ClassRenewal || now.Sub(entry.arrivedAt) <= MaxQueueDelay {
				a.updateStreak(class)
				return Datagram{Class: class, IsStale: entry.isStale, From: from, Payload: entry.payload}, true
			}
			a.stats[class].StaleDrops++
		}
	}
	return Datagram{}, false
}

func (a *Admission) updateStreak(dequeued Class) {
	if dequeued == ClassLookup || a.queues[ClassLookup].length == 0 {
		a.acquisitionStreak = 0
	} else if dequeued == ClassAcquisition {
		a.acquisitionStreak++
	}
}
