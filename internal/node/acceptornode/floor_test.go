package acceptornode

import (
	"crypto/rand"
	"encoding/binary"
	"maps"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func makeVolumeFloors() map[placement.VolumeKey]uint64 {
	floors := map[placement.VolumeKey]uint64{}
	for index := range uint64(10_000) {
		var key placement.VolumeKey
		binary.LittleEndian.PutUint64(key[:], index)
		floors[key] = paxoslease.MaxCounter - index
	}
	return floors
}

func TestCompleteFloorReportIsSplitIntoBoundedTasks(t *testing.T) {
	floors, received := makeVolumeFloors(), map[placement.VolumeKey]uint64{}
	requireNoError(t, splitIntoPages(floors, func(page wire.RecoveryPage) error {
		previousCount := len(received)
		if maps.Insert(received, page.IterateFloors); len(received)-previousCount > floorsPerTask {
			t.Errorf("a page has %d floors, expected at most %d", len(received)-previousCount, floorsPerTask)
		}
		return nil
	}))
	if !maps.Equal(received, floors) {
		t.Errorf("the pages have %d floors, expected the %d of the report", len(received), len(floors))
	}
}

func TestVolumeFloorsTravelInPagesBeforeFirstVote(t *testing.T) {
	floors, c := makeVolumeFloors(), startActiveCluster(t)
	for _, node := range c.nodes {
		waitForEnrolment(t, node, startedVersion)
	}
	source, reader := c.nodes[0], c.nodes[1]
	requireNoError(t, source.runOnLoop(t.Context(), func(clock.Instant) { source.voter.engine.RaiseVolumeFloors(maps.All(floors)) }))

	member, _ := c.first.FindAcceptor(source.id)
	report, err := reader.newClient().GetFloorReport(t.Context(), *member)
	if requireNoError(t, err); len(report.VolumeFloors) != 0 {
		t.Errorf("the report has %d floors, expected them only in pages", len(report.VolumeFloors))
	}
	report, err = backend{source}.GetFloorReport(t.Context(), false)
	if requireNoError(t, err); !maps.Equal(report.VolumeFloors, floors) {
		t.Errorf("the report for a peer that reads no pages has %d floors, expected %d", len(report.VolumeFloors), len(floors))
	}

	c.clock.advance(restartWait * 3 / 4) // The recovery pass, which also carries floors, begins only after the restart wait.
	testenv.WaitUntil(t, waitTimeout, "the reader has all floors", func() bool {
		received, err := backend{reader}.collectVolumeFloors(t.Context())
		return err == nil && maps.Equal(received, floors)
	})
	if status := getStatus(t, reader); status.RestartWaitLeft == 0 {
		t.Errorf("the reader is %s, expected it in its restart wait", status.Describe())
	}
}

func TestStatusShowsWaitForVolumeFloors(t *testing.T) {
	c := startActiveCluster(t)
	for _, node := range c.nodes {
		waitForEnrolment(t, node, startedVersion)
	}
	source, reader := c.nodes[0], c.nodes[1]
	timing := c.first.Timing
	volume, err := c.first.GenerateVolumeID("disk", []string{c.first.Acceptors[0].Location}, rand.Reader)
	requireNoError(t, err)
	requireNoError(t, reader.runOnLoop(t.Context(), func(now clock.Instant) {
		advanceTo := func(uptime time.Duration) {
			step := max(0, reader.voter.startedAt.Add(uptime).Sub(now))
			c.clock.advance(step)
			now = now.Add(step)
			reader.voter.Advance(now)
		}
		advanceTo(restartWait * 3 / 4)
		reader.voter.keeper.BeginVolumeFloors(source.id) // This read never ends.
		advanceTo(restartWait + timing.LeaseDuration/20)
	}))
	for range 2 {
		status := getStatus(t, reader)
		waitLeft := restartWait + timing.LeaseDuration/5 - status.Uptime
		refillLeft := waitLeft + timing.RenewInterval + refillSlack
		if status.RestartWaitLeft != max(0, waitLeft) || status.RefillLeft != max(0, refillLeft) {
			t.Fatalf("RestartWaitLeft = %v and RefillLeft = %v, expected %v and %v", status.RestartWaitLeft, status.RefillLeft, waitLeft, refillLeft)
		}
		record, err := backend{reader}.GetRecord(t.Context(), volume)
		requireNoError(t, err)
		if waitLeft = getStatus(t, reader).RestartWaitLeft; record.CanVote && waitLeft > 0 {
			t.Fatalf("CanVote is true, although the acceptor waits for another %v", waitLeft)
		}
		c.clock.advance(status.RestartWaitLeft)
	}
}
