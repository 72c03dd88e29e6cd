package main

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// Bug 1303.
func TestTwoLostServersAreReplacedOneAfterTheOther(t *testing.T) {
	f := startTestFleet(t, 5)
	c := f.createVolume(t, "volume", f.addresses[:3]...)
	f.processes[1].Kill()
	f.processes[2].Kill()
	for _, lostIndex := range []int{1, 2} {
		f.runCommand(c.volume, "add-copy", f.addresses[lostIndex+2])
		f.runCommand(c.volume, "remove-copy", f.addresses[lostIndex])
	}
	status, err := c.volume.GetStatus(newContext(t), f.addresses[0])
	requireNoError(t, err)
	if expected := slices.Concat(f.addresses[:1], f.addresses[3:]); !slices.Equal(status.Placement.Servers, expected) || len(status.Members) != 3 {
		t.Errorf("the volume has the servers %v and %d members, expected %v and 3", status.Placement.Servers, len(status.Members), expected)
	}
	f.processes[0].Kill()
	c.requireValue("one", 0)
}

// Without a write, the other lost copy can return and become primary with the old placement.
func TestRemovalOfLostCopyWaitsForLostMember(t *testing.T) {
	f := startTestFleet(t, 3)
	c := f.createVolume(t, "volume", f.addresses...)
	f.processes[1].Kill()
	f.processes[2].Kill()
	ctx, cancel := context.WithTimeout(t.Context(), 7*time.Second)
	defer cancel()
	if err := c.volume.RemoveCopy(ctx, f.addresses[1]); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("RemoveCopy returned %v, expected it to wait", err)
	}
}

// The remaining case of bug 1303. If the removed server stays down, RemoveCopy returns after 5 s.
func TestRemovalOfReturnedCopyDoesNotWaitForSecondLostServer(t *testing.T) {
	f := startTestFleet(t, 4)
	c := f.createVolume(t, "volume", f.addresses[:3]...)
	f.processes[1].Kill()
	f.processes[2].Kill()
	f.runCommand(c.volume, "add-copy", f.addresses[3])
	f.startServer(1)
	ctx, cancel := context.WithTimeout(t.Context(), 7*time.Second)
	defer cancel()
	testenv.ExpectFailure(t, 1380, c.volume.RemoveCopy(ctx, f.addresses[1]))
}
