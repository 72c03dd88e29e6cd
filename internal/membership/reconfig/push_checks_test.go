package reconfig_test

import (
	"errors"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// E misses the change and keeps version 1. A to C return wiped, beside E and a former store with that version.
func TestUnattendedPushOfSupersededStoreRevivesNoMajority(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	c.stopAcceptors("E")
	requireNoError(t, c.startChange("FGHIJ", reconfig.Request{}).waitForExit())
	c.stopAcceptors("ABCD")
	c.chain = c.chain[:1]
	c.isolateAddresses(listAddresses("FGHIJ")...)
	for _, a := range c.selectAcceptors("ABC") {
		a.restartWith(nil)
	}
	c.selectAcceptors("E")[0].restartWith(c.chain[0])
	result := c.runToSuccess(reconfig.PushUnattended)
	c.checkRetiredSets()
	if result.Lagging[0].Reason != reconfig.ReasonUnconfirmed {
		t.Fatalf("lagging acceptors are %v, expected ReasonUnconfirmed for A", result.Lagging)
	}
}

// isHeldAfterUnattendedPush reports whether the cell grants a lease after the faults and one PushUnattended.
func isHeldAfterUnattendedPush(t *testing.T, members, wiped, stopped string) bool {
	t.Helper()
	c := newCluster(t, 1, makeCell(members))
	c.stopAcceptors(stopped)
	for _, a := range c.selectAcceptors(wiped) {
		a.restartWith(nil)
	}
	candidate := c.startServer(c.getHead())
	c.runToSuccess(reconfig.PushUnattended)
	c.world.RunFor(settleTime)
	return candidate.isHolding(0)
}

func TestUnattendedPushRecoversWipedMajority(t *testing.T) {
	for _, test := range []struct{ members, wiped, stopped string }{{"ABCDE", "ABC", ""}, {"ABCDE", "A", "BC"}, {"ABC", "AB", ""}} {
		if !isHeldAfterUnattendedPush(t, test.members, test.wiped, test.stopped) {
			t.Errorf("%+v: the volume has no holder", test)
		}
	}
}

func TestUnattendedPushRecoversWipedCell(t *testing.T) {
	var failure error
	if !isHeldAfterUnattendedPush(t, "ABCDE", "ABCDE", "") {
		failure = errors.New("the volume has no holder after all five members were wiped")
	}
	testenv.ExpectFailure(t, 44, failure)
}
