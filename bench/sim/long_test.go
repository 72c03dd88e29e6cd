//go:build long

package sim

import "testing"

func TestLargeScenarioFiles(t *testing.T) {
	checkScenarioFiles(t, map[string]expectation{
		"steady":                   {handoverCount: 100},
		"rack-failure":             {takeoverCount: 35_000},
		"rolling-restart":          {takeoverCount: 150_000, handoverCount: 100_000},
		"retry-storm":              {takeoverCount: 35_000},
		"mass-expiry":              {takeoverCount: 40_000},
		"narrow-lookups":           {handoverCount: 100},
		"mass-expiry-8-candidates": {takeoverCount: 40_000},
	})
}
