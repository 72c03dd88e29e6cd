package transport

// Stats holds the counters of a Loop since Listen.
type Stats struct {
	// Classes is indexed by Class.
	Classes [ClassCount]ClassStats
	// Iterations counts the calls of Handler.Advance.
	Iterations uint64
	// Sleeps counts the iterations after which the loop had no work left.
	Sleeps uint64
	// MonitorWakeups counts the iterations in which EnablePreemption has woken the runtime's monitor thread.
	MonitorWakeups uint64
}

// ClassStats holds the counters of one socket. Byte counts are UDP payload sizes. Datagrams
// that a Filter drops count as received, but not as sent.
type ClassStats struct {
	ReceivedDatagrams uint64
	ReceivedBytes     uint64
	SentDatagrams     uint64
	SentBytes         uint64
	// KernelDrops counts datagrams that found the receive buffer full, modulo 2^32.
	KernelDrops uint64
	// InvalidDrops counts datagrams larger than MaxDatagramSize or from an impossible port.
	InvalidDrops uint64
	// SendDrops counts outgoing datagrams that were invalid or that the kernel refused.
	SendDrops uint64
	AdmissionStats
}

// Stats returns the counters as of the last iteration. Any goroutine may call it.
func (l *Loop) Stats() Stats {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isReleased {
		for class, source := range l.sockets {
			l.kernelDrops[class] = source.getKernelDropCount()
		}
	}
	stats := l.publishedStats
	for class, count := range l.kernelDrops {
		stats.Classes[class].KernelDrops = count
	}
	l.lookupSenders.addStatsTo(&stats.Classes[ClassLookup])
	return stats
}

// publishStats copies the loop goroutine's counters for Stats. If a reader has the mutex,
// the loop does not wait for it, and the next iteration publishes the counters.
func (l *Loop) publishStats() {
	if !l.mutex.TryLock() {
		return
	}
	l.publishedStats = l.stats
	for class, stats := range l.admission.stats {
		l.publishedStats.Classes[class].AdmissionStats = stats
	}
	l.mutex.Unlock()
}
