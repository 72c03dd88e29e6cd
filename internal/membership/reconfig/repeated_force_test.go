package reconfig_test

import (
	"fmt"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func TestRepeatedForcedChangeListsRetiredAcceptors(t *testing.T) {
	initial, target := makePods(placement.Timing{}, 5), makePods(placement.Timing{}, 10, 5)
	target.Acceptors = target.Acceptors[5:]
	c := newCluster(t, 1, initial)
	c.startAcceptors(target)
	request := reconfig.Request{Off: c.powerOffAcceptors(initial.Acceptors[:3]), Force: true}
	first := c.startCommand(applyTopology(target, request))
	c.runUntil("p1 is announced", func() bool { return len(reconfig.ListAnnouncedAcceptors(c.getHead())) > 0 })
	first.isKilled = true
	requireError(t, first.waitForExit(), errKilled)

	second := c.startCommand(applyTopology(target, request))
	requireNoError(t, second.waitForExit())
	var failure error
	if retiredCount := len(second.result.Retired); retiredCount != len(initial.Acceptors) {
		failure = fmt.Errorf("Result.Retired has %d acceptors, expected %d", retiredCount, len(initial.Acceptors))
	}
	testenv.ExpectFailure(t, 432, failure)
}
