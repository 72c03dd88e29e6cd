package volease

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/lookup"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/transport"
	"github.com/jinhae-cloud/volease/internal/support/slab"
)

// ErrAlreadyAdded means that a LeaseSet already waits for the volume.
var ErrAlreadyAdded = errors.New("volease: the set already waits for this volume")

// maxReservedEvents bounds the room that a LeaseSet reserves for the events of its waiting requests.
const maxReservedEvents = 512

// LeaseEvent reports a grant or the end of a request that was added to a LeaseSet.
type LeaseEvent struct {
	ID VolumeID
	// Lease is nil if the request ended without a grant.
	Lease *Lease
	// Err is nil for a grant. Otherwise this is the request's last event, and Err is the reason.
	Err error
	// ConfirmedAt is when the request last confirmed a handover, or 0. Only the last event has it.
	ConfirmedAt Instant
}

// LeaseSet acquires many leases without a goroutine for each. Every successful Add yields at most
// one grant and then exactly one final event.
type LeaseSet struct {
	client     *Client
	hasEvents  notifier
	isDraining atomic.Bool

	mutex sync.Mutex
	// waiting holds the requests that are neither granted, ended nor cancelled.
	waiting  slab.Keyed[placement.VolumeKey, Lease]
	events   []LeaseEvent
	isClosed bool
}

// NewLeaseSet returns an empty set.
func (c *Client) NewLeaseSet() *LeaseSet {
	return &LeaseSet{client: c, hasEvents: make(notifier, 1), waiting: newLeaseTable()}
}

func newLeaseTable() slab.Keyed[placement.VolumeKey, Lease] {
	seed := rand.Uint64() //nolint:gosec // The runtime seeds its own maps from the same generator.
	return slab.NewKeyed(seed, func(lease *Lease) placement.VolumeKey { return lease.claim.Volume.Key })
}

// Add starts one Acquire of id. To compete again after the lease ends, call Add again.
func (s *LeaseSet) Add(id VolumeID, options ...AcquireOption) error { return s.add(id, false, options) }

// TryAdd starts one TryAcquire of id.
func (s *LeaseSet) TryAdd(id VolumeID, options ...AcquireOption) error {
	return s.add(id, true, options)
}

func (s *LeaseSet) add(id VolumeID, isTry bool, options []AcquireOption) error {
	lease, err := s.client.newLease(context.Background(), id, isTry, options)
	if err != nil {
		return err
	}
	lease.set, lease.claim.IsDraining = s, &s.isDraining
	s.mutex.Lock()
	switch {
	case s.isClosed:
		err = ErrClosed
	case s.waiting.Find(lease.claim.Volume.Key) != nil:
		err = fmt.Errorf("%w: %s", ErrAlreadyAdded, id)
	default:
		s.waiting.Add(lease)
	}
	s.mutex.Unlock()
	if err != nil {
		return err
	}
	if err = lease.start(); err != nil {
		s.Cancel(id)
	}
	return err
}

// Cancel withdraws the request for id, which then ends with ErrCancelled. A lease that has been
// granted, even if Next has not returned it yet, is not affected.
func (s *LeaseSet) Cancel(id VolumeID) {
	s.mutex.Lock()
	lease := s.waiting.Find(placement.GetVolumeKey(id))
	if lease != nil {
		s.waiting.Remove(lease)
	}
	s.mutex.Unlock()
	if lease != nil {
		lease.cancel()
	}
}

// SetConfirming sets whether the requests of the set, also later ones, confirm a holder's Transfer or ConfirmStandby.
// They do by default, and can be granted either way. A drain begins with false, and true undoes that.
func (s *LeaseSet) SetConfirming(isConfirming bool) { s.isDraining.Store(!isConfirming) }

// ListHandovers returns the confirmations of the waiting requests. After SetConfirming(false) the list is final. A drain
// keeps those requests until Client.CheckHandovers has seen their handovers end. The error is that of ctx, or ErrClosed.
func (s *LeaseSet) ListHandovers(ctx context.Context) (handovers []Handover, err error) {
	// The event loop may be in the middle of a confirmation.
	if err := s.client.runOnLoop(ctx, transport.ClassRenewal, func(Instant) {}); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	waiting := slices.Collect(s.waiting.All)
	s.mutex.Unlock()
	for _, lease := range waiting {
		if confirmedAt := lease.claim.ConfirmedAt(); confirmedAt != 0 {
			handovers = append(handovers, Handover{ID: lease.id, ConfirmedAt: confirmedAt})
		}
	}
	return handovers, nil
}

// CancelAfterHandover is Cancel for a server that is being drained. The request confirms no further Transfer or
// ConfirmStandby. If it has confirmed one, it stays for at least timeout after that, and then until a lookup shows a
// holder that has not called ExpectSuccessor.
func (s *LeaseSet) CancelAfterHandover(id VolumeID, timeout time.Duration) {
	s.submitIfWaiting(id, func(now Instant, lease *Lease) {
		if confirmedAt := s.client.engine.StopConfirming(&lease.claim); confirmedAt != 0 {
			time.AfterFunc(confirmedAt.Add(timeout).Sub(now), (*withdrawal)(lease).lookUpHolder)
		} else {
			lease.cancelOnLoop(now)
		}
	})
}

// withdrawal is a request that is cancelled once no holder relies on it.
type withdrawal Lease

func (w *withdrawal) lookUpHolder() {
	_ = w.client.submit(transport.ClassLookup, func(now Instant) { w.client.engine.Lookup(now, w.claim.Volume, 0, w) }) // Close ends the claim.
}

func (w *withdrawal) OnAnswer(_ Instant, answer lookup.Answer) {
	switch lease := (*Lease)(w); {
	case lease.Token() != 0 || lease.Err() != nil:
	case answer.Holder == "" || answer.ExpectsSuccessor:
		time.AfterFunc(lookup.DefaultTimeout, w.lookUpHolder)
	default:
		go lease.cancel()
	}
}

// StopConfirming makes the request for id confirm no further Transfer or ConfirmStandby. It can still be granted.
func (s *LeaseSet) StopConfirming(id VolumeID) {
	s.submitIfWaiting(id, func(_ Instant, lease *Lease) { s.client.engine.StopConfirming(&lease.claim) })
}

// submitIfWaiting runs task on the event loop if the set has a waiting request for id.
func (s *LeaseSet) submitIfWaiting(id VolumeID, task func(Instant, *Lease)) {
	s.mutex.Lock()
	lease := s.waiting.Find(placement.GetVolumeKey(id))
	s.mutex.Unlock()
	if lease != nil {
		_ = s.client.submit(transport.ClassAcquisition, func(now Instant) { task(now, lease) }) // Close ends the claim.
	}
}

func (l *Lease) cancel() {
	_ = l.client.submit(transport.ClassAcquisition, l.cancelOnLoop) // Close ends the claim.
}

func (l *Lease) cancelOnLoop(now Instant) {
	l.client.engine.Cancel(now, &l.claim)
}

// addEvent runs on the event loop.
func (s *LeaseSet) addEvent(lease *Lease, err error) {
	event := LeaseEvent{ID: lease.id, Err: err}
	if lease.Token() != 0 {
		event.Lease = lease
	}
	if err != nil {
		event.ConfirmedAt = lease.claim.ConfirmedAt()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.waiting.Remove(lease)
	if !s.isClosed {
		if len(s.events) == cap(s.events) {
			s.events = slices.Grow(s.events, min(s.waiting.Len()+1, maxReservedEvents))
		}
		s.events = append(s.events, event)
		s.hasEvents.notify()
	} else if err == nil {
		go lease.StartRelease()
	}
}

// Next waits for events and returns all that are pending, in order. A granted lease may have ended
// since, so check IsValid as always. The error is that of ctx, or ErrClosed. After Client.Close, all final
// events come first.
func (s *LeaseSet) Next(ctx context.Context) ([]LeaseEvent, error) {
	for err := error(nil); ; err = s.client.waitFor(ctx, s.hasEvents) {
		s.mutex.Lock()
		events, isClosed := slices.Clip(s.events), s.isClosed
		if s.events = s.events[len(events):]; cap(s.events) == 0 || len(events) > maxReservedEvents {
			s.events = nil
		}
		s.mutex.Unlock()
		switch {
		case len(events) > 0:
			return events, nil
		case isClosed:
			s.hasEvents.notify()
			return nil, ErrClosed
		case err != nil:
			return nil, err
		}
	}
}

// Close cancels the waiting requests, and releases the leases that Next has not returned. Those that
// it has returned stay held.
func (s *LeaseSet) Close() {
	s.mutex.Lock()
	waiting, events := s.waiting, s.events
	s.waiting, s.events, s.isClosed = newLeaseTable(), nil, true
	s.mutex.Unlock()
	s.hasEvents.notify()
	for lease := range waiting.All {
		// This task precedes a later Client.Close, unlike the goroutine that addEvent starts for a concurrent grant.
		_ = s.client.submit(transport.ClassAcquisition, func(now Instant) { // Client.Close ends the claim.
			lease.cancelOnLoop(now)
			s.client.engine.Release(now, &lease.claim)
		})
	}
	for _, event := range events {
		if event.Err == nil {
			event.Lease.StartRelease()
		}
	}
}
