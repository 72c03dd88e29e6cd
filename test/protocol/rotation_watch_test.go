package protocol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/testsupport/mutation"
)

// rotatedCell has the holder a, the standby b and the watcher w with server credentials, and the watcher r with a read-only one.
// A relay has confirmed their watches throughout a key rotation, so no watcher has a ticket for the remaining key.
type rotatedCell struct {
	*cell
	holder, standby *testbed.Claim
	watches         []*testbed.Answers
	relay           *testbed.Acceptor
}

func newRotatedCell(base *cell) *rotatedCell {
	c := &rotatedCell{cell: base}
	c.useServerCredentials()
	c.holder, c.standby = c.holdSteadily(), c.b.Acquire(volume)
	reader, servers := c.AddReader("r"), map[string]*testbed.Server{"b": c.b, "w": c.AddServer("w", useServerCredential)}
	c.watches = []*testbed.Answers{reader.Watch(volume), c.b.Watch(volume), servers["w"].Watch(volume)}
	c.RunFor(leaseDuration)
	added, id, _ := c.Keyring.AddKey()
	used, _ := added.UseKey(id)
	removed, _ := used.RemoveKey(1)
	for _, keys := range []*keyring.Keyring{added, used, removed} {
		for roleIndex := range 3 {
			c.distributeKeys(keys, reader, roleIndex)
			c.RunFor(renewInterval)
		}
		for name, server := range servers {
			credential, _ := keys.DeriveServer(name)
			server.Engine.SetKeyring(credential)
		}
		c.RunFor(leaseDuration)
	}
	reports := c.Capture(to(reader), withKind(wire.KindReport))
	c.requireRelayedConfirmation(c.a)
	for _, acceptor := range c.Acceptors {
		if from(acceptor)(reports.Packets[0]) {
			c.relay = acceptor
		}
	}
	c.requireOnlyAnswersOfA()
	return c
}

func (c *rotatedCell) requireOnlyAnswersOfA() {
	c.t.Helper()
	for _, watch := range c.watches {
		c.requireOnlyHolder(watch, "a")
	}
}

func (c *rotatedCell) requireAnswersOfStandby() {
	c.t.Helper()
	c.RunUntilTrue("b holds", leaseDuration+grantTimeout, c.standby.IsHeld)
	c.RunFor(20 * time.Millisecond)
	for index, watch := range c.watches {
		if name := watch.GetLastHolder(); name != "b" {
			c.t.Errorf("watch %d names %q 20 ms after the grant, expected b", index, name)
		}
	}
}

func TestWatchesFollowHandoverAfterKeyRotation(t *testing.T) {
	runOnCells(t, func(base *cell) {
		c := newRotatedCell(base)
		c.holder.Release()
		c.requireAnswersOfStandby()
	})
}

func TestWatchesFollowTakeoverAfterKeyRotation(t *testing.T) {
	runOnCells(t, func(base *cell) {
		c := newRotatedCell(base)
		c.a.Stop()
		c.requireAnswersOfStandby()
	})
}

func TestWatchesSurviveFailureOfRelayAfterKeyRotation(t *testing.T) {
	runOnCells(t, func(base *cell) {
		c := newRotatedCell(base)
		c.relay.Stop()
		c.RunFor(2 * leaseDuration)
		c.requireOnlyAnswersOfA()
		c.requireRelayedConfirmation(c.a)
	})
}

func TestRemovingTicketFromPushFailsTrace(t *testing.T) {
	t.Parallel()
	mutation.Run(t, []mutation.Mutant{
		detectByTrace("a push has a ticket", "TestWatchesFollowHandoverAfterKeyRotation", "expected b",
			replace("engine/lookup/waits", "batch.IssueTicket(acceptance.ServerID)", "[]byte(nil)")),
	})
}
