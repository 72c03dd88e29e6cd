package moves

import (
	"errors"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

var (
	staleGeneration = paxoslease.Generation{IsSet: true}
	errPending      = errors.New("the call is pending")
)

// replicatedVolume has two current copies, and a stale one. The current ones never answer each other (G4), so a grant
// proves that the cell knows the generation.
type replicatedVolume struct {
	cluster                 *cluster
	ref                     placement.VolumeRef
	generation              paxoslease.Generation
	primary, secondary, old *client
	holder, standby         *testbed.Claim
	staleClaims             []*testbed.Claim
}

func withGeneration(generation paxoslease.Generation, isSoleCopy bool) func(*proposer.Claim) {
	return func(claim *proposer.Claim) {
		claim.Replica = &proposer.Replica{Candidate: paxoslease.Candidate{Generation: generation, IsSoleCopy: isSoleCopy}}
	}
}

// startVolume creates a volume in pod 0, whose servers have the failover timeout, if it is positive.
func (c *cluster) startVolume(timeout time.Duration) *replicatedVolume {
	v := &replicatedVolume{
		cluster: c, ref: c.createVolume(0),
		primary: c.addClient("primary", timeout), secondary: c.addClient("secondary", timeout), old: c.addClient("old", timeout),
	}
	v.holder = v.primary.Hold(v.ref, withGeneration(staleGeneration, true))
	v.advanceGeneration()
	v.standby = v.secondary.Acquire(v.ref, withGeneration(v.generation, false))
	c.RunFor(2 * leaseDuration)
	return v
}

func (v *replicatedVolume) advanceGeneration() {
	result := errPending
	v.generation = v.generation.ComputeNext(v.holder.Token())
	v.primary.Submit(func(now clock.Instant) {
		v.primary.Engine.PublishGeneration(now, &v.holder.Claim, v.generation, func(_ clock.Instant, err error) { result = err })
	})
	v.cluster.RunUntilTrue("a majority accepts the generation", time.Second, func() bool { return result == nil })
}

// addStaleClaim makes the stale copy compete with the best rank. It claims to be a sole copy, so only G3 refuses it.
func (v *replicatedVolume) addStaleClaim() {
	v.staleClaims = append(v.staleClaims, v.old.Acquire(v.ref, withGeneration(staleGeneration, true)))
}

func (v *replicatedVolume) getPrimaryStatus() proposer.Status {
	return v.primary.Engine.Proposer.GetStatus(v.primary.Host().Now())
}

// requireHeld also requires that the term has never been suspended, and that no other copy has had one.
func (v *replicatedVolume) requireHeld() {
	t := v.cluster.t
	t.Helper()
	if count := v.getPrimaryStatus().Renewer.Suspensions; !v.holder.IsHeld() || count > 0 {
		t.Fatalf("lease lost: token %d has the end reason %d at %v, and its server has had %d suspensions", v.holder.Token(), v.holder.EndReason, v.holder.EndedAt, count)
	}
	if v.standby.Token() != 0 || v.secondary.Engine.FindHeldClaim(v.ref.Key) != nil {
		t.Fatalf("the standby has token %d", v.standby.Token())
	}
	for _, claim := range v.staleClaims {
		if claim.Token() != 0 {
			t.Fatalf("the stale copy was granted token %d", claim.Token())
		}
	}
}

// requireTakeover waits until the standby holds with a higher token, and makes it the primary. A new server becomes the standby.
func (v *replicatedVolume) requireTakeover(timeout time.Duration) {
	c := v.cluster
	c.t.Helper()
	c.RunUntilTrue("the standby holds", timeout, v.standby.IsHeld)
	if v.standby.Token() <= v.holder.Token() {
		c.t.Fatalf("token %d follows token %d", v.standby.Token(), v.holder.Token())
	}
	v.primary, v.holder, v.secondary = v.secondary, v.standby, c.addClient("successor", 0)
	v.standby = v.secondary.Acquire(v.ref, withGeneration(v.generation, false))
}

// requireIndependence stops pod, and requires that the holder stays, that a new client finds it, and that it fails over.
func (v *replicatedVolume) requireIndependence(pod int) {
	c := v.cluster
	c.t.Helper()
	c.RunFor(leaseDuration)
	stopMembers(c.getPod(pod)...)
	c.RunFor(2 * leaseDuration)
	v.requireHeld()
	if holder := c.addClient("reader", 0).Lookup(v.ref); holder == "" {
		c.t.Fatal("a new client finds no holder")
	}
	v.addStaleClaim()
	v.primary.Stop()
	v.requireTakeover(leaseDuration + time.Second)
	v.requireHeld()
}
