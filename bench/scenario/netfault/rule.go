package netfault

import (
	"math"
	"math/rand/v2"
	"time"
)

// Forever is the End of a rule that is never undone. Adding any scenario time to it does
// not overflow.
const Forever time.Duration = math.MaxInt64 / 4

// NoSide marks a host that a partition does not affect.
const NoSide int32 = -1

// Kind selects the fields of a Rule that apply.
type Kind uint8

// The rule kinds, named after the scenario events.
const (
	KindPartition Kind = iota + 1
	KindLink
	KindHold
	KindReplay
)

// HostSet is a bitmap of host indexes.
type HostSet []uint64

// NewHostSet returns the set of the given host indexes.
func NewHostSet[Index ~int32](hosts []Index) HostSet {
	var set HostSet
	for _, host := range hosts {
		for int(host)/64 >= len(set) {
			set = append(set, 0)
		}
		set[host/64] |= 1 << (host % 64)
	}
	return set
}

// Contains reports whether host is in the set.
func (s HostSet) Contains(host int32) bool {
	return int(host)/64 < len(s) && s[host/64]&(1<<(host%64)) != 0
}

// Interval is a closed range of durations, from which each datagram draws uniformly.
type Interval struct{ Min, Max time.Duration }

func (i Interval) drawDuration(random *rand.Rand) time.Duration {
	if i.Max <= i.Min {
		return i.Min
	}
	return i.Min + time.Duration(random.Int64N(int64(i.Max-i.Min)+1))
}

// Impairment is what a link rule does to a datagram. The zero value does nothing.
type Impairment struct {
	// Loss, Duplicate and Corrupt are probabilities.
	Loss, Duplicate, Corrupt float64
	Delay, DuplicateDelay    Interval
	// MaxPacketBytes limits the IP packet, including its headers. 0 means no limit.
	MaxPacketBytes int
	// BitsPerSecond limits each impaired host, separately for each direction. 0 means no
	// limit. A datagram that would wait longer than MaxQueueDelay is dropped.
	BitsPerSecond float64
	MaxQueueDelay time.Duration
	// FlowShare is the share of flows that the rule affects. 0 means all of them.
	FlowShare float64
}

// Rule is one network fault. It is serializable, and immutable once added to a Model.
// Times are on the reference clock.
type Rule struct {
	// ID is unique in a run.
	ID   uint32
	Kind Kind
	// The rule affects datagrams sent in [Start, End).
	Start, End time.Duration

	// Sides is indexed by host. A partition drops datagrams between different sides.
	Sides []int32

	// From, To and BothWays select the datagrams of every kind except a partition.
	From, To HostSet
	BothWays bool

	// Link applies to KindLink. The impaired hosts, which own the bandwidth queues, are
	// those in To if ImpairsTo is set, and otherwise those in From.
	Link      Impairment
	ImpairsTo bool

	// MaxPackets is the number of datagrams per sender that KindHold delivers at End.
	MaxPackets int
	// DeliverAfter is the delay of the copy that KindReplay makes.
	DeliverAfter Interval
}

// isSelected reports whether the rule covers a datagram sent at now between two hosts.
func (r *Rule) isSelected(now time.Duration, from, to int32) bool {
	if now < r.Start || now >= r.End {
		return false
	}
	if from == to && r.Kind != KindReplay {
		return false
	}
	if r.Kind == KindPartition {
		return r.Sides[from] != NoSide && r.Sides[to] != NoSide && r.Sides[from] != r.Sides[to]
	}
	return r.isForward(from, to) || r.BothWays && r.isForward(to, from)
}

func (r *Rule) isForward(from, to int32) bool { return r.From.Contains(from) && r.To.Contains(to) }

// isQueuedAtSender reports whether the sender of a selected datagram, as opposed to its
// receiver, is the impaired host.
func (r *Rule) isQueuedAtSender(from, to int32) bool {
	if r.ImpairsTo {
		return r.BothWays && r.isForward(to, from)
	}
	return r.isForward(from, to)
}

func (r *Rule) isFlowSelected(flow uint64) bool {
	if r.Link.FlowShare == 0 {
		return true
	}
	return float64(mixBits(flow^uint64(r.ID)<<32)>>11)/(1<<53) < r.Link.FlowShare
}

// mixBits is the SplitMix64 finalizer.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
