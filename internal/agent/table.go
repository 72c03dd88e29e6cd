package agent

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/hostclock"
	"github.com/jinhae-cloud/volease/internal/placement"
)

var errTableFull = errors.New("too many leases")

// acquisition is a client's request for one volume.
type acquisition struct {
	volume    placement.VolumeID
	isStandby bool
	rank      uint8
	minToken  uint64
	timeout   time.Duration
}

// acquirer starts and cancels acquisitions without blocking. Each started acquisition leads
// to at most one call of table.recordGrant and then to one call of table.recordEnd.
type acquirer interface {
	startAcquisition(acquisition) error
	cancelAcquisition(placement.VolumeID)
}

// table holds the claims of all clients, and decides when a lease is released. It has no
// goroutines or timers, and is safe for concurrent use.
type table struct {
	acquirer  acquirer
	readClock func() hostclock.Time

	mutex sync.Mutex
	// byID keeps an ended claim until its client is told, or for one more keep-alive timeout.
	byID map[uint64]*claim
	// byVolume keeps a claim until recordEnd.
	byVolume       map[placement.VolumeID]*claim
	isDraining     bool
	isShuttingDown bool
	timeoutCount   uint64
}

func newTable(acquirer acquirer, readClock func() hostclock.Time) *table {
	return &table{
		acquirer: acquirer, readClock: readClock,
		byID: map[uint64]*claim{}, byVolume: map[placement.VolumeID]*claim{},
	}
}

func (t *table) readRawTime() rawTime { return getRawTime(t.readClock()) }

// addClaims returns one claim per acquisition. A claim that could not start has ended, and
// has the ID 0.
func (t *table) addClaims(acquisitions []acquisition) ([]*claim, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if count := max(len(t.byID), len(t.byVolume)) + len(acquisitions); count > maxLeaseCount {
		return nil, fmt.Errorf("%w: the request needs %d, the limit is %d", errTableFull, count, maxLeaseCount)
	}
	now := t.readRawTime()
	claims := make([]*claim, len(acquisitions))
	for i, request := range acquisitions {
		switch {
		case t.isDraining || t.isShuttingDown:
			claims[i] = newEndedClaim(0, voleasev1.Reason_REASON_DRAINING)
		case t.byVolume[request.volume] != nil:
			claims[i] = newEndedClaim(0, voleasev1.Reason_REASON_ALREADY_CLAIMED)
		case t.acquirer.startAcquisition(request) != nil:
			claims[i] = newEndedClaim(0, voleasev1.Reason_REASON_REFUSED)
		default:
			c := &claim{
				id: t.generateID(), volume: request.volume, timeout: request.timeout, expiresAt: now + request.timeout,
				decided: make(chan struct{}), finished: make(chan struct{}),
			}
			claims[i], t.byID[c.id], t.byVolume[c.volume] = c, c, c
		}
	}
	return claims, nil
}

var closedChannel = func() chan struct{} {
	channel := make(chan struct{})
	close(channel)
	return channel
}()

// newEndedClaim returns a claim that is not in the table.
func newEndedClaim(id uint64, reason voleasev1.Reason) *claim {
	return &claim{id: id, endReason: reason, decided: closedChannel, finished: closedChannel}
}

// generateID uses the runtime's ChaCha8 generator, which the operating system seeds.
func (t *table) generateID() uint64 {
	for {
		if id := rand.Uint64(); id != 0 && t.byID[id] == nil {
			return id
		}
	}
}

// findClaims returns one claim per ID, and counts as a keep-alive for each.
func (t *table) findClaims(ids []uint64) []*claim {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.readRawTime()
	claims := make([]*claim, len(ids))
	for i, id := range ids {
		if claims[i] = t.byID[id]; claims[i] == nil {
			claims[i] = newEndedClaim(id, voleasev1.Reason_REASON_UNKNOWN_LEASE)
		}
		claims[i].recordKeepAlive(now)
	}
	return claims
}

// subscribe returns the delay until a KeepAlive response is due, and a channel that receives
// a value if one of the claims changes earlier.
func (t *table) subscribe(claims []*claim) (time.Duration, <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now, delay, wakeup := t.readRawTime(), maxKeepAliveTimeout, make(chan struct{}, 1)
	for _, c := range claims {
		c.wakeup = wakeup
		delay = min(delay, c.getKeepAliveDelay(now))
	}
	return delay, wakeup
}

// buildResponse is the only source of deadlines.
func (t *table) buildResponse(claims []*claim, from caller) *voleasev1.LeaseResponse {
	storage := make([]voleasev1.Lease, len(claims))
	response := &voleasev1.LeaseResponse{Leases: make([]*voleasev1.Lease, len(claims))}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.readClock()
	for i, c := range claims {
		response.Leases[i] = &storage[i]
		c.fillResponse(&storage[i], now, from)
		if c.hasEnded() {
			delete(t.byID, c.id)
		}
	}
	return response
}

// releaseClaims ends claims whose client has stopped or never received a deadline.
func (t *table) releaseClaims(claims []*claim) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, c := range claims {
		t.releaseClaim(c, voleasev1.Reason_REASON_RELEASED)
	}
}

func (t *table) releaseClaim(c *claim, reason voleasev1.Reason) {
	switch {
	case c.hasEnded():
		return
	case c.lease != nil:
		c.lease.StartRelease()
	default:
		t.acquirer.cancelAcquisition(c.volume)
	}
	t.markEnded(c, reason)
}

func (t *table) markEnded(c *claim, reason voleasev1.Reason) {
	c.endReason, c.expiresAt = reason, t.readRawTime()+c.timeout
	c.notifyChange()
}

// beginTransfers returns the lease of each claim that is held, and nil for the others. These
// claims get no deadline until endTransfers.
func (t *table) beginTransfers(claims []*claim) []heldLease {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	leases := make([]heldLease, len(claims))
	for i, c := range claims {
		c.transferCount++
		if !c.hasEnded() {
			leases[i] = c.lease
		}
	}
	return leases
}

func (t *table) endTransfers(claims []*claim) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, c := range claims {
		c.transferCount--
	}
}

func (t *table) recordGrant(volume placement.VolumeID, lease heldLease) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	c := t.byVolume[volume]
	c.lease = lease
	close(c.decided)
	if c.hasEnded() { // The cancellation came too late.
		lease.StartRelease()
	}
	c.notifyChange()
}

func (t *table) recordEnd(volume placement.VolumeID, reason voleasev1.Reason) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	c := t.byVolume[volume]
	delete(t.byVolume, volume)
	if !c.hasEnded() {
		t.markEnded(c, reason)
	}
	if c.lease == nil {
		close(c.decided)
	}
	close(c.finished)
}

// sweep releases the leases of clients that sent no keep-alive or did not confirm a stop. It
// returns their number, and the delay until the next sweep.
func (t *table) sweep() (releasedCount int, delay time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// No claim that is added later expires within minKeepAliveTimeout.
	now, delay := t.readRawTime(), minKeepAliveTimeout
	for id, c := range t.byID {
		switch {
		case c.expiresAt > now:
			delay = min(delay, c.expiresAt-now)
		case c.hasEnded():
			delete(t.byID, id)
		case c.isStopping:
			t.releaseClaim(c, voleasev1.Reason_REASON_DRAINING)
		default:
			t.releaseClaim(c, voleasev1.Reason_REASON_KEEP_ALIVE_TIMEOUT)
			releasedCount++
		}
	}
	t.timeoutCount += uint64(releasedCount)
	return releasedCount, max(delay, minSweepInterval)
}

// startDrain refuses further acquisitions, withdraws standbys and asks clients to stop. It
// returns the claims that will end, and the volumes that stay held for lack of a standby. A
// shutdown keeps none, and cannot be undone.
func (t *table) startDrain(isShutdown bool) (ending []*claim, kept []placement.VolumeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isDraining, t.isShuttingDown = true, t.isShuttingDown || isShutdown
	now := t.readRawTime()
	for volume, c := range t.byVolume {
		switch {
		case c.hasEnded() || c.isStopping:
		case c.lease != nil && !isShutdown && !c.lease.HasStandby():
			kept = append(kept, volume)
			continue
		case c.clientStoppedAt <= now:
			t.releaseClaim(c, voleasev1.Reason_REASON_DRAINING)
		default:
			c.isStopping, c.expiresAt = true, c.clientStoppedAt
			c.notifyChange()
		}
		ending = append(ending, c)
	}
	return ending, kept
}

func (t *table) endDrain() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isDraining = false
}

// Stats is a snapshot of an agent's claims.
type Stats struct {
	HeldCount     int
	StoppingCount int
	StandbyCount  int
	// KeepAliveTimeoutCount is the number of claims that ever ended by keep-alive timeout.
	KeepAliveTimeoutCount uint64
	IsDraining            bool
}

func (t *table) getStats() Stats {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	stats := Stats{KeepAliveTimeoutCount: t.timeoutCount, IsDraining: t.isDraining || t.isShuttingDown}
	for _, c := range t.byVolume {
		switch {
		case c.hasEnded():
		case c.lease == nil:
			stats.StandbyCount++
		case c.isStopping:
			stats.StoppingCount++
		default:
			stats.HeldCount++
		}
	}
	return stats
}
