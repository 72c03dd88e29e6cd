package scenario

import (
	"math"
	"math/rand/v2"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/jinhae-cloud/volease/internal/support/yamlfile"
)

// Seconds is a time in seconds.
type Seconds float64

// Duration converts s to the nearest time.Duration.
func (s Seconds) Duration() time.Duration {
	return time.Duration(math.Round(float64(s) * float64(time.Second)))
}

// Milliseconds is a time in milliseconds.
type Milliseconds float64

// Duration converts m to the nearest time.Duration.
func (m Milliseconds) Duration() time.Duration { return Seconds(m / 1000).Duration() }

// Range is a number, or [a, b] for a uniform draw.
type Range[T ~float64] struct{ Min, Max T }

// IsZero reports whether the range is absent or exactly 0.
func (r Range[T]) IsZero() bool { return r.Min == 0 && r.Max == 0 }

// IsConstant reports whether the range is a single number.
func (r Range[T]) IsConstant() bool { return r.Min == r.Max }

// Draw returns a uniform value in the range. A single number consumes no randomness.
func (r Range[T]) Draw(random *rand.Rand) T {
	if r.IsConstant() {
		return r.Min
	}
	return r.Min + T(random.Float64())*(r.Max-r.Min)
}

// UnmarshalYAML accepts a number or a list of two numbers.
func (r *Range[T]) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind == yaml.ScalarNode {
		err := node.Decode(&r.Min)
		r.Max = r.Min
		return err
	}
	var bounds []T
	if err := yamlfile.DecodeNode(node, &bounds); err != nil {
		return err
	}
	if len(bounds) != 2 || bounds[0] > bounds[1] {
		return yamlfile.NodeErrorf(node, "expected a number or [a, b] with a <= b, found %v", bounds)
	}
	r.Min, r.Max = bounds[0], bounds[1]
	return nil
}

// Names is one name or a list of names. A list of sets means their union.
type Names []string

// UnmarshalYAML accepts a string or a list of strings.
func (n *Names) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind == yaml.ScalarNode {
		*n = Names{node.Value}
		return nil
	}
	return yamlfile.DecodeNode(node, (*[]string)(n))
}

// Sides holds the sides of a partition. Exactly one field is set.
type Sides struct {
	EachRack bool
	EachZone bool
	Sets     []Names
}

// UnmarshalYAML accepts each_rack, each_zone or a list of sides.
func (s *Sides) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind != yaml.ScalarNode {
		return yamlfile.DecodeNode(node, &s.Sets)
	}
	s.EachRack, s.EachZone = node.Value == "each_rack", node.Value == "each_zone"
	if !s.EachRack && !s.EachZone {
		return yamlfile.NodeErrorf(node, "expected a list, each_rack or each_zone, found %q", node.Value)
	}
	return nil
}

// Batch is the size of one step of a rolling restart: one rack, or a share of the hosts.
type Batch struct {
	IsRack bool
	Share  float64
}

// UnmarshalYAML accepts rack or a share.
func (b *Batch) UnmarshalYAML(node *yaml.Node) error {
	if b.IsRack = node.Value == "rack"; b.IsRack {
		return nil
	}
	return node.Decode(&b.Share)
}

// RoundShare returns how many of itemCount items a positive share selects: at least one.
func RoundShare(share float64, itemCount int) int {
	return min(itemCount, max(1, int(math.Round(share*float64(itemCount)))))
}
