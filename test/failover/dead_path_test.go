package failover

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/transport"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func onPort(classes ...transport.Class) testbed.Filter {
	return func(packet testbed.Packet) bool { return slices.Contains(classes, packet.Class) }
}

// runBulkAcquisitions acquires a batch of new volumes every 100 ms. That stops the holder's early repeats (N6), and the
// replies keep the members responsive (N5). It returns an error if the first term is invalid after any batch.
func (p *pair) runBulkAcquisitions(firstIndex int, duration time.Duration) error {
	const batchSize, interval = 20, 100 * time.Millisecond
	for batchIndex := range int(duration / interval) {
		for index := range batchSize {
			claim := p.holder.Acquire(testbed.MakeVolume(firstIndex + batchIndex*batchSize + index))
			p.Schedule(p.Now()+interval, claim.Release)
		}
		p.RunFor(interval)
		if !p.held.IsHeld() {
			return fmt.Errorf("the term is invalid after %s, expected it to stay valid", time.Duration(batchIndex+1)*interval)
		}
	}
	return nil
}

// Bug 1240.
func TestFallbackAvoidsDeadRenewalPortInMassChange(t *testing.T) {
	runOnPairs(t, func(p *pair) {
		p.startTerm()
		monitor := p.findMonitor()
		if err := p.runBulkAcquisitions(1, 500*time.Millisecond); err != nil {
			p.t.Fatal(err)
		}
		p.Block(from(p.holder), onPort(transport.ClassRenewal))
		p.Block(from(monitor), to(p.holder), onPort(transport.ClassAcquisition))
		if err := p.runBulkAcquisitions(1000, 2*time.Second); err != nil {
			p.t.Error(err)
		}
	})
}

func TestDeadPathOfBothLeasePortsEndsNoTerm(t *testing.T) {
	runOnPairs(t, func(p *pair) {
		p.startTerm()
		for _, member := range p.Acceptors[:3] {
			p.Block(from(p.holder), to(member), onPort(transport.ClassRenewal, transport.ClassAcquisition))
		}
		p.RunFor(leaseDuration)
		var err error
		if !p.held.IsHeld() {
			err = fmt.Errorf("the term is invalid after %s, expected it to stay valid", leaseDuration)
		}
		testenv.ExpectFailure(p.t, 1241, err)
	})
}

// The remaining case of bug 1360. The partitions recur until a term ends, which happens with about two of three seeds.
func TestDeadRenewalPortWithLossAndPartitionsEndsNoTerm(t *testing.T) {
	const termCount, partitionCount, partitionDuration, lossRate = 2000, 100, 600 * time.Millisecond, 0.1
	t.Parallel()
	bed := testbed.New(t, 5, placement.Timing{LeaseDuration: 2 * time.Second})
	holder := bed.AddServer("holder")
	var claims []*testbed.Claim
	for index := range termCount {
		claims = append(claims, holder.Hold(testbed.MakeVolume(index)))
	}
	bed.RunFor(2 * time.Second)
	random := rand.New(rand.NewPCG(1, 2))
	bed.Block(involving(holder), onPort(transport.ClassRenewal))
	bed.Block(involving(holder), func(testbed.Packet) bool { return random.Float64() < lossRate })
	var err error
	for index := 0; index < partitionCount && err == nil; index++ {
		bed.RunFor(2*time.Second + time.Duration(random.Int64N(int64(time.Second))))
		partition := bed.Block(involving(holder))
		bed.RunFor(partitionDuration)
		partition.Remove()
		if slices.ContainsFunc(claims, func(claim *testbed.Claim) bool { return !claim.IsHeld() }) {
			err = fmt.Errorf("a term is invalid after %d partitions of %s, expected all to stay valid", index+1, partitionDuration)
		}
	}
	testenv.ExpectIntermittentFailure(t, 1241, err)
}

// P4. The candidate reaches every member on the renewal port.
func TestDeadAcquisitionPortDelaysNoGrant(t *testing.T) {
	const volumeCount, timeout = 1000, 5 * time.Second
	t.Parallel()
	bed := testbed.New(t, 5, placement.Timing{})
	candidate := bed.AddServer("candidate")
	candidate.Hold(testbed.MakeVolume(volumeCount))
	bed.Block(from(candidate), onPort(transport.ClassAcquisition))
	var claims []*testbed.Claim
	for index := range volumeCount {
		claims = append(claims, candidate.Acquire(testbed.MakeVolume(index)))
	}
	bed.RunFor(timeout)
	var err error
	if pending := slices.DeleteFunc(claims, (*testbed.Claim).IsHeld); len(pending) > 0 {
		err = fmt.Errorf("%d of %d volumes have no grant after %s", len(pending), volumeCount, timeout)
	}
	testenv.ExpectFailure(t, 1241, err)
}
