package agent

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"sync"
	"time"
)

// connectionUsage describes how one connection is used. The limiter's mutex protects its fields.
type connectionUsage struct {
	socket              io.Closer
	runningRequestCount int
	// activeAt is when the connection was opened, or when a request last began or ended.
	activeAt time.Time
	// leaseRequestAt is when the last request that concerns leases began.
	leaseRequestAt time.Time
}

// evictionClass orders connections by the cost of closing them.
type evictionClass int

const (
	classIdle evictionClass = iota
	classBusy
	classIdleWithLeases
	classProtected
)

func (u *connectionUsage) getEvictionClass(now time.Time) evictionClass {
	hasLeases := now.Sub(u.leaseRequestAt) < maxKeepAliveTimeout
	isBusy := u.runningRequestCount > 0
	switch {
	case now.Sub(u.activeAt) < minEvictionAge, hasLeases && isBusy:
		return classProtected
	case hasLeases:
		return classIdleWithLeases
	case isBusy:
		return classBusy
	}
	return classIdle
}

// connectionLimiter bounds the connections of one listener. At the limit it closes an old connection,
// because a client that waited behind leaked connections would lose its leases.
type connectionLimiter struct {
	maxCount int
	logger   *slog.Logger

	mutex       sync.Mutex
	connections map[*connectionUsage]struct{}
}

func newConnectionLimiter(maxCount int, logger *slog.Logger) *connectionLimiter {
	return &connectionLimiter{maxCount: maxCount, logger: logger, connections: map[*connectionUsage]struct{}{}}
}

// admitConnection waits while all connections are protected, or until ctx ends. Only the listener's
// goroutine calls it.
func (l *connectionLimiter) admitConnection(ctx context.Context, socket io.Closer) *connectionUsage {
	for ctx.Err() == nil {
		evicted, hasCapacity := l.freeCapacity()
		if evicted != nil {
			l.logger.Warn("closed an old API connection to admit a new one", "connection_limit", l.maxCount)
			_ = evicted.socket.Close() // Its client may have closed it.
		}
		if hasCapacity {
			break
		}
		time.Sleep(minEvictionAge / 10)
	}
	usage := &connectionUsage{socket: socket, activeAt: time.Now()}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.connections[usage] = struct{}{}
	return usage
}

// freeCapacity removes the least recently active connection of the lowest class, if the limit is reached.
func (l *connectionLimiter) freeCapacity() (evicted *connectionUsage, hasCapacity bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.connections) < l.maxCount {
		return nil, true
	}
	now := time.Now()
	lowestClass := classProtected
	for usage := range l.connections {
		class := usage.getEvictionClass(now)
		if evicted == nil || cmp.Or(cmp.Compare(class, lowestClass), usage.activeAt.Compare(evicted.activeAt)) < 0 {
			evicted = usage
			lowestClass = class
		}
	}
	if lowestClass == classProtected {
		return nil, false
	}
	delete(l.connections, evicted)
	return evicted, true
}

func (l *connectionLimiter) removeConnection(usage *connectionUsage) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.connections, usage)
}

func (l *connectionLimiter) beginRequest(usage *connectionUsage, concernsLeases bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	usage.runningRequestCount++
	usage.activeAt = time.Now()
	if concernsLeases {
		usage.leaseRequestAt = usage.activeAt
	}
}

func (l *connectionLimiter) endRequest(usage *connectionUsage) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	usage.runningRequestCount--
	usage.activeAt = time.Now()
}
