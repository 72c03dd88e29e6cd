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

// Bug 881.
func TestRepeatedLeaseIDCannotLowerGeneration(t *testing.T) {
	f := newFixture()
	stored := volease.Generation{Token: f.Token(), Sequence: 5}
	generations := []*voleasev1.Generation{{Token: f.Token(), Sequence: 7}, {Token: f.Token(), Sequence: 6}}
	var updates []*replicaRequest
	for _, generation := range generations {
		updates = append(updates, &replicaRequest{Replica: volease.Replica{Generation: convertGeneration(generation)}})
	}
	c := newClaim(1, acquisition{replica: &replicaRequest{Replica: volease.Replica{Generation: stored}, latest: stored}}, never)
	if _, _, err := f.updateReplicas([]*claim{c, c}, updates); err == nil || c.replica.Generation != stored {
		t.Errorf("updateReplicas returned %v and stored %s, expected an error and %s", err, c.replica.Generation, stored)
	}
	c.lease, c.replica.latest = f, stored
	if _, err := f.beginPublications([]*claim{c, c}, generations); err == nil || c.replica.latest != stored {
		t.Errorf("beginPublications returned %v and stored %s, expected an error and %s", err, c.replica.latest, stored)
	}
}
