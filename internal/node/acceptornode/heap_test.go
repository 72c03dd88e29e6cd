package acceptornode

import "testing"

func TestGCPercentFollowsTheScannedBytes(t *testing.T) {
	for name, test := range map[string]struct {
		liveBytes, scannedBytes uint64
		expected                int
	}{
		"before the first collection": {0, 0, maxGCPercent},
		"few sessions":                {100 << 20, 1 << 20, 4},
		"many sessions":               {100 << 20, 10 << 20, 10},
		"mostly pointers":             {100 << 20, 90 << 20, maxGCPercent},
		"largest table":               {4 << 30, 1 << 20, minGCPercent},
	} {
		if actual := computeGCPercent(test.liveBytes, test.scannedBytes); actual != test.expected {
			t.Errorf("%s: computeGCPercent(%d, %d) = %d, expected %d", name, test.liveBytes, test.scannedBytes, actual, test.expected)
		}
	}
}
