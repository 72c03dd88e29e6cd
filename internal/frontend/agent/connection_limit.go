package agent

import (
	"cmp"
	"io"
	"log/slog"
	"net/netip"
	"sync"
	"time"
)

// clientKey identifies a process on the Unix socket, or a host on TCP.
type clientKey struct {
	process processKey
	host    netip.Addr
}

// clientUsage counts the connections of one client.
type clientUsage struct {
	key             clientKey
	connectionCount int
}

// connectionUsage describes how one connection is used. The limiter's mutex protects its fields.
type connectionUsage struct {
	socket              io.Closer
	client              *clientUsage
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

// connectionLimiter bounds the connections of one listener. It never waits, because a client behind
// another one's connections would lose its leases.
type connectionLimiter struct {
	maxCount int
	logger   *slog.Logger

	mutex       sync.Mutex
	connections map[*connectionUsage]struct{}
	clients     map[clientKey]*clientUsage
}

func newConnectionLimiter(maxCount int, logger *slog.Logger) *connectionLimiter {
	return &connectionLimiter{maxCount: maxCount, logger: logger, connections: map[*connectionUsage]struct{}{}, clients: map[clientKey]*clientUsage{}}
}

// admitConnection closes one connection if the limit is exceeded, which may be socket.
func (l *connectionLimiter) admitConnection(socket io.Closer, key clientKey) *connectionUsage {
	added, evicted := l.addConnection(socket, key)
	switch evicted {
	case nil:
		return added
	case added:
		l.logger.Warn("refused an API connection", "connection_limit", l.maxCount, "client_pid", key.process.pid)
	default:
		l.logger.Warn("closed an old API connection to admit a new one", "connection_limit", l.maxCount)
	}
	_ = evicted.socket.Close() // Its client may have closed it.
	return added
}

func (l *connectionLimiter) addConnection(socket io.Closer, key clientKey) (added, evicted *connectionUsage) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.clients[key] == nil {
		l.clients[key] = &clientUsage{key: key}
	}
	added = &connectionUsage{socket: socket, client: l.clients[key], activeAt: time.Now()}
	added.client.connectionCount++
	l.connections[added] = struct{}{}
	if len(l.connections) > l.maxCount {
		evicted = l.selectEviction(added)
		l.deleteConnection(evicted)
	}
	return added, evicted
}

// selectEviction returns a connection without leases, or else one of the client that has the most: the least recently
// active of the lowest class. A protected connection yields only to a client that has fewer.
func (l *connectionLimiter) selectEviction(added *connectionUsage) *connectionUsage {
	selected, selectedClass := added, classProtected
	for usage := range l.connections {
		class := usage.getEvictionClass(added.activeAt)
		if class == classProtected && usage.client.connectionCount <= added.client.connectionCount {
			continue
		}
		order := cmp.Compare(class, selectedClass)
		if class > classBusy && selectedClass > classBusy {
			order = cmp.Or(cmp.Compare(selected.client.connectionCount, usage.client.connectionCount), order)
		}
		if order < 0 || order == 0 && usage.activeAt.Before(selected.activeAt) {
			selected, selectedClass = usage, class
		}
	}
	return selected
}

func (l *connectionLimiter) removeConnection(usage *connectionUsage) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if _, isCounted := l.connections[usage]; isCounted {
		l.deleteConnection(usage)
	}
}

func (l *connectionLimiter) deleteConnection(usage *connectionUsage) {
	delete(l.connections, usage)
	if usage.client.connectionCount--; usage.client.connectionCount == 0 {
		delete(l.clients, usage.client.key)
	}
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
