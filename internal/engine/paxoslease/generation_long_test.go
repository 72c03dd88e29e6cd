//go:build long

package paxoslease_test

import "testing"

func TestLongGenerationSearchWithRestarts(t *testing.T) {
	searchVolumeModel(t, modelLimits{maxToken: 3, maxSequence: 3})
}

func TestLongGenerationSearchWithOverrides(t *testing.T) {
	searchVolumeModel(t, modelLimits{maxToken: 3, maxSequence: 2, hasOverrides: true})
}

func TestLongGenerationSearchWithCellChanges(t *testing.T) {
	t.Parallel()
	t.Run("replace 1 of 3", func(t *testing.T) { searchChain(t, false, 2, 0b0111, 0b1110) })
	t.Run("replace 2 of 3", func(t *testing.T) { searchChain(t, false, 1, 0b00111, 0b11100) })
	t.Run("abort", func(t *testing.T) { searchChain(t, false, 0, 0b00111, 0b11100, abort) })
	t.Run("5 to 3", func(t *testing.T) { searchChain(t, false, 1, 0b11111, 0b00111) })
	t.Run("3 to 4", func(t *testing.T) { searchChain(t, false, 1, 0b0111, 0b1111) })
	t.Run("4 to 3", func(t *testing.T) { searchChain(t, false, 1, 0b1111, 0b0111) })
	t.Run("1 to 3 to 1, then an abort", func(t *testing.T) { searchChain(t, false, 0, 0b001, 0b111, 0b001, 0b010, abort) })
}
