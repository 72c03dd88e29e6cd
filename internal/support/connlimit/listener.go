// Package connlimit bounds the connections of a TCP listener, so that idle or slow callers cannot keep others out.
//
// A connection starts as evictable. At the limit, the listener closes the oldest evictable connection of the
// IP address that has the most. A server protects a connection once its caller has authenticated.
package connlimit

import (
	"container/list"
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// minEvictionAge is the time that every connection has for its request. It also bounds the rate of evictions.
const minEvictionAge = 100 * time.Millisecond

type listener struct {
	net.Listener
	maxCount       int
	protectedSlots *semaphore.Weighted

	mutex sync.Mutex
	// evictable holds each *connection that is neither protected nor closed, oldest first.
	evictable list.List
	// evictableCounts has the number of those for each IP address.
	evictableCounts map[string]*int
}

type connection struct {
	net.Conn
	listener   *listener
	host       string
	acceptedAt time.Time

	// The listener's mutex guards these fields. element is nil unless the connection is evictable.
	element       *list.Element
	hostCount     *int
	isProtected   bool
	cancelRequest context.CancelFunc
}

type connectionKey struct{}

// Serve is server.Serve with at most maxCount evictable and maxCount protected connections. It sets
// server.ConnContext, so that a request's context ends with its connection.
func Serve(server *http.Server, inner net.Listener, maxCount int) error {
	server.ConnContext = func(ctx context.Context, accepted net.Conn) context.Context {
		c := accepted.(*connection)
		ctx, cancel := context.WithCancel(ctx)
		c.listener.mutex.Lock()
		defer c.listener.mutex.Unlock()
		c.cancelRequest = cancel
		return context.WithValue(ctx, connectionKey{}, c)
	}
	return server.Serve(&listener{
		Listener: inner, maxCount: maxCount, protectedSlots: semaphore.NewWeighted(int64(maxCount)), evictableCounts: map[string]*int{},
	})
}

// Accept implements net.Listener.
func (l *listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	for victim := l.selectVictim(); victim != nil; victim = l.selectVictim() {
		if time.Since(victim.acceptedAt) < minEvictionAge {
			time.Sleep(minEvictionAge / 20) // Another connection may end meanwhile.
		} else {
			_ = victim.Close() // Its handler may have closed it.
		}
	}
	c := &connection{Conn: accepted, listener: l, acceptedAt: time.Now()}
	c.host, _, _ = net.SplitHostPort(accepted.RemoteAddr().String()) // Addresses without a port share the empty host.
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.evictableCounts[c.host] == nil {
		l.evictableCounts[c.host] = new(int)
	}
	c.hostCount = l.evictableCounts[c.host]
	*c.hostCount++
	c.element = l.evictable.PushBack(c)
	return c, nil
}

// selectVictim returns nil if there is room for another connection.
func (l *listener) selectVictim() (victim *connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.evictable.Len() < l.maxCount {
		return nil
	}
	for element := l.evictable.Front(); element != nil; element = element.Next() {
		if c := element.Value.(*connection); victim == nil || *c.hostCount > *victim.hostCount {
			victim = c
		}
	}
	return victim
}

// removeEvictable reports whether c was evictable. The caller holds the mutex.
func (l *listener) removeEvictable(c *connection) bool {
	if c.element == nil {
		return false
	}
	l.evictable.Remove(c.element)
	c.element = nil
	if *c.hostCount--; *c.hostCount == 0 {
		delete(l.evictableCounts, c.host)
	}
	return true
}

// Close implements net.Conn.
func (c *connection) Close() error {
	l := c.listener
	l.mutex.Lock()
	l.removeEvictable(c)
	if c.isProtected {
		c.isProtected = false
		l.protectedSlots.Release(1)
	}
	c.cancelRequest()
	l.mutex.Unlock()
	return c.Conn.Close()
}

// CloseWrite lets net/http deliver a response to a caller whose request it has not read to the end.
func (c *connection) CloseWrite() error {
	if stream, isTCP := c.Conn.(*net.TCPConn); isTCP {
		return stream.CloseWrite()
	}
	return nil
}

// TryProtect exempts the connection of the request with ctx from eviction, if a slot is free.
func TryProtect(ctx context.Context) {
	if c := findUnprotected(ctx); c != nil && c.listener.protectedSlots.TryAcquire(1) {
		c.takeSlot()
	}
}

// Protect is TryProtect, but waits for a slot. The error is that of ctx.
func Protect(ctx context.Context) error {
	c := findUnprotected(ctx)
	if c == nil {
		return nil
	}
	if err := c.listener.protectedSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	c.takeSlot()
	return nil
}

// findUnprotected also returns nil if the request has not come through Serve.
func findUnprotected(ctx context.Context) *connection {
	c, _ := ctx.Value(connectionKey{}).(*connection)
	if c == nil {
		return nil
	}
	c.listener.mutex.Lock()
	defer c.listener.mutex.Unlock()
	if c.isProtected {
		return nil
	}
	return c
}

// takeSlot gives c the slot that the caller has acquired, or releases that if c is closed.
func (c *connection) takeSlot() {
	l := c.listener
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if c.isProtected = l.removeEvictable(c); !c.isProtected {
		l.protectedSlots.Release(1)
	}
}
