package failover

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/clientengine"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// manyTermCount is more than a server reviews in two iterations.
const manyTermCount = 8192

// holdManyTerms returns a pair whose holder has manyTermCount terms.
func holdManyTerms(t *testing.T, configure ...func(*clientengine.Config)) (p *pair, claims []*testbed.Claim) {
	t.Helper()
	p = &pair{Testbed: testbed.New(t, 3, placement.Timing{}), t: t}
	p.holder, p.standby = p.AddServer("holder", configure...), p.AddServer("standby")
	for index := range manyTermCount {
		claims = append(claims, p.holder.Acquire(testbed.MakeVolume(1000+index)))
	}
	p.RunFor(leaseDuration)
	t.Cleanup(p.CheckTermsAreDisjoint)
	return p, claims
}

func TestLateRepliesReviveNoTermAmongMany(t *testing.T) {
	t.Parallel()
	p, claims := holdManyTerms(t)
	replies := p.Block(to(p.holder), withKind(wire.KindGroupAccept))
	replies.WaitForMatch(leaseDuration)
	p.holder.Host().Pause(false)
	p.RunUntil(claims[0].GetReferenceDeadline() + time.Millisecond)
	replies.Deliver()
	p.holder.Host().Resume()
	p.RunFor(time.Millisecond)
	if index := slices.IndexFunc(claims, func(claim *testbed.Claim) bool { return claim.EndReason != proposer.EndExpired }); index >= 0 {
		t.Errorf("term %d has the end reason %d, expected EndExpired", index, claims[index].EndReason)
	}
}

// The holder notices the suspension of all terms when the answers arrive, and reviews the term of the last group later.
func TestDelayedRenewalResumesNoTermAmongMany(t *testing.T) {
	t.Parallel()
	p, _ := holdManyTerms(t, enableFailover)
	p.startTermWithGenerations()
	partition := p.Block(involving(p.holder))
	publishNext(p.holder, p.held)
	p.RunFor(time.Millisecond)
	p.holder.Host().Pause(false)
	p.waitForTakeover()
	p.waiting.Release()
	p.RunFor(time.Millisecond)
	partition.Remove()
	partition.Deliver(withKind(wire.KindRenew))
	p.holder.Host().Resume()
	p.RunFor(time.Second)
}
