//go:build long

package paxoslease_test

import "testing"

func TestGenerationSearchWithAbortAfterRevertedChange(t *testing.T) {
	t.Run("1 to 3 to 1", func(t *testing.T) { searchAbortModel(t, 0b001, 0b111, 0b001, 0b010) })
	t.Run("leave and rejoin", func(t *testing.T) { searchAbortModel(t, 0b01, 0b10, 0b01, 0b10) })
}
