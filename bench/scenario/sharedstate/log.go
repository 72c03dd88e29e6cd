package sharedstate

import (
	"bytes"
	"encoding/json"
	"fmt"
	"sync/atomic"
	"time"
)

// Log is an append-only sequence of values, stored as one JSON document per line.
type Log[T any] struct {
	data []byte
	size *atomic.Int64
}

// Append adds value to the log.
func (l Log[T]) Append(value *T) error {
	document, err := json.Marshal(value)
	if err != nil {
		return err
	}
	document = append(document, '\n')
	if copy(l.data[l.size.Load():], document) < len(document) {
		return fmt.Errorf("the log of %T exceeds the limit of %d bytes", value, len(l.data))
	}
	l.size.Add(int64(len(document)))
	return nil
}

// IsEmpty reports whether nothing has been appended.
func (l Log[T]) IsEmpty() bool { return l.size.Load() == 0 }

// ReadNext returns the value at *offset and advances *offset. It returns nil at the end of the log.
func (l Log[T]) ReadNext(offset *int64) *T {
	size := l.size.Load()
	if *offset == size {
		return nil
	}
	document, _, _ := bytes.Cut(l.data[*offset:size], []byte{'\n'})
	*offset += int64(len(document)) + 1
	value := new(T)
	if err := json.Unmarshal(document, value); err != nil {
		panic(fmt.Sprintf("sharedstate: Append wrote an invalid %T: %v", value, err))
	}
	return value
}

// LookupChange is one change of the lookup workload. Exactly one field is set.
type LookupChange struct {
	Created *CreatedVolume `json:",omitempty"`
	Deleted *int32         `json:",omitempty"`
	Surge   *Surge         `json:",omitempty"`
}

// CreatedVolume holds the arguments of lookupload.Catalog.AddVolume.
type CreatedVolume struct {
	Volume, Replaces int32
	// Pod is the pod of the first primary.
	Pod int
}

// Surge holds the arguments of lookupload.Source.AddSurge.
type Surge struct {
	Start, Until     time.Duration
	LookupsPerSecond float64
	Volumes          []int32
}
