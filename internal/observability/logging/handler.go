// Package logging provides a slog.Handler that never blocks its caller and limits the rate of
// each message, so neither a stalled log output nor a flood of errors can delay a renewal.
//
// Records that exceed the rate or do not fit the queue are dropped and counted. The next record
// written with the same message reports the count in its "suppressed" attribute.
//
// Callers use constant messages and put variable text in attributes, do not modify an attribute
// value after logging it, and call Close before the process exits.
package logging

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// queueCapacity is the number of records that can wait for the output.
	queueCapacity = 1024
	// flushTimeout bounds Close when the output is blocked. The agent calls Close after agent.ShutdownTimeout,
	// which leaves less than 1 s until its documented exit time.
	flushTimeout = 500 * time.Millisecond
)

// Handler passes records to another handler on a background goroutine.
type Handler struct {
	next slog.Handler
	sink *sink
}

// sink is the state that a Handler shares with the handlers derived from it.
type sink struct {
	// queue holds pointers, because a channel allocates its whole capacity and a record takes 300 bytes.
	queue        chan *queuedRecord
	flushed      chan struct{}
	droppedCount atomic.Uint64

	// mutex is never held during output.
	mutex    sync.Mutex
	limiter  rateLimiter
	isClosed bool
}

type queuedRecord struct {
	handler slog.Handler
	record  slog.Record
}

// NewHandler starts the goroutine that writes records to next. Close stops it.
func NewHandler(next slog.Handler) *Handler {
	shared := &sink{queue: make(chan *queuedRecord, queueCapacity), flushed: make(chan struct{})}
	go shared.writeRecords()
	return &Handler{next: next, sink: shared}
}

func (s *sink) writeRecords() {
	defer close(s.flushed)
	for entry := range s.queue {
		if entry.handler.Handle(context.Background(), entry.record) != nil {
			s.droppedCount.Add(1)
		}
	}
}

// Enabled implements slog.Handler.
func (h *Handler) Enabled(ctx context.Context, level slog.Level) bool {
	return h.next.Enabled(ctx, level)
}

// Handle implements slog.Handler. It queues or drops the record and always returns nil.
func (h *Handler) Handle(_ context.Context, record slog.Record) error {
	s := h.sink
	s.mutex.Lock()
	defer s.mutex.Unlock()
	bucket := s.limiter.findBucket(record.Message)
	if s.isClosed || len(s.queue) == cap(s.queue) || !bucket.takeToken(record.Time) {
		bucket.suppressedCount++
		s.droppedCount.Add(1)
		return nil
	}
	record = record.Clone()
	if bucket.suppressedCount > 0 {
		record.AddAttrs(slog.Uint64("suppressed", bucket.suppressedCount))
		bucket.suppressedCount = 0
	}
	// The send cannot block: all senders hold the mutex, and the queue has room.
	s.queue <- &queuedRecord{handler: h.next, record: record}
	return nil
}

// WithAttrs implements slog.Handler.
func (h *Handler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return &Handler{next: h.next.WithAttrs(attributes), sink: h.sink}
}

// WithGroup implements slog.Handler.
func (h *Handler) WithGroup(name string) slog.Handler {
	return &Handler{next: h.next.WithGroup(name), sink: h.sink}
}

// GetDroppedCount returns the number of records that were not written.
func (h *Handler) GetDroppedCount() uint64 { return h.sink.droppedCount.Load() }

// Close waits up to 500 ms for queued records to be written. Later records are dropped.
func (h *Handler) Close() {
	s := h.sink
	s.mutex.Lock()
	if !s.isClosed {
		s.isClosed = true
		close(s.queue)
	}
	s.mutex.Unlock()
	select {
	case <-s.flushed:
	case <-time.After(flushTimeout):
	}
}
