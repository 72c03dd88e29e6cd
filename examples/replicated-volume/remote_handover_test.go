package main

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func (f *testFleet) buildVoleaseCommand(arguments ...string) *exec.Cmd {
	return exec.Command(testenv.BuildBinary(f.t, "cmd/volease"), append(arguments, "--config", f.cluster.ConfigFile())...)
}

// expectRows runs volease, and counts the occurrences of fields in its output.
func (f *testFleet) expectRows(count int, fields string, arguments ...string) {
	f.t.Helper()
	if output := testenv.RunCommand(f.t, testTimeout, f.buildVoleaseCommand(arguments...)); strings.Count(output, fields) != count {
		f.t.Fatalf("%v printed:\n%sexpected %d rows with %q", arguments, output, count, fields)
	}
}

// waitForStandbys waits until the acceptors know that server competes for count volumes.
func (f *testFleet) waitForStandbys(server string, count int) {
	f.t.Helper()
	testenv.WaitUntil(f.t, testTimeout, server+" is a standby", func() bool {
		output, _ := f.buildVoleaseCommand("evict", server, "--remove-copies", "--dry-run").Output()
		return strings.Count(string(output), "remove_copy\tplanned") == count
	})
}

func TestAdminHostMovesPrimariesAndRemovesCopies(t *testing.T) {
	testenv.BuildBinary(t, "cmd/volease")
	f := startTestFleet(t, 3)
	clients := []*testClient{f.createVolume(t, "first", f.addresses...), f.createVolume(t, "second", f.addresses...)}
	writeAll := func(value string, offset int64) {
		for _, c := range clients {
			c.writeValue(value, offset)
		}
	}
	f.waitForStandbys("server-2", 2)
	f.expectRows(2, "moved\tserver-0\tserver-2", "transfer", clients[0].volume.ID.String(), clients[1].volume.ID.String(), "--to", "server-2")
	writeAll("two", 512)
	f.waitForStandbys("server-0", 2)
	f.expectRows(2, "moved\tserver-2\tserver-0", "rebalance")
	writeAll("three", 1024)
	f.waitForStandbys("server-2", 2)
	f.expectRows(2, "remove_copy\tremoved", "evict", "server-0", "--remove-copies")
	runScript(t, f.directories[0], "rmdir volumes")
	f.processes[0].Kill()
	for _, c := range clients {
		c.requireValue("one", 0)
		c.requireValue("two", 512)
		c.requireValue("three", 1024)
		if output := f.runCommand(c.volume, "status", f.addresses[1], f.addresses[2]); !strings.Contains(output, "2 of 2 copies current") {
			t.Errorf("expected two current copies:\n%s", output)
		}
	}
}
