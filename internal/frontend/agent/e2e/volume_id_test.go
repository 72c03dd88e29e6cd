package e2e

import (
	"testing"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
)

func TestIdempotencyKeyGivesIDOfLibrary(t *testing.T) {
	t.Parallel()
	c := startCluster(t, defaultLeaseDuration)
	expected, err := c.observer.DeriveVolumeID("disk", nil, "request-1")
	requireNoError(t, err)
	response, err := c.startAgent(t, "a").GenerateVolumeID(newContext(t), &voleasev1.GenerateVolumeIDRequest{Name: "disk", IdempotencyKey: "request-1"})
	if err != nil || response.VolumeId != expected.String() {
		t.Errorf("GenerateVolumeID = %v, %v; expected %v", response, err, expected)
	}
}
