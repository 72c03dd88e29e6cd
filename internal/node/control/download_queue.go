package control

import (
	"context"
	"net"
	"sync"
	"time"
)

// exclusiveDownloadTime is how long a download has the link to itself. It doubles with each concurrent one, so a
// slow acceptor delays the others only that long, and a download over a slow link still ends.
const exclusiveDownloadTime = 2500 * time.Millisecond

// DownloadQueue makes concurrent map fetches take turns, because they share the node's link. A connection gets
// its turn once it is established, so an unreachable acceptor delays no other. The zero value is ready for use.
type DownloadQueue struct {
	mutex sync.Mutex
	// current has the turn until turnEndsAt. It is nil after it has been closed.
	current    *queuedConnection
	turnEndsAt time.Time
	// downloadCount counts the open connections that have received data.
	downloadCount int
	receivedAt    time.Time
}

type queuedConnection struct {
	net.Conn
	queue *DownloadQueue
	// closed and hasData are guarded by queue.mutex.
	closed  chan struct{}
	hasData bool
}

// wrapDial returns a DialFunc that returns each connection of dial at its turn.
func (q *DownloadQueue) wrapDial(dial DialFunc) DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		startedAt := time.Now()
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		queued := &queuedConnection{Conn: connection, queue: q, closed: make(chan struct{})}
		if err := q.waitForTurn(ctx, queued, fetchStagger+2*time.Since(startedAt)); err != nil {
			_ = connection.Close() // It has carried no data.
			return nil, err
		}
		return queued, nil
	}
}

// waitForTurn gives connection a turn that ends after responseTimeout unless data arrives.
func (q *DownloadQueue) waitForTurn(ctx context.Context, connection *queuedConnection, responseTimeout time.Duration) error {
	for {
		q.mutex.Lock()
		current, timeLeft := q.current, time.Until(q.turnEndsAt)
		if current == nil || timeLeft <= 0 {
			q.current, q.turnEndsAt = connection, time.Now().Add(responseTimeout)
			q.mutex.Unlock()
			return nil
		}
		q.mutex.Unlock()
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-current.closed:
		case <-time.After(timeLeft):
		}
	}
}

// getIdleTime returns the time since a connection last received data.
func (q *DownloadQueue) getIdleTime() time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return time.Since(q.receivedAt)
}

func (c *queuedConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	q := c.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if count == 0 || c.isClosed() {
		return count, err
	}
	q.receivedAt = time.Now()
	if !c.hasData {
		c.hasData = true
		q.current, q.turnEndsAt = c, q.receivedAt.Add(min(exclusiveDownloadTime<<min(q.downloadCount, 4), documentTimeout))
		q.downloadCount++
	}
	return count, err
}

func (c *queuedConnection) isClosed() bool {
	select {
	case <-c.closed:
		return true
	default:
		return false
	}
}

func (c *queuedConnection) Close() error {
	q := c.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if c.isClosed() {
		return net.ErrClosed
	}
	close(c.closed)
	if c.hasData {
		q.downloadCount--
	}
	if q.current == c {
		q.current = nil
	}
	return c.Conn.Close()
}
