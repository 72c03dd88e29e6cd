//go:build long

package paxoslease_test

import "testing"

func TestLongGenerationSearchWithRestarts(t *testing.T) {
	searchVolumeModel(t, modelLimits{maxToken: 3, maxSequence: 3})
}

func TestLongGenerationSearchWithOverrides(t *testing.T) {
	searchVolumeModel(t, modelLimits{maxToken: 3, maxSequence: 2, hasOverrides: true})
}
