//go:build long

package paxoslease_test

import "testing"

func TestLongGenerationSearchWithRestarts(t *testing.T) {
	searchVolumeModel(t, modelLimits{maxToken: 3, maxSequence: 3})
}

func TestLongGenerationSearchWithOverrides(t *testing.T) {
	searchVolumeModel(t, modelLimits{maxToken: 3, maxSequence: 2, hasOverrides: true})
}

func TestLongGenerationSearchWithCopy(t *testing.T) {
	t.Run("replace 2 of 3", func(t *testing.T) { searchCopyModel(t, 0b00111, 0b11100) })
	t.Run("5 to 3", func(t *testing.T) { searchCopyModel(t, 0b11111, 0b00111) })
}
