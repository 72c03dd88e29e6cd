package agent

import (
	"errors"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
)

func TestInvalidGenerationRefusesWholePublication(t *testing.T) {
	f := newFixture()
	stored := volease.Generation{Token: f.Token(), Sequence: 5}
	newReplicaClaim := func() *claim {
		c := newClaim(1, acquisition{timeout: time.Second, replica: &replicaRequest{latest: stored}}, never)
		c.lease = f
		return c
	}
	valid := &voleasev1.Generation{Token: f.Token(), Sequence: 6}
	for _, invalid := range []*voleasev1.Generation{{Token: f.Token() + 1, Sequence: 6}, {Token: f.Token(), Sequence: 4}} {
		claims := []*claim{newReplicaClaim(), newReplicaClaim()}
		leases, err := f.beginPublications(claims, []*voleasev1.Generation{valid, invalid})
		if !errors.Is(err, volease.ErrInvalidGeneration) || leases != nil || claims[0].replica.latest != stored {
			t.Errorf("generation {%v} returned %d leases and %v, expected ErrInvalidGeneration without effect", invalid, len(leases), err)
		}
	}
}
