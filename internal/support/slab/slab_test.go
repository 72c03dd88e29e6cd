package slab

import (
	"slices"
	"testing"
)

func TestRemovedIndexIsClearedAndReused(t *testing.T) {
	var s Slab[string]
	first, second := s.Add("a"), s.Add("b")
	if s.Remove(first); s.Values[first] != "" || s.Values[second] != "b" {
		t.Fatalf("Values = %q after removing index %d", s.Values, first)
	}
	s.Add("c")
	if s.Add("d"); !slices.Equal(s.Values, []string{"c", "b", "d"}) {
		t.Errorf("Values = %q, expected c, b and d", s.Values)
	}
}
