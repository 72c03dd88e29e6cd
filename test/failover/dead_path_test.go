package failover

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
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
