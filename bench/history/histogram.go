package history

import (
	"math/bits"
	"time"
)

// histogramPrecisionBits gives 128 buckets per power of two: an error below 0.8%.
const histogramPrecisionBits = 7

// Histogram counts durations in buckets of constant relative width. The zero value is empty.
type Histogram struct {
	Buckets []int64
	Count   int64
	Max     time.Duration
}

// Add counts one duration. A negative duration counts as 0.
func (h *Histogram) Add(duration time.Duration) {
	value := uint64(max(duration, 0))
	shift := max(bits.Len64(value)-histogramPrecisionBits-1, 0)
	index := shift<<histogramPrecisionBits + int(value>>shift)
	h.grow(index + 1)
	h.Buckets[index]++
	h.Count++
	h.Max = max(h.Max, duration)
}

func (h *Histogram) grow(length int) {
	if length > len(h.Buckets) {
		h.Buckets = append(h.Buckets, make([]int64, length-len(h.Buckets))...)
	}
}

// Merge adds the counts of other.
func (h *Histogram) Merge(other *Histogram) {
	h.grow(len(other.Buckets))
	for index, count := range other.Buckets {
		h.Buckets[index] += count
	}
	h.Count += other.Count
	h.Max = max(h.Max, other.Max)
}

// GetValueAtRank returns the upper edge of the bucket with the rank-th smallest duration,
// counted from 1, and at most Max.
func (h *Histogram) GetValueAtRank(rank int64) time.Duration {
	for index, count := range h.Buckets {
		if rank -= count; rank <= 0 {
			shift := max(index>>histogramPrecisionBits-1, 0)
			return min(time.Duration(index-shift<<histogramPrecisionBits+1)<<shift-1, h.Max)
		}
	}
	return h.Max
}

// LookupLatency is the latency of lookup calls, by their result.
type LookupLatency struct {
	Named   Histogram
	Unknown Histogram
}

// Add counts one call.
func (l *LookupLatency) Add(answer *Answer) {
	if answer.Holder == NoHost {
		l.Unknown.Add(answer.Return.Sub(answer.Call))
	} else {
		l.Named.Add(answer.Return.Sub(answer.Call))
	}
}

// Merge adds the counts of other.
func (l *LookupLatency) Merge(other *LookupLatency) {
	l.Named.Merge(&other.Named)
	l.Unknown.Merge(&other.Unknown)
}
